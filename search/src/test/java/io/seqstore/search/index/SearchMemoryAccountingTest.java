package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchMemoryAccountingTest {
    @TempDir
    Path directory;

    @Test
    void chargesThePositionsOfAPhraseInTemplates() throws IOException {
        try (TestIndex index = new TestIndex(directory, "{}")) {
            for (int number = 0; number < 20; number++) {
                index.index("id-" + number, "{\"text\":\"" + "a b ".repeat(5000) + "\"}");
            }
            AtomicLong chargedBytes = new AtomicLong();
            try (SearchView view = index.acquireView()) {
                Query phrase = view.getField("text")
                        .newPhraseQuery(
                                List.of(new BytesRef("a"), new BytesRef("b")),
                                new int[] {0, 1},
                                0,
                                chargedBytes::addAndGet);
                assertThat(view.getSearcher().count(phrase)).isEqualTo(20);
            }
            assertThat(chargedBytes).hasValueGreaterThan(2L * 5000 * Long.BYTES);
        }
    }

    /** A node's budget must hold the tails of hundreds of slow shards, or a wide search makes each write a tiny segment. */
    @Test
    void countsEachFieldOfATailAndKeepsASmallOneSmall() throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{}");
        String source = IntStream.range(0, 10)
                .mapToObj(field -> "\"text%d\":\"some words\",\"number%d\":7".formatted(field, field))
                .collect(Collectors.joining(",", "{", "}"));
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(64 << 20, Runnable::run))) {
            for (int number = 0; number < 20; number++) {
                index.appendOperations(history.appendOperation("id-" + number, source));
            }
            assertThat(index.getTailBytes()).isBetween(30L * 1536, 200L << 10);
        }
    }

    @Test
    void viewReportsWhatLaterVersionsReplace() throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{}");
        String source = IntStream.range(0, 500)
                .mapToObj(field -> "\"number" + field + "\":7")
                .collect(Collectors.joining(",", "{", "}"));
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(64 << 20, Runnable::run))) {
            Map<Object, Long> bytesByObject = new HashMap<>();
            for (int number = 0; number < 10; number++) {
                index.appendOperations(history.appendOperation("id-" + number, source));
                try (SearchView view = index.acquireView();
                        SearchView sameVersion = index.acquireView()) {
                    view.forEachRetainedObject(bytesByObject::put);
                    sameVersion.forEachRetainedObject(bytesByObject::put);
                }
            }
            assertThat(bytesByObject.values().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .isBetween(10L * 500 * 100, 10L * 500 * 200);
        }
    }

    @Test
    void countsASealedTailUntilItsLastViewCloses() throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{}");
        AtomicLong retainedBytes = new AtomicLong();
        IndexResources resources =
                new IndexResources(64 << 20, Runnable::run, retainedBytes::addAndGet, new BuildMemory(64 << 20));
        try (ShardIndex index = new ShardIndex(directory, history, resources)) {
            index.appendOperations(history.appendOperation("first", "{\"text\":\"a\"}"));
            long tailBytes = index.getTailBytes();
            try (SearchView _ = index.acquireView()) {
                index.appendOperations(history.appendOperation("second", "{\"text\":\"b\"}"), _ -> false);
                assertThat(index.getTailBytes()).isZero();
                assertThat(retainedBytes.get()).isPositive().isGreaterThanOrEqualTo(tailBytes);
            }
            assertThat(retainedBytes).hasValue(0);
        }
    }
}
