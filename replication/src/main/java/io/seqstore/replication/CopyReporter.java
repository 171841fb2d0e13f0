package io.seqstore.replication;

import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.log.CopyLog;
import org.jspecify.annotations.Nullable;

/** Tells the controller what one copy holds, once for each {@code inSyncVersion} and state of the copy. */
final class CopyReporter {
    private final HostContext host;
    private @Nullable CopyReport lastReport;

    CopyReporter(HostContext host) {
        this.host = host;
    }

    /** Reports a copy that has not failed, once its content is durable. */
    void reportOpenCopy(ShardMetadata shard, OpenCopy copy) {
        CopyLog log = copy.getContext().getLog();
        boolean promotable = copy.isPromotable(shard);
        // After a loss of metadata, files that were rebuilt or joined a later history can be the most advanced.
        boolean mayBeAhead =
                log.getHistoryId() >= shard.historyId() && log.getContent().reconciledTerm() > 0;
        if (!promotable && !mayBeAhead) {
            submitIfChanged(shard, CopyReport.Condition.LOST, log.getTerm(), CopyContent.EMPTY);
        } else if (!log.hasPendingSync() && !copy.isInstalling()) {
            submitIfChanged(
                    shard,
                    promotable ? CopyReport.Condition.USABLE : CopyReport.Condition.LOST,
                    log.getTerm(),
                    log.getContent());
        }
    }

    /** With {@code recoverable}, the files may be usable again after a restart. */
    void reportUnusableCopy(ShardMetadata shard, boolean recoverable, long term) {
        submitIfChanged(
                shard, recoverable ? CopyReport.Condition.FAILED : CopyReport.Condition.LOST, term, CopyContent.EMPTY);
    }

    /** Reports a copy whose disk failed with what it holds in memory, which includes everything that it acknowledged. */
    void reportFailedCopy(ShardMetadata shard, OpenCopy copy) {
        CopyLog log = copy.getContext().getLog();
        submitIfChanged(
                shard,
                CopyReport.Condition.FAILED,
                log.getTerm(),
                copy.isPromotable(shard) && !copy.isInstalling() ? log.getContent() : CopyContent.EMPTY);
    }

    private void submitIfChanged(ShardMetadata shard, CopyReport.Condition condition, long term, CopyContent content) {
        if (lastReport == null
                || lastReport.inSyncVersion() != shard.inSyncVersion()
                || lastReport.condition() != condition
                || !lastReport.content().equals(content)) {
            lastReport = new CopyReport(
                    shard.shardId(),
                    host.getConfig().nodeName(),
                    host.getConfig().incarnation(),
                    shard.inSyncVersion(),
                    host.allocateId(),
                    condition,
                    term,
                    content);
            host.getPorts().controller().submitCopyReport(lastReport);
        }
    }
}
