package io.seqstore.migration;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.raft.EntryId;
import io.seqstore.controller.raft.RaftLog;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.ControllerStateBuilder;
import io.seqstore.controller.state.VersionHistory;
import io.seqstore.migration.ratis.RatisDirectory;
import io.seqstore.migration.ratis.RatisEntry;
import io.seqstore.migration.v1.ReplicatedState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces each entry of commands by the records that release 0.1.0 would have derived from it. Entries keep their index and
 * term, so that Raft itself decides which of the controllers' last entries are committed.
 */
final class LogConverter {
    private static final byte[] NO_PAYLOAD = new byte[0];

    private final ReplicatedState source;
    private ClusterMetadata metadata;
    private VersionHistory history = VersionHistory.EMPTY;
    private ControllerState state;

    LogConverter(ReplicatedState source) {
        this.source = source;
        metadata = ClusterMetadata.EMPTY.applyDelta(convertDelta(source.exportMetadata()));
        // Nodes have stored these checksums, and present them to detect a rollback.
        long version = metadata.getVersion() - source.getSnapshotChecksums().size();
        for (int checksum : source.getSnapshotChecksums()) {
            history = history.appendVersion(++version, checksum);
        }
        state = buildState();
    }

    /** {@code configuredVoters} apply only if the directory names none. */
    static RaftLog convertLog(RatisDirectory directory, List<NodeAddress> configuredVoters) {
        RatisDirectory.Snapshot snapshot = directory.getSnapshot();
        var converter =
                new LogConverter(snapshot == null ? new ReplicatedState() : new ReplicatedState(snapshot.content()));
        List<NodeAddress> voters = Objects.requireNonNullElse(directory.findInitialVoters(), configuredVoters);
        var convertedSnapshot = snapshot != null && snapshot.index() > 0
                ? new RaftLog.Snapshot(new EntryId(snapshot.term(), snapshot.index()), voters, converter.encodeState())
                : new RaftLog.Snapshot(EntryId.NONE, voters, NO_PAYLOAD);
        List<RaftLog.Entry> entries = new ArrayList<>();
        for (RatisEntry entry : directory.getEntries()) {
            // The entry with index 0 only names the first voters, and the present log starts at index 1.
            if (entry.index() > 0) {
                List<NodeAddress> newVoters = Objects.requireNonNullElse(entry.voters(), voters);
                boolean changesVoters = !getNames(newVoters).equals(getNames(voters));
                byte[] payload = entry.commands() == null ? NO_PAYLOAD : converter.convertCommands(entry.commands());
                entries.add(new RaftLog.Entry(entry.term(), payload, changesVoters ? newVoters : List.of()));
                voters = newVoters;
            }
        }
        return new RaftLog(directory.getTerm(), directory.getVotedFor(), convertedSnapshot, entries);
    }

    byte[] convertCommands(byte[] commands) {
        var delta = source.applyEntry(commands);
        if (delta != null) {
            metadata = metadata.applyDelta(convertDelta(delta));
            history = history.appendVersion(delta.version(), source.getVersionChecksum());
        }
        ControllerState base = state;
        state = buildState();
        return state.computeChangeFrom(base).writeTo(new WireWriter()).toByteArray();
    }

    private MetadataDelta convertDelta(io.seqstore.migration.v1.MetadataDelta delta) {
        Set<ShardId> shardsWithLostMetadata = new HashSet<>();
        source.visitPendingShards((shardId, metadataLost) -> {
            if (metadataLost) {
                shardsWithLostMetadata.add(shardId);
            }
        });
        return MetadataConverter.convertDelta(delta, shardsWithLostMetadata);
    }

    private ControllerState buildState() {
        var builder = new ControllerStateBuilder(
                source.getLastIncarnation(), source.getLastCopyId(), source.getLastIndexId());
        for (var node : source.getRegistrations()) {
            builder.addRegistration(
                    node.nodeName(), node.processId(), node.diskId(), node.activeIncarnation(), node.logPosition());
        }
        source.visitPendingShards(builder::addPendingShard);
        return builder.buildState(metadata, source.getTimeMillis(), history);
    }

    byte[] encodeState() {
        WireWriter writer = new WireWriter();
        state.writeSnapshot(writer);
        return writer.toByteArray();
    }

    private static Set<String> getNames(List<NodeAddress> voters) {
        return voters.stream().map(NodeAddress::name).collect(Collectors.toSet());
    }
}
