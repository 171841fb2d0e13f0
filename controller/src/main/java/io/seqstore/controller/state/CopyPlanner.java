package io.seqstore.controller.state;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PlacementRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Assigns and retires the copies of a shard. A copy is retired only when enough other copies are started, and an
 * absent one not before its retention period has ended.
 */
final class CopyPlanner {
    /** The wait for an absent node while the shard refuses writes. */
    static final long UNWRITABLE_DELAY_MILLIS = 5_000;

    private final MetadataEditor editor;
    private final PlacementRule placementRule;

    CopyPlanner(MetadataEditor editor, PlacementRule placementRule) {
        this.placementRule = placementRule;
        this.editor = editor;
    }

    ShardMetadata updateCopies(ShardMetadata shard, PendingShard pending, long nowMillis) {
        IndexSettings settings =
                editor.getMetadata().getIndex(shard.shardId().indexId()).settings();
        ShardMetadata updated = shard;
        if (shard.primaryTerm() == 0 || editor.getMetadata().hasStartedPrimary(shard)) {
            updated = retireSurplusCopies(updateRelocations(shard), settings, pending, nowMillis);
            updated = assignMissingCopies(updated, settings, pending, nowMillis);
        }
        return updateSyncStates(updated, settings, pending.isMetadataLost(), nowMillis);
    }

    ShardMetadata assignCopy(ShardMetadata shard, String nodeName, long replacedCopyId) {
        return shard.withAssignedCopy(AssignedCopy.of(editor.allocateIds(IdSequence.COPY_ID, 1), nodeName)
                .withReplacedCopyId(replacedCopyId)
                .withSyncState(0, shard.primaryTerm() > 0));
    }

    /** Increments {@code inSyncVersion}, so that a pending admission of the copy fails. */
    static ShardMetadata unassignCopy(ShardMetadata shard, String nodeName) {
        return shard.withInSyncCopies(shard.inSyncCopies())
                .withAssignedCopies(filterCopies(shard, copy -> !copy.nodeName().equals(nodeName)));
    }

    /** Ends each relocation whose target is search-ready, or that has lost a side. The target then is an ordinary copy. */
    private ShardMetadata updateRelocations(ShardMetadata shard) {
        ShardMetadata updated = shard;
        for (AssignedCopy target : filterCopies(shard, copy -> copy.replacedCopyId() != 0)) {
            List<AssignedCopy> sources =
                    filterCopies(shard, copy -> copy.copyId() == target.replacedCopyId() && isStarted(shard, copy));
            boolean complete = editor.getMetadata().isCopySearchReady(shard, target.nodeName());
            if (!sources.isEmpty() && complete) {
                updated = updated.withAssignedCopy(
                        sources.getFirst().withRetiring(true).withExtra(true));
            }
            if (sources.isEmpty()
                    || complete
                    || target.failed()
                    || getNode(target).isImpaired()
                    || getNode(target).isAtFloodStage()
                    || !getNode(target).isLive()) {
                updated = updated.withAssignedCopy(target.withReplacedCopyId(0));
            }
        }
        return updated;
    }

    private ShardMetadata retireSurplusCopies(
            ShardMetadata shard, IndexSettings settings, PendingShard pending, long nowMillis) {
        int copyCount = settings.getCopyCount();
        List<AssignedCopy> retained = new ArrayList<>(
                filterCopies(shard, copy -> !copy.retiring() && copy.replacedCopyId() == 0 && isStarted(shard, copy)));
        while (retained.size() > copyCount) {
            retained.remove(selectSurplusCopy(shard, retained));
        }
        ShardMetadata updated = shard;
        for (AssignedCopy copy : shard.assignedCopies()) {
            boolean surplus = retained.size() == copyCount
                    && copy.replacedCopyId() == 0
                    && !retained.contains(copy)
                    && !isAwaited(shard, copy, settings, pending, nowMillis);
            if (surplus && shard.findCandidate(copy.nodeName()) == null) {
                updated = unassignCopy(updated, copy.nodeName());
            } else if (surplus != copy.retiring()) {
                updated = updated.withAssignedCopy(copy.withRetiring(surplus));
            }
        }
        return updated;
    }

