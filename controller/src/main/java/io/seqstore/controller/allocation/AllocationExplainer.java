package io.seqstore.controller.allocation;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells an operator why a shard is in its present state, and what stopping some nodes would do. */
public final class AllocationExplainer {
    private AllocationExplainer() {}

    public static String explainShard(ClusterMetadata metadata, ShardMetadata shard) {
        ClusterHealth health = ClusterHealth.ofShard(metadata, shard);
        if (IndexArchive.findArchive(metadata, shard.shardId()) != null) {
            return "the shard is archived: it has no copies, and any data node serves it";
        } else if (shard.primaryTerm() == 0) {
            return health.initializingShards() == 0
                    ? "no node can hold the new shard"
                    : "the assigned nodes are creating the new shard";
        } else if (!metadata.hasStartedPrimary(shard)) {
            return new PromotionAdvisor(metadata, shard).explainMissingPrimary();
        } else if (ClusterHealth.hasCutOffPrimary(metadata, shard)) {
            return "other nodes reach the primary's node [" + shard.primaryNode()
                    + "] neither directly nor through a relay: repair its links, and check their MTU";
        } else if (health.status() == ClusterHealth.Status.GREEN) {
            return health.relocatingShards() > 0
                    ? "all copies are in sync, and one is relocating"
                    : "all copies are in sync";
        } else if (shard.assignedCopies().stream()
                .anyMatch(copy -> metadata.getNode(copy.nodeName()).isAtFloodStage())) {
            return "a copy's disk is at the flood stage: free space on it, or add a data node";
        } else if (shard.assignedCopies().stream()
                .anyMatch(copy ->
                        copy.failed() || metadata.getNode(copy.nodeName()).diskState() == DiskState.FAILED)) {
            return "a copy's disk has failed or is too small: repair it or free space, or the copy is rebuilt on another node after index.unassigned.node_left.delayed_timeout";
        } else if (health.unassignedShards() == 0) {
            return "the missing copies are assigned, and catch up or wait for their turn";
        } else if (metadata.getNodes().stream().allMatch(node -> NodeSelector.findObstacle(node, shard) != null)) {
            return "no other node can hold a copy: "
                    + (metadata.getNodes().stream().allMatch(NodeMetadata::isLive) ? "" : "start an absent node, ")
                    + "add a data node, or lower index.number_of_replicas";
        }
        return "the missing copies wait for their nodes until index.unassigned.node_left.delayed_timeout has passed";
    }

    public static String explainCopy(ClusterMetadata metadata, ShardMetadata shard, AssignedCopy copy) {
        NodeMetadata node = metadata.getNode(copy.nodeName());
        if (metadata.isCopyStarted(shard, copy.nodeName())) {
            return "in sync" + (copy.retiring() ? ", and being retired" : "")
                    + (copy.indexBehind() ? "; its search index is catching up" : "");
        }
        String nodeState = node.isReachable()
                ? (node.linksImpaired() ? "; the node's links to its peers are slow or broken" : "")
                        + (node.diskState() == DiskState.FAILED ? "; its disk has failed" : "")
                        + (node.isAtFloodStage() ? "; its disk is at the flood stage" : "")
                : "; the node has been absent since " + Instant.ofEpochMilli(node.stateSinceMillis());
        if (copy.nodeName().equals(shard.conflictNode())) {
            return "has stable operations that every candidate lacks" + nodeState;
        } else if (copy.failed()) {
            return "the copy is missing, corrupt, on a failed disk or too large for its disk" + nodeState;
        } else if (metadata.isCopyPromotable(shard, copy) && copy.mayHaveMissedWrites()) {
            return "may lack writes that were acknowledged during the lost changes of the metadata" + nodeState;
        } else if (metadata.isCopyPromotable(shard, copy)) {
            return (shard.findEligibleCopy(copy.nodeName()) == null ? "" : "eligible: ")
                    + "holds every acknowledged write"
                    + (metadata.isCopyProven(shard, copy) ? "" : " unless its disk is an old image")
                    + ", and waits to be admitted again or promoted" + nodeState;
        } else if (shard.findCandidate(copy.nodeName()) != null) {
            return "the node returned with an empty or old disk" + nodeState;
        } else if (copy.mayBeEmpty()) {
            return "not in sync since it was assigned or its disk was replaced; it may be empty" + nodeState;
        }
        return "out of sync since " + Instant.ofEpochMilli(copy.outOfSyncSinceMillis())
                + (copy.mayHaveMissedWrites()
                        ? "; it may lack acknowledged writes"
                        : "; no write has been acknowledged since")
                + nodeState;
    }

    /** Returns what {@code shard} would lose if {@code nodeNames} stopped, or null if it would still serve writes and searches. */
    public static @Nullable String findStopObstacle(
            ClusterMetadata metadata, ShardMetadata shard, Set<String> nodeNames) {
        List<String> started = shard.inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(name -> metadata.isCopyStarted(shard, name))
                .toList();
        List<String> stopped = started.stream().filter(nodeNames::contains).toList();
        List<String> remaining = started.stream()
                .filter(name ->
                        !nodeNames.contains(name) && metadata.getNode(name).isLive())
                .toList();
        if (!stopped.isEmpty()
                && remaining.size()
                        < metadata.getIndex(shard.shardId().indexId())
                                .settings()
                                .getMinInSyncCopies()) {
            return metadata.describeShard(shard.shardId()) + " would have fewer than index.min_in_sync_copies";
        }
        Predicate<String> isSearchReady = name -> metadata.isCopySearchReady(shard, name);
        if (stopped.stream().noneMatch(isSearchReady)) {
            return null;
        } else if (remaining.stream().noneMatch(isSearchReady)) {
            return metadata.describeShard(shard.shardId()) + " would have no search-ready copy";
        }
        // A node whose index is catching up cannot take its share of the searches, so the last restart has not ended.
        return shard.assignedCopies().stream()
                .filter(copy -> remaining.contains(copy.nodeName()) && copy.indexBehind() && copy.replacedCopyId() == 0)
                .findFirst()
                .map(copy -> metadata.describeShard(shard.shardId()) + " has a copy on node [" + copy.nodeName()
                        + "] whose search index is catching up")
                .orElse(null);
    }
}
