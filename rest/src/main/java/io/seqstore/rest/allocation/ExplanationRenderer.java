package io.seqstore.rest.allocation;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.allocation.NodeSelector;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.controller.allocation.PromotionInspector;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.search.json.JsonFields;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Renders the response of {@code _cluster/allocation/explain}, which describes all copies of one shard. */
final class ExplanationRenderer {
    private ExplanationRenderer() {}

    /** Blocks. */
    static ObjectNode renderExplanation(AdminService admin, ClusterMetadata metadata, ObjectNode request) {
        JsonFields fields = JsonFields.ofSupportedKeys("explain", request, "index", "shard", "primary");
        ShardMetadata shard =
                request.isEmpty() ? findLeastHealthyShard(metadata) : RerouteParser.parseShard(metadata, fields);
        ClusterHealth health = ClusterHealth.ofShard(metadata, shard);
        boolean hasPrimary =
                metadata.hasStartedPrimary(shard) || IndexArchive.findArchive(metadata, shard.shardId()) != null;
        boolean describesPrimary = fields.getBoolean("primary", !hasPrimary);
        String state = "unassigned";
        if (hasPrimary && (describesPrimary || health.status() == ClusterHealth.Status.GREEN)) {
            state = "started";
        } else if (health.unassignedShards() == 0 && (hasPrimary || shard.primaryTerm() == 0)) {
            state = "initializing";
        }
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("index", metadata.getIndex(shard.shardId().indexId()).name())
                .put("shard", shard.shardId().shardNumber())
                .put("primary", describesPrimary)
                .put("current_state", state)
                .put("status", health.status().name().toLowerCase(Locale.ROOT))
                .put("explanation", AllocationExplainer.explainShard(metadata, shard))
                .put("primary_term", shard.primaryTerm())
                .put("history_id", shard.historyId());
        PromotionAdvisor advisor = new PromotionAdvisor(metadata, shard);
        List<CopyStatistics> statistics = hasPrimary
                ? List.of()
                : admin.getCopyStatistics(
                                List.of(metadata.getIndex(shard.shardId().indexId())))
                        .join();
        ArrayNode copies = body.putArray("copies");
        for (AssignedCopy copy : shard.assignedCopies()) {
            boolean eligible = shard.findEligibleCopy(copy.nodeName()) != null;
            ObjectNode copyBody = copies.addObject()
                    .put("node", copy.nodeName())
                    .put("primary", copy.nodeName().equals(shard.primaryNode()))
                    .put("in_sync", !eligible && metadata.isCopyPromotable(shard, copy))
                    .put("eligible", eligible && metadata.isCopyPromotable(shard, copy))
                    .put("may_lack_acknowledged_writes", advisor.mayLackAcknowledgedWrites(copy))
                    .put("unproven", advisor.isUnprovenLastCopy(copy.nodeName()))
                    .put("explanation", AllocationExplainer.explainCopy(metadata, shard, copy));
            statistics.stream()
                    .filter(report -> report.nodeName().equals(copy.nodeName())
                            && report.status().shardId().equals(shard.shardId()))
                    .forEach(report ->
                            renderUnstableRanges(copyBody.putArray("unstable_ranges"), shard, report.status()));
        }
        ArrayNode decisions = body.putArray("node_allocation_decisions");
        for (NodeMetadata node : metadata.getNodes()) {
            String obstacle = NodeSelector.findObstacle(node, shard);
            decisions
                    .addObject()
                    .put("node_name", node.name())
                    .put("rack", node.rack())
                    .put("node_decision", obstacle == null ? "yes" : "no")
                    .put("explanation", obstacle);
        }
        return body;
    }

    private static void renderUnstableRanges(ArrayNode ranges, ShardMetadata shard, CopyStatus status) {
        PromotionInspector.findKeptUnstableSlots(shard, status)
                .forEachRange((from, to) ->
                        ranges.addObject().put("from_seq_no", from).put("to_seq_no", to));
    }

    private static ShardMetadata findLeastHealthyShard(ClusterMetadata metadata) {
        return metadata.getShards().stream()
                .filter(shard -> ClusterHealth.ofShard(metadata, shard).status() != ClusterHealth.Status.GREEN)
                .max(Comparator.comparing(
                        shard -> ClusterHealth.ofShard(metadata, shard).status()))
                .orElseThrow(() -> StoreException.ofIllegalArgument(
                        "every copy is in sync: name a shard with the fields [index] and [shard]"));
    }
}