    /** Returns whether a copy that has been in sync may still return, and so keeps its files and the retention floor. */
    private boolean isAwaited(
            ShardMetadata shard, AssignedCopy copy, IndexSettings settings, PendingShard pending, long nowMillis) {
        NodeMetadata node = getNode(copy);
        // An extra copy stands in for another, and is as valuable until that one is back.
        boolean superfluous = copy.extra()
                && filterCopies(shard, other -> !other.extra() && isStarted(shard, other))
                                .size()
                        >= settings.getCopyCount();
        // The assignment of a failed copy keeps the next attempt off its node.
        boolean disposable = copy.mayBeEmpty() && !(copy.failed() && node.isReachable());
        if (isStarted(shard, copy) || copy.retiring() || superfluous || disposable || node.draining()) {
            return false;
        } else if (node.isReachable() && !isReachable(shard, copy)) {
            return isWithinDelay(copy, settings.getDelayedTimeoutMillis(), pending, nowMillis);
        }
        // The node's return starts the period again, so the catch-up does not count against it.
        long periodMillis = Math.max(settings.getDelayedTimeoutMillis(), settings.getRetentionPeriodMillis());
        return !pending.hasReached(node.stateSinceMillis() + periodMillis, nowMillis);
    }

    private AssignedCopy selectSurplusCopy(ShardMetadata shard, List<AssignedCopy> copies) {
        List<String> racks = copies.stream().map(copy -> getNode(copy).rack()).toList();
        return Collections.max(
                copies,
                Comparator.comparing((AssignedCopy copy) ->
                                getNode(copy).draining() || !getNode(copy).isLive())
                        .thenComparing(copy -> getNode(copy).isAtFloodStage())
                        // Of two extra copies, the later one was built for the absence of the earlier one.
                        .thenComparingLong(copy -> copy.extra() ? copy.copyId() : 0)
                        .thenComparingInt(copy ->
                                Collections.frequency(racks, getNode(copy).rack()))
                        .thenComparing(AssignedCopy::indexBehind)
                        .thenComparing(copy -> !copy.nodeName().equals(shard.primaryNode()))
                        .thenComparingInt(copy -> editor.getPlacement()
                                .getShardIds(copy.nodeName())
                                .size()));
    }

    private ShardMetadata assignMissingCopies(
            ShardMetadata shard, IndexSettings settings, PendingShard pending, long nowMillis) {
        List<AssignedCopy> copies = filterCopies(shard, copy -> !copy.retiring() && copy.replacedCopyId() == 0);
        long missingCount = settings.getCopyCount()
                - countExpectedCopies(shard, copies, settings.getDelayedTimeoutMillis(), pending, nowMillis);
        long urgentCount = 0;
        // A copy on a full disk takes no writes, although it stays in sync while the minimum needs it.
        List<AssignedCopy> copiesWithSpace = copies.stream()
                .filter(copy -> shard.primaryTerm() == 0 || !getNode(copy).isAtFloodStage())
                .toList();
        if (copiesWithSpace.stream().filter(copy -> isReachable(shard, copy)).count() < settings.getMinInSyncCopies()) {
            urgentCount = settings.getMinInSyncCopies()
                    - countExpectedCopies(shard, copiesWithSpace, UNWRITABLE_DELAY_MILLIS, pending, nowMillis);
        }
        ShardMetadata updated = shard;
        for (int addedCount = 0; addedCount < Math.max(missingCount, urgentCount); addedCount++) {
            String nodeName = placementRule.selectNode(editor.getPlacement(), updated);
            if (nodeName == null) {
                pending.waitForNode();
                break;
            }
            updated = assignCopy(updated, nodeName, 0);
            updated = updated.withAssignedCopy(updated.assignedCopies()
                    .getLast()
                    .withExtra(addedCount >= missingCount || copies.size() + addedCount >= settings.getCopyCount()));
        }
        return updated;
    }

    /** Counts the copies that are reachable, or unreachable for less than {@code delayMillis} on a node that is not draining. */
    private long countExpectedCopies(
            ShardMetadata shard, List<AssignedCopy> copies, long delayMillis, PendingShard pending, long nowMillis) {
        return copies.stream()
                .filter(copy -> isReachable(shard, copy) || isWithinDelay(copy, delayMillis, pending, nowMillis))
                .count();
    }

