package io.seqstore.replication.replica;

import io.seqstore.common.FaultPoints;
import io.seqstore.replication.copy.BackgroundResource;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.CopyListener;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.FileCopyInstaller;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The target of a file copy: it pulls chunks at the host's rate limit, then installs them atomically. */
final class FileCopyReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(FileCopyReceiver.class);

    private final CopyContext copy;
    private final long totalBytes;
    private final long historyId;
    private final Consumer<ToPrimary> sender;
    private final Runnable onInstalled;
    private final BackgroundResource<FileCopyInstaller> installer;
    private Stage stage = Stage.RECEIVING;
    private long nextOffset;
    private long nextRequestMillis;
    private long progressMillis;

    /** Storage had no space for the last chunk. */
    private boolean paused;

    private LongSupplier verifiedBytes = () -> 0;

    private enum Stage {
        RECEIVING,
        INSTALLING,
        INSTALLED,
        ABORTED
    }

    FileCopyReceiver(
            CopyContext copy,
            ToReplica.FileCopyOffer offer,
            long historyId,
            Consumer<ToPrimary> sender,
            Runnable onInstalled) {
        this.copy = copy;
        this.totalBytes = offer.totalBytes();
        this.historyId = historyId;
        this.sender = sender;
        this.onInstalled = onInstalled;
        progressMillis = copy.getNowMillis();
        installer = new BackgroundResource<>(copy.getExecutor(), this::abortFileCopy);
        copy.getRecovery().beginFileCopy(offer);
        CopyStore store = copy.getLog().getStore();
        installer.open(() -> store.beginInstall(offer.descriptor()), opened -> {
            verifiedBytes = opened::getVerifiedBytes;
            continueAt(opened.getNextOffset());
        });
    }

    void onChunk(ToReplica.FileCopyChunk chunk) {
        if (isAwaitingChunk() && chunk.offset() == nextOffset) {
            copy.getHost().chargeFileCopyBytes(chunk.bytes().length);
            copy.getRecovery().countFileBytes(chunk.bytes().length);
            installer.runTask(
                    target -> {
                        target.writeChunk(chunk.bytes());

                        return target.getNextOffset();
                    },
                    offset -> {
                        paused = offset == nextOffset;
                        continueAt(offset);
                    });
        }
    }

    void requestChunkIfDue() {
        boolean requesting =
                isInstalling() || (isAwaitingChunk() && !copy.getHost().isFileCopyThrottled());
        if (requesting && copy.getNowMillis() >= nextRequestMillis) {
            nextRequestMillis = copy.getNowMillis() + Timeouts.MAX_RESEND_MILLIS;
            // An offset past the end asks for nothing, and shows the progress of the installation.
            sender.accept(new ToPrimary.ChunkRequest(nextOffset + verifiedBytes.getAsLong()));
        }
    }

    boolean isInstalling() {
        return stage == Stage.INSTALLING;
    }

    boolean isIncomplete() {
        return stage == Stage.RECEIVING || stage == Stage.ABORTED;
    }

    /** A primary does not announce the end of a session, so only the time without a chunk shows it. */
    boolean isProgressing() {
        return stage == Stage.RECEIVING && !paused && copy.getNowMillis() - progressMillis < Timeouts.SESSION_MILLIS;
    }

    boolean isFinished() {
        return stage == Stage.INSTALLED || stage == Stage.ABORTED;
    }

    /** Tells the primary how the file copy ended, if it has. */
    void reportOutcome() {
        if (stage == Stage.INSTALLED) {
            onInstalled.run();
        } else if (stage == Stage.ABORTED) {
            sender.accept(new ToPrimary.CopyFailed(false, "the file copy was aborted"));
        }
    }

    void close() {
        installer.close();
    }

    private boolean isAwaitingChunk() {
        return stage == Stage.RECEIVING && installer.isReady();
    }

    private void continueAt(long offset) {
        nextOffset = offset;
        nextRequestMillis = 0;
        progressMillis = copy.getNowMillis();
        if (offset < totalBytes) {
            requestChunkIfDue();
        } else {
            installFiles();
        }
    }

    /** Returns to the old files, so that a later session can try again: a power loss can damage the chunks that a copy resumes from. */
    private void abortFileCopy(Exception failure) {
        CopyLog log = copy.getLog();
        CopyState state = log.getStore().getState();
        if (state.globalCheckpoint() != log.getGlobalCheckpoint() || state.historyId() != log.getHistoryId()) {
            throw new IllegalStateException("file copy failed after it replaced the history", failure);
        }
        LOG.warn("shard {} aborts its file copy: {}", copy.getShardId(), failure.toString());
        if (stage == Stage.INSTALLING) {
            copy.getHost()
                    .getPorts()
                    .listener()
                    .onCopyOpened(copy.getShardId(), log.getStore(), log.getGlobalCheckpoint());
        }
        stage = Stage.ABORTED;
        close();
        reportOutcome();
    }

    private void installFiles() {
        stage = Stage.INSTALLING;
        CopyLog log = copy.getLog();
        CopyListener listener = copy.getHost().getPorts().listener();
        copy.getReads().failAllReads("the copy is installing a file copy");
        listener.onCopyClosed(copy.getShardId(), CopyListener.CloseReason.REPLACED);
        installer.runTask(
                target -> {
                    FaultPoints.hit("file_copy.before_install");
                    target.commit(historyId);
                    FaultPoints.hit("file_copy.installed");
                    return target;
                },
                _ -> {
                    stage = Stage.INSTALLED;
                    log.loadFromStore();
                    copy.getRecovery().finishFileCopy();
                    listener.onCopyOpened(copy.getShardId(), log.getStore(), log.getGlobalCheckpoint());
                    close();
                    reportOutcome();
                });
    }
}
