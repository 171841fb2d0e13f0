package io.seqstore.replication.copy;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * The reads of one copy. Each passes a barrier that began after it, selects what to return, and waits until the global
 * checkpoint covers that. One barrier is in flight at a time, and all reads that arrive meanwhile share the next.
 */
public final class ReadQueue {
    private final HostContext host;
    private final ShardId shardId;
    private final CopyLog log;
    private final List<Read<?>> awaitingNextBarrier = new ArrayList<>();
    private final List<Read<?>> awaitingBarrier = new ArrayList<>();
    private final PriorityQueue<Selection<?>> awaitingCheckpoint =
            new PriorityQueue<>(1, Comparator.comparingLong(Selection::seqNo));
    private final ResendTimer resendTimer = new ResendTimer();
    private long barrierId;

    private interface Selector<T> {
        Selection<T> selectResult(Read<T> read, long highestAcknowledgedSeqNo);
    }

    private record Read<T>(Selector<T> selector, Callback<T> callback, long deadlineMillis) {
        Selection<T> selectResult(long highestAcknowledgedSeqNo) {
            return selector.selectResult(this, highestAcknowledgedSeqNo);
        }
    }

    /** A result that may be returned once the global checkpoint reaches {@code seqNo}. */
    private record Selection<T>(Read<T> read, long seqNo, T result) {
        void completeRead() {
            read.callback().onSuccess(result);
        }
    }

    ReadQueue(HostContext host, ShardId shardId, CopyLog log) {
        this.host = host;
        this.shardId = shardId;
        this.log = log;
    }

    public void addGet(String id, Callback<Optional<StoredOperation>> callback) {
        addLookup(id, version -> log.getOperation(version.seqNo()), callback);
    }

    /** Applies {@code mapper} to the document's live version when it is selected. */
    public <T> void addLookup(String id, Function<DocumentVersion, T> mapper, Callback<Optional<T>> callback) {
        addRead(callback, (read, _) -> {
            DocumentVersion version = log.findVersion(id);
            if (version == null) {
                return new Selection<>(read, -1, Optional.empty());
            }
            return new Selection<>(
                    read, version.seqNo(), version.deleted() ? Optional.empty() : Optional.of(mapper.apply(version)));
        });
    }

    public void addBarrier(Callback<Long> callback) {
        addRead(callback, (read, acknowledgedSeqNo) -> new Selection<>(read, acknowledgedSeqNo, acknowledgedSeqNo));
    }

    /** Starts a barrier for the waiting reads unless one is in flight, and returns whether it did. */
    public boolean startBarrier(Role role) {
        if (!awaitingBarrier.isEmpty() || awaitingNextBarrier.isEmpty()) {
            return false;
        }
        awaitingBarrier.addAll(awaitingNextBarrier);
        awaitingNextBarrier.clear();
        barrierId = host.allocateBarrierId();
        resendTimer.restart(host.getNowMillis());
        role.requestBarrier(barrierId);
        return true;
    }

    public void onBarrierPassed(long passedBarrierId, long highestAcknowledgedSeqNo) {
        while (passedBarrierId == barrierId && !awaitingBarrier.isEmpty()) {
            // The read stays in exactly one queue if the selection throws.
            awaitingCheckpoint.add(awaitingBarrier.getLast().selectResult(highestAcknowledgedSeqNo));
            awaitingBarrier.removeLast();
        }
    }

    public void onBarrierDenied(long deniedBarrierId) {
        if (deniedBarrierId == barrierId) {
            awaitingBarrier.removeIf(read -> failIfDue(read, Long.MAX_VALUE, "the copy is not in sync"));
        }
    }

    public void completeCoveredReads() {
        while (!awaitingCheckpoint.isEmpty() && awaitingCheckpoint.element().seqNo() <= log.getGlobalCheckpoint()) {
            awaitingCheckpoint.remove().completeRead();
        }
    }

    /** Starts every read again after a term change, which may roll back the versions that they selected. */
    public void restartReads() {
        awaitingNextBarrier.addAll(awaitingBarrier);
        awaitingBarrier.clear();
        awaitingCheckpoint.forEach(selection -> awaitingNextBarrier.add(selection.read()));
        awaitingCheckpoint.clear();
    }

    public void tick(Role role) {
        failReadsDueBy(host.getNowMillis(), "no confirmation from the primary within " + Timeouts.READ_MILLIS + " ms");
        if (!awaitingBarrier.isEmpty() && resendTimer.tryFire(host.getNowMillis())) {
            role.requestBarrier(barrierId);
        }
    }

    public void failAllReads(String reason) {
        failReadsDueBy(Long.MAX_VALUE, reason);
    }

    public boolean isEmpty() {
        return awaitingNextBarrier.isEmpty() && awaitingBarrier.isEmpty() && awaitingCheckpoint.isEmpty();
    }

    private <T> void addRead(Callback<T> callback, Selector<T> selector) {
        awaitingNextBarrier.add(new Read<>(selector, callback, host.getNowMillis() + Timeouts.READ_MILLIS));
    }

    private void failReadsDueBy(long millis, String reason) {
        if (!isEmpty()) {
            awaitingNextBarrier.removeIf(read -> failIfDue(read, millis, reason));
            awaitingBarrier.removeIf(read -> failIfDue(read, millis, reason));
            awaitingCheckpoint.removeIf(selection -> failIfDue(selection.read(), millis, reason));
        }
    }

    private boolean failIfDue(Read<?> read, long millis, String reason) {
        if (read.deadlineMillis() > millis) {
            return false;
        }
        read.callback()
                .onFailure(StoreException.ofUnavailableShard("cannot read shard " + shardId + " on node "
                        + host.getConfig().nodeName() + ": " + reason));
        return true;
    }
}
