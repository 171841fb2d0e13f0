package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.protocol.StateFile;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.StateChange;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Applies Ratis's log entries to a {@link ControllerState}. Not thread-safe. */
final class ReplicatedState {
    private ControllerState state;

    ReplicatedState() {
        state = ControllerState.EMPTY;
    }

    ReplicatedState(Path snapshotPath) throws IOException {
        state = ControllerState.readSnapshot(StateFile.readFile(snapshotPath));
    }

    void writeSnapshot(Path path) throws IOException {
        StateFile.writeFile(path, state::writeSnapshot);
    }

    /** Returns null if the entry has no effect. */
    @Nullable
    StateChange applyEntry(LogEntryProto entry) {
        StateChange change = StateChange.readFrom(
                new WireReader(entry.getStateMachineLogEntry().getLogData().toByteArray()));
        boolean superseded = state.isSuperseded(change);
        state = state.applyChange(change);
        return superseded ? null : change;
    }

    AppliedState toAppliedState(long raftIndex, @Nullable StateChange change) {
        return new AppliedState(raftIndex, state, change);
    }
}
