package io.seqstore.rest.monitoring;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.RecoveryStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The metadata and the statistics of all reachable copies at one moment, rendered for the status page. */
final class ClusterSample {
    private static final int MAX_LISTED_ROWS = 50;
    private static final Duration FINISHED_RECOVERY_AGE = Duration.ofMinutes(5);

    private final ClusterMetadata metadata;
    private final List<CopyStatistics> copies;
    private final long timeMillis;
    private final Map<ShardId, CopyStatistics> primaries = new HashMap<>();
    private final Map<ShardId, Integer> reportedCopyCounts = new HashMap<>();

    ClusterSample(ClusterMetadata metadata, List<CopyStatistics> copies, long timeMillis) {
        this.metadata = metadata;
        this.copies = copies;
        this.timeMillis = timeMillis;
        copies.stream()
                .filter(copy -> copy.status().primary())
                .forEach(copy -> primaries.put(copy.status().shardId(), copy));
        copies.forEach(copy -> reportedCopyCounts.merge(copy.status().shardId(), 1, Integer::sum));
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
        overview.put("feature_level", FeatureLevels.getClusterLevel(metadata))
                .put("finalizable_level", FeatureLevels.getFinalizableLevel(metadata));
        addTotals(overview, copies, previous);
        addUncountedShards(overview, metadata.getShards());
        addUnhealthyShards(overview.putArray("unhealthy_shards"));
        addNodes(overview.putArray("nodes"), previous);
        addIndices(overview.putArray("indices"), previous);
        long oldestEndMillis = FaultPoints.getWallClockMillis() - FINISHED_RECOVERY_AGE.toMillis();
        addRecoveries(overview, "recovery_count", "recoveries", "progress", Predicate.not(ClusterSample::isFinished));
        addRecoveries(
                overview,
                "finished_recovery_count",
                "finished_recoveries",
                "start_millis",
                recovery -> isFinished(recovery)
                        && recovery.receivedOperationCount() + recovery.receivedFileBytes() > 0
                        && recovery.startMillis() + recovery.durationMillis() >= oldestEndMillis);
        return overview;
    }

    private void addUnhealthyShards(ArrayNode output) {
        Function<ShardMetadata, ClusterHealth.Status> getStatus =
                shard -> ClusterHealth.ofShard(metadata, shard).status();
        List<ShardMetadata> shards = metadata.getShards().stream()
                .filter(shard -> getStatus.apply(shard) != ClusterHealth.Status.GREEN)
                .sorted(Comparator.comparing(getStatus).reversed())
                .limit(MAX_LISTED_ROWS)
                .toList();
        for (ShardMetadata shard : shards) {
            ArrayNode unstartedCopies = output.addObject()
                    .put("shard", metadata.describeShard(shard.shardId()))
                    .put("status", formatConstant(getStatus.apply(shard)))
                    .put("explanation", AllocationExplainer.explainShard(metadata, shard))
                    .putArray("copies");
            for (AssignedCopy copy : shard.assignedCopies()) {
                if (!metadata.isCopyStarted(shard, copy.nodeName())) {
                    unstartedCopies
                            .addObject()
                            .put("node", copy.nodeName())
                            .put("explanation", AllocationExplainer.explainCopy(metadata, shard, copy));
                }
            }
        }
    }

    /** Lists the matching recoveries with the highest values of {@code orderKey}. */
    private void addRecoveries(
            ObjectNode output, String countKey, String listKey, String orderKey, Predicate<RecoveryStatus> filter) {
        List<ObjectNode> rows = new ArrayList<>();
        for (CopyStatistics copy : copies) {
            RecoveryStatus recovery = copy.status().recovery();
            if (recovery != null && filter.test(recovery)) {
                rows.add(renderRecovery(copy, recovery));
            }
        }
        rows.sort(Comparator.comparingDouble(row -> -row.path(orderKey).asDouble()));
        output.put(countKey, rows.size())
                .putArray(listKey)
                .addAll(rows.subList(0, Math.min(rows.size(), MAX_LISTED_ROWS)));
    }

    private static boolean isFinished(RecoveryStatus recovery) {
        return recovery.stage() == RecoveryStatus.Stage.DONE;
    }

    /** Only primaries count documents, and a silent one must not look like a loss of data. */
    private void addUncountedShards(ObjectNode output, Collection<ShardMetadata> shards) {
        output.put(
                "uncounted_shards",
                shards.stream()
                        .filter(shard -> !primaries.containsKey(shard.shardId()))
                        .count());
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
                    .put("release", node.descriptor().release().version())
                    .put("min_feature_level", node.descriptor().release().minFeatureLevel())
                    .put("max_feature_level", node.descriptor().release().maxFeatureLevel())
                    .put("since", node.stateSinceMillis())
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
            addUncountedShards(row, metadata.getShards(index));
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
                        .mapToLong(copy -> computeLag(copy.status()))
                        .max()
                        .orElse(0));
    }

    /** A primary also stands for its silent copies, which hold the retention floor at the position that they reached. */
    private long computeLag(CopyStatus copy) {
        CopyStatistics primary = primaries.get(copy.shardId());
        if (!copy.inSync() && primary != null) {
            return Math.max(0, primary.status().maxSeqNo() - copy.localCheckpoint());
        }
        boolean hasSilentCopy = copy.primary()
                && reportedCopyCounts.getOrDefault(copy.shardId(), 0)
                        < metadata.getShard(copy.shardId()).assignedCopies().size();
        return copy.maxSeqNo() - (hasSilentCopy ? copy.retentionFloor() : copy.globalCheckpoint());
    }

    /** Returns 0 across a promotion, whose voids would count as writes. */
    private long countLaterWrites(CopyStatus later) {
        CopyStatistics earlier = primaries.get(later.shardId());
        return later.primary() && earlier != null && earlier.status().term() == later.term()
                ? later.maxSeqNo() - earlier.status().maxSeqNo()
                : 0;
    }

    private ObjectNode renderRecovery(CopyStatistics copy, RecoveryStatus recovery) {
        CopyStatus status = copy.status();
        long remainingSlots = computeLag(status);
        double progress = recovery.stage() == RecoveryStatus.Stage.FILE_COPY
                ? (double) recovery.receivedFileBytes() / Math.max(1, recovery.totalFileBytes())
                : (double) recovery.receivedOperationCount()
                        / Math.max(1, recovery.receivedOperationCount() + remainingSlots);
        return Json.MAPPER
                .createObjectNode()
                .put("shard", metadata.describeShard(status.shardId()))
                .put("node", copy.nodeName())
                .put("mode", formatConstant(recovery.mode()))
                .put("operations", recovery.receivedOperationCount())
                .put("file_bytes", recovery.receivedFileBytes())
                .put("total_file_bytes", recovery.totalFileBytes())
                .put("start_millis", recovery.startMillis())
                .put("duration_millis", recovery.durationMillis())
                .put("progress", progress);
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
