package io.seqstore.replication.copy;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Measures how long each copy of a shard has been out of sync, in this process's running time. Wall clocks count only
 * for the time before the local copy was opened, so a later jump ends no retention window.
 */
public final class AbsenceTimer {
    private record Absence(long copyId, long outOfSyncSinceMillis) {
        static Absence of(AssignedCopy copy) {
            return new Absence(copy.copyId(), copy.outOfSyncSinceMillis());
        }
    }

    private final HostContext host;
    private final Map<Long, Long> persistedCheckpointsByCopyId = new HashMap<>();

    /** The absences that have started again here, but not yet in the metadata. */
    private final Set<Absence> restartedAbsences = new HashSet<>();

    private Map<Absence, Long> startMillis = new HashMap<>();

    AbsenceTimer(HostContext host, ShardMetadata shard) {
        this.host = host;
        long wallClockMillis = host.getPorts().clock().getWallClockMillis();
        NodeMetadata node = host.getMetadata().findNode(host.getConfig().nodeName());
        if (node != null) {
            // The controller's time of this registration bounds a local clock that is ahead.
            wallClockMillis = Math.min(wallClockMillis, node.stateSinceMillis() + host.getNowMillis());
        }
        for (AssignedCopy copy : shard.assignedCopies()) {
            long elapsedMillis = Math.max(0, wallClockMillis - copy.outOfSyncSinceMillis());
            startMillis.put(Absence.of(copy), host.getNowMillis() - elapsedMillis);
        }
    }

    void applyMetadata(ShardMetadata shard) {
        Map<Absence, Long> previous = startMillis;
        startMillis = new HashMap<>();
        for (AssignedCopy copy : shard.assignedCopies()) {
            Long knownMillis = previous.get(Absence.of(copy));
            startMillis.put(Absence.of(copy), knownMillis != null ? knownMillis : computeStartMillis(copy, previous));
        }
        restartedAbsences.retainAll(startMillis.keySet());
        persistedCheckpointsByCopyId
                .keySet()
                .removeIf(copyId -> startMillis.keySet().stream()
                        .noneMatch(absence -> absence.copyId() == copyId && absence.outOfSyncSinceMillis() != 0));
    }

    /** An absence begins now, unless a failover has only postponed it to the time at which its node left. */
    private long computeStartMillis(AssignedCopy copy, Map<Absence, Long> previous) {
        NodeMetadata node = host.getMetadata().findNode(copy.nodeName());
        if (node != null && !node.isLive() && node.stateSinceMillis() == copy.outOfSyncSinceMillis()) {
            for (Map.Entry<Absence, Long> entry : previous.entrySet()) {
                Absence earlier = entry.getKey();
                long delayMillis = copy.outOfSyncSinceMillis() - earlier.outOfSyncSinceMillis();
                if (earlier.copyId() == copy.copyId() && earlier.outOfSyncSinceMillis() != 0 && delayMillis > 0) {
                    return Math.min(host.getNowMillis(), entry.getValue() + delayMillis);
                }
            }
        }
        return host.getNowMillis();
    }

    /**
     * Starts the absence of a copy that is catching up again, unless it has persisted nothing since the last call. A node
     * that keeps restarting without progress therefore retains no history beyond one more window.
     */
    public void recordCatchUp(AssignedCopy copy, long persistedCheckpoint) {
        Long previous = persistedCheckpointsByCopyId.put(copy.copyId(), persistedCheckpoint);
        if (previous == null || previous != persistedCheckpoint) {
            startMillis.put(Absence.of(copy), host.getNowMillis());
            restartedAbsences.add(Absence.of(copy));
        }
    }

    /** Returns whether another primary would still count the copy's absence from before its last catch-up. */
    public boolean hasUnpublishedRestart(AssignedCopy copy) {
        return !restartedAbsences.isEmpty() && restartedAbsences.contains(Absence.of(copy));
    }

    /** {@code copy} is out of sync in the latest metadata. */
    public long getAbsenceMillis(AssignedCopy copy) {
        return host.getNowMillis() - startMillis.getOrDefault(Absence.of(copy), host.getNowMillis());
    }
}
