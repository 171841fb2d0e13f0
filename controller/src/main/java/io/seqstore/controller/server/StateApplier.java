package io.seqstore.controller.server;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.RaftLog;
import io.seqstore.controller.state.AppliedState;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.StateChange;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Applies the committed log on Raft's event loop, and hands each immutable result to the controller's. */
final class StateApplier implements Raft.StateMachine {
    private final Consumer<AppliedState> stateListener;
    private final LongConsumer termListener;
    private final Consumer<RuntimeException> failureListener;
    private final Consumer<String> clusterUuidListener;
    private ControllerState state = ControllerState.EMPTY;

    StateApplier(
            Consumer<AppliedState> stateListener,
            LongConsumer termListener,
            Consumer<RuntimeException> failureListener,
            Consumer<String> clusterUuidListener) {
        this.clusterUuidListener = clusterUuidListener;
        this.stateListener = stateListener;
        this.termListener = termListener;
        this.failureListener = failureListener;
    }

    /** Returns the state that would result if all of {@code log} were committed. */
    static AppliedState replayLog(RaftLog log) {
        return new AppliedState(log.getLastEntry().index(), replayUntil(log, _ -> false), null);
    }

    private static boolean hasNodes(ControllerState state) {
        return !state.getMetadata().getNodes().isEmpty();
    }

    private static ControllerState replayUntil(RaftLog log, Predicate<ControllerState> condition) {
        ControllerState state = decodeSnapshot(log.snapshot().state());
        for (RaftLog.Entry entry : log.entries()) {
            if (entry.payload().length > 0 && !condition.test(state)) {
                state = state.applyChange(StateChange.readFrom(new WireReader(entry.payload())));
            }
        }
        return state;
    }

    /**
     * An uncommitted cluster uuid can still be replaced. A node registers only after it has seen the committed one, and a sole
     * voter commits what it writes.
     */
    @Override
    public void verifyLog(RaftLog log) {
        ControllerState replayed = replayUntil(log, StateApplier::hasNodes);
        if (hasNodes(replayed)
                || (log.getVoters().size() == 1
                        && !replayed.getMetadata().getClusterUuid().isEmpty())) {
            clusterUuidListener.accept(replayed.getMetadata().getClusterUuid());
        }
    }

    @Override
    public void applyEntry(long index, byte[] payload) {
        StateChange change = payload.length == 0 ? null : StateChange.readFrom(new WireReader(payload));
        if (change == null || state.isSuperseded(change)) {
            stateListener.accept(new AppliedState(index, state, null));
        } else {
            state = state.applyChange(change);
            stateListener.accept(new AppliedState(index, state, change));
        }
    }

    @Override
    public byte[] takeSnapshot() {
        // Two passes hold one copy at a time. Release 0.2.0 let the state grow to a fifth of the heap.
        return encodeSnapshot(encodeSnapshot(state.getMetadata().estimateEncodedBytes())
                        .getLength())
                .getBuffer();
    }

    private WireWriter encodeSnapshot(int capacity) {
        WireWriter writer = new WireWriter(capacity);
        state.writeSnapshot(writer);
        return writer;
    }

    @Override
    public void restoreSnapshot(long index, byte[] snapshot) {
        state = decodeSnapshot(snapshot);
        stateListener.accept(new AppliedState(index, state, null));
    }

    @Override
    public void changeLeaderTerm(long term) {
        termListener.accept(term);
    }

    @Override
    public void handleFailure(RuntimeException failure) {
        failureListener.accept(failure);
    }

    private static ControllerState decodeSnapshot(byte[] snapshot) {
        return snapshot.length == 0 ? ControllerState.EMPTY : ControllerState.readSnapshot(new WireReader(snapshot));
    }
}
