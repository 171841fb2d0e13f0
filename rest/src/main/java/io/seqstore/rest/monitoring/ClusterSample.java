package io.seqstore.rest.monitoring;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.RecoveryStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The metadata and the statistics of all reachable copies at one moment, rendered for the status page. */
final class ClusterSample {
    private static final int MAX_LISTED_RECOVERIES = 50;

    private final ClusterMetadata metadata;
    private final List<CopyStatistics> copies;
    private final long timeMillis;
    private final Map<ShardId, CopyStatistics> primaries = new HashMap<>();

    ClusterSample(ClusterMetadata metadata, List<CopyStatistics> copies, long timeMillis) {
        this.metadata = metadata;
        this.copies = copies;
        this.timeMillis = timeMillis;
        copies.stream()
                .filter(copy -> copy.status().primary())
                .forEach(copy -> primaries.put(copy.status().shardId(), copy));
    }

    long getTimeMillis() {
        return timeMillis;
    }

    /** Rates are measured since {@code previous}. */
    ObjectNode renderOverview(ClusterSample previous) {
        ClusterHealth health = ClusterHealth.ofCluster(metadata);
        ObjectNode overview = Json.MAPPER.createObjectNode().put("status", formatConstant(health.status()));
        overview.put("in_sync_copies", health.activeShards())
                .put("copies", health.activeShards() + health.initializingShards() + health.unassignedShards());
        addTotals(overview, copies, previous);
        addNodes(overview.putArray("nodes"), previous);
        addIndices(overview.putArray("indices"), previous);
        List<ObjectNode> recoveries = copies.stream()
                .map(this::renderRecovery)
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingDouble(
                        recovery -> -recovery.path("progress").asDouble()))
                .toList();
        overview.put("recovery_count", recoveries.size())
                .putArray("recoveries")
                .addAll(recoveries.subList(0, Math.min(recoveries.size(), MAX_LISTED_RECOVERIES)));
        return overview;
    }

    private void addNodes(ArrayNode output, ClusterSample previous) {
        Map<String, List<CopyStatistics>> copiesByNode =
                copies.stream().collect(Collectors.groupingBy(CopyStatistics::nodeName));
        for (NodeMetadata node : metadata.getNodes()) {
            List<CopyStatistics> nodeCopies = copiesByNode.getOrDefault(node.name(), List.of());
            boolean recovering = node.isLive()
                    && nodeCopies.stream().anyMatch(copy -> !copy.status().inSync());
            ObjectNode row = output.addObject()
                    .put("name", node.name())
                    .put("rack", node.rack())
                    .put("copies", nodeCopies.size());
            row.put(
                    "state",
                    recovering
                            ? "recovering"
                            : node.isLive() && node.draining() ? "draining" : formatConstant(node.state()));
            addTotals(row.put("disk", formatConstant(node.diskState())), nodeCopies, previous);
        }
    }

    private void addIndices(ArrayNode output, ClusterSample previous) {
        Map<Long, List<CopyStatistics>> copiesByIndex = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.status().shardId().indexId()));
        for (IndexMetadata index : metadata.getIndices()) {
            ObjectNode row = output.addObject().put("name", index.name());
            addTotals(row, copiesByIndex.getOrDefault(index.indexId(), List.of()), previous);
            ArrayNode statuses = row.putArray("shards");
            metadata.getShards(index)
                    .forEach(shard -> statuses.add(formatConstant(
                            ClusterHealth.ofShard(metadata, shard).status())));
        }
    }

    private void addTotals(ObjectNode output, List<CopyStatistics> group, ClusterSample previous) {
        long writeCount = group.stream()
                .mapToLong(copy -> previous.countLaterWrites(copy.status()))
                .sum();
        output.put("writes_per_second", 1000 * writeCount / Math.max(1, timeMillis - previous.timeMillis));
        output.put(
                "documents",
                group.stream()
                        .filter(copy -> copy.status().primary())
                        .mapToLong(CopyStatistics::documentCount)
                        .sum());
        output.put(
                "store_bytes",
                group.stream().mapToLong(CopyStatistics::storeBytes).sum());
        output.put(
                "checkpoint_lag",
                group.stream()
                        .map(CopyStatistics::status)
                        .filter(CopyStatus::inSync)
                        .mapToLong(status -> status.maxSeqNo() - status.globalCheckpoint())
                        .max()
                        .orElse(0));
    }

    /** Returns 0 across a promotion, whose voids would count as writes. */
    private long countLaterWrites(CopyStatus later) {
        CopyStatistics earlier = primaries.get(later.shardId());
        return later.primary() && earlier != null && earlier.status().term() == later.term()
                ? later.maxSeqNo() - earlier.status().maxSeqNo()
                : 0;
    }

    private Optional<ObjectNode> renderRecovery(CopyStatistics copy) {
        CopyStatus status = copy.status();
        RecoveryStatus recovery = status.recovery();
        CopyStatistics primary = primaries.get(status.shardId());
        if (recovery == null || recovery.stage() == RecoveryStatus.Stage.DONE || primary == null) {
            return Optional.empty();
        }
        long remainingSlots = Math.max(0, primary.status().maxSeqNo() - status.localCheckpoint());
        double progress = recovery.stage() == RecoveryStatus.Stage.FILE_COPY
                ? (double) recovery.receivedFileBytes() / Math.max(1, recovery.totalFileBytes())
                : (double) recovery.receivedOperationCount()
                        / Math.max(1, recovery.receivedOperationCount() + remainingSlots);
        return Optional.of(Json.MAPPER
                .createObjectNode()
                .put("shard", metadata.describeShard(status.shardId()))
                .put("node", copy.nodeName())
                .put("mode", formatConstant(recovery.mode()))
                .put("operations", recovery.receivedOperationCount())
                .put("file_bytes", recovery.receivedFileBytes())
                .put("progress", progress));
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
