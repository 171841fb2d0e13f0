package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the shortcuts of sorts, filters and aggregations with a full scan, on columns and matches of several densities. */
class FullScanEquivalenceTest extends LocalSearchTestBase {
    private static final List<String> FIELDS = List.of("dense", "ascending", "sparse", "rare", "several");
    private static final List<Integer> MATCH_PERCENTAGES = List.of(100, 60, 8, 1);

    /** Values have three digits, so the keyword form of each field, {@code NAME_text.keyword}, has the same order. */
    private record Document(int id, int percentile, Map<String, List<Integer>> values) {
        List<Integer> getValues(String field) {
            return values.getOrDefault(field.split("_", -1)[0], List.of());
        }
    }

    private interface Check {
        void checkResult(String field, String query, List<Document> matches) throws IOException;
    }

    private final Random random = new Random(1);

    private List<Integer> createValues(int valueCount, int distinctCount) {
        return random.ints(valueCount, 0, distinctCount)
                .mapToObj(value -> 100 + 2 * value)
                .toList();
    }

    private List<Document> indexDocuments() throws IOException {
        List<Document> documents = new ArrayList<>();
        List<TestIndex> indices = List.of(addShard(), addShard());
        for (int id = 0; id < 16_000; id++) {
            Document document = new Document(
                    id,
                    random.nextInt(100),
                    Map.of(
                            "dense",
                            createValues(1, 20),
                            "ascending",
                            List.of(100 + id / 400),
                            "sparse",
                            createValues(random.nextInt(3) / 2, 400),
                            "rare",
                            createValues(random.nextInt(300) / 299, 20),
                            "several",
                            createValues(random.nextInt(id % 5000 == 0 ? 20_000 : 4), 20)));
            Map<String, Object> source = new TreeMap<>(Map.of("id", id, "percentile", document.percentile));
            document.values.forEach((field, values) -> {
                source.put(field, values);
                source.put(field + "_text", values.stream().map(String::valueOf).toList());
            });
            TestIndex shard = indices.get(id % 2);
            shard.index("id-" + id, Json.MAPPER.writeValueAsString(source));
            if (id % 2 == 1 && random.nextInt(50) == 0) {
                shard.delete("id-" + id);
            } else {
                documents.add(document);
            }
            if (id % 7000 > 6997) {
                shard.acquireView().close();
            }
        }
        return documents;
    }

    private void checkEveryFieldAndQuery(boolean includesKeywords, Check check) throws IOException {
        List<Document> documents = indexDocuments();
        for (int percentage : MATCH_PERCENTAGES) {
            List<Document> matches = documents.stream()
                    .filter(document -> document.percentile < percentage)
                    .toList();
            String query = "{'range':{'percentile':{'lt':" + percentage + "}}}";
            for (String field : FIELDS) {
                check.checkResult(field, query, matches);
                if (includesKeywords) {
                    check.checkResult(field + "_text.keyword", query, matches);
                }
            }
        }
    }

    private static String formatValue(String field, int value) {
        return field.endsWith("keyword") ? "'" + value + "'" : Integer.toString(value);
    }

    private static Comparator<Document> createOrder(String field, int sign) {
        return Comparator.<Document>comparingInt(document -> document.getValues(field).stream()
                        .mapToInt(value -> sign * value)
                        .min()
                        .orElse(Integer.MAX_VALUE))
                .thenComparingInt(document -> -document.id);
    }

    private static String formatSort(String field, int sign) {
        return "[{'" + field + "':'" + (sign > 0 ? "asc" : "desc") + "'},{'id':'desc'}]";
    }

    private static long countDocuments(List<Document> documents, String field, Predicate<Integer> condition) {
        return documents.stream()
                .filter(document -> document.getValues(field).stream().anyMatch(condition))
                .count();
    }

    @Test
    void sortsAfterAValue() throws IOException {
        checkEveryFieldAndQuery(true, (field, query, matches) -> {
            for (int sign : new int[] {1, -1}) {
                int value = 100 + random.nextInt(40);
                Document after =
                        new Document(random.nextInt(16_000), 0, Map.of(field.split("_", -1)[0], List.of(value)));
                Comparator<Document> order = createOrder(field, sign);
                assertThat(runSearch("{'size':30,'track_total_hits':false,'query':%s,'sort':%s,'search_after':[%s,%d]}"
                                        .formatted(query, formatSort(field, sign), formatValue(field, value), after.id))
                                .getHits())
                        .as("%s in %s", field, query)
                        .extracting(hit -> (int) hit.sortValues()[1].number())
                        .isEqualTo(matches.stream()
                                .filter(document -> order.compare(document, after) > 0)
                                .sorted(order)
                                .limit(30)
                                .map(Document::id)
                                .toList());
            }
        });
    }

    @Test
    void findsTheTopHitsOfEachBucket() throws IOException {
        checkEveryFieldAndQuery(true, (field, query, matches) -> {
            int sign = random.nextBoolean() ? 1 : -1;
            JsonNode buckets = runAggregation(
                            query,
                            "{'terms':{'field':'several'},'aggs':{'top':{'top_hits':{'sort':" + formatSort(field, sign)
                                    + "}}}}")
                    .get("buckets");
            assertThat(buckets)
                    .hasSize(10)
                    .allSatisfy(bucket -> assertThat(bucket.findValues("sort"))
                            .extracting(values -> values.get(1).asInt())
                            .isEqualTo(matches.stream()
                                    .filter(document -> document.getValues("several")
                                            .contains(bucket.get("key").asInt()))
                                    .sorted(createOrder(field, sign))
                                    .limit(3)
                                    .map(Document::id)
                                    .toList()));
        });
    }

