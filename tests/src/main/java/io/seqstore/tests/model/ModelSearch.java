package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import io.seqstore.tests.history.LiveDocument;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search whose response is computed from the model.
 *
 * @param aggregation null for a search without a total, which lets the server stop early
 */
record ModelSearch(
        ModelQuery query,
        String sortField,
        boolean descending,
        int size,
        @Nullable Aggregation aggregation) {
    private static final long MINUTE_MILLIS = 60_000;

    static final List<Aggregation> AGGREGATIONS = List.of(
            Aggregation.createTerms("group", source -> Stream.of(source.path("group"))),
            Aggregation.createTerms("level", source -> Stream.of(source.path("level"))),
            Aggregation.createTerms("tags", source -> source.path("tags").valueStream()),
            Aggregation.createTerms("labels.owner.keyword", source -> Stream.of(source.at("/labels/owner"))),
            new Aggregation(
                    "\"date_histogram\":{\"field\":\"@timestamp\",\"fixed_interval\":\"1m\",\"min_doc_count\":1}",
                    source -> Stream.of(
                            LongNode.valueOf(source.path("@timestamp").asLong() / MINUTE_MILLIS * MINUTE_MILLIS)),
                    null));

    /** A bucket aggregation, with the sum of {@code sumField} in each bucket unless that is null. */
    record Aggregation(
            String json,
            Function<JsonNode, Stream<JsonNode>> bucketKeys,
            @Nullable String sumField) {
        static Aggregation createTerms(String field, Function<JsonNode, Stream<JsonNode>> bucketKeys) {
            return new Aggregation("\"terms\":{\"field\":\"" + field + "\",\"size\":10000}", bucketKeys, null);
        }

        Aggregation withSum(String field) {
            return new Aggregation(
                    json + ",\"aggs\":{\"sum\":{\"sum\":{\"field\":\"" + field + "\"}}}", bucketKeys, field);
        }
    }

    private record Bucket(long documentCount, double sum) {
        Bucket add(Bucket other) {
            return new Bucket(documentCount + other.documentCount, sum + other.sum);
        }
    }

    static ModelSearch generateSearch(ModelQuery query) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Aggregation aggregation = ModelSources.selectUniform(AGGREGATIONS);
        return new ModelSearch(
                query,
                random.nextBoolean() ? "@timestamp" : "group",
                random.nextBoolean(),
                random.nextInt(3) * 15,
                switch (random.nextInt(4)) {
                    case 0 -> null;
                    case 1 -> aggregation;
                    default -> aggregation.withSum(random.nextBoolean() ? "latency" : "value");
                });
    }

    /** Every write has a unique value, so a missing, extra or outdated document changes the sum of its group. */
    static ModelSearch summarizeGroups(List<Long> groups) {
        return new ModelSearch(
                ModelQuery.matchGroups(groups),
                "@timestamp",
                true,
                500,
                AGGREGATIONS.getFirst().withSum("value"));
    }

    String formatBody() {
        return """
                {"query":%s,"size":%d,"sort":[{"%s":"%s"},"value"],"version":true,"seq_no_primary_term":true,\
                "track_total_hits":%s}""".formatted(
                        query.json(),
                        size,
                        sortField,
                        descending ? "desc" : "asc",
                        aggregation == null ? "false" : "true,\"aggs\":{\"top\":{" + aggregation.json + "}}");
    }

    List<LiveDocument> findSortedMatches(Collection<LiveDocument> documents) {
        Comparator<LiveDocument> order = Comparator.comparingLong(
                document -> document.source().path(sortField).asLong() * (descending ? -1 : 1));
        return query.findMatches(documents).stream()
                .sorted(order.thenComparingLong(
                        document -> document.source().path("value").asLong()))
                .toList();
    }

    static List<LiveDocument> parseHits(JsonNode response) {
        return response.requiredAt("/hits/hits")
                .valueStream()
                .map(LiveDocument::parseHit)
                .toList();
    }

    /** Returns how {@code response} differs from the result on {@code documents}, or null. */
    @Nullable
    String findDifference(Collection<LiveDocument> documents, JsonNode response) {
        List<LiveDocument> matches = findSortedMatches(documents);
        Map<String, Object> expected =
                Differences.indexByPosition(matches.stream().limit(size).toList());
        Map<String, Object> actual = Differences.indexByPosition(parseHits(response));
        if (aggregation != null) {
            expected.put("total", matches.size());
            actual.put("total", response.requiredAt("/hits/total/value").asInt());
            expected.putAll(computeBuckets(aggregation, matches));
            for (JsonNode bucket : response.requiredAt("/aggregations/top/buckets")) {
                actual.put(
                        "bucket " + bucket.required("key").asText(),
                        new Bucket(
                                bucket.required("doc_count").asLong(),
                                bucket.at("/sum/value").asDouble()));
            }
        }
        String difference = Differences.compareMaps(expected, actual);
        return difference == null ? null : difference + " for " + formatBody();
    }

    private static Map<String, Bucket> computeBuckets(Aggregation aggregation, List<LiveDocument> matches) {
        Map<String, Bucket> buckets = new HashMap<>();
        for (LiveDocument match : matches) {
            Bucket single = new Bucket(
                    1,
                    aggregation.sumField == null
                            ? 0
                            : match.source().path(aggregation.sumField).asDouble());
            aggregation
                    .bucketKeys
                    .apply(match.source())
                    .distinct()
                    .forEach(key -> buckets.merge("bucket " + key.asText(), single, Bucket::add));
        }
        return buckets;
    }
}
