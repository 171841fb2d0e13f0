package io.seqstore.rest.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.node.Node;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.indices.IndexParameters;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** {@code _cluster/stats}: the sums over the nodes and copies that answer. */
final class ClusterStatistics {
    private ClusterStatistics() {}

    static RestResponse renderStatistics(
            RestRequest request, Node node, ClusterMetadata metadata, NodeStatistics nodeStatistics)
            throws IOException {
        List<NodeMetadata> members =
                metadata.getNodes().stream().filter(NodeMetadata::isReachable).toList();
        List<IndexMetadata> indices = List.copyOf(metadata.getIndices());
        LargeResponses.reserveMemory(request, NodeStatistics.REPORT_BYTES * members.size());
        IndexParameters.reserveCopyReports(request, indices);
        List<CopyStatistics> copies =
                node.getAdminService().getCopyStatistics(indices).join();
        Collection<ObjectNode> reports = nodeStatistics.fetchStatistics(members).values();
        ClusterHealth health = ClusterHealth.ofCluster(metadata);
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("_nodes")
                .put("total", members.size())
                .put("successful", reports.size())
                .put("failed", members.size() - reports.size());
        response.put("cluster_name", node.getSettings().get(NodeSettings.CLUSTER_NAME))
                .put("cluster_uuid", metadata.getClusterUuid())
                .put("timestamp", FaultPoints.getWallClockMillis())
                .put("status", health.status().name().toLowerCase(Locale.ROOT));
        ObjectNode totals = response.putObject("indices").put("count", indices.size());
        int primaryCount = health.activePrimaryShards();
        totals.putObject("shards")
                .put("total", health.activeShards())
                .put("primaries", primaryCount)
                .put(
                        "replication",
                        primaryCount == 0 ? 0 : (double) (health.activeShards() - primaryCount) / primaryCount);
        totals.set(
                "docs",
                NodeStatistics.sumCopies(copies.stream()
                                .filter(copy -> copy.status().primary())
                                .toList())
                        .get("docs"));
        totals.set("store", NodeStatistics.sumCopies(copies).get("store"));
        ObjectNode nodes = response.putObject("nodes");
        nodes.putObject("count")
                .put("total", members.size())
                .put(
                        "data",
                        members.stream()
                                .filter(member -> member.descriptor().hasDataRole())
                                .count())
                .put(
                        "master",
                        members.stream()
                                .filter(member -> member.descriptor().hasControllerRole())
                                .count());
        nodes.putArray("versions").add(node.getSettings().get(InfoEndpoints.COMPATIBLE_VERSION));
        addSums(
                nodes.putObject("jvm").putObject("mem"),
                reports,
                "/jvm/mem",
                "heap_used_in_bytes",
                "heap_max_in_bytes");
        addSums(nodes.putObject("process").putObject("cpu"), reports, "/process/cpu", "percent");
        addSums(nodes.putObject("fs"), reports, "/fs/total", "total_in_bytes", "free_in_bytes", "available_in_bytes");
        return RestResponse.ofJson(response);
    }

    private static void addSums(ObjectNode target, Collection<ObjectNode> reports, String pointer, String... names) {
        for (String name : names) {
            target.put(
                    name,
                    reports.stream()
                            .map(report -> report.at(pointer).path(name))
                            .mapToLong(JsonNode::asLong)
                            .sum());
        }
    }
}
