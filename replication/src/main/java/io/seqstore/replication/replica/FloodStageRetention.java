package io.seqstore.replication.replica;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ResendTimer;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.CopyLog;

/** Raises the retention floor of a copy that is out of sync at the flood stage. It has no session to learn one from, but needs one to free its disk. */
final class FloodStageRetention {
    private final CopyContext copy;
    private final CopyLog log;
    private final ResendTimer confirmationTimer = new ResendTimer();
    private long observedCheckpoint = -1;
    private long observedSinceMillis;

    FloodStageRetention(CopyContext copy) {
        this.copy = copy;
        log = copy.getLog();
    }

    void releaseHistoryIfDue() {
        long checkpoint = log.getGlobalCheckpoint();
        if (checkpoint != observedCheckpoint) {
            observedCheckpoint = checkpoint;
            observedSinceMillis = copy.getNowMillis();
        }
        // Within this time, every other copy has persisted the checkpoint or has been removed.
        boolean settled = copy.getNowMillis() - observedSinceMillis >= Timeouts.SESSION_MILLIS;
        if (!settled
                || log.getRetentionFloor() >= checkpoint
                || !copy.getHost().isAtFloodStage(copy.getNodeName())
                || !isHistoryUnneeded(copy.getHost().getMetadata())
                || !confirmationTimer.tryFire(copy.getNowMillis())) {
            return;
        }
        // The local metadata can be from before this copy's admission and another's absence.
        copy.getHost()
                .getPorts()
                .controller()
                .fetchLatestMetadata(latest -> copy.getExecutor().runAndFlush(() -> {
                    if (log.getGlobalCheckpoint() == checkpoint && isHistoryUnneeded(latest)) {
                        log.setRetentionFloor(checkpoint);
                    }
                }));
    }

    /** Returns whether this copy is out of sync, and each other is started or has been out of sync for the retention period. */
    private boolean isHistoryUnneeded(ClusterMetadata metadata) {
        ShardMetadata shard = copy.getShard();
        return shard.findInSyncCopy(copy.getNodeName()) == null
                && shard.equals(metadata.findShard(copy.getShardId()))
                && shard.assignedCopies().stream()
                        .allMatch(assigned -> assigned.nodeName().equals(copy.getNodeName())
                                || metadata.isCopyStarted(shard, assigned.nodeName())
                                || (shard.findInSyncCopy(assigned.nodeName()) == null
                                        && copy.getAbsenceTimer().getAbsenceMillis(assigned)
                                                >= copy.getIndex().settings().getRetentionPeriodMillis()));
    }
}
