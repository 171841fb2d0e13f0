package io.seqstore.controller.allocation;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskConfirmation;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import java.util.function.Predicate;

/** Tells an operator why a shard has no primary, and which complete copies a forced promotion would overwrite. */
public final class PromotionAdvisor {
    private final ClusterMetadata metadata;
    private final ShardMetadata shard;
    private final boolean metadataLost;

    public PromotionAdvisor(ClusterMetadata metadata, ShardMetadata shard) {
        this(metadata, shard, false);
    }

    /** @param metadataLost the shard has had no primary since a loss of metadata. The metadata shows that only if a candidate is usable. */
    public PromotionAdvisor(ClusterMetadata metadata, ShardMetadata shard, boolean metadataLost) {
        this.metadata = metadata;
        this.shard = shard;
        this.metadataLost = metadataLost
                || (shard.primaryNode() == null
                        && shard.assignedCopies().stream()
                                .anyMatch(
                                        copy -> copy.mayHaveMissedWrites() && metadata.isCopyPromotable(shard, copy)));
    }

    /** Returns whether promoting {@code copy} could lose an acknowledged write, provided that its disk is no undetected image. */
    public boolean mayLackAcknowledgedWrites(AssignedCopy copy) {
        return shard.conflictNode() != null
                || metadataLost
                || (shard.findCandidate(copy.nodeName()) == null
                        ? copy.mayHaveMissedWrites() || copy.mayBeEmpty()
                        : !metadata.isCopyPromotable(shard, copy));
    }

    /** Returns whether the node has a copy for which {@link #mayLackAcknowledgedWrites} is false. */
    boolean isCompleteCopy(String nodeName) {
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        return copy != null && !mayLackAcknowledgedWrites(copy);
    }

    /**
     * Returns whether the node runs the only usable candidate of a shard without a primary, and nothing shows that its disk is current.
     * Unless another candidate or a silent controller returns, only an operator promotes it.
     */
    public boolean isUnprovenLastCopy(String nodeName) {
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        return copy != null
                && shard.primaryNode() == null
                && !mayLackAcknowledgedWrites(copy)
                && listRunningCandidates().equals(List.of(nodeName))
                && !metadata.isCopyProven(shard, copy)
                && !metadata.isConfirmedSoleCandidate(shard, nodeName);
    }

    /**
     * Returns the other nodes whose copies hold acknowledged writes that a forced promotion of {@code nodeName} may lose. An
     * operator who promotes a stale copy has thereby declared the absent in-sync copies lost. After a loss of metadata, any absent copy
     * may hold the most. {@link PromotionInspector} compares the running ones.
     *
     * @param empty whether the shard is to start without documents
     */
    public List<String> findBypassedNodes(String nodeName, boolean empty) {
        AssignedCopy target = shard.findAssignedCopy(nodeName);
        if (metadataLost) {
            return listNodes(copy -> !copy.equals(target) && !isRunning(copy));
        } else if (!empty && isUnprovenLastCopy(nodeName)) {
            return listNodes(copy -> !copy.equals(target) && metadata.isCopyPromotable(shard, copy));
        } else if (!empty && isCompleteCopy(nodeName)) {
            return List.of();
        }
        return listNodes(copy -> !copy.equals(target)
                && !mayLackAcknowledgedWrites(copy)
                && (empty || isRunning(copy) || shard.findInSyncCopy(copy.nodeName()) == null));
    }

