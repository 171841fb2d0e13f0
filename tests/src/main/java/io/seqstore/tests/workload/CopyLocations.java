package io.seqstore.tests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Every node that has held a copy of each shard, so that reads also reach copies that are out of sync. */
final class CopyLocations {
    private final Recorder recorder;
    private final Map<String, CopyOnWriteArrayList<String>> nodesByShard = new ConcurrentHashMap<>();
    private final Map<String, String> nodeNamesByUrl = new ConcurrentHashMap<>();
    private final Map<String, Event.Assignment> latestAssignments = new ConcurrentHashMap<>();
    private final Set<Event.Recovery> recordedRecoveries = ConcurrentHashMap.newKeySet();

    CopyLocations(Recorder recorder) {
        this.recorder = recorder;
    }

    void pollCluster(JsonClient client) {
        JsonNode name = recorder.sendRequest(client, "GET", "/", null).body().path("name");
        if (name.isTextual()) {
            nodeNamesByUrl.put(client.getBaseUrl(), name.asText());
        }
        Event.Header header = recorder.getHeader();
        Recorder.Exchange copies = recorder.sendRequest(client, "GET", ReadRequests.formatShardsPath(header), null);
        if (copies.status() != 200) {
            return;
        }
        for (Event.Assignment assignment : ReadRequests.parseAssignments(copies.body())) {
            if (!assignment.equals(latestAssignments.put(assignment.index() + "/" + assignment.shard(), assignment))) {
                recorder.recordEvent(assignment);
                getNodes(assignment.index(), assignment.shard()).addAllAbsent(assignment.nodes());
            }
        }
        Recorder.Exchange recoveries =
                recorder.sendRequest(client, "GET", ReadRequests.formatRecoveryPath(header), null);
        if (recoveries.status() == 200) {
            ReadRequests.parseRecoveries(recoveries.body()).stream()
                    .filter(recordedRecoveries::add)
                    .forEach(recorder::recordEvent);
        }
    }

    int getShardNumber(String id) {
        return ShardRouting.getShardNumber(id, recorder.getHeader().shardCount());
    }

    /** Returns a random node of the shard, or the client's own node if {@code preferLocal} and it has held a copy. */
    String selectNode(String index, int shardNumber, JsonClient client, boolean preferLocal) {
        List<String> nodes = getNodes(index, shardNumber);
        String localNode = nodeNamesByUrl.getOrDefault(client.getBaseUrl(), "");
        return preferLocal && nodes.contains(localNode)
                ? localNode
                : nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    String formatPinnedGetPath(String index, String id, JsonClient client, boolean preferLocal) {
        return "/" + index + "/_doc/" + id + "?preference=_only_nodes:"
                + selectNode(index, getShardNumber(id), client, preferLocal);
    }

    boolean isComplete() {
        return nodesByShard.size() == 2 * recorder.getHeader().shardCount();
    }

    private CopyOnWriteArrayList<String> getNodes(String index, int shardNumber) {
        return nodesByShard.computeIfAbsent(index + "/" + shardNumber, key -> new CopyOnWriteArrayList<>());
    }
}
