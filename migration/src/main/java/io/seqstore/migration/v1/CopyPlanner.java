package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Assigns and retires the copies of a shard. A copy is retired only when enough other copies are started. */
final class CopyPlanner {
    /** The wait for an absent node while the shard refuses writes. */
    static final long UNWRITABLE_DELAY_MILLIS = 5_000;

    private final MetadataEditor editor;
    long lastCopyId;

    CopyPlanner(MetadataEditor editor) {
        this.editor = editor;
    }

    ShardMetadata updateCopies(ShardMetadata shard, PendingShard pending, long nowMillis) {
        IndexSettings settings =
                editor.getMetadata().getIndex(shard.shardId().indexId()).settings();
        ShardMetadata updated = shard;
        if (shard.primaryTerm() == 0 || editor.getMetadata().hasStartedPrimary(shard)) {
            updated = retireSurplusCopies(updateRelocations(shard), settings.getCopyCount());
            updated = assignMissingCopies(updated, settings, pending, nowMillis);
        }
        return updateSyncStates(updated, settings, nowMillis);
    }

    ShardMetadata assignCopy(ShardMetadata shard, String nodeName, long replacedCopyId) {
        return shard.withAssignedCopy(AssignedCopy.of(++lastCopyId, nodeName)
                .withReplacedCopyId(replacedCopyId)
                .withSyncState(0, shard.primaryTerm() > 0));
    }

    /** Increments {@code inSyncVersion}, so that a pending admission of the copy fails. */
    static ShardMetadata unassignCopy(ShardMetadata shard, String nodeName) {
        return shard.withInSyncCopies(shard.inSyncCopies())
                .withAssignedCopies(filterCopies(shard, copy -> !copy.nodeName().equals(nodeName)));
    }

    void skipCopyIds() {
        lastCopyId += Command.AcceptMetadataLoss.SKIPPED_COUNT;
    }

    void readState(WireReader reader) {
        lastCopyId = reader.readVarLong();
    }

    /** Ends each relocation that is complete or has lost a side. The target then is an ordinary copy. */
    private ShardMetadata updateRelocations(ShardMetadata shard) {
        ShardMetadata updated = shard;
        for (AssignedCopy target : filterCopies(shard, copy -> copy.replacedCopyId() != 0)) {
            List<AssignedCopy> sources =
                    filterCopies(shard, copy -> copy.copyId() == target.replacedCopyId() && isStarted(shard, copy));
            if (!sources.isEmpty() && isStarted(shard, target)) {
                updated = updated.withAssignedCopy(sources.getFirst().withRetiring(true));
            }
            if (sources.isEmpty()
                    || isStarted(shard, target)
                    || getNode(target).linksImpaired()
                    || !getNode(target).isLive()) {
                updated = updated.withAssignedCopy(target.withReplacedCopyId(0));
            }
        }
        return updated;
    }

    private ShardMetadata retireSurplusCopies(ShardMetadata shard, int copyCount) {
        List<AssignedCopy> retained =
                new ArrayList<>(filterCopies(shard, copy -> !copy.retiring() && isStarted(shard, copy)));
        while (retained.size() > copyCount) {
            retained.remove(selectSurplusCopy(shard, retained));
        }
        ShardMetadata updated = shard;
        for (AssignedCopy copy : shard.assignedCopies()) {
            boolean surplus = retained.size() == copyCount && copy.replacedCopyId() == 0 && !retained.contains(copy);
            if (surplus && shard.findInSyncCopy(copy.nodeName()) == null) {
                updated = unassignCopy(updated, copy.nodeName());
            } else if (surplus != copy.retiring()) {
                updated = updated.withAssignedCopy(copy.withRetiring(surplus));
            }
        }
        return updated;
    }

    private AssignedCopy selectSurplusCopy(ShardMetadata shard, List<AssignedCopy> copies) {
        List<String> racks = copies.stream().map(copy -> getNode(copy).rack()).toList();
        return Collections.max(
                copies,
                Comparator.comparing((AssignedCopy copy) ->
                                getNode(copy).draining() || !getNode(copy).isLive())
                        .thenComparingInt(copy ->
                                Collections.frequency(racks, getNode(copy).rack()))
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
        if (copies.stream().filter(copy -> isReachable(shard, copy)).count() < settings.getMinInSyncCopies()) {
            missingCount = Math.max(
                    missingCount,
                    settings.getMinInSyncCopies()
                            - countExpectedCopies(shard, copies, UNWRITABLE_DELAY_MILLIS, pending, nowMillis));
        }
        ShardMetadata updated = shard;
        for (; missingCount > 0; missingCount--) {
            String nodeName = NodeSelector.selectNode(editor.getPlacement(), updated, null);
            if (nodeName == null) {
                pending.waitForNode();
                break;
            }
            updated = assignCopy(updated, nodeName, 0);
        }
        return updated;
    }

    /** Counts the copies that are reachable, or unreachable for less than {@code delayMillis} on a node that is not draining. */
    private long countExpectedCopies(
            ShardMetadata shard, List<AssignedCopy> copies, long delayMillis, PendingShard pending, long nowMillis) {
        return copies.stream()
                .filter(copy -> {
                    NodeMetadata node = getNode(copy);
                    long sinceMillis =
                            node.isReachable() ? getOutOfSyncSinceMillis(copy, nowMillis) : node.stateSinceMillis();
                    return isReachable(shard, copy)
                            || !(node.draining() || pending.hasReached(sinceMillis + delayMillis, nowMillis));
                })
                .count();
    }

    private boolean isReachable(ShardMetadata shard, AssignedCopy copy) {
        NodeMetadata node = getNode(copy);
        return node.isReachable() && (!node.linksImpaired() || shard.findInSyncCopy(node.name()) != null);
    }

    private static long getOutOfSyncSinceMillis(AssignedCopy copy, long nowMillis) {
        return copy.outOfSyncSinceMillis() == 0 ? Math.max(1, nowMillis) : copy.outOfSyncSinceMillis();
    }

    private ShardMetadata updateSyncStates(ShardMetadata shard, IndexSettings settings, long nowMillis) {
        boolean writable = shard.inSyncCopies().size() >= settings.getMinInSyncCopies();
        List<AssignedCopy> copies = new ArrayList<>();
        for (AssignedCopy copy : shard.assignedCopies()) {
            long sinceMillis = getOutOfSyncSinceMillis(copy, nowMillis);
            boolean promotable = editor.getMetadata().isCopyPromotable(shard, copy);
            copies.add(
                    shard.findInSyncCopy(copy.nodeName()) != null
                            ? copy.withSyncState(0, !promotable).withMayBeEmpty(copy.mayBeEmpty() && !promotable)
                            : copy.withFailed(false)
                                    .withSyncState(sinceMillis, writable || copy.mayHaveMissedWrites()));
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
