package io.seqstore.replication.copy;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * The reads of one copy. Each passes a barrier that began after it, selects what to return, and waits until the global
 * checkpoint covers that. The reads of one flush share a barrier, and a few barriers may be in flight.
 */
public final class ReadQueue {
    /** Reads that arrive while this many barriers are in flight share the next. */
    public static final int MAX_BARRIERS_IN_FLIGHT = 4;

    private final HostContext host;
    private final ShardId shardId;
    private final CopyLog log;
    private final List<Read<?>> awaitingNextBarrier = new ArrayList<>();
    private final Deque<Barrier> barriersInFlight = new ArrayDeque<>(MAX_BARRIERS_IN_FLIGHT);
    private final PriorityQueue<Selection<?>> awaitingCheckpoint =
            new PriorityQueue<>(1, Comparator.comparingLong(Selection::seqNo));
    private final ResendTimer resendTimer = new ResendTimer();

    /** Since when reads have waited at {@link #observedCheckpoint}. */
    private long checkpointWaitStartMillis;

    private long observedCheckpoint;

    private boolean checkpointFrozen;

    /** While it is false, the queues are empty, and a flush does not load them. */
    private boolean mayHaveReads;

    /** Ids increase, so a barrier also began after the reads of every barrier with a lower id. */
    private record Barrier(long id, List<Read<?>> reads) {}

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
        addRead(callback, (read, acknowledgedSeqNo) -> {
            DocumentVersion version = checkpointFrozen && acknowledgedSeqNo <= log.getGlobalCheckpoint()
                    ? log.getStore().findVersion(id)
                    : log.findVersion(id);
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

    /** Runs {@code onPassed} if a barrier passes in time. It waits for no checkpoint, so it ends no copy's eligibility. */
    public void addConfirmation(Runnable onPassed) {
        Callback<Long> callback = new Callback<>() {
            @Override
            public void onSuccess(Long acknowledgedSeqNo) {
                onPassed.run();
            }

            @Override
            public void onFailure(StoreException failure) {}
        };
        addRead(callback, (read, acknowledgedSeqNo) -> new Selection<>(read, -1, acknowledgedSeqNo));
    }

    /** Starts a barrier for the waiting reads unless too many are in flight, and returns whether it did. */
    public boolean startBarrier(Role role) {
        if (!mayHaveReads || awaitingNextBarrier.isEmpty() || barriersInFlight.size() >= MAX_BARRIERS_IN_FLIGHT) {
            return false;
        }
        long barrierId = host.allocateId();
        barriersInFlight.add(new Barrier(barrierId, new ArrayList<>(awaitingNextBarrier)));
        awaitingNextBarrier.clear();
        resendTimer.restart(host.getNowMillis(), host.getRoundTrip());
        role.requestBarrier(barrierId);
        return true;
    }

    public void onBarrierPassed(long passedBarrierId, long highestAcknowledgedSeqNo) {
        if (awaitingCheckpoint.isEmpty()) {
            checkpointWaitStartMillis = host.getNowMillis();
        }
        while (!barriersInFlight.isEmpty() && barriersInFlight.getFirst().id() <= passedBarrierId) {
            List<Read<?>> reads = barriersInFlight.getFirst().reads();
            while (!reads.isEmpty()) {
                // The read stays in exactly one queue if the selection throws.
                awaitingCheckpoint.add(reads.getLast().selectResult(highestAcknowledgedSeqNo));
                reads.removeLast();
            }
            barriersInFlight.removeFirst();
        }
    }

    public void onBarrierDenied(long deniedBarrierId) {
        while (!barriersInFlight.isEmpty() && barriersInFlight.getFirst().id() <= deniedBarrierId) {
            barriersInFlight
                    .removeFirst()
                    .reads()
                    .forEach(read -> failIfDue(read, Long.MAX_VALUE, "the copy is not in sync"));
        }
    }

    public void completeCoveredReads() {
        if (observedCheckpoint != log.getGlobalCheckpoint()) {
            observedCheckpoint = log.getGlobalCheckpoint();
            checkpointWaitStartMillis = host.getNowMillis();
        }
        while (mayHaveReads
                && !awaitingCheckpoint.isEmpty()
                && awaitingCheckpoint.element().seqNo() <= log.getGlobalCheckpoint()) {
            awaitingCheckpoint.remove().completeRead();
        }
        mayHaveReads = !isEmpty();
    }

    /**
     * Tells whether this copy is a primary whose global checkpoint waits for eligible copies. No copy has shown a version
     * above that checkpoint, so a get skips it unless it may be acknowledged. Waiting for it would end the eligibility.
     */
    public void setCheckpointFrozen(boolean frozen) {
        if (frozen && !checkpointFrozen) {
            restartReads();
        }
        checkpointFrozen = frozen;
    }

    /** Starts every read again after a term change, which may roll back the versions that they selected. */
    public void restartReads() {
        barriersInFlight.forEach(barrier -> awaitingNextBarrier.addAll(barrier.reads()));
        barriersInFlight.clear();
        awaitingCheckpoint.forEach(selection -> awaitingNextBarrier.add(selection.read()));
        awaitingCheckpoint.clear();
    }

    public void tick(Role role) {
        if (!mayHaveReads) {
            return;
        }
        failReadsDueBy(host.getNowMillis(), "no confirmation from the primary within " + Timeouts.READ_MILLIS + " ms");
        if (!barriersInFlight.isEmpty() && resendTimer.tryFire(host.getNowMillis())) {
            role.requestBarrier(barriersInFlight.getLast().id());
        }
        if (!awaitingCheckpoint.isEmpty()
                && host.getNowMillis() - checkpointWaitStartMillis >= Timeouts.ELIGIBILITY_READ_MILLIS) {
            role.requestCheckpoint();
        }
    }

    public void failAllReads(String reason) {
        failReadsDueBy(Long.MAX_VALUE, reason);
    }

    public boolean isEmpty() {
        return !mayHaveReads
                || (awaitingNextBarrier.isEmpty() && barriersInFlight.isEmpty() && awaitingCheckpoint.isEmpty());
    }

    private <T> void addRead(Callback<T> callback, Selector<T> selector) {
        mayHaveReads = true;
        awaitingNextBarrier.add(new Read<>(selector, callback, host.getNowMillis() + Timeouts.READ_MILLIS));
    }

    private void failReadsDueBy(long millis, String reason) {
        if (!isEmpty()) {
            awaitingNextBarrier.removeIf(read -> failIfDue(read, millis, reason));
            barriersInFlight.forEach(barrier -> barrier.reads().removeIf(read -> failIfDue(read, millis, reason)));
            barriersInFlight.removeIf(barrier -> barrier.reads().isEmpty());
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
