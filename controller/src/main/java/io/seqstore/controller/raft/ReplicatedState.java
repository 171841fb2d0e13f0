package io.seqstore.controller.raft;

import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.protocol.StateFile;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** What the Raft log determines. A log entry is a format version, a time and a list of commands. Not thread-safe. */
final class ReplicatedState {
    private final ControllerStateMachine stateMachine;
    private VersionHistory history;

    ReplicatedState() {
        stateMachine = new ControllerStateMachine();
        history = VersionHistory.EMPTY;
    }

    ReplicatedState(Path snapshotPath) throws IOException {
        WireReader reader = StateFile.readFile(snapshotPath);
        stateMachine = ControllerStateMachine.readSnapshot(reader);
        history = VersionHistory.readFrom(reader);
    }

    void writeSnapshot(Path path) throws IOException {
        StateFile.writeFile(path, writer -> {
            stateMachine.writeSnapshot(writer);
            history.writeTo(writer);
        });
    }

    ControllerStateMachine.Outcome applyEntry(LogEntryProto entry) {
        byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
        WireReader reader = new WireReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion != RaftOptions.ENTRY_FORMAT_VERSION) {
            throw new IllegalStateException("the Raft log entry with index=" + entry.getIndex() + " has formatVersion="
                    + formatVersion + ", but this release reads only " + RaftOptions.ENTRY_FORMAT_VERSION);
        }
        var outcome = stateMachine.applyCommands(reader.readLong(), reader.readList(Command::readFrom));
        if (outcome.delta() != null) {
            history = history.appendVersion(outcome.delta().version(), bytes);
        }
        return outcome;
    }

    long getMetadataVersion() {
        return stateMachine.getMetadata().getVersion();
    }

    AppliedState toAppliedState(long raftIndex, @Nullable MetadataDelta delta) {
        return new AppliedState(
                raftIndex,
                stateMachine.getMetadata(),
                history,
                delta,
                stateMachine.getTimeMillis(),
                stateMachine.computeNextDeadlineMillis());
    }
}
