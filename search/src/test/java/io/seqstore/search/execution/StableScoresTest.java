package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.index.format.TokenHashWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scores of hashed tokens depend on the view alone, and not on the sources that remain or on what other views have cached. */
class StableScoresTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = TokenHashWriter.MIN_DOCUMENT_COUNT + 1000;
    private static final List<String> QUERIES = List.of(
            "{'match':{'message':'501010'}}",
            "{'match':{'message':'501010 501011 501020 501030 shipped'}}",
            "{'match_phrase':{'message':'order 501010'}}",
            "{'match_phrase':{'message':{'query':'501010 order','slop':2}}}",
            "{'match_phrase_prefix':{'message':'order 5010'}}",
            "{'query_string':{'default_field':'message','query':'501011 OR 501020 OR \\'501030 placed\\''}}");

    private TestIndex shard;

    @BeforeEach
    void createShard() throws IOException {
        shard = new TestIndex(directory, "{\"properties\":{\"message\":{\"type\":\"text\"}}}", 64 << 20);
        shards.add(shard);
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            indexOrder("id-" + number, number, "placed");
        }
        shard.acquireView().close();
    }

    @Test
    void keepsTheScoresThroughACompaction() throws IOException {
        supersedeOrders();
        List<String> expected = runSearches();
        assertThat(shard.getHistory().takeFieldReadCount()).isPositive();

        shard.getHistory().compactHistory();
        assertThat(runSearches()).isEqualTo(expected);
        shard.reopenIndex();
        assertThat(runSearches()).isEqualTo(expected);
    }

    @Test
    void ignoresTheFrequenciesThatAnEarlierViewHasCached() throws IOException {
        var _ = runSearches();
        supersedeOrders();
        List<String> cached = runSearches();

        shard.getHistory().compactHistory();
        shard.reopenIndex();
        assertThat(runSearches()).isEqualTo(cached);
    }

    /** Both orders have one live document of equal length. */
    @Test
    void countsOnlyTheLiveDocumentsOfAHashedToken() throws IOException {
        supersedeOrders();
        assertThat(runSearch("{'query':{'match':{'message':'501010'}}}").maxScore)
                .isPositive()
                .isEqualTo(runSearch("{'query':{'match':{'message':'501011'}}}").maxScore);
    }

    private void supersedeOrders() {
        indexOrder("id-1010", 1010, "shipped");
        shard.delete("id-1020");
        indexOrder("copy", 1030, "placed");
        shard.delete("id-1030");
    }

    private void indexOrder(String id, int number, String state) {
        shard.index(id, "{\"message\":\"order " + (500_000 + number) + " " + state + "\"}");
    }

    /** A repetition reads cached matches, and an aggregation makes the search use Lucene's weights. */
    private List<String> runSearches() throws IOException {
        List<String> results = new ArrayList<>();
        for (String query : QUERIES) {
            for (String options : List.of("'track_total_hits':false", "'aggs':{'count':{'filter':{'match_all':{}}}}")) {
                String search = "{" + options + ",'size':100,'query':" + query + "}";
                assertThat(runSearch(search).getHits()).as(search).isNotEmpty();
                String first = describeHits(runSearch(search));
                assertThat(describeHits(runSearch(search))).as(search).isEqualTo(first);
                results.add(search + first);
            }
        }
        return results;
    }
}