    /** Throws status 400 unless {@code lostNodes} contains all of {@link #findBypassedNodes}. */
    public void requireLostNodes(String nodeName, boolean empty, List<String> lostNodes) {
        List<String> bypassedNodes = findBypassedNodes(nodeName, empty).stream()
                .filter(name -> !lostNodes.contains(name))
                .toList();
        if (!bypassedNodes.isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "the promotion would overwrite the " + (metadataLost ? "possibly " : "") + "complete copies of "
                            + metadata.describeShard(shard.shardId()) + " on the nodes " + bypassedNodes
                            + "; start those nodes and see _cluster/allocation/explain, or, if their disks are gone, name them in [lost_nodes] or with promote-stale --lost-node");
        }
    }

    /** The shard has had a primary, and has no started one. */
    String explainMissingPrimary() {
        if (shard.conflictNode() != null) {
            return "history conflict: the copy on node [" + shard.conflictNode()
                    + "] has stable operations that every candidate lacks,"
                    + " so their disks are old images. Export the copies with seqstore salvage, then choose one with the reroute command allocate_stale_primary";
        } else if (shard.handoffNode() != null && shard.primaryNode() == null) {
            return "no disk is proven to be current, so the copy on node [" + shard.handoffNode()
                    + "] fetches the operations that only the other copies hold, and is then promoted" + explainWait();
        }
        List<String> candidates = listNodes(copy -> metadata.isCopyPromotable(shard, copy));
        List<String> runningCandidates = listRunningCandidates();
        if (runningCandidates.size() == 1 && isUnprovenLastCopy(runningCandidates.getFirst())) {
            return explainUnprovenCopy(runningCandidates.getFirst());
        } else if (!runningCandidates.isEmpty() && metadataLost) {
            return "after the loss of metadata, any assigned copy may hold the most, so all are compared"
                    + explainWait();
        } else if (!runningCandidates.isEmpty()) {
            return "the copies on the nodes " + runningCandidates
                    + " are candidates. Unless a disk is proven to be current, as after a clean shutdown"
                    + " or a crash without a reboot, they are first compared with the others" + explainWait();
        }
        List<String> completeCopies = listNodes(copy -> !mayLackAcknowledgedWrites(copy));
        String remedy = " the old primary and use the reroute command allocate_stale_primary";
        if (!candidates.isEmpty()) {
            return "the shard waits for an in-sync or eligible copy on the nodes " + candidates
                    + ". Start them. If none can be recovered, stop" + remedy;
        }
        return "no in-sync or eligible copy is usable. A node whose disk failed brings its copy back when it restarts. Otherwise stop"
                + remedy
                + (completeCopies.isEmpty()
                        ? ""
                        : " on one of the nodes " + completeCopies + ", whose copies hold every acknowledged write");
    }

    private String explainUnprovenCopy(String nodeName) {
        List<String> awaitedNodes =
                listNodes(copy -> !copy.nodeName().equals(nodeName) && metadata.isDiskTrusted(shard, copy));
        DiskConfirmation confirmation = metadata.getNode(nodeName).diskConfirmation();
        String cause;
        if (!awaitedNodes.isEmpty()) {
            cause = "The shard waits for the nodes " + awaitedNodes
                    + " to compare their copies with it. Start or restart them";
        } else if (shard.inSyncCopies().size() + shard.eligibleCopies().size() > 1) {
            cause =
                    "Every other candidate has returned with an empty or old disk. Start such a node on its own disk, if that exists";
        } else if (confirmation.isRefusedFor(requireNonNull(shard.findCandidate(nodeName)))) {
            cause = "The node has changed its address, or the controllers have not confirmed its log position";
        } else {
            cause =
                    "The shard waits until every controller has confirmed the node's log position. Start the absent controllers";
        }
        return "the copy on node [" + nodeName
                + "] is the only usable candidate, and its node restarted without proof that its disk is current, as after a power loss. "
                + cause
                + ". To continue from this copy, run seqstore promote-stale --all-shards --accept-data-loss. That loses no acknowledged write unless the disk is an old image or a copy";
    }

    private List<String> listRunningCandidates() {
        return listNodes(copy -> metadata.isCopyPromotable(shard, copy) && isRunning(copy));
    }

    private String explainWait() {
        List<String> awaitedNodes = listNodes(copy -> !isRunning(copy) && metadata.isDiskTrusted(shard, copy));
        if (awaitedNodes.isEmpty()) {
            awaitedNodes = listNodes(copy -> copy.failed() && metadata.isDiskTrusted(shard, copy));
        }
        if (awaitedNodes.isEmpty()) {
            // Only after a loss of metadata does a promotion wait for these.
            awaitedNodes = listNodes(copy -> !isRunning(copy));
        }
        return awaitedNodes.isEmpty()
                ? ""
                : ". The shard waits for the nodes " + awaitedNodes
                        + ". Start or restart them, with an empty disk if theirs is lost, or declare a stopped node lost with DELETE /_cluster/nodes/NAME";
    }

    private boolean isRunning(AssignedCopy copy) {
        return metadata.getNode(copy.nodeName()).isReachable();
    }

    private List<String> listNodes(Predicate<AssignedCopy> filter) {
        return shard.assignedCopies().stream()
                .filter(filter)
                .map(AssignedCopy::nodeName)
                .toList();
    }
}
