package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code terms} aggregation on many values computes its sub-aggregations only for the buckets that it returns. */
class DeferredSubAggregationTest extends LocalSearchTestBase {
    private static final String CHILDREN = "{'top':{'top_hits':{'size':2,'sort':[{'id':'desc'}]}},"
            + "'scored':{'top_hits':{'size':1}},"
            + "'percentiles':{'percentiles':{'field':'id'}},"
            + "'distinct':{'cardinality':{'field':'id'}},"
            + "'levels':{'terms':{'field':'level'},'aggs':{'sum':{'sum':{'field':'id'}}}},"
            + "'low':{'filter':{'term':{'level':0}}}}";

    /** Aggregations whose first bucket has all documents. */
    static List<String> listParents() {
        return List.of(
                "'terms':{'field':'unmapped','missing':'all'}",
                "'terms':{'field':'unmapped','missing':'all','order':{'sum':'desc'}}",
                "'histogram':{'field':'level','interval':10}",
                "'range':{'field':'level','ranges':[{'from':0}]}",
                "'filters':{'filters':[{'match_all':{}}]}",
                "'composite':{'sources':[{'level':{'histogram':{'field':'level','interval':10}}}]}");
    }

    @ParameterizedTest
    @MethodSource("listParents")
    void defersUnderAnotherAggregation(String parent) throws IOException {
        addUniqueValues();
        String terms = "{'terms':{'field':'name.keyword','order':{'_key':'desc'}},'aggs':" + CHILDREN + "}";
        JsonNode bucket = runAggregation(
                        "{'match_all':{}}",
                        "{" + parent + ",'aggs':{'sum':{'sum':{'field':'id'}},'names':" + terms + "}}")
                .at("/buckets/0");
        assertThat(bucket.get("doc_count").asInt()).isEqualTo(40_000);
        assertThat(bucket.at("/sum/value").asLong()).isEqualTo(39_999L * 20_000);
        assertThat(bucket.get("names")).isEqualTo(runAggregation("{'match_all':{}}", terms));
    }

    /** The missing value is first seen after the eager buckets, so the second pass must translate its ordinal. */
    @Test
    void fillsADeferredBucketOfTheMissingValue() throws IOException {
        addShard(IntStream.range(0, 4000)
                .mapToObj(id -> id < 3000 ? "{'id':1,'name':'n" + id + "'}" : "{'id':2}")
                .toArray(String[]::new));

        assertThat(runAggregation(
                                "{'match_all':{}}",
                                "{'terms':{'field':'name.keyword','missing':'none'},'aggs':{'sum':{'sum':{'field':'id'}}}}")
                        .at("/buckets/0/sum/value")
                        .asInt())
                .isEqualTo(2000);
    }

    private void addUniqueValues() throws IOException {
        addShard(IntStream.range(0, 40_000)
                .mapToObj(id -> "{'id':" + id + ",'name':'n" + id + "','level':" + id % 3 + "}")
                .toArray(String[]::new));
    }

    @Test
    void staysWithinTheMemoryLimitOnAUniqueField() throws IOException {
        addUniqueValues();
        JsonNode buckets = runAggregation(
                        "{'match_all':{}}",
                        "{'terms':{'field':'name.keyword','order':{'_key':'desc'}},'aggs':" + CHILDREN + "}")
                .get("buckets");
        assertThat(buckets)
                .extracting(bucket -> bucket.at("/percentiles/values/50.0").asInt())
                .containsExactly(9999, 9998, 9997, 9996, 9995, 9994, 9993, 9992, 9991, 9990);
    }

