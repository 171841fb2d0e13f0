package io.seqstore.replication.primary;

import io.seqstore.common.RangeSet;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The writes of a primary: queued until the window admits them, stamped and sent, then answered. */
final class WritePipeline {
    /** What a queued item is assumed to occupy besides its source. */
    private static final long ITEM_OVERHEAD_BYTES = 16;

    /** A global checkpoint that has advanced by this many slots does not wait for {@link Timeouts#CHECKPOINT_STEP_MILLIS}. */
    private static final long CHECKPOINT_STEP_SLOT_COUNT = 64;

    private final CopyContext copy;
    private final CopyLog log;
    private final ReplicationGroup group;
    private final TermConfirmation confirmation;
    private final RetryGuard retryGuard;
    private final ArrayDeque<QueuedWrite> queuedWrites = new ArrayDeque<>();

    /** Writes whose items all stored an operation, by first sequence number. */
    private final ArrayDeque<PendingWrite> awaitingReplication = new ArrayDeque<>();

    /** Writes with a result that stores nothing. They wait for a barrier and for the global checkpoint. */
    private final List<PendingWrite> awaitingBarrier = new ArrayList<>();

    private long queuedBytes;
    private long highestAcknowledgedSeqNo;

    /** The global checkpoint that live batches carry. */
    private long carriedCheckpoint = -1;

    private long nextCheckpointStepMillis;

    /**
     * The last slot of a write that timed out. Its batch stays in the heap although the node no longer counts it as
     * pending, so nothing more is stamped until it is stable.
     */
    private long abandonedSeqNo = -1;

    private record QueuedWrite(
            WriteRequest request, WriteAttempt attempt, Consumer<AttemptResult> callback, long deadlineMillis) {
        long estimateBytes() {
            return request.getSources().getStoredBytes() + ITEM_OVERHEAD_BYTES * request.getItemCount();
        }
    }

    /** @param firstSeqNo -1 for a write that waits for a barrier */
    private record PendingWrite(
            WriteResults results,
            long firstSeqNo,
            long lastSeqNo,
            long round,
            Consumer<AttemptResult> callback,
            long deadlineMillis) {}

    /** Must be created at promotion, after the voids. */
    WritePipeline(CopyContext copy, ReplicationGroup group, TermConfirmation confirmation) {
        this.copy = copy;
        this.log = copy.getLog();
        this.group = group;
        this.confirmation = confirmation;
        retryGuard = new RetryGuard(log, copy.getLimits());
        // A read that waited for the voids would end the eligibility of other copies.
        RangeSet heldSlots = log.getHeldSlots();
        highestAcknowledgedSeqNo = heldSlots.isEmpty() ? -1 : heldSlots.getTo(heldSlots.getRangeCount() - 1);
        HistorySummary summary = copy.getShard().historySummary();
        if (summary.hasFrozenCheckpoint()) {
            highestAcknowledgedSeqNo = Math.min(highestAcknowledgedSeqNo, summary.frozenCheckpoint());
        }
    }

    /** Returns a number that covers every write acknowledged, or shown by a read, in this or an earlier term. */
    long getHighestAcknowledgedSeqNo() {
        return Math.max(highestAcknowledgedSeqNo, log.getGlobalCheckpoint());
    }

    void enqueueWrite(WriteRequest request, WriteAttempt attempt, Consumer<AttemptResult> callback) {
        ReplicationLimits limits = copy.getLimits();
        if (request.getItemCount() < 1 || request.getItemCount() > limits.window()) {
            callback.accept(new AttemptResult.Rejected(StoreException.ofIllegalArgument(
                    "itemCount=" + request.getItemCount() + " is outside 1.." + limits.window())));
        } else if (queuedBytes >= limits.maxQueuedWriteBytes()) {
            callback.accept(new AttemptResult.Rejected(StoreException.ofOverload("shard " + copy.getShardId()
                    + " has queuedBytes=" + queuedBytes + ", limit " + limits.maxQueuedWriteBytes())));
        } else {
            QueuedWrite write =
                    new QueuedWrite(request, attempt, callback, copy.getNowMillis() + Timeouts.WRITE_MILLIS);
            queuedWrites.add(write);
            queuedBytes += write.estimateBytes();
        }
    }

    void executeQueuedWrites() {
        while (!queuedWrites.isEmpty() && copy.permitsWrites() && abandonedSeqNo <= log.getGlobalCheckpoint()) {
            QueuedWrite write = queuedWrites.getFirst();
            if (log.getMaxSeqNo() + write.request().getItemCount()
                    > log.getGlobalCheckpoint() + copy.getLimits().window()) {
                return;
            }
            if (retryGuard.registerAttempt(write.request().getRequestId(), write.attempt())) {
                // The write stays queued during resolution, so that it gets an answer if the copy fails there.
                Resolution resolution =
                        VersionResolver.resolveRequest(copy, retryGuard, write.request(), write.attempt());
                executeWrite(dequeueWrite(), resolution);
            } else {
                dequeueWrite()
                        .callback()
                        .accept(new AttemptResult.Rejected(createFailure("a later attempt arrived first")));
            }
            if (copy.getHost().isTickOverdue()) {
                return; // The tick schedules another flush.
            }
        }
    }

    void completeWrites() {
        if (!copy.permitsWrites()) {
            failWritesDueBy(
                    Long.MAX_VALUE,
                    "too few copies are in sync, with inSyncCopies="
                            + copy.getShard().inSyncCopies().size() + ", eligibleCopies="
                            + copy.getShard().eligibleCopies().size() + " and index.min_in_sync_copies="
                            + copy.getMinInSyncCopies());
            return;
        }
        while (!awaitingReplication.isEmpty()
                && awaitingReplication.getFirst().lastSeqNo() <= log.getGlobalCheckpoint()) {
            acknowledgeReplicatedWrite(awaitingReplication.removeFirst());
        }
        if (!awaitingReplication.isEmpty()) {
            completeReplicatedWrites(group.findReplicatedSlots());
        }
        if (!awaitingBarrier.isEmpty()) {
            completeBarrierWrites();
        }
    }