    @Test
    void countsTerms() throws IOException {
        checkEveryFieldAndQuery(
                true,
                (field, query, matches) -> assertThat(
                                countBuckets(query, "{'terms':{'size':1000,'field':'" + field + "'}}"))
                        .isEqualTo(matches.stream()
                                .flatMap(document ->
                                        document.getValues(field).stream().distinct())
                                .collect(Collectors.groupingBy(String::valueOf, Collectors.counting()))));
    }

    @Test
    void countsCompositeBucketsAfterAKey() throws IOException {
        checkEveryFieldAndQuery(true, (field, query, matches) -> {
            int sign = random.nextBoolean() ? 1 : -1;
            int afterValue = 100 + random.nextInt(40);
            // A key is 1,000 times the signed first value, which is 0 if absent, plus the second.
            TreeMap<Integer, Integer> counts = new TreeMap<>();
            for (Document document : matches) {
                List<Integer> values = document.getValues(field).isEmpty() ? List.of(0) : document.getValues(field);
                values.stream()
                        .distinct()
                        .forEach(value -> counts.merge(
                                1000 * sign * value
                                        + document.getValues("dense").getFirst(),
                                1,
                                Integer::sum));
            }
            assertThat(runAggregation(
                                    query,
                                    "{'composite':{'size':70,'sources':[{'a':{'terms':{'field':'%s','order':'%s','missing_bucket':true}}},{'b':{'terms':{'field':'dense'}}}],'after':{'a':%s,'b':120}}}"
                                            .formatted(
                                                    field, sign > 0 ? "asc" : "desc", formatValue(field, afterValue)))
                            .get("buckets"))
                    .extracting(bucket -> Map.entry(
                            1000 * sign * bucket.at("/key/a").asInt()
                                    + bucket.at("/key/b").asInt(),
                            bucket.get("doc_count").asInt()))
                    .isEqualTo(counts.tailMap(1000 * sign * afterValue + 120, false).entrySet().stream()
                            .limit(70)
                            .toList());
        });
    }

    @Test
    void countsFiltersAndRanges() throws IOException {
        checkEveryFieldAndQuery(false, (field, query, matches) -> {
            long rangeCount = countDocuments(matches, field, value -> value >= 110 && value < 130);
            long presentCount = countDocuments(matches, field, _ -> true);
            String filters =
                    "{'filters':{'other_bucket':true,'filters':[{'range':{'FIELD':{'gte':110,'lt':130}}},{'terms':{'FIELD':[102,103,120]}},{'exists':{'field':'FIELD'}},{'exists':{'field':'FIELD_text.keyword'}}]}}";
            assertThat(runAggregation(query, filters.replace("FIELD", field)).findValues("doc_count"))
                    .map(JsonNode::asLong)
                    .containsExactly(
                            rangeCount,
                            countDocuments(matches, field, List.of(102, 103, 120)::contains),
                            presentCount,
                            presentCount,
                            matches.size() - presentCount);
            assertThat(runSearch(("{'size':0,'track_total_hits':true,'query':{'bool':{'filter':[" + query
                                            + ",{'bool':{'should':[{'term':{'FIELD':102}},{'range':{'FIELD':{'gt':120}}}]}}],'must_not':{'term':{'dense':104}}}}}")
                                    .replace("FIELD", field))
                            .getTotalHits())
                    .isEqualTo(countDocuments(
                            matches.stream()
                                    .filter(document ->
                                            !document.getValues("dense").contains(104))
                                    .toList(),
                            field,
                            value -> value == 102 || value > 120));
            assertThat(runAggregation(query, "{'missing':{'field':'" + field + "'}}")
                            .get("doc_count")
                            .asLong())
                    .isEqualTo(matches.size() - presentCount);
            assertThat(countBuckets(query, "{'range':{'field':'" + field + "','ranges':[{'from':110,'to':130},{}]}}"))
                    .isEqualTo(Map.of("110.0-130.0", rangeCount, "*-*", presentCount));
        });
    }

    @Test
    void matchesPatterns() throws IOException {
        List<String> terms = new ArrayList<>();
        TestIndex shard = addShard();
        for (int id = 0; id < 5000; id++) {
            terms.add(createText(random.nextInt(25), "a", "a", "b", "b", "c", id % 4 == 0 ? "é" : "-"));
            shard.index("id-" + id, "{\"term\":\"" + terms.getLast() + "\"}");
        }
        for (int round = 0; round < 300; round++) {
            String pattern = createText(random.nextInt(2), ".*")
                    + createText(random.nextInt(12), "a", "a", "b", "b", "c", "é", ".", "[ab]+", ".*")
                    + createText(random.nextInt(2), ".*");
            assertThat(runSearch("{'size':0,'query':{'regexp':{'term.keyword':'" + pattern + "'}}}")
                            .getTotalHits())
                    .as(pattern)
                    .isEqualTo(terms.stream()
                            .filter(Pattern.compile(pattern).asMatchPredicate())
                            .count());
        }
    }

    private String createText(int partCount, String... parts) {
        return random.ints(partCount, 0, parts.length)
                .mapToObj(index -> parts[index])
                .collect(Collectors.joining());
    }
}
