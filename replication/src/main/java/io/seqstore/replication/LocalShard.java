package io.seqstore.replication;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.CopyExecutor;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.CopyListener;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.CopyStorage;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.InsufficientSpaceException;
import io.seqstore.replication.replica.MergeRole;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one shard's files on this node: created when assigned, opened, failed by any exception, rebuilt if
 * corrupt, and detached when no longer assigned. It also tells the controller whether the files can be promoted.
 */
final class LocalShard implements CopyExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(LocalShard.class);
    private static final long FILE_RETRY_MILLIS = 1_000;

    private final HostContext host;
    private final ShardId shardId;
    private final Consumer<LocalShard> flushScheduler;
    private final CopyReporter reporter;
    private State state;
    private boolean busy;
    private @Nullable ShardMetadata shard;
    private int backgroundTaskCount;
    private long nextFileOperationMillis;
    private boolean fileOperationFailed;

    /** Carried over to rebuilt files, so that they keep rejecting deposed primaries. */
    private long highestTerm;

    /** See {@link CopyFilePolicy#mayCreateEmptyCopy}. */
    private long knownHistoryId;

    /** Owned by {@link ShardQueue}. */
    int queueBits;

    /** Owned by {@link LazyStateWriter}. */
    long unloggedSinceMillis = LazyStateWriter.NO_CHANGE;

    private sealed interface State {}

    /** No store is open. The disk may hold files that did not pass recovery. */
    private record Missing() implements State {}

    /** A store that waits for the metadata. */
    private record Loaded(CopyStore store) implements State {}

    private record Open(OpenCopy copy) implements State {}

    private record Failed(OpenCopy copy, String reason, boolean corrupt) implements State {}

    /** The files are to be detached or deleted once no background task uses them. */
    private record Obsolete(long historyId) implements State {}

    private record Deleted() implements State {}

    LocalShard(
            HostContext host,
            ShardId shardId,
            @Nullable CopyStore recoveredStore,
            Consumer<LocalShard> flushScheduler) {
        this.host = host;
        this.shardId = shardId;
        this.flushScheduler = flushScheduler;
        reporter = new CopyReporter(host);
        state = recoveredStore == null ? new Missing() : new Loaded(recoveredStore);
        recordHistory(host.getMetadata().findShard(shardId));
        if (recoveredStore != null && recoveredStore.getState().term() > 0) {
            knownHistoryId = Math.max(knownHistoryId, recoveredStore.getState().historyId());
        }
        for (DetachedCopy copy : host.getPorts().storage().listDetachedCopies()) {
            knownHistoryId = Math.max(knownHistoryId, copy.shardId().equals(shardId) ? copy.historyId() : 0);
        }
    }

    ShardId getShardId() {
        return shardId;
    }

    @Nullable
    OpenCopy findOpenCopy() {
        return state instanceof Open open ? open.copy() : null;
    }

    /** Returns whether the shard is unassigned and its files are gone, so that the host can forget it. */
    boolean isDeleted() {
        return shard == null && state instanceof Deleted && backgroundTaskCount == 0;
    }

    boolean isIdle() {
        return !(state instanceof Open open) || open.copy().isIdle();
    }

    /** Determines whether the copy has a running timeout, and returns the change in the number of such copies. */
    int updateBusyState() {
        boolean wasBusy = busy;
        busy = state instanceof Open(OpenCopy copy) && !copy.isQuiet() && !copy.isIdle();
        return Boolean.compare(busy, wasBusy);
    }

    boolean isBusy() {
        return busy;
    }

    /** Returns whether an idle copy has nothing to do until its next event, however much time passes. */
    boolean isSettled() {
        if (!(state instanceof Open(OpenCopy copy))) {
            return isDeleted();
        }
        ShardMetadata current = copy.getContext().getShard();
        if (current.primaryNode() == null || !copy.getContext().isInSync() || copy.hasUnexpiredTombstones()) {
            return false;
        }
        for (AssignedCopy assigned : current.assignedCopies()) {
            if (assigned.retiring() || !host.getMetadata().isCopyStarted(current, assigned.nodeName())) {
                return false;
            }
        }
        return true;
    }

    @Nullable
    CopyStatus getStatus() {
        return switch (state) {
            case Open open -> open.copy().getStatus(null, false);
            case Failed failed -> failed.copy().getStatus(failed.reason(), !failed.corrupt());
            default -> null;
        };
    }

    void applyMetadata() {
        ShardMetadata latest = host.getMetadata().findShard(shardId);
        AssignedCopy assigned =
                latest == null ? null : latest.findAssignedCopy(host.getConfig().nodeName());
        ShardMetadata previous = shard;
        shard = assigned == null ? null : latest;
        long assignedCopyId = assigned == null ? -1 : assigned.copyId();
        boolean obsolete = switch (state) {
            case Loaded loaded -> loaded.store().getState().copyId() != assignedCopyId;
            case Open open -> open.copy().getContext().getCopyId() != assignedCopyId;
            case Failed failed -> failed.copy().getContext().getCopyId() != assignedCopyId;
            case Missing _ -> assigned == null && backgroundTaskCount == 0;
            case Obsolete _, Deleted _ -> false;
        };
        if (obsolete) {
            discardFiles("the copy is no longer assigned");
        } else if (state instanceof Failed failed
                && failed.corrupt()
                && previous != null
                && latest != null
                && CopyFilePolicy.mayDiscardCorruptFiles(host.getMetadata(), previous, latest, host.getConfig())) {
            discardFiles("an operator has promoted the corrupt copy");
        } else if (latest != null && state instanceof Loaded loaded) {
            OpenCopy copy = new OpenCopy(new CopyContext(host, latest, loaded.store(), this));
            state = new Open(copy);
            runGuarded(() -> host.getPorts()
                    .listener()
                    .onCopyOpened(
                            shardId, loaded.store(), copy.getContext().getLog().getGlobalCheckpoint()));
        }
        // The history that a forced promotion starts on this node is known only once its files exist.
        if (state instanceof Open
                || latest == null
                || !latest.isInSync(
                        host.getConfig().nodeName(), host.getConfig().incarnation())) {
            recordHistory(latest);
        }
        runOnOpenCopy(copy -> copy.applyMetadata(requireNonNull(latest)));
    }

    private void recordHistory(@Nullable ShardMetadata observed) {
        if (observed != null && observed.primaryTerm() > 0) {
            knownHistoryId = Math.max(knownHistoryId, observed.historyId());
        }
    }

    void onMessage(String senderNode, ShardMessage message) {
        if (message.payload() instanceof ToReplica
                && message.replicaIncarnation() != host.getConfig().incarnation()) {
            return;
        }
        if (state instanceof Failed failed && message.payload() instanceof ToReplica payload) {
            answerAsFailedCopy(failed, senderNode, message, payload);
        }
        runOnOpenCopy(copy -> copy.onMessage(senderNode, message));
    }

    /** Runs {@code action} if the copy is open, and schedules a flush. */
    void runOnOpenCopy(Consumer<OpenCopy> action) {
        if (state instanceof Open open) {
            runGuarded(() -> action.accept(open.copy()));
        }
        flushScheduler.accept(this);
    }

    void flush() {
        if (state instanceof Open open
                && open.copy().isReceivingFiles()
                && host.isAtFloodStage(host.getConfig().nodeName())
                // Detaching files that must be kept frees no space, while the installation does.
                && (!open.copy().isFileCopyProgressing()
                        || mayDeleteFiles(open.copy().getContext().getLog().getHistoryId()))) {
            discardFiles("the disk has no space for both these files and their replacement");
        }
        if (state instanceof Open open) {
            runGuarded(open.copy()::flush);
        } else if (backgroundTaskCount == 0 && host.getNowMillis() >= nextFileOperationMillis) {
            startFileOperation();
        }
        if (shard != null && (shard.primaryNode() == null || !(state instanceof Open))) {
            reportToController(shard);
        }
    }

    void failCopy(Exception cause) {
        if (!(state instanceof Open(OpenCopy copy))) {
            return;
        }
        boolean corrupt = false;
        for (Throwable link = cause; link != null; link = link.getCause()) {
            corrupt |= link instanceof CorruptDataException;
        }
        LOG.error(
                "shard {} failed and {}",
                shardId,
                corrupt ? "will be rebuilt from a primary" : "keeps its files until the node restarts",
                cause);
        state = new Failed(copy, cause.toString(), corrupt);
        copy.close("the copy failed: " + cause);
        host.getPorts().listener().onCopyClosed(shardId, CopyListener.CloseReason.FAILED);
        flushScheduler.accept(this);
    }

    @Override
    public <T> void execute(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        backgroundTaskCount++;
        host.getPorts()
                .executor()
                .execute(
                        task,
                        result -> finishBackgroundTask(() -> onSuccess.accept(result)),
                        failure -> finishBackgroundTask(() -> {
                            if (failure instanceof InsufficientSpaceException) {
                                reportInsufficientSpace();
                            }
                            onFailure.accept(failure);
                        }));
    }

    @Override
    public boolean hasRunningTasks() {
        return backgroundTaskCount > 0;
    }

    @Override
    public void runAndFlush(Runnable action) {
        runOnOpenCopy(_ -> action.run());
    }

    private void finishBackgroundTask(Runnable callback) {
        backgroundTaskCount--;
        runGuarded(callback);
        flushScheduler.accept(this);
    }

    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException failure) {
            if (!(state instanceof Open)) {
                throw failure;
            }
            failCopy(failure);
        }
    }

    private void answerAsFailedCopy(Failed failed, String senderNode, ShardMessage message, ToReplica payload) {
        long term = failed.copy().getContext().getLog().getTerm();
        // A session that began after the failure, for a copy that is no candidate, proves that no admission is pending.
        boolean newSession = message.term() > term
                || (message.term() == term
                        && message.sessionId() > failed.copy().getSessionId());
        if (payload instanceof ToReplica.TailRequest request && isRecoverable()) {
            // The tail is in memory.
            MergeRole.answerRequest(failed.copy().getContext(), senderNode, request);
        } else if (failed.corrupt()
                && newSession
                && payload instanceof ToReplica.Reconcile request
                && !request.candidate()) {
            discardFiles("the copy is corrupt");
        } else {
            host.getPorts()
                    .outbox()
                    .sendMessage(
                            senderNode,
                            new ShardMessage(
                                    shardId,
                                    message.term(),
                                    message.replicaIncarnation(),
                                    message.sessionId(),
                                    new ToPrimary.CopyFailed(failed.corrupt(), failed.reason())));
        }
    }

    private void discardFiles(String reason) {
        CopyStatus status = getStatus();
        if (state instanceof Open open) {
            open.copy().close(reason);
        }
        state = new Obsolete(status == null ? 0 : status.historyId());
        if (status != null) {
            highestTerm = status.term();
        }
        LOG.info("shard {} gives up its files ({})", shardId, reason);
        host.getPorts().listener().onCopyClosed(shardId, CopyListener.CloseReason.DELETED);
    }

    private void startFileOperation() {
        CopyStorage storage = host.getPorts().storage();
        if (state instanceof Obsolete) {
            runFileOperation("release", createReleaseOperation());
        } else if (shard != null && isAbsent() && mayCreateFiles(shard)) {
            AssignedCopy assigned =
                    requireNonNull(shard.findAssignedCopy(host.getConfig().nodeName()));
            CopyState initial = CopyState.ofEmpty(
                    assigned.copyId(), host.getConfig().incarnation(), shard.historyId(), highestTerm);
            Callable<State> releaseOperation = createReleaseOperation();
            runFileOperation("create", () -> {
                releaseOperation.call(); // The disk may hold files that did not pass recovery.
                return new Loaded(storage.createCopy(shardId, initial));
            });
        }
    }

    private Callable<State> createReleaseOperation() {
        CopyStorage storage = host.getPorts().storage();
        // The metadata can list lost copies as started, so the DetachedCopyCleaner decides unless the disk is too full
        // to detach.
        boolean mayDelete = (fileOperationFailed || host.getMetadata().findShard(shardId) == null)
                && mayDeleteFiles(state instanceof Obsolete(long historyId) ? historyId : 0);
        return () -> {
            if (mayDelete) {
                storage.deleteCopy(shardId);
            } else {
                storage.detachCopy(shardId);
            }
            return new Deleted();
        };
    }

    private boolean mayDeleteFiles(long historyId) {
        return CopyFilePolicy.mayDeleteFiles(
                host.getMetadata(), shardId, host.getConfig().nodeName(), historyId, 0);
    }

    private void runFileOperation(String verb, Callable<State> operation) {
        execute(
                operation,
                newState -> {
                    state = newState;
                    fileOperationFailed = false;
                    applyMetadata();
                },
                failure -> {
                    LOG.warn("shard {} cannot {} its files: {}", shardId, verb, failure.toString());
                    fileOperationFailed = true;
                    nextFileOperationMillis = host.getNowMillis() + FILE_RETRY_MILLIS;
                });
    }

    /** Returns whether a restart may find the files intact. After a read error that holds although a primary would rebuild them. */
    private boolean isRecoverable() {
        return (state instanceof Failed failed && !failed.corrupt())
                || host.getPorts().storage().isUnreadable(shardId);
    }

    private boolean isAbsent() {
        return state instanceof Missing || state instanceof Deleted;
    }

    private boolean mayCreateFiles(ShardMetadata current) {
        return CopyFilePolicy.mayCreateEmptyCopy(current, host.getConfig(), knownHistoryId);
    }

    /** Lets the controller build the copy on another node. The primary keeps offering the file copy. */
    private void reportInsufficientSpace() {
        if (shard != null
                && shard.primaryNode() != null
                && shard.findCandidate(host.getConfig().nodeName()) == null) {
            reporter.reportUnusableCopy(shard, true, 0);
        }
    }

    private void reportToController(ShardMetadata current) {
        HostConfig config = host.getConfig();
        boolean markedFailed =
                requireNonNull(current.findAssignedCopy(config.nodeName())).failed();
        boolean replaceable = current.primaryNode() != null || current.primaryTerm() == 0;
        if (fileOperationFailed && replaceable && !markedFailed && current.findInSyncCopy(config.nodeName()) == null) {
            // The controller would otherwise wait for its catch-up for ever.
            reporter.reportUnusableCopy(current, true, 0);
            return;
        }
        boolean awaitingRemoval = current.findCandidate(config.nodeName()) != null && !markedFailed;
        boolean recoverable = isRecoverable();
        // The controller replaces an unusable copy of a new shard, which would not help against a failed disk.
        boolean awaitingRestart = current.primaryTerm() == 0 && recoverable;
        if (awaitingRestart
                || ((isAbsent() || state instanceof Obsolete)
                        && (current.primaryTerm() == 0 || mayCreateFiles(current)))
                || (current.primaryNode() != null && !awaitingRemoval)) {
            return;
        }
        if (state instanceof Open open) {
            reporter.reportOpenCopy(current, open.copy());
        } else if (state instanceof Failed failed && recoverable) {
            reporter.reportFailedCopy(current, failed.copy());
        } else {
            CopyStatus status = getStatus();
            reporter.reportUnusableCopy(current, recoverable, status == null ? 0 : status.term());
        }
    }
}
