package io.seqstore.tests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.history.Event;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The read requests that both the running workload and the final read send, and their responses. */
final class ReadRequests {
    static final String REGISTER_SEARCH = "{\"size\":10000,\"version\":true,\"seq_no_primary_term\":true}";

    /** Each of these matches every log document, through a different part of the search index. */
    private static final List<String> UNIVERSAL_FILTERS = List.of(
            "{\"match_all\":{}}",
            "{\"match\":{\"message\":\"completed\"}}",
            "{\"match_phrase\":{\"message\":\"from client\"}}",
            "{\"range\":{\"base\":{\"gte\":0}}}");

    private ReadRequests() {}

    static String formatLogSearch(long minBulk, long maxBulk) {
        String filter = UNIVERSAL_FILTERS.get(ThreadLocalRandom.current().nextInt(UNIVERSAL_FILTERS.size()));
        return """
                {"size":0,"query":{"bool":{"filter":[%s,{"range":{"bulk":{"gte":%d,"lte":%d}}}]}},
                 "aggs":{"bulks":{"terms":{"field":"bulk","size":10000}}}}""".formatted(filter, minBulk, maxBulk);
    }

    static Event.LogSearch parseLogSearch(Event.Call call, long minBulk, long maxBulk, JsonNode response) {
        Map<Long, Long> countsByBulk = response.requiredAt("/aggregations/bulks/buckets")
                .valueStream()
                .collect(Collectors.toMap(
                        bucket -> bucket.required("key").asLong(),
                        bucket -> bucket.required("doc_count").asLong()));
        return new Event.LogSearch(call, minBulk, maxBulk, countsByBulk);
    }

    static Event.RegisterSearch parseRegisterSearch(Event.Call call, JsonNode response) {
        return new Event.RegisterSearch(
                call,
                response.requiredAt("/hits/hits")
                        .valueStream()
                        .map(Documents::parseVersion)
                        .toList());
    }

    static String formatFeedPath(String index, int shardNumber, String node, long fromSeqNo) {
        return "/" + index + "/_operations?shard=" + shardNumber + "&from_seq_no=" + fromSeqNo
                + "&size=1000&preference=_only_nodes:" + node;
    }

    static Event.FeedPage parseFeedPage(String index, int shardNumber, String node, long fromSeqNo, JsonNode response) {
        return new Event.FeedPage(
                index,
                shardNumber,
                node,
                fromSeqNo,
                response.required("next_seq_no").asLong(),
                response.required("global_checkpoint").asLong(),
                response.required("operations")
                        .valueStream()
                        .map(Documents::parseVersion)
                        .toList());
    }

    /** Parses the response with status 410 that reports compacted history. */
    static long parseOldestSeqNo(JsonNode response) {
        JsonNode oldestSeqNo = response.findPath("oldest_available_seq_no");
        if (!oldestSeqNo.isNumber()) {
            throw new IllegalArgumentException("status=410 without oldest_available_seq_no: " + response);
        }
        return oldestSeqNo.asLong();
    }

    static String formatShardsPath(Event.Header header) {
        return "/_cat/shards/" + header.logIndex() + "," + header.registerIndex()
                + "?format=json&h=index,shard,state,node,seq_no.max,seq_no.local_checkpoint,seq_no.global_checkpoint";
    }

    static List<Event.Assignment> parseAssignments(JsonNode copies) {
        Map<Map.Entry<String, Integer>, Set<String>> nodesByShard = copies.valueStream()
                .filter(copy -> copy.hasNonNull("node"))
                .collect(Collectors.groupingBy(
                        copy -> Map.entry(
                                copy.required("index").asText(),
                                copy.required("shard").asInt()),
                        Collectors.mapping(copy -> copy.path("node").asText(), Collectors.toSet())));
        return nodesByShard.entrySet().stream()
                .map(entry -> new Event.Assignment(
                        entry.getKey().getKey(), entry.getKey().getValue(), entry.getValue()))
                .toList();
    }

    static String formatRecoveryPath(Event.Header header) {
        return "/_cat/recovery/" + header.logIndex() + "," + header.registerIndex()
                + "?format=json&bytes=b&h=index,shard,target_node,mode,bytes_recovered,reason,stage";
    }

    static List<Event.Recovery> parseRecoveries(JsonNode rows) {
        return rows.valueStream()
                .map(row -> new Event.Recovery(
                        row.required("index").asText(),
                        row.required("shard").asInt(),
                        row.required("target_node").asText(),
                        row.required("mode").asText(),
                        row.required("bytes_recovered").asLong(),
                        row.required("reason").asText(),
                        row.required("stage").asText().equals("done")))
                .toList();
    }
}
