package io.seqstore.controller.raft;

import io.microraft.statemachine.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes MicroRaft's calls to a {@link Raft.StateMachine}, until one of them throws. Not thread-safe. */
final class MicroRaftStateMachine implements StateMachine {
    private static final byte[] NO_PAYLOAD = new byte[0];

    private final Raft.StateMachine target;
    private final MicroRaftStore store;
    private long appliedIndex;
    private @Nullable RuntimeException failure;

    MicroRaftStateMachine(Raft.StateMachine target, MicroRaftStore store) {
        this.target = target;
        this.store = store;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    @Nullable
    RuntimeException getFailure() {
        return failure;
    }

    /** Restores the store's snapshot. */
    void restoreSnapshot() {
        RaftLog.Snapshot snapshot = store.getLog().snapshot();
        appliedIndex = snapshot.lastEntry().index();
        callTarget(() -> target.restoreSnapshot(appliedIndex, snapshot.state()));
    }

    /** Reports the changes of voters up to {@code index}, which MicroRaft applies by itself. */
    void applyVoterChanges(long index) {
        while (appliedIndex < index) {
            callTarget(() -> target.applyEntry(++appliedIndex, NO_PAYLOAD));
        }
    }

    @Override
    public Object runOperation(long index, Object operation) {
        applyVoterChanges(index - 1);
        callTarget(() -> target.applyEntry(++appliedIndex, (byte[]) operation));
        return index;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        applyVoterChanges(index);
        callTarget(() -> StateChunk.splitState(target.takeSnapshot()).forEach(chunkConsumer));
    }

    /** The store has already joined the {@code chunks}. */
    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        if (index != appliedIndex) {
            restoreSnapshot();
        }
    }

    @Override
    public Object getNewTermOperation() {
        return NO_PAYLOAD;
    }

    /** MicroRaft continues after an exception, so no later call may reach the target or the disk. */
    private void callTarget(Runnable call) {
        if (failure != null) {
            throw failure;
        }
        try {
            call.run();
        } catch (RuntimeException | Error e) {
            failure = e instanceof RuntimeException exception ? exception : new IllegalStateException(e);
            store.refuseWrites(new IOException("the state machine has failed", e));
            throw failure;
        }
    }
}
