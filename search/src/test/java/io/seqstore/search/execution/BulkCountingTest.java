package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts that do not visit each document or term must equal those that do. */
class BulkCountingTest extends LocalSearchTestBase {
    private static final long FIRST_MILLIS = 1_800_000_000_000L;

    /** An {@code exclude} that matches nothing makes the shard keep every term. */
    @ParameterizedTest
    @CsvSource({"1, 3000, false", "5, 3000, false", "70, 1300, false", "1, 9000, true", "3, 12000, true"})
    void prunedTermsGiveTheSameBucketsAndErrors(int segmentCount, int segmentSize, boolean isSkewed)
            throws IOException {
        Random random = new Random(segmentCount);
        TestIndex shard = addShard();
        int documentCount = segmentCount * segmentSize;
        for (int id = 0; id < documentCount; id++) {
            // Of skewed values, the most frequent ones differ between segments.
            int value = isSkewed
                    ? (int) Math.pow(1e6, random.nextDouble()) + 60 * (id / segmentSize)
                    : random.nextInt(1 + random.nextInt(8000));
            String name = (value % 3 == 0 ? "a-prefix-of-many-bytes-" : "n") + value;
            shard.index("id-" + id, "{\"id\":" + id + ",\"name\":\"" + name + "\"}");
            if ((id + 1) % segmentSize == 0) {
                shard.acquireView().close();
            }
        }
        for (String query : List.of("{'match_all':{}}", "{'range':{'id':{'gte':" + segmentSize / 3 + "}}}")) {
            for (String options : List.of(
                    "'size':1,'shard_size':1",
                    "'size':10",
                    "'size':5,'shard_size':9",
                    "'size':900,'shard_size':900",
                    "'order':[{'_count':'desc'},{'_key':'desc'}]")) {
                String terms = "{'terms':{'field':'name.keyword'," + options;
                assertThat(runAggregation(query, terms + "}}"))
                        .isEqualTo(runAggregation(query, terms + ",'exclude':['absent']}}"));
            }
        }
    }

    @Test
    void countsConjunctionsInSegmentsInsideAndOutsideOfATimeRange() throws IOException {
        TestIndex shard = addShard();
        for (int id = 0; id < 3000; id++) {
            shard.index(
                    "id-" + id,
                    "{\"@timestamp\":%d,\"a\":\"v%d\",\"b\":\"v%d\"}".formatted(FIRST_MILLIS + id, id % 3, id % 5));
            if (id % 500 == 499) {
                shard.acquireView().close();
            }
        }
        for (int id = 1000; id < 2200; id += 7) {
            shard.delete("id-" + id);
        }
        String range = "{'range':{'@timestamp':{'gte':%d,'lt':%d}}}".formatted(FIRST_MILLIS + 700, FIRST_MILLIS + 2500);
        String first = "{'term':{'a.keyword':'v0'}}";
        String second = "{'term':{'b.keyword':'v0'}}";
        Map<String, IntPredicate> predicatesByClauses = Map.of(
                "'must':" + first,
                id -> id % 3 == 0,
                "'must':" + first + ",'must_not':" + second,
                id -> id % 3 == 0 && id % 5 != 0,
                "'must':" + first + ",'should':" + second,
                id -> id % 3 == 0,
                "'must':" + range + ",'should':" + second,
                _ -> true,
                "'must_not':" + second,
                id -> id % 5 != 0,
                "'must':" + first + ",'should':[" + second + ",{'term':{'b.keyword':'v1'}}],'minimum_should_match':1",
                id -> id % 3 == 0 && id % 5 < 2);
        for (Map.Entry<String, IntPredicate> entry : predicatesByClauses.entrySet()) {
            String query = "{'bool':{'filter':" + range + "," + entry.getKey() + "}}";
            long expected = IntStream.range(700, 2500)
                    .filter(id -> id < 1000 || id >= 2200 || (id - 1000) % 7 != 0)
                    .filter(entry.getValue())
                    .count();
            assertThat(runSearch("{'size':0,'query':" + query + "}").getTotalHits())
                    .as(query)
                    .isEqualTo(expected);
            assertThat(runAggregation(query, "{'value_count':{'field':'@timestamp'}}")
                            .get("value")
                            .asLong())
                    .as(query)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"asc, _last", "desc, _last", "asc, _first", "desc, _first"})
    void sortWithoutAnExactTotalGivesTheSameHits(String order, String missing) throws IOException {
        Random random = new Random(3);
        for (TestIndex shard : List.of(addShard(), addShard())) {
            for (int id = 0; id < 1200; id++) {
                // The ranges of segments overlap, and one segment has documents without a value.
                String value =
                        id / 200 == 2 && id % 9 == 0 ? "null" : Integer.toString(id / 200 * 20 + random.nextInt(30));
                shard.index("id-" + id, "{\"value\":" + value + ",\"message\":\"w" + id % 3 + "\"}");
                if (id % 200 == 199) {
                    shard.acquireView().close();
                }
            }
        }
        for (String options : List.of("'size':5", "'size':150", "'size':20,'search_after':[60]")) {
            String body =
                    "{%s,'query':{'match':{'message':'w0'}},'sort':{'value':{'order':'%s','missing':'%s'}},'track_total_hits':"
                            .formatted(options, order, missing);
            String expectedHits = describeHits(runSearch(body + "true}"));
            assertThat(describeHits(runSearch(body + "false}"))).as(body).isEqualTo(expectedHits);
            QueryResult limited = runSearch(body + "300}");
            assertThat(describeHits(limited)).as(body).isEqualTo(expectedHits);
            assertThat(limited.getTotalHits()).isGreaterThan(300);
        }
    }

    @Test
    void countsPhrasesAndTermsOfTemplates() throws IOException {
        Random random = new Random(1);
        List<String> words = List.of("open", "close", "file", "socket", "failed", "for");
        List<String> templates = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            templates.add(String.join(
                    " ", random.ints(6, 0, words.size()).mapToObj(words::get).toList()));
        }
        TestIndex shard = addShard();
        List<String> messages = new ArrayList<>();
        for (int id = 0; id < 20_000; id++) {
            String message = templates.get(random.nextInt(templates.size())) + " " + random.nextInt(3000) + " end";
            shard.index("id-" + id, "{\"message\":\"" + message + "\"}");
            messages.add(message);
        }
        shard.acquireView().close();
        for (int id = 19_999; id >= 0; id -= 97) {
            shard.delete("id-" + id);
            messages.remove(id);
        }
        for (String first : words) {
            for (String phrase : List.of(first, first + " file", first + " failed for", first + " 7")) {
                long expected = messages.stream()
                        .filter(message -> message.contains(phrase + " "))
                        .count();
                assertThat(runAggregation(
                                        "{'match_phrase':{'message':'" + phrase + "'}}", "{'filter':{'match_all':{}}}")
                                .get("doc_count")
                                .asLong())
                        .as(phrase)
                        .isEqualTo(expected);
            }
        }
    }
}