    private void completeBarrierWrites() {
        awaitingBarrier.removeIf(write -> {
            boolean passed =
                    confirmation.pollRound(write.round(), null) && write.lastSeqNo() <= log.getGlobalCheckpoint();
            if (passed) {
                acknowledgeWrite(write);
            }
            return passed;
        });
    }

    /** Rejects the queued writes, and abandons the stamped ones, whose deadline is at or before {@code millis}. */
    void failWritesDueBy(long millis, String reason) {
        while (!queuedWrites.isEmpty() && queuedWrites.getFirst().deadlineMillis() <= millis) {
            dequeueWrite().callback().accept(new AttemptResult.Rejected(createFailure(reason)));
        }
        abandonWrites(awaitingReplication, millis, reason);
        abandonWrites(awaitingBarrier, millis, reason);
    }

    /** Returns whether the lowest unstable slot is that of the oldest write, which arrived after {@code millis}. */
    boolean hasOnlyWritesAfter(long millis) {
        PendingWrite oldest = awaitingReplication.peekFirst();
        return oldest != null
                && oldest.firstSeqNo() == log.getGlobalCheckpoint() + 1
                && oldest.deadlineMillis() - Timeouts.WRITE_MILLIS > millis
                && awaitingBarrier.isEmpty();
    }

    boolean isIdle() {
        return queuedWrites.isEmpty() && awaitingReplication.isEmpty() && awaitingBarrier.isEmpty();
    }

    private void executeWrite(QueuedWrite write, Resolution resolution) {
        Batch batch = resolution.batch();
        if (batch == null || resolution.isRead()) {
            awaitingBarrier.add(new PendingWrite(
                    resolution.results(),
                    -1,
                    resolution.observedSeqNo(),
                    confirmation.getNextRound(),
                    write.callback(),
                    write.deadlineMillis()));
        } else {
            awaitingReplication.add(new PendingWrite(
                    resolution.results(),
                    batch.getFirstSeqNo(),
                    batch.getLastSeqNo(),
                    0,
                    write.callback(),
                    write.deadlineMillis()));
        }
        if (batch != null) {
            advanceCarriedCheckpoint();
            ToReplica.Replicate replicate = new ToReplica.Replicate(
                    ToReplica.Delivery.LIVE,
                    carriedCheckpoint,
                    log.getRetentionFloor(),
                    batch.getFirstSeqNo(),
                    batch.getLastSeqNo(),
                    new RangeSet(),
                    List.of(batch));
            for (Peer peer : group.getPeers()) {
                if (peer.session != null) {
                    peer.session.replicateBatch(replicate);
                }
            }
            log.appendStampedBatch(batch);
        }
    }

    /** A write does not wait for earlier ones. */
    private void completeReplicatedWrites(RangeSet replicatedSlots) {
        if (replicatedSlots.isEmpty()) {
            return;
        }
        List<PendingWrite> completed = new ArrayList<>();
        awaitingReplication.removeIf(
                write -> replicatedSlots.containsRange(write.firstSeqNo(), write.lastSeqNo()) && completed.add(write));
        completed.forEach(this::acknowledgeReplicatedWrite);
    }

    private void acknowledgeReplicatedWrite(PendingWrite write) {
        highestAcknowledgedSeqNo = Math.max(highestAcknowledgedSeqNo, write.lastSeqNo());
        acknowledgeWrite(write);
    }

    /**
     * Each new checkpoint costs every copy a log record, and a replica a visit of its stable history. Small batches therefore share
     * one. A read does not wait for it, because its barrier has the present checkpoint announced.
     */
    private void advanceCarriedCheckpoint() {
        if (copy.getNowMillis() >= nextCheckpointStepMillis
                || log.getGlobalCheckpoint() - carriedCheckpoint >= CHECKPOINT_STEP_SLOT_COUNT) {
            carriedCheckpoint = log.getGlobalCheckpoint();
            nextCheckpointStepMillis = copy.getNowMillis() + Timeouts.CHECKPOINT_STEP_MILLIS;
            log.persistState(); // Shares the fsync of the batch.
        }
    }

    private void acknowledgeWrite(PendingWrite write) {
        int inSyncCount = copy.getShard().inSyncCopies().size();
        // A relocating copy and its replacement are both in sync for a moment.
        int totalCount = Math.max(inSyncCount, copy.getIndex().settings().getCopyCount());
        write.results().setCopyCounts(new WriteResults.CopyCounts(totalCount, inSyncCount));
        write.callback().accept(new AttemptResult.Completed(write.results()));
    }

    private void abandonWrites(Collection<PendingWrite> writesByDeadline, long millis, String reason) {
        Iterator<PendingWrite> writes = writesByDeadline.iterator();
        while (writes.hasNext()) {
            PendingWrite write = writes.next();
            if (write.deadlineMillis() > millis) {
                return;
            }
            writes.remove();
            abandonedSeqNo = Math.max(abandonedSeqNo, write.lastSeqNo());
            write.callback().accept(new AttemptResult.Uncertain(createFailure(reason)));
        }
    }

    private QueuedWrite dequeueWrite() {
        QueuedWrite write = queuedWrites.remove();
        queuedBytes -= write.estimateBytes();
        return write;
    }

    private StoreException createFailure(String reason) {
        return StoreException.ofUnavailableShard(
                "primary of shard " + copy.getShardId() + " on node " + copy.getNodeName() + ": " + reason);
    }
}