    /** A {@code filter} aggregation for one key gives the expected bucket. */
    @Test
    void givesTheBucketsOfASinglePass() throws IOException {
        Random random = new Random(1);
        TestIndex shard = addShard();
        for (int id = 0; id < 20_000; id++) {
            // Frequent values and absent ones begin to appear late, and continue over several segments.
            List<Integer> values = random.ints(id < 3000 ? 1 : random.nextInt(4), 0, 4000)
                    .mapToObj(id < 3000 || random.nextInt(8) > 0 ? value -> value : value -> 5000 + value % 7)
                    .toList();
            shard.index(
                    "id-" + id,
                    "{\"id\":%d,\"level\":%d,\"number\":%s,\"text\":%s}"
                            .formatted(
                                    id,
                                    id % 3,
                                    values,
                                    values.stream()
                                            .map(value -> "\"v" + value + "\"")
                                            .toList()));
            if (random.nextInt(30) == 0) {
                shard.delete("id-" + random.nextInt(id + 1));
            }
            if (id % 6000 == 500) {
                shard.acquireView().close();
            }
        }
        for (String query : List.of("{'match_all':{}}", "{'range':{'level':{'lt':2}}}")) {
            for (String options :
                    List.of("", ",'order':{'_key':'desc'}", ",'min_doc_count':0,'order':{'_key':'asc'}")) {
                compareWithFilters(query, "number", "-1", options);
                compareWithFilters(query, "text.keyword", "'absent'", options);
            }
        }
    }

    /** Each level defers buckets, and the frequent values of each begin to appear late. */
    @Test
    void givesTheBucketsOfASinglePassOnThreeLevels() throws IOException {
        Random random = new Random(2);
        TestIndex shard = addShard();
        for (int id = 0; id < 12_000; id++) {
            shard.index(
                    "id-" + id,
                    "{\"id\":%d,\"a\":\"v%d\",\"b\":%d,\"c\":\"v%d\"}"
                            .formatted(
                                    id,
                                    id < 2000 ? id + 2 : random.nextInt(2),
                                    id < 4000 ? id + 2 : random.nextInt(2),
                                    id < 6000 ? id + 2 : random.nextInt(2)));
            if (id % 2500 == 0) {
                shard.acquireView().close();
            }
        }
        String aggregation =
                "{'terms':{'field':'a.keyword','size':2,'shard_size':2},'aggs':{'b':{'terms':{'field':'b','size':2,'shard_size':2},"
                        + "'aggs':{'c':{'terms':{'field':'c.keyword','size':2,'shard_size':2},'aggs':{'sum':{'sum':{'field':'id'}}}}}}}}";
        JsonNode outerBuckets = runAggregation("{'match_all':{}}", aggregation).get("buckets");
        int comparedCount = 0;
        for (JsonNode outer : outerBuckets) {
            for (JsonNode middle : outer.at("/b/buckets")) {
                for (JsonNode inner : middle.at("/c/buckets")) {
                    String query = "{'query_string':{'query':'a.keyword:%s AND b:%s AND c.keyword:%s'}}"
                            .formatted(
                                    outer.get("key").asText(),
                                    middle.get("key"),
                                    inner.get("key").asText());
                    assertThat(inner.get("sum")).isEqualTo(runAggregation(query, "{'sum':{'field':'id'}}"));
                    comparedCount++;
                }
            }
        }
        assertThat(comparedCount).isEqualTo(8);
    }

    private void compareWithFilters(String query, String field, String missingKey, String options) throws IOException {
        JsonNode buckets = runAggregation(
                        query,
                        "{'terms':{'field':'%s','size':12,'missing':%s%s},'aggs':%s}"
                                .formatted(field, missingKey, options, CHILDREN))
                .get("buckets");
        assertThat(buckets).hasSize(12);
        for (JsonNode bucket : buckets) {
            String key = bucket.get("key").toString().replace('"', '\'');
            String filter = key.equals(missingKey)
                    ? "{'bool':{'must_not':{'exists':{'field':'" + field + "'}}}}"
                    : "{'term':{'" + field + "':" + key + "}}";
            runAggregation(query, "{'filter':" + filter + ",'aggs':" + CHILDREN + "}")
                    .properties()
                    .forEach(expected -> assertThat(bucket.get(expected.getKey()))
                            .as("%s of key %s in %s%s", expected.getKey(), key, query, options)
                            .isEqualTo(expected.getValue()));
        }
    }
}
