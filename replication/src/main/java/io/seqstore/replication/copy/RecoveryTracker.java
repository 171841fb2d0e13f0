package io.seqstore.replication.copy;

import io.seqstore.common.ShardId;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.Clock;
import io.seqstore.replication.port.RecoveryStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what a recovery keeps, rolls back and receives. An unfinished recovery continues across sessions and terms. */
public final class RecoveryTracker {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryTracker.class);

    private final Clock clock;
    private final ShardId shardId;
    private Counters counters = new Counters();
    private RecoveryStatus.Stage stage = RecoveryStatus.Stage.DONE;
    private @Nullable RecoveryStatus lastFinished;

    private static final class Counters {
        String reason = "";
        String sourceNode = "";
        boolean startedInSync;
        RecoveryStatus.Mode mode = RecoveryStatus.Mode.OPERATIONS;
        long startWallClockMillis;
        long startMonotonicMillis;
        long keptCount;
        long rolledBackCount;
        long receivedCount;
        long receivedBytes;
        int fileCount;
        long receivedFileBytes;
        long totalFileBytes;
    }

    RecoveryTracker(HostContext host, ShardId shardId) {
        this.clock = host.getPorts().clock();
        this.shardId = shardId;
    }

    public void beginRecovery(String sourceNode, String reason, boolean inSync) {
        if (!isRunning() || (counters.startedInSync && !inSync)) {
            counters = new Counters();
            counters.reason = reason;
            counters.startedInSync = inSync;
            counters.startWallClockMillis = clock.getWallClockMillis();
            counters.startMonotonicMillis = clock.getMonotonicMillis();
        }
        counters.sourceNode = sourceNode;
        stage = RecoveryStatus.Stage.REPLAY;
    }

    public void countOperations(long keptCount, long rolledBackCount, long receivedCount, long receivedBytes) {
        counters.keptCount += keptCount;
        counters.rolledBackCount += rolledBackCount;
        counters.receivedCount += receivedCount;
        counters.receivedBytes += receivedBytes;
    }

    public void beginFileCopy(ToReplica.FileCopyOffer offer) {
        stage = RecoveryStatus.Stage.FILE_COPY;
        counters.mode = RecoveryStatus.Mode.FILES;
        counters.reason = offer.reason();
        counters.fileCount = offer.fileCount();
        counters.totalFileBytes = offer.totalBytes();
    }

    public void countFileBytes(int byteCount) {
        counters.receivedFileBytes += byteCount;
    }

    public void finishFileCopy() {
        stage = RecoveryStatus.Stage.REPLAY;
    }

    public void finishRecovery() {
        if (!isRunning()) {
            return;
        }
        stage = RecoveryStatus.Stage.DONE;
        RecoveryStatus status = buildStatus();
        if (isReportable()) {
            lastFinished = status;
        }
        LOG.info(
                "shard {} recovered from {} in {} ms ({}): mode={}, kept={}, rolledBack={}, resent={}, resentBytes={}, fileBytes={}",
                shardId,
                status.sourceNode(),
                status.durationMillis(),
                status.reason(),
                status.mode(),
                counters.keptCount,
                counters.rolledBackCount,
                counters.receivedCount,
                counters.receivedBytes,
                counters.receivedFileBytes);
    }

    public boolean isRunning() {
        return stage != RecoveryStatus.Stage.DONE;
    }

    public @Nullable RecoveryStatus getStatus() {
        return isRunning() && isReportable() ? buildStatus() : lastFinished;
    }

    /** A resync that changes nothing, as after a handoff, does not hide the catch-up before it. */
    private boolean isReportable() {
        return lastFinished == null || !counters.startedInSync || counters.rolledBackCount + counters.receivedCount > 0;
    }

    private RecoveryStatus buildStatus() {
        return new RecoveryStatus(
                counters.mode,
                stage,
                counters.reason,
                counters.sourceNode,
                counters.startWallClockMillis,
                clock.getMonotonicMillis() - counters.startMonotonicMillis,
                counters.keptCount,
                counters.rolledBackCount,
                counters.receivedCount,
                counters.receivedBytes,
                counters.fileCount,
                counters.receivedFileBytes,
                counters.totalFileBytes);
    }
}
