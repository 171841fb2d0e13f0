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
        String condition = queries.values().nextOption("must", queries.createQuery(1));
        String definitions = queries.values().isOneIn(2)
                ? "{\"page\":" + aggregations.createComposite() + "}"
                : aggregations.createBucketDetails();
        // With match_all, [after] and [missing_bucket], OpenSearch loses documents. Every document has a uid.
        String filter = definitions.contains("\"after\"") && definitions.contains("missing_bucket")
                ? "{\"exists\":{\"field\":\"uid\"}}"
                : "{\"match_all\":{}}";
        String query = condition.isEmpty() && filter.contains("match_all")
                ? filter
                : "{\"bool\":{\"filter\":" + filter + condition + "}}";
        return "{\"size\":0,\"query\":" + query + ",\"aggs\":" + definitions + "}";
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

    static String createAutoHistogramRequest(RandomQueries queries) {
        RandomValues values = queries.values();
        return "{\"size\":0,\"query\":" + queries.createQuery(1)
                + ",\"aggs\":{\"a\":{\"auto_date_histogram\":{\"field\":\"time\""
                + values.nextOption("buckets", "1", "7", "40", "300")
                + values.nextOption("minimum_interval", "\"hour\"", "\"month\"")
                + values.nextOption("format", "\"yyyy-MM-dd HH\"")
                + values.nextOption("time_zone", "\"+05:00\"")
                + "},\"aggs\":{\"max\":{\"max\":{\"field\":\"count\"}}}}}}";
    }

    /** Pipelines below and beside a histogram that has gaps. */
    static String createPipelineRequest(RandomQueries queries) {
        RandomValues values = queries.values();
        String path =
                values.selectOne("_count", "sum", "max", "stats.avg", "stats[max]", "errors>_count", "errors>sum");
        String options = "'buckets_path':'" + path + "'" + values.nextOption("gap_policy", "'skip'", "'insert_zeros'");
        String variables =
                "'buckets_path':{'a':'" + path + "','b':'_count'}" + values.nextOption("gap_policy", "'insert_zeros'");
        String pipeline = switch (values.nextInt(7)) {
            case 0 -> "'derivative':{" + options + values.nextOption("unit", "'1s'", "'day'") + "}";
            case 1 -> "'cumulative_sum':{'buckets_path':'" + path + "'}";
            case 2 ->
                "'serial_diff':{" + options + values.nextOption("lag", "2", "5") + values.nextOption("format", "'0.0'")
                        + "}";
            case 3 ->
                "'moving_fn':{%s,'window':%d,'script':'MovingFunctions.%s'%s}"
                        .formatted(
                                options,
                                1 + values.nextInt(4),
                                values.selectOne(
                                        "max(values)",
                                        "min(values)",
                                        "sum(values)",
                                        "unweightedAvg(values)",
                                        "linearWeightedAvg(values)",
                                        "ewma(values, 0.3)",
                                        "stdDev(values, MovingFunctions.unweightedAvg(values))"),
                                values.nextOption("shift", "1", "-1"));
            case 4 ->
                "'bucket_script':{%s,'script':%s}"
                        .formatted(
                                variables,
                                values.selectOne(
                                        "'params.a / params.b * 100'",
                                        "'params.b > 9 ? Math.abs(params.a) : 0.5'",
                                        "{'source':'params.a - params.c','params':{'c':2.5}}"));
            case 5 ->
                "'bucket_selector':{%s,'script':'%s'}"
                        .formatted(variables, values.selectOne("params.a > 20", "params.a < 100 && params.b != 0"));
            default ->
                "'bucket_sort':{'sort':[{'%s':'%s'},'_key']%s%s}"
                        .formatted(
                                path,
                                values.selectOne("asc", "desc"),
                                values.nextOption("size", "3"),
                                values.nextOption("from", "1"));
        };
        return ("{'size':0,'aggs':{'weeks':{'date_histogram':{'field':'time','calendar_interval':'week'},'aggs':{'sum':{'sum':{'field':'count'}},'max':{'max':{'field':'ratio'}},"
                                + "'stats':{'stats':{'field':'count'}},'errors':{'filter':{'match':{'message':'error'}},'aggs':{'sum':{'sum':{'field':'count'}}}},'result':{"
                                + pipeline + "}}},"
                                + "'summary':{'" + values.selectOne("avg", "sum", "min", "max", "stats")
                                + "_bucket':{'buckets_path':'weeks>" + values.selectOne("_count", "sum", "stats.min")
                                + "'}}}")
                        .replace('\'', '"')
                + values.nextOption("query", queries.createQuery(1)) + "}";
    }

    /** Collapsing, phrase prefixes and {@code multi_terms}. */
    static String createGroupingRequest(RandomQueries queries) {
        RandomValues values = queries.values();
        String level = queries.isDynamic() ? "level.keyword" : "level";
        return switch (values.nextInt(3)) {
            case 0 ->
                "{\"collapse\":{\"field\":\"%s\"},\"sort\":[{\"time\":\"%s\"},\"uid\"]%s%s}"
                        .formatted(
                                level,
                                values.selectOne("asc", "desc"),
                                values.nextOption("from", "2"),
                                values.nextOption("query", queries.createQuery(1)));
            case 1 ->
                "{\"sort\":\"uid\",\"query\":{\"match_phrase_prefix\":{\"message\":{\"query\":%s%s}}}}"
                        .formatted(
                                RandomValues.quoteText(values.selectOne("", values.nextText(2) + " ")
                                        + values.selectOne("e", "err", "Time", "disk", "zz")),
                                values.nextOption("slop", "1"));
            default ->
                "{\"size\":0,\"aggs\":{\"a\":{\"multi_terms\":{\"shard_size\":5000,\"terms\":[{\"field\":\"%s\"},{\"field\":\"%s\"}]%s%s},\"aggs\":{\"m\":{\"max\":{\"field\":\"uid\"}}}}}}"
                        .formatted(
                                level,
                                values.selectOne("ok", "load", "client.port"),
                                values.nextOption("size", "3", "50"),
                                values.nextOption("order", "{\"_key\":\"desc\"}", "{\"m\":\"desc\"}"));
        };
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
