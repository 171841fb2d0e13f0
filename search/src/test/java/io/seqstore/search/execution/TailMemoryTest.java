package io.seqstore.search.execution;

import static io.seqstore.search.index.HeapUsage.measureLiveHeapBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap of the postings that searches derive from tails. */
class TailMemoryTest extends LocalSearchTestBase {
    private static final int FIELD_COUNT = 100;
    private static final int TERM_COUNT = 200;
    private static final int TERM_BYTES = 8192;

    @Test
    void retainsABoundedHeapForAbsentTerms() throws IOException {
        long maxRetainedBytes = Runtime.getRuntime().maxMemory() / 16;
        String document = IntStream.range(0, FIELD_COUNT)
                .mapToObj("'field%d':'value'"::formatted)
                .collect(Collectors.joining(",", "{", "}"));
        long initialBytes = measureLiveHeapBytes();
        for (long termBytes = 0; termBytes < 2 * maxRetainedBytes; termBytes += FIELD_COUNT * TERM_COUNT * TERM_BYTES) {
            TestIndex shard = addShard(document);
            shard.keepTail();
            try (SearchView view = shard.acquireView()) {
                for (int field = 0; field < FIELD_COUNT; field++) {
                    for (int term = 0; term < TERM_COUNT; term++) {
                        assertThat(countMatches(view, field, term + "x".repeat(TERM_BYTES)))
                                .isZero();
                    }
                }
            }
        }
        assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(maxRetainedBytes * 5 / 4);

        for (TestIndex shard : shards) {
            try (SearchView view = shard.acquireView()) {
                for (int field = 0; field < FIELD_COUNT; field++) {
                    assertThat(countMatches(view, field, "value")).isOne();
                }
            }
            shard.close();
        }
        assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(maxRetainedBytes / 4);
    }

    /** The documents share one text, so the tail takes under 1 MB, and the postings of its 2 million occurrences 16 MB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'match':{'message':'ab'}}",
                "{'match_phrase':{'message':'ab ab'}}",
                "{'wildcard':{'message':'*b'}}"
            })
    void reservesPostingsBeforeItDerivesThem(String query) throws IOException {
        TestIndex shard = addShard();
        shard.keepTail();
        for (int number = 0; number < 25_000; number++) {
            shard.index("id-" + number, "{\"message\":\"" + "ab ".repeat(80) + "\"}");
        }
        String search = "{'track_total_hits':true,'query':" + query + "}";
        assertThatThrownBy(() -> runSearch(search)).hasMessageContaining("search.memory_limit");

        // The refusal has left no partial postings.
        SearchTask task = new SearchTask(new SearchTask.Budget(100 << 20), Duration.ofMinutes(1));
        assertThat(runSearch(search, task).getTotalHits()).isEqualTo(25_000);
    }

    private static int countMatches(SearchView view, int field, String term) throws IOException {
        return view.getSearcher().count(view.getField("field" + field).newTermQuery(new BytesRef(term)));
    }
}
