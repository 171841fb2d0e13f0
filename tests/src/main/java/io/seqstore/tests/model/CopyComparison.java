package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the model index after the run: the primaries must match each client's model, and every copy of a shard must
 * give the same search results. The latter covers replaced groups and a dynamic field with conflicting types too.
 */
public final class CopyComparison {
    private static final String SUMMARY_SEARCH = """
            {"size":200,"sort":[{"value":"desc"},"_doc"],"version":true,"seq_no_primary_term":true,"track_total_hits":true,"aggs":{
              "groups":{"terms":{"field":"group","size":20000},"aggs":{"values":{"stats":{"field":"value"}}}},
              "tags":{"terms":{"field":"tags","size":1000},"aggs":{"latencies":{"stats":{"field":"latency"}}}},
              "owners":{"terms":{"field":"labels.owner.keyword","size":1000}},
              "mixed":{"terms":{"field":"mixed.keyword"}},
              "queries":{"filters":{"filters":{
                "phrase":{"match_phrase":{"message":"w0 w1"}},
                "level":{"term":{"level":"WARN"}},
                "ignored":{"exists":{"field":"_ignored"}},
                "mixed_exists":{"exists":{"field":"mixed"}},
                "mixed_number":{"query_string":{"query":"mixed:5","lenient":true}},
                "mixed_range":{"query_string":{"query":"mixed:[4 TO 10]","lenient":true}},
                "mixed_boolean":{"query_string":{"query":"mixed:true","lenient":true}},
                "mixed_token":{"query_string":{"query":"mixed:01","lenient":true}}}}}}}""";

    private final JsonClient client;
    private final String index;

    private CopyComparison(JsonClient client, String index) {
        this.client = client;
        this.index = index;
    }

    /** Returns one event per comparison, or none if the history has no model clients. */
    public static List<Event> compareCopies(RecordedHistory history, JsonClient client) {
        List<Event.ModelState> states = history.getEvents(Event.ModelState.class);
        if (states.isEmpty()) {
            return List.of();
        }
        CopyComparison comparison = new CopyComparison(client, states.getFirst().index());
        return Polling.retryUntilSuccess(
                "every copy of " + comparison.index + " answers", () -> comparison.runChecks(states));
    }

    private List<Event> runChecks(List<Event.ModelState> states) {
        JsonNode copies = listCopies();
        Polling.sleepMillis(Event.Header.REFRESH_INTERVAL_NANOS / 1_000_000);
        List<Event> checks = new ArrayList<>();
        for (Event.ModelState state : states) {
            ModelSearch search = ModelSearch.summarizeGroups(state.groups());
            JsonNode response =
                    client.post("/" + index + "/_search", search.formatBody()).requireSuccess();
            checks.add(createCheck(index, "final states", search.findDifference(state.documents(), response)));
        }
        Map<Integer, Map<String, Object>> firstSummariesByShard = new HashMap<>();
        for (JsonNode copy : copies) {
            int shardNumber = copy.required("shard").asInt();
            Map<String, Object> summary =
                    summarizeCopy(shardNumber, copy.required("node").asText());
            Map<String, Object> expected = firstSummariesByShard.computeIfAbsent(shardNumber, _ -> summary);
            checks.add(createCheck(copy.toString(), "final copies", Differences.compareMaps(expected, summary)));
        }
        JsonNode digests = client.post("/" + index + "/_verify").requireSuccess();
        checks.add(
                createCheck(index, "digests", digests.required("consistent").asBoolean() ? null : digests.toString()));
        if (!listCopies().equals(copies)) {
            throw new IllegalStateException("a late write or a relocation changed copies=" + copies);
        }
        return checks;
    }

    private JsonNode listCopies() {
        return client.get("/_cat/shards/" + index
                        + "?format=json&h=shard,prirep,node,seq_no.max,seq_no.global_checkpoint")
                .requireSuccess();
    }

    private Map<String, Object> summarizeCopy(int shardNumber, String node) {
        JsonNode response = client.post(
                        "/" + index + "/_search?preference=_shards:" + shardNumber + "%7C_only_nodes:" + node,
                        SUMMARY_SEARCH)
                .requireSuccess();
        Map<String, Object> summary = Differences.indexByPosition(ModelSearch.parseHits(response));
        summary.put("total", response.requiredAt("/hits/total"));
        response.required("aggregations").forEachEntry((name, aggregation) -> {
            JsonNode buckets = aggregation.required("buckets");
            if (buckets.isArray()) {
                buckets.forEach(bucket -> summary.put(name + " " + bucket.required("key"), bucket));
            } else {
                buckets.forEachEntry(summary::put);
            }
        });
        return summary;
    }

    private static Event createCheck(String target, String kind, @Nullable String difference) {
        return new Event.ModelCheck(Event.Call.createFinalRead(target), kind, difference);
    }
}
