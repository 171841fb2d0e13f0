package io.seqstore.replication.copy;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.message.WitnessPayload;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one copy. Each passes a barrier that began after it, selects what to return, and waits until the global
 * checkpoint covers that. The reads of one flush share a barrier.
 *
 * <p>A barrier takes one round trip: this copy asks the primary and the other in-sync replicas, its witnesses, at once.
 * The primary itself asks every required copy that the request does not name as a responsive witness. A repeated
 * request names none, so the primary notices a silent copy, and reads survive a partition between two replicas. Barrier
 * ids increase, and an answer to one barrier also counts for all earlier ones.
 */
public final class ReadQueue {
    private static final int MAX_BARRIERS_IN_FLIGHT = 4;

    private final CopyContext copy;
    private final HostContext host;
    private final CopyLog log;
    private final Witnesses witnesses = new Witnesses();
    private final List<Read<?>> awaitingNextBarrier = new ArrayList<>();
    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>(0);
    private final PriorityQueue<Selection<?>> awaitingCheckpoint =
            new PriorityQueue<>(1, Comparator.comparingLong(Selection::seqNo));
    private final ResendTimer resendTimer = new ResendTimer();
    private long lastPassedBarrierId;

    private static final class Barrier {
        final long id;
        final List<Read<?>> reads;
        ToReplica.@Nullable BarrierPassed answer;

        Barrier(long id, List<Read<?>> reads) {
            this.id = id;
            this.reads = reads;
        }
    }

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

    ReadQueue(CopyContext copy) {
        this.copy = copy;
        host = copy.getHost();
        log = copy.getLog();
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

    /** Starts a barrier for the waiting reads unless too many are in flight, and returns whether it did. */
    public boolean startBarrier(Role role) {
        if (awaitingNextBarrier.isEmpty() || barriers.size() == MAX_BARRIERS_IN_FLIGHT) {
            return false;
        }
        if (barriers.isEmpty()) {
            resendTimer.restart(host.getNowMillis());
        }
        long barrierId = host.allocateBarrierId();
        barriers.add(new Barrier(barrierId, new ArrayList<>(awaitingNextBarrier)));
        awaitingNextBarrier.clear();
        for (InSyncCopy member : copy.getShard().inSyncCopies()) {
            String nodeName = member.nodeName();
            if (!nodeName.equals(copy.getNodeName())
                    && !nodeName.equals(copy.getShard().primaryNode())) {
                copy.sendMessage(nodeName, copy.getIncarnation(), 0, new WitnessPayload.Request(barrierId));
            }
        }
        role.requestBarrier(
                new ToPrimary.BarrierRequest(barrierId, witnesses.retainResponsiveSessions(lastPassedBarrierId)));
        return true;
    }

    public void onBarrierPassed(ToReplica.BarrierPassed answer) {
        for (Barrier barrier : barriers) {
            if (barrier.id <= answer.barrierId()) {
                barrier.answer = answer;
            }
        }
        selectResults();
    }

    public void onWitnessConfirmation(long sessionId, long barrierId) {
        witnesses.recordConfirmation(sessionId, barrierId);
        selectResults();
    }

    public void onBarrierDenied(long deniedBarrierId) {
        while (!barriers.isEmpty() && barriers.getFirst().id <= deniedBarrierId) {
            barriers.remove().reads.forEach(read -> failIfDue(read, Long.MAX_VALUE, "the copy is not in sync"));
        }
    }

    public void completeCoveredReads() {
        while (!awaitingCheckpoint.isEmpty() && awaitingCheckpoint.element().seqNo() <= log.getGlobalCheckpoint()) {
            awaitingCheckpoint.remove().completeRead();
        }
    }

    /** Starts every read again after a term change, which may roll back the versions that they selected. */
    public void restartReads() {
        barriers.forEach(barrier -> awaitingNextBarrier.addAll(barrier.reads));
        barriers.clear();
        witnesses.clear();
        awaitingCheckpoint.forEach(selection -> awaitingNextBarrier.add(selection.read()));
        awaitingCheckpoint.clear();
    }

    public void tick(Role role) {
        failReadsDueBy(host.getNowMillis(), "no confirmation from the primary within " + Timeouts.READ_MILLIS + " ms");
        if (!barriers.isEmpty() && resendTimer.tryFire(host.getNowMillis())) {
            role.requestBarrier(new ToPrimary.BarrierRequest(barriers.getLast().id, List.of()));
        }
    }

    public void failAllReads(String reason) {
        failReadsDueBy(Long.MAX_VALUE, reason);
    }

    public boolean isEmpty() {
        return awaitingNextBarrier.isEmpty() && barriers.isEmpty() && awaitingCheckpoint.isEmpty();
    }

    private void selectResults() {
        Barrier barrier;
        while ((barrier = barriers.peek()) != null) {
            ToReplica.BarrierPassed answer = barrier.answer;
            if (answer == null || !witnesses.haveConfirmed(answer.witnessSessionIds(), barrier.id)) {
                return;
            }
            while (!barrier.reads.isEmpty()) {
                // The read stays in exactly one queue if the selection throws.
                awaitingCheckpoint.add(barrier.reads.getLast().selectResult(answer.highestAcknowledgedSeqNo()));
                barrier.reads.removeLast();
            }
            lastPassedBarrierId = barriers.remove().id;
            resendTimer.restart(host.getNowMillis());
        }
    }

    private <T> void addRead(Callback<T> callback, Selector<T> selector) {
        awaitingNextBarrier.add(new Read<>(selector, callback, host.getNowMillis() + Timeouts.READ_MILLIS));
    }

    private void failReadsDueBy(long millis, String reason) {
        if (!isEmpty()) {
            awaitingNextBarrier.removeIf(read -> failIfDue(read, millis, reason));
            barriers.forEach(barrier -> barrier.reads.removeIf(read -> failIfDue(read, millis, reason)));
            barriers.removeIf(barrier -> barrier.reads.isEmpty());
            awaitingCheckpoint.removeIf(selection -> failIfDue(selection.read(), millis, reason));
        }
    }

    private boolean failIfDue(Read<?> read, long millis, String reason) {
        if (read.deadlineMillis() > millis) {
            return false;
        }
        read.callback()
                .onFailure(StoreException.ofUnavailableShard("cannot read shard " + copy.getShardId() + " on node "
                        + host.getConfig().nodeName() + ": " + reason));
        return true;
    }
}
