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

/** Applies the committed log on Raft's event loop, and hands each immutable result to the controller's. */
final class StateApplier implements Raft.StateMachine {
    private final Consumer<AppliedState> stateListener;
    private final LongConsumer termListener;
    private final Consumer<RuntimeException> failureListener;
    private ControllerState state = ControllerState.EMPTY;

    StateApplier(
            Consumer<AppliedState> stateListener,
            LongConsumer termListener,
            Consumer<RuntimeException> failureListener) {
        this.stateListener = stateListener;
        this.termListener = termListener;
        this.failureListener = failureListener;
    }

    /** Returns the state that would result if all of {@code log} were committed. */
    static AppliedState replayLog(RaftLog log) {
        ControllerState state = decodeSnapshot(log.snapshot().state());
        for (RaftLog.Entry entry : log.entries()) {
            if (entry.payload().length > 0) {
                state = state.applyChange(StateChange.readFrom(new WireReader(entry.payload())));
            }
        }
        return new AppliedState(log.getLastEntry().index(), state, null);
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
        WireWriter writer = new WireWriter();
        state.writeSnapshot(writer);
        return writer.toByteArray();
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
