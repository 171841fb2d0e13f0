package io.seqstore.replication;

import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.CopyLog;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Logs the changed global checkpoints and retention floors of a host's copies together: with the next record of any copy,
 * whose fsync they share, or else after {@link Timeouts#LAZY_PERSIST_MILLIS}.
 */
final class LazyStateWriter {
    private final ShardQueue changedShards = new ShardQueue(ShardQueue.Kind.STATE);
    private long deadlineMillis;
    private long appendedPosition = Long.MIN_VALUE;

    /** The value of {@link #appendedPosition} after the previous flush of the host. */
    private long flushedPosition = Long.MIN_VALUE;

    /** Must follow every flush of {@code shard}. */
    void inspectShard(LocalShard shard, long nowMillis) {
        OpenCopy copy = shard.findOpenCopy();
        if (copy == null) {
            return;
        }
        CopyLog log = copy.getContext().getLog();
        appendedPosition = Math.max(appendedPosition, log.getAppendedPosition());
        if (log.hasUnloggedState()) {
            if (changedShards.isEmpty()) {
                deadlineMillis = nowMillis + Timeouts.LAZY_PERSIST_MILLIS;
            }
            changedShards.add(shard);
        }
    }

    long getDeadlineMillis() {
        return changedShards.isEmpty() ? Long.MAX_VALUE : deadlineMillis;
    }

    /** Runs at the end of each flush of the host, and schedules a flush of the copies that it writes. */
    void writeStatesIfDue(long nowMillis) {
        if (!changedShards.isEmpty() && (appendedPosition > flushedPosition || nowMillis >= deadlineMillis)) {
            for (LocalShard shard = changedShards.poll(); shard != null; shard = changedShards.poll()) {
                OpenCopy copy = shard.findOpenCopy();
                if (copy != null && copy.getContext().getLog().hasUnloggedState()) {
                    shard.runOnOpenCopy(OpenCopy::persistState);
                    appendedPosition = Math.max(
                            appendedPosition, copy.getContext().getLog().getAppendedPosition());
                }
            }
        }
        flushedPosition = appendedPosition;
    }
}