    private boolean isWithinDelay(AssignedCopy copy, long delayMillis, PendingShard pending, long nowMillis) {
        NodeMetadata node = getNode(copy);
        long sinceMillis = node.isReachable() ? getOutOfSyncSinceMillis(copy, nowMillis) : node.stateSinceMillis();
        return !node.draining() && !pending.hasReached(sinceMillis + delayMillis, nowMillis);
    }

    private boolean isReachable(ShardMetadata shard, AssignedCopy copy) {
        NodeMetadata node = getNode(copy);
        boolean admissible = !node.isImpaired() && !node.isAtFloodStage() && !copy.failed();
        return node.isReachable()
                && (shard.findInSyncCopy(node.name()) != null || (admissible && !mayBeCutOffFromPrimary(shard, copy)));
    }

    /**
     * A bad link is attributed to one end. If that is the primary's node, a copy that is out of sync may be at the other. Of the new
     * copies only the first is suspected, or each extra copy would cause another.
     */
    private boolean mayBeCutOffFromPrimary(ShardMetadata shard, AssignedCopy copy) {
        String primaryNode = shard.primaryNode();
        return primaryNode != null
                && editor.getMetadata().getNode(primaryNode).linksImpaired()
                && (!copy.mayBeEmpty()
                        || shard.assignedCopies().stream()
                                .noneMatch(other -> other.copyId() < copy.copyId()
                                        && getNode(other).isReachable()
                                        && shard.findInSyncCopy(other.nodeName()) == null));
    }

    private static long getOutOfSyncSinceMillis(AssignedCopy copy, long nowMillis) {
        return copy.outOfSyncSinceMillis() == 0 ? Math.max(1, nowMillis) : copy.outOfSyncSinceMillis();
    }

    /** With {@code metadataLost}, the shard may have been writable without any one of its copies. */
    private ShardMetadata updateSyncStates(
            ShardMetadata shard, IndexSettings settings, boolean metadataLost, long nowMillis) {
        boolean writable = metadataLost || shard.permitsWrites(settings.getMinInSyncCopies());
        boolean hasSurplus = shard.assignedCopies().size() > settings.getCopyCount();
        boolean tracksIndices =
                shard.primaryTerm() > 0 && FeatureLevels.hasLevel(editor.getMetadata(), Release.FEATURE_LEVEL_0_4_0);
        List<AssignedCopy> copies = new ArrayList<>();
        for (AssignedCopy copy : shard.assignedCopies()) {
            long sinceMillis =
                    shard.findInSyncCopy(copy.nodeName()) != null ? 0 : getOutOfSyncSinceMillis(copy, nowMillis);
            boolean promotable = editor.getMetadata().isCopyPromotable(shard, copy);
            // A copy that has just left the in-sync set has not failed to be rebuilt yet.
            boolean rebuildFailed = copy.failed()
                    && (shard.primaryNode() != null || shard.primaryTerm() == 0)
                    && copy.outOfSyncSinceMillis() != 0;
            AssignedCopy updated = shard.findCandidate(copy.nodeName()) != null
                    ? copy.withSyncState(sinceMillis, metadataLost || !promotable)
                            .withMayBeEmpty(copy.mayBeEmpty() && !promotable)
                    : copy.withFailed(rebuildFailed).withSyncState(sinceMillis, writable || copy.mayHaveMissedWrites());
            boolean catchingUp = tracksIndices
                    && !shard.isInSync(copy.nodeName(), getNode(copy).incarnation());
            copies.add(updated.withExtra(copy.extra() && hasSurplus).withIndexBehind(copy.indexBehind() || catchingUp));
        }
        return shard.withAssignedCopies(copies);
    }

    private boolean isStarted(ShardMetadata shard, AssignedCopy copy) {
        return editor.getMetadata().isCopyStarted(shard, copy.nodeName());
    }

    private NodeMetadata getNode(AssignedCopy copy) {
        return editor.getMetadata().getNode(copy.nodeName());
    }

    private static List<AssignedCopy> filterCopies(ShardMetadata shard, Predicate<AssignedCopy> predicate) {
        return shard.assignedCopies().stream().filter(predicate).toList();
    }
}
