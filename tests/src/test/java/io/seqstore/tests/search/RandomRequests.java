package io.seqstore.tests.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayList;
import java.util.List;

/** Seeded search bodies, as JSON text. Their results do not depend on scores or on the order of ties. */
final class RandomRequests {
    private RandomRequests() {}

    static String createFilterRequest(RandomQueries queries) {
        return "{\"query\":" + queries.createQuery(2) + ",\"size\":20,\"sort\":\"uid\",\"_source\":false"
                + queries.values().nextOption("aggs", "{\"checksum\":{\"sum\":{\"field\":\"uid\"}}}") + "}";
    }

    static String createAggregationRequest(RandomQueries queries) {
        return "{\"size\":0" + queries.values().nextOption("query", queries.createQuery(1)) + ",\"aggs\":"
                + new RandomAggregations(queries.values(), queries)
                        .createAggregations(queries.values().nextInt(3), true)
                + "}";
    }

    static String createBucketDetailsRequest(RandomQueries queries) {
        RandomAggregations aggregations = new RandomAggregations(queries.values(), queries);
        return "{\"size\":0" + queries.values().nextOption("query", queries.createQuery(1)) + ",\"aggs\":"
                + (queries.values().isOneIn(2)
                        ? "{\"page\":" + aggregations.createComposite() + "}"
                        : aggregations.createBucketDetails())
                + "}";
    }

    static String createSortRequest(RandomQueries queries) {
        RandomValues values = queries.values();
        RandomQueries.Field field = values.isOneIn(3) ? queries.selectDateField() : queries.selectValueField();
        // OpenSearch does not answer if documents without a date_nanos value sort lowest, and takes booleans only
        // as numbers.
        boolean isNanos = field.name().equals("precise");
        String direction = isNanos
                ? "\"asc\""
                : values.selectOne("\"asc\"", "\"desc\"") + values.nextOption("missing", "\"_first\"", "\"_last\"");
        String afterValue = field.name().equals("ok")
                ? values.selectOne("0", "1")
                : field.generator().get();
        return "{\"sort\":[{\"" + field.name() + "\":{\"order\":" + direction
                + values.nextOption("mode", "\"min\"", "\"max\"") + "}},{\"uid\":\"desc\"}]"
                + (values.isOneIn(2)
                        ? values.nextOption("from", "3", "200")
                        : values.nextOption("search_after", "[" + afterValue + ",1000]"))
                + values.nextOption("size", "1", "50") + values.nextOption("track_total_hits", "true", "false", "5")
                + values.nextOption("query", queries.createQuery(1))
                + values.nextOption(
                        "_source",
                        "false",
                        "\"client.ip\"",
                        "[\"t*\",\"client\"]",
                        "{\"excludes\":[\"*.port\",\"message\"]}")
                + values.nextOption(
                        "docvalue_fields",
                        "[\"" + queries.selectValueField().name() + "\"]",
                        "[{\"field\":\"precise\",\"format\":\"epoch_millis\"}]")
                + values.nextOption(
                        "fields",
                        "[\"message\",\"title*\",\"uid\"]",
                        "[\"c*\",\"ok\",\"ratio\",\"load\",\"ta*\",\"time\"]",
                        "[{\"field\":\"time\",\"format\":\"strict_date_optional_time_nanos\"}]")
                + "}";
    }

    /** Reads all pages of a sort whose first key has many ties, and returns the {@code uid} of each hit. */
    static List<Integer> readAllPages(JsonClient client, String target, String tiebreaker) {
        List<Integer> uids = new ArrayList<>();
        String body = "{\"size\":97,\"sort\":[\"ok\",\"" + tiebreaker + "\"]%s}";
        JsonNode hits = client.post("/" + target + "/_search", body.formatted(""))
                .requireSuccess()
                .at("/hits/hits");
        while (!hits.isEmpty() && uids.size() < 100_000) {
            hits.forEach(hit -> uids.add(hit.at("/_source/uid").asInt()));
            hits = client.post(
                            "/" + target + "/_search",
                            body.formatted(",\"search_after\":"
                                    + hits.get(hits.size() - 1).get("sort")))
                    .requireSuccess()
                    .at("/hits/hits");
        }
        return uids;
    }
}
