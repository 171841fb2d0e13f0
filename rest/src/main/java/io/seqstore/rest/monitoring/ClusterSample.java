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
import io.seqstore.common.metadata.IndexArchive;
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
import java.util.stream.Stream;

/** The metadata and the statistics of all reachable copies at one moment, rendered for the status page. */
final class ClusterSample {
    private static final int MAX_LISTED_ROWS = 50;
    private static final Duration FINISHED_RECOVERY_AGE = Duration.ofMinutes(5);

    private final ClusterMetadata metadata;
    private final List<CopyStatistics> copies;
    private final long timeMillis;
    private final Map<ShardId, CopyStatistics> primaries = new HashMap<>();
    private final Map<CopyKey, CopyStatus> statuses = new HashMap<>();

    /** The lag of each assigned copy that did not report. Such a copy holds the retention floor of its primary. */
    private final Map<CopyKey, Long> silentCopyLags = new HashMap<>();

    private record CopyKey(ShardId shardId, String nodeName) {}

    ClusterSample(ClusterMetadata metadata, List<CopyStatistics> copies, long timeMillis) {
        this.metadata = metadata;
        this.copies = copies;
        this.timeMillis = timeMillis;
        copies.stream()
                .filter(copy -> copy.status().primary())
                .forEach(copy -> primaries.put(copy.status().shardId(), copy));
        copies.forEach(copy -> statuses.put(new CopyKey(copy.status().shardId(), copy.nodeName()), copy.status()));
        primaries.forEach((shardId, primary) -> metadata.getShard(shardId).assignedCopies().stream()
                .map(copy -> new CopyKey(shardId, copy.nodeName()))
                .filter(key -> !statuses.containsKey(key))
                .forEach(key -> silentCopyLags.put(
                        key,
                        primary.status().countOperationsAbove(primary.status().retentionFloor()))));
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
        addTotals(overview, copies, previous, false, silentCopyLags.values());
        addUncountedShards(overview, metadata.getShards());
        addUnhealthyShards(overview.putArray("unhealthy_shards"), overview.putArray("unhealthy_shard_groups"));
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

    /** The first shards are listed with their copies, and the others in groups with the same explanation. */
    private void addUnhealthyShards(ArrayNode output, ArrayNode groups) {
        Function<ShardMetadata, ClusterHealth.Status> getStatus =
                shard -> ClusterHealth.ofShard(metadata, shard).status();
        List<ShardMetadata> shards = metadata.getShards().stream()
                .filter(shard -> getStatus.apply(shard) != ClusterHealth.Status.GREEN)
                .sorted(Comparator.comparing(getStatus).reversed())
                .toList();
        Map<List<String>, ArrayNode> namesByProblem = new HashMap<>();
        shards.stream()
                .skip(MAX_LISTED_ROWS)
                .forEach(shard -> namesByProblem
                        .computeIfAbsent(
                                List.of(
                                        formatConstant(getStatus.apply(shard)),
                                        AllocationExplainer.explainShard(metadata, shard)),
                                problem -> groups.addObject()
                                        .put("status", problem.getFirst())
                                        .put("explanation", problem.getLast())
                                        .putArray("shards"))
                        .add(metadata.describeShard(shard.shardId())));
        for (ShardMetadata shard : shards.subList(0, Math.min(shards.size(), MAX_LISTED_ROWS))) {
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
        Map<String, List<CopyStatistics>> copiesByNode = copies.stream()
                .filter(copy -> IndexArchive.findArchive(metadata, copy.status().shardId()) == null)
                .collect(Collectors.groupingBy(CopyStatistics::nodeName));
        Map<String, List<Long>> silentLags = groupSilentCopyLags(CopyKey::nodeName);
        Map<String, Long> assignedCounts = metadata.getShards().stream()
                .flatMap(shard -> shard.assignedCopies().stream())
                .collect(Collectors.groupingBy(AssignedCopy::nodeName, Collectors.counting()));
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
                    .put("copies", assignedCounts.getOrDefault(node.name(), 0L));
            row.put(
                    "state",
                    recovering
                            ? "recovering"
                            : node.isLive() && node.draining() ? "draining" : formatConstant(node.state()));
            addTotals(
                    row.put("disk", formatConstant(node.diskState())),
                    nodeCopies,
                    previous,
                    true,
                    silentLags.getOrDefault(node.name(), List.of()));
        }
    }

    private void addIndices(ArrayNode output, ClusterSample previous) {
        Map<Long, List<CopyStatistics>> copiesByIndex = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.status().shardId().indexId()));
        Map<Long, List<Long>> silentLags = groupSilentCopyLags(key -> key.shardId.indexId());
        for (IndexMetadata index : metadata.getIndices()) {
            ObjectNode row = output.addObject().put("name", index.name());
            addTotals(
                    row,
                    copiesByIndex.getOrDefault(index.indexId(), List.of()),
                    previous,
                    false,
                    silentLags.getOrDefault(index.indexId(), List.of()));
            addUncountedShards(row, metadata.getShards(index));
            ArrayNode shardStatuses = row.putArray("shards");
            metadata.getShards(index)
                    .forEach(shard -> shardStatuses.add(formatConstant(
                            ClusterHealth.ofShard(metadata, shard).status())));
        }
    }

    private <K> Map<K, List<Long>> groupSilentCopyLags(Function<CopyKey, K> classifier) {
        return silentCopyLags.keySet().stream()
                .collect(Collectors.groupingBy(
                        classifier, Collectors.mapping(silentCopyLags::get, Collectors.toList())));
    }

    private void addTotals(
            ObjectNode output,
            List<CopyStatistics> group,
            ClusterSample previous,
            boolean countsReplicaWrites,
            Collection<Long> silentLags) {
        long writeCount = group.stream()
                .filter(copy -> countsReplicaWrites || copy.status().primary())
                .mapToLong(previous::countLaterWrites)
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
                Stream.concat(group.stream().map(copy -> computeLag(copy.status())), silentLags.stream())
                        .mapToLong(Long::longValue)
                        .max()
                        .orElse(0));
    }

    private long computeLag(CopyStatus copy) {
        CopyStatistics primary = primaries.get(copy.shardId());
        return !copy.inSync() && primary != null
                ? primary.status().countOperationsAbove(copy.localCheckpoint())
                : copy.countOperationsAbove(copy.globalCheckpoint());
    }

    /** Returns 0 across a promotion or a catch-up, whose voids would count as writes. */
    private long countLaterWrites(CopyStatistics copy) {
        CopyStatus later = copy.status();
        CopyStatus earlier = statuses.get(new CopyKey(later.shardId(), copy.nodeName()));
        return earlier != null && earlier.inSync() && earlier.term() == later.term()
                ? later.countOperationsAbove(earlier.maxSeqNo())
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
