package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryPhaseTest extends LocalSearchTestBase {
    @Test
    void combinesShardsWhoseDynamicTypesDiffer() throws IOException {
        addShard("{'value':2.5}", "{'value':1}");
        addShard("{'value':1.0}");
        addShard("{'value':4}", "{'value':'unknown'}");
        addShard("{'other':1}");
        assertThat(runAggregation("null", "{'sum':{'field':'value'}}")
                        .get("value")
                        .asDouble())
                .isEqualTo(8.5);
        assertThat(runAggregation("null", "{'cardinality':{'field':'value'}}")
                        .get("value")
                        .asInt())
                .isEqualTo(3);
        assertThat(countBuckets("null", "{'terms':{'field':'value'}}"))
                .hasSize(3)
                .containsEntry("1.0", 2L);
        assertThat(runSearch("{'query':{'match':{'value':'unknown'}}}").getTotalHits())
                .isEqualTo(1);
        assertThat(runSearch("{'sort':{'value':'desc'},'size':3}").getHits())
                .extracting(hit -> hit.sortValues()[0].toDouble())
                .containsExactly(4.0, 2.5, 1.0);
    }

    @Test
    void combinesTheIntegerAndFloatingPointVariantsOfOneShard() throws IOException {
        double large = 0x1p70;
        addShard("{'value':1}", "{'value':" + large + "}", "{'value':4}");
        addShard("{'value':1.0}");

        assertThat(runAggregation("null", "{'sum':{'field':'value'}}")
                        .get("value")
                        .asDouble())
                .isEqualTo(large);
        assertThat(countBuckets("null", "{'terms':{'field':'value'}}"))
                .hasSize(3)
                .containsEntry("1.0", 2L);
        assertThat(runSearch("{'sort':{'value':'desc'},'size':3}").getHits())
                .extracting(hit -> hit.sortValues()[0].toDouble())
                .containsExactly(large, 4.0, 1.0);
        assertThat(runAggregation("null", createComposite("1")).get("buckets"))
                .extracting(bucket -> bucket.at("/key/key").asDouble())
                .containsExactly(4.0, large);
    }

    @Test
    void findsTheMembersOfAnObjectWithExists() throws IOException {
        addShard("{'error':'failed'}", "{'error':{'code':1}}", "{'other':1}");
        for (String pattern : List.of("error", "*ror")) {
            assertThat(runSearch("{'query':{'exists':{'field':'" + pattern + "'}}}")
                            .getTotalHits())
                    .isEqualTo(2);
        }
    }

    @Test
    void replacesAnEmptyNumberWithTheNullValue() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory()
                .addMapping(Mapping.parse("{\"properties\":{\"count\":{\"type\":\"long\",\"null_value\":7}}}"));
        shard.index("a", "{\"count\":\"\"}");
        assertThat(runSearch("{'query':{'term':{'count':7}}}").getTotalHits()).isEqualTo(1);
    }

    @Test
    void refusesOnlyAValueThatFitsNoDynamicType() throws IOException {
        addShard("{'value':1}", "{'value':true}");
        addShard("{'value':true}");
        assertThat(runSearch("{'query':{'term':{'value':1}}}").getTotalHits()).isEqualTo(1);
        assertThat(runSearch("{'query':{'term':{'value':true}}}").getTotalHits())
                .isEqualTo(2);
        assertThatThrownBy(
                        () -> runSearch("{'query':{'bool':{'should':[{'term':{'value':1}},{'term':{'value':'x'}}]}}}"))
                .hasMessageContaining("cannot parse [x]");
    }

    @Test
    void isLenientOnlyIfTheDefaultFieldsAreAllFields() throws IOException {
        addShard("{'status':500,'message':'failed'}", "{'status':502}");
        String body = "{'query':{'query_string':{'query':'%s'}}}";
        assertThat(runSearch(body.replace("%s", "status:(500 502)")).getTotalHits())
                .isZero();

        indexMetadata = createIndexMetadata(Map.of("index.query.default_field", "message"));
        assertThatThrownBy(() -> runSearch(body.replace("%s", "status:(500 502)")))
                .hasMessageContaining("cannot parse [500 502]");
        assertThat(runSearch(body.replace("%s", "*")).getTotalHits()).isEqualTo(1);
    }

    @Test
    void listsEachKeyInOnePartition() throws IOException {
        addShard(IntStream.range(0, 50)
                .mapToObj(value -> "{'value':" + value + "}")
                .toArray(String[]::new));
        addShard("{'value':1.0}", "{'value':2.0}");
        List<String> keys = new ArrayList<>();
        for (int partition = 0; partition < 4; partition++) {
            Map<String, Long> counts = countBuckets(
                    "null",
                    "{'terms':{'field':'value','size':50,'include':{'num_partitions':4,'partition':" + partition
                            + "}}}");
            assertThat(counts).hasSizeBetween(1, 25);
            keys.addAll(counts.keySet());
        }
        assertThat(keys).hasSize(50).doesNotHaveDuplicates();
    }

    @Test
    void collectsOnlyTheFirstMatchesOfEachShardWithTerminateAfter() throws IOException {
        addShard("{'value':1}", "{'value':2}", "{'value':4}", "{'value':8}");
        addShard("{'value':16}");
        String body =
                "{'terminate_after':%d,'query':{'range':{'value':{'gt':1}}},'aggs':{'a':{'sum':{'field':'value'}}}}";
        QueryResult result = runSearch(body.formatted(2));
        assertThat(result.isTerminatedEarly()).isTrue();
        assertThat(renderAggregations(result).at("/a/value").asDouble()).isEqualTo(22);
        assertThat(runSearch(body.formatted(3)).isTerminatedEarly()).isFalse();
    }

    @Test
    void compilesTheMostDeeplyNestedScript() throws IOException {
        String script = "(".repeat(255) + "1" + ")".repeat(255);
        assertThat(runSearch(
                                "{'aggs':{'a':{'terms':{'field':'a'},'aggs':{'b':{'bucket_script':{'buckets_path':{},'script':'"
                                        + script + "'}}}}}}")
                        .getTotalHits())
                .isZero();
    }

    @Test
    void refusesAnOrderByAnUnknownValueOfAMetric() {
        for (String type : List.of("min", "stats", "cardinality")) {
            assertThatThrownBy(() -> runAggregation(
                            "null",
                            "{'terms':{'field':'a','order':{'m.unknown':'asc'}},'aggs':{'m':{'" + type
                                    + "':{'field':'b'}}}}"))
                    .hasMessageContaining("unknown");
        }
    }

    @Test
    void parsesAggregationParametersAsValuesOfTheField() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory()
                .addMapping(Mapping.parse(
                        "{'properties':{'address':{'type':'ip'},'time':{'type':'date','format':'epoch_second'}}}"
                                .replace('\'', '"')));
        shard.index("a", "{'count':1,'ratio':3.0,'address':'::1','time':1710000000}".replace('\'', '"'));
        shard.index("b", "{'ratio':0.1,'time':1710100000}".replace('\'', '"'));
        addShard("{'count':2}");

        assertThat(runAggregation("null", "{'sum':{'field':'count','missing':0.5}}")
                        .get("value")
                        .asDouble())
                .isEqualTo(3.5);
        assertThat(countBuckets("null", "{'terms':{'field':'ratio','include':[3,0.1],'exclude':[0.1,'text']}}"))
                .containsOnlyKeys("3.0");
        assertThat(countBuckets("null", "{'terms':{'field':'address','include':['0:0:0:0:0:0:0:1']}}"))
                .containsOnlyKeys("::1");
        assertThat(countBuckets("null", "{'date_range':{'field':'time','ranges':[{'from':1710050000}]}}"))
                .isEqualTo(Map.of("1710050000-*", 1L));
    }

    /** Segments of many blocks, with late documents and deletes, exercise every way of skipping documents. */
    @Test
    void agreesWithFullScanOnNearlySortedValues() throws IOException {
        Random random = new Random(1);
        List<long[]> liveDocuments = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            TestIndex shard = addShard();
            for (int id = 0; id < 60_000; id++) {
                long time = id * 10L + random.nextInt(500) - (random.nextInt(5000) == 0 ? 200_000 : 0);
                long kind = random.nextInt(1 + random.nextInt(50));
                shard.index("id-" + id, "{\"time\":" + time + ",\"kind\":\"" + kind + "\"}");
                if (shardIndex == 1 && random.nextInt(100) == 0) {
                    shard.delete("id-" + id);
                } else {
                    liveDocuments.add(new long[] {time, kind});
                }
                if (id % 25_000 == 0) {
                    shard.acquireView().close();
                }
            }
        }
        for (int round = 0; round < 60; round++) {
            long from = round % 3 == 0 ? -1_000_000 : random.nextInt(300_000);
            long to = round % 2 == 0 ? 1_000_000 : from + random.nextInt(400_000);
            long kind = round % 4 < 2 ? -1 : random.nextInt(1 + random.nextInt(50));
            String query = "{'bool':{'filter':[{'range':{'time':{'gte':%d,'lte':%d}}},%s]}}"
                    .formatted(from, to, kind < 0 ? "{'match_all':{}}" : "{'term':{'kind.keyword':" + kind + "}}");
            assertResultsMatch(
                    query,
                    liveDocuments.stream()
                            .filter(document ->
                                    document[0] >= from && document[0] <= to && (kind < 0 || document[1] == kind))
                            .toList(),
                    round % 5 == 0 ? 1000 : 70_001);
        }
    }

    /** Every packed width has its own lane layout, and a block whose values share low bits stores them shifted. */
    @Test
    void matchesNumericRangesAtEveryBitWidth() throws IOException {
        Random random = new Random(1);
        long[][] columns = new long[Long.SIZE][];
        for (int column = 0; column < columns.length; column++) {
            int unusedBits = column;
            int shift = random.nextInt(Math.min(4, unusedBits + 1));
            columns[column] = random.longs(2500)
                    .map(value -> (value >> unusedBits) << shift)
                    .toArray();
            Arrays.fill(columns[column], 1024, 2048, columns[column][0]);
        }
        addShard(IntStream.range(0, 2500)
                .mapToObj(document -> IntStream.range(0, columns.length)
                        .mapToObj(column -> "'f" + column + "':" + columns[column][document])
                        .collect(Collectors.joining(",", "{'id':" + document + ",", "}")))
                .toArray(String[]::new));

        for (int round = 0; round < 8 * columns.length; round++) {
            long[] values = columns[round / 8];
            long[] bounds = random.ints(2, 0, values.length)
                    .mapToLong(document -> values[document] + random.nextInt(-1, 2))
                    .sorted()
                    .toArray();
            int firstDocument = random.nextInt(500);
            QueryResult result = runSearch(
                    "{'size':2500,'sort':'id','query':{'bool':{'filter':[{'range':{'id':{'gte':%d}}},{'range':{'f%d':{'gte':%d,'lte':%d}}}]}}}"
                            .formatted(firstDocument, round / 8, bounds[0], bounds[1]));
            assertThat(result.getHits())
                    .extracting(hit -> hit.document())
                    .isEqualTo(IntStream.range(firstDocument, values.length)
                            .filter(document -> values[document] >= bounds[0] && values[document] <= bounds[1])
                            .boxed()
                            .toList());
        }
    }

    private void assertResultsMatch(String query, List<long[]> matches, long interval) throws IOException {
        List<Long> times =
                matches.stream().map(document -> document[0]).sorted().toList();
        for (String order : List.of("asc", "desc")) {
            QueryResult result = runSearch(
                    "{'size':500,'track_total_hits':3000,'sort':{'time':'" + order + "'},'query':" + query + "}");
            assertThat(result.getHits())
                    .extracting(hit -> hit.sortValues()[0].number())
                    .isEqualTo((order.equals("asc") ? times : times.reversed())
                            .stream().limit(500).toList());
            assertThat(Math.min(3001, result.getTotalHits())).isEqualTo(Math.min(3001, times.size()));
        }
        assertThat(runSearch("{'size':0,'track_total_hits':true,'query':" + query + "}")
                        .getTotalHits())
                .isEqualTo(times.size());
        assertThat(countBuckets(
                        query,
                        "{'date_histogram':{'field':'time','min_doc_count':1,'fixed_interval':'" + interval + "ms'}}"))
                .isEqualTo(times.stream()
                        .collect(Collectors.groupingBy(
                                time -> Long.toString(time - Math.floorMod(time, interval)), Collectors.counting())));
        assertThat(countBuckets(query, "{'terms':{'field':'kind.keyword','size':50}}"))
                .isEqualTo(matches.stream()
                        .collect(Collectors.groupingBy(document -> Long.toString(document[1]), Collectors.counting())));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'collapse':{'field':'a','inner_hits':{}}} | [inner_hits]
            {'query':{'function_score':{}}} | [function_score]
            {'query':{'term':{'count':{'value':1,'slop':1}}}} | [slop]
            {'query':{'term':{'count':'many'}}} | cannot parse [many]
            {'query':{'range':{'count':{'gte':'1e999999999'}}}} | cannot parse
            {'query':{'prefix':{'count':'1'}}} | Can only use prefix
            {'query':{'regexp':{'text':'.*a.{200}'}}} | cannot compile pattern
            {'query':{'regexp':{'text':'((a{999}){999}){999}'}}} | cannot compile pattern
            {'query':{'query_string':{'query':'a AND ('}}} | Failed to parse query
            {'query':{'range':{'_id':{'gte':'a'}}}}                         | not supported on [_id]
            {'query':{'exists':{'field':'_source'}}}                        | not supported on [_source]
            {'query':{'match':{'text':{'query':'a b','slop':1}}}}           | [slop]
            {'query':{'match_phrase':{'text':{'query':'a','fuzziness':1}}}} | [fuzziness]
            {'query':{'match':{'count':{'query':'1','fuzziness':1}}}}       | Can only use fuzzy
            {'aggs':{'a':{'terms':{'field':'text.keyword','format':'0'}}}}  | does not support [format]
            {'sort':{'absent':{'unmapped_type':'number'}}}                  | [number]
            {'sort':'absent'} | No mapping found for [absent]
            {'sort':'text'} | use a keyword field
            {'size':-1} | [size]
            {'size':'1e999999999'} | [size]
            {'aggs':{'a':{'derivative':{}}}}                                | [derivative]
            {'aggs':{'a':{'top_hits':{'highlight':{}}}}}                    | [highlight]
            {'aggs':{'a':{'rate':{}}}}                                      | inside a [date_histogram]
            {'aggs':{'a':{'max_bucket':{'buckets_path':'b>c'}}}}            | unknown aggregation
            {'aggs':{'a':{'terms':{'field':'a'},'aggs':{'b':{'bucket_script':{'buckets_path':{},'script':'while(true){}'}}}}}} | one arithmetic expression
            {'aggs':{'a':{'sum':{'field':'text.keyword'}}}} | not supported for aggregation [sum]
            {'aggs':{'a':{'terms':{'field':'count','order':{'b':'asc'}}}}} | unknown sub-aggregation [b]
            {'aggs':{'a':{'histogram':{'field':'count','interval':1e-9}}}} | [65536] buckets
            """)
    void refusesRequestByName(String body, String expectedReason) throws IOException {
        addShard("{'count':1,'text':'a'}", "{'count':2}");
        assertRefused(body, 400, expectedReason);
    }

    @Test
    void sortsOnANestedFieldOnlyIfItsParentIncludesIt() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("""
                {"properties":{"hidden":{"type":"nested"},"included":{"type":"nested","include_in_parent":true}}}"""));
        shard.index("a", "{'hidden':[{'value':1}],'included':[{'value':2}]}".replace('\'', '"'));

        assertRefused("{'sort':'hidden.value'}", 400, "[hidden.value] requires the [nested] option");
        assertThat(runSearch("{'sort':'included.value'}").getHits())
                .extracting(hit -> hit.sortValues()[0].number())
                .containsExactly(2L);
    }

    /** A window that holds every match has no bottom hit, so it skips nothing. */
    @Test
    void skipsNoHitAmongTiesAndMissingValues() throws IOException {
        Random random = new Random(1);
        for (int shardIndex = 0; shardIndex < 3; shardIndex++) {
            TestIndex shard = addShard();
            for (int id = 0; id < 1200; id++) {
                boolean hasValues = id / 300 != shardIndex;
                String name = hasValues ? selectOne(random, "null", "'a'", "'c'", "['b','d']") : "null";
                String count =
                        hasValues ? selectOne(random, "null", "1", "[0,3]", shardIndex == 1 ? "1.5" : "2") : "null";
                shard.index(
                        "id-" + id,
                        "{'name':%s,'count':%s,'tag':'t%d'}"
                                .formatted(name, count, id % 40)
                                .replace('\'', '"'));
                if (id % 300 == 299) {
                    shard.acquireView().close();
                }
            }
        }
        for (int round = 0; round < 200; round++) {
            String sort = IntStream.rangeClosed(0, random.nextInt(2))
                    .mapToObj(_ -> "{'%s':{'order':'%s','missing':'%s'}}"
                            .formatted(
                                    selectOne(random, "name.keyword", "count", "tag.keyword"),
                                    selectOne(random, "asc", "desc"),
                                    selectOne(random, "_first", "_last", "1")))
                    .collect(Collectors.joining(","));
            String body = "{'size':%d,'sort':[" + sort + "],'query':"
                    + selectOne(random, "null", "{'prefix':{'tag':'t1'}}") + "}";
            QueryResult complete = runSearch(body.formatted(4000));
            int size = 1 + random.nextInt(1 + random.nextInt(900));
            QueryResult limited = runSearch(body.formatted(size));

            assertThat(limited.getTotalHits())
                    .as(body)
                    .isEqualTo(complete.getHits().size());
            assertThat(listAddresses(limited))
                    .as(body)
                    .isEqualTo(listAddresses(complete).subList(0, size));
        }
    }

    private static String selectOne(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static List<String> listAddresses(QueryResult result) {
        return result.getHits().stream()
                .map(hit -> hit.shardIndex() + ":" + hit.document())
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1            | '1'
            1.5          | '1.5'
            false        | 'false'
            '2024-01-01' | '2024-01-01'
            true         | 1
            """)
    void refusesACompositeAfterValueOfAnotherType(String value, String after) throws IOException {
        addShard("{'value':" + value + "}");
        addShard("{'other':1}");
        assertRefused("{'aggs':{'page':" + createComposite(after) + "}}", 400, "[after] value of [key]");
    }

    @Test
    void continuesACompositeAcrossShardsWhoseTypesDiffer() throws IOException {
        addShard("{'value':2.5}", "{'value':1}");
        addShard("{'value':false}", "{'value':true}");
        assertThat(runAggregation("null", createComposite("1")).get("buckets"))
                .extracting(bucket -> bucket.at("/key/key").asText())
                .containsExactly("2.5", "false", "true");
        assertThat(runAggregation("null", createComposite("false")).get("buckets"))
                .extracting(bucket -> bucket.at("/key/key").asText())
                .containsExactly("true");
    }

    /** Each key evicts a bucket. The keys restart in the middle of the shard, so the kept buckets receive later documents. */
    @ParameterizedTest
    @CsvSource({"number", "name.keyword"})
    void boundsCompositeMemoryOverAscendingKeys(String field) throws IOException {
        addShard(IntStream.range(0, 120_000)
                .mapToObj(id -> "{'number':%1$d,'name':'%1$d','id':%2$d}".formatted(100_000 + id % 60_000, id))
                .toArray(String[]::new));

        JsonNode result = runAggregation(
                "{'range':{'id':{'lt':119999}}}",
                "{'composite':{'size':3,'sources':[{'key':{'terms':{'order':'desc','field':'" + field
                        + "'}}}]},'aggs':{'sum':{'sum':{'field':'id'}},'median':{'percentiles':{'field':'id'}}}}");

        assertThat(result.get("buckets"))
                .extracting(bucket -> bucket.at("/key/key").asText() + " " + bucket.get("doc_count") + " "
                        + bucket.at("/sum/value").asLong())
                .containsExactly("159999 1 59999", "159998 2 179996", "159997 2 179994");
    }

    private static String createComposite(String after) {
        return "{'composite':{'sources':[{'key':{'terms':{'field':'value'}}}],'after':{'key':" + after + "}}}";
    }

    private void assertRefused(String body, int expectedStatus, String expectedReason) {
        assertThatThrownBy(() -> renderAggregations(runSearch(body)))
                .hasMessageContaining(expectedReason)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(expectedStatus));
    }

    @Test
    void computesPercentilesAndCardinality() throws IOException {
        for (int shard = 0; shard < 2; shard++) {
            addShard(IntStream.iterate(shard, value -> value + 2)
                    .limit(10_000)
                    .mapToObj(value -> "{'value':" + value + ",'name':'n" + value + "'}")
                    .toArray(String[]::new));
        }
        String fewValues = "{'range':{'value':{'lt':1000}}}";
        String percentiles = "{'percentiles':{'field':'value','percents':[50,100]}}";
        String cardinality = "{'cardinality':{'field':'name.keyword'}}";
        assertThat(runAggregation(fewValues, percentiles).at("/values/50.0").asDouble())
                .isEqualTo(499.5);
        assertThat(runAggregation("null", percentiles).at("/values/50.0").asDouble())
                .isBetween(9900.0, 10_100.0);
        assertThat(runAggregation("null", percentiles).at("/values/100.0").asDouble())
                .isEqualTo(19_999);
        assertThat(runAggregation(fewValues, cardinality).get("value").asInt()).isEqualTo(1000);
        assertThat(runAggregation("null", cardinality).get("value").asInt()).isBetween(19_600, 20_400);
    }

    @Test
    void enforcesLimits() throws IOException {
        addShard(IntStream.range(0, 30_000)
                .mapToObj(id -> "{'id':" + id + ",'a':'x','b':'y'}")
                .toArray(String[]::new));
        assertRefused(
                "{'query':{'multi_match':{'query':'" + "word ".repeat(3000) + "','fields':['a','b']}}}",
                400,
                "[4096] clauses");
        assertRefused("{'query':{'query_string':{'query':'" + "(".repeat(20_000) + "'}}}", 400, "parentheses");
        assertRefused("{'query':" + "{'bool':{'must':".repeat(40) + "[]" + "}}".repeat(40) + "}", 400, "nested deeper");
        assertRefused(
                "{'aggs':{'a':{'histogram':{'field':'absent','interval':1,'extended_bounds':{'min':0,'max':60000}},'aggs':{'"
                        + "long name".repeat(100) + "':{'min':{'field':'id'}}}}}}",
                429,
                "search.memory_limit");
        assertRefused(
                IntStream.range(0, 2000)
                        .mapToObj(index -> "a:/" + index + ".*a.{8}/ ")
                        .collect(Collectors.joining("", "{'query':{'query_string':{'query':'", "','lenient':true}}}")),
                429,
                "search.memory_limit");
        assertRefused(
                "{'aggs':{'a':{'terms':{'field':'id','size':30000},'aggs':{'b':{'terms':{'field':'id'}}}}}}",
                429,
                "search.memory_limit");
    }

    @Test
    void chargesExpandedTermsOfEachClause() throws IOException {
        addShard(
                IntStream.range(0, 100).mapToObj(id -> "{'name':'n" + id + "'}").toArray(String[]::new));
        String query = IntStream.range(0, 500)
                .mapToObj(bound -> "name:[" + bound + " TO %1$s]")
                .collect(Collectors.joining(" ", "{'query':{'query_string':{'query':'", "'}}}"));

        assertThat(runSearch(query.formatted("n0")).getTotalHits()).isEqualTo(1);
        assertRefused(query.formatted("n9"), 429, "search.memory_limit");
    }

    @Test
    void stopsWhenCancelledOrExpired() throws IOException {
        addShard("{'count':1}");
        SearchTask cancelledTask = new SearchTask(budget, Duration.ofMinutes(1));
        cancelledTask.cancel();
        assertThatThrownBy(() -> runSearch("{}", cancelledTask)).hasMessageContaining("cancelled");
        assertThatThrownBy(() -> runSearch("{}", new SearchTask(budget, Duration.ofNanos(-1))))
                .hasMessageContaining("timeout");
    }
}
