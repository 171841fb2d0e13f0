package io.seqstore.replication;

import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.CopyLog;
import java.util.ArrayDeque;

/**
 * Logs the changed global checkpoints and retention floors of a host's copies. A copy's own next batch usually does that
 * for free. After {@link #SHARING_DELAY_MILLIS} without one, the state shares the fsync of any copy's record, and after
 * {@link Timeouts#LAZY_PERSIST_MILLIS} it gets its own.
 */
final class LazyStateWriter {
    static final long NO_CHANGE = -1;

    private static final long SHARING_DELAY_MILLIS = Timeouts.LAZY_PERSIST_MILLIS / 2;

    /** It is obsolete once the shard's {@code unloggedSinceMillis} differs. */
    private record Change(LocalShard shard, long millis) {}

    /** In order of time. */
    private final ArrayDeque<Change> changes = new ArrayDeque<>();

    private long appendedPosition = Long.MIN_VALUE;

    /** The value of {@link #appendedPosition} after the previous flush of the host. */
    private long flushedPosition = Long.MIN_VALUE;

    /** Must follow every flush of {@code shard}. */
    void inspectShard(LocalShard shard, long nowMillis) {
        OpenCopy copy = shard.findOpenCopy();
        if (copy == null) {
            shard.unloggedSinceMillis = NO_CHANGE;
            return;
        }
        CopyLog log = copy.getContext().getLog();
        appendedPosition = Math.max(appendedPosition, log.getAppendedPosition());
        if (!log.hasUnloggedState()) {
            shard.unloggedSinceMillis = NO_CHANGE;
        } else if (shard.unloggedSinceMillis == NO_CHANGE) {
            shard.unloggedSinceMillis = nowMillis;
            changes.add(new Change(shard, nowMillis));
        }
    }

    long getDeadlineMillis() {
        return changes.isEmpty() ? Long.MAX_VALUE : changes.getFirst().millis() + Timeouts.LAZY_PERSIST_MILLIS;
    }

    /** Runs at the end of each flush of the host, and schedules a flush of the copies that it writes. */
    void writeStatesIfDue(long nowMillis) {
        while (!changes.isEmpty()) {
            Change change = changes.getFirst();
            LocalShard shard = change.shard();
            OpenCopy copy = shard.findOpenCopy();
            if (copy != null && shard.unloggedSinceMillis == change.millis()) {
                boolean sharesSync = appendedPosition > flushedPosition;
                if (nowMillis - change.millis() < (sharesSync ? SHARING_DELAY_MILLIS : Timeouts.LAZY_PERSIST_MILLIS)) {
                    break;
                }
                shard.unloggedSinceMillis = NO_CHANGE;
                shard.runOnOpenCopy(OpenCopy::persistState);
                appendedPosition =
                        Math.max(appendedPosition, copy.getContext().getLog().getAppendedPosition());
            }
            changes.removeFirst();
        }
        flushedPosition = appendedPosition;
    }
}
