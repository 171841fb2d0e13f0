package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.StateChange;

/** Applies the log to a {@link ControllerState}. Not thread-safe. */
public abstract class ReplicatedState implements Raft.StateMachine {
    private AppliedState applied = AppliedState.INITIAL;

    /** Returns the state that would result if all of {@code log} were committed. */
    public static AppliedState replayLog(RaftLog log) {
        AppliedState result =
                readState(log.snapshot().lastEntry().index(), log.snapshot().state());
        for (RaftLog.Entry entry : log.entries()) {
            result = applyPayload(result, entry.payload());
        }
        return result;
    }

    protected abstract void publishState(AppliedState state);

    @Override
    public final void applyEntry(long index, byte[] payload) {
        applied = applyPayload(applied, payload);
        publishState(applied);
    }

    @Override
    public final byte[] takeSnapshot() {
        WireWriter writer = new WireWriter();
        applied.state().writeSnapshot(writer);
        return writer.toByteArray();
    }

    @Override
    public final void restoreSnapshot(long index, byte[] snapshot) {
        applied = readState(index, snapshot);
        publishState(applied);
    }

    private static AppliedState readState(long index, byte[] snapshot) {
        return new AppliedState(
                index,
                snapshot.length == 0 ? ControllerState.EMPTY : ControllerState.readSnapshot(new WireReader(snapshot)),
                null);
    }

    private static AppliedState applyPayload(AppliedState previous, byte[] payload) {
        StateChange change = payload.length == 0 ? null : StateChange.readFrom(new WireReader(payload));
        return change == null || previous.state().isSuperseded(change)
                ? new AppliedState(previous.raftIndex() + 1, previous.state(), null)
                : new AppliedState(previous.raftIndex() + 1, previous.state().applyChange(change), change);
    }
}
