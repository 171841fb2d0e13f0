package io.seqstore.controller.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ControllerMembership;
import java.util.List;
import java.util.stream.IntStream;

/** Converts MicroRaft's messages and log objects. Its queries are not used, so their sequence numbers are not sent. */
final class MicroRaftCodec {
    static final RaftModelFactory MODEL = new DefaultRaftModelFactory();
    static final String GROUP_ID = "controllers";

    /** The size of a snapshot chunk, and the size at which a request takes no further entry. */
    static final int CHUNK_BYTES = 1 << 20;

    private enum Kind {
        APPEND,
        APPEND_SUCCESS,
        APPEND_FAILURE,
        SNAPSHOT,
        SNAPSHOT_RESPONSE,
        PRE_VOTE,
        PRE_VOTE_RESPONSE,
        VOTE,
        VOTE_RESPONSE,
        TRIGGER_ELECTION
    }

    private MicroRaftCodec() {}

    /** Of a request's entries, it writes those that start within {@code maxEntryBytes}. Any prefix is a valid request. */
    static WireWriter encodeMessage(RaftMessage message, int maxEntryBytes) {
        WireWriter writer = new WireWriter().writeVarInt(message.getTerm());
        return switch (message) {
            case AppendEntriesRequest append -> {
                List<RaftLog.Entry> entries = append.getLogEntries().stream()
                        .map(MicroRaftCodec::toEntry)
                        .toList();
                int count = 0;
                for (long byteCount = 0; count < entries.size() && byteCount < maxEntryBytes; count++) {
                    byteCount += entries.get(count).payload().length;
                }
                yield writer.writeEnum(Kind.APPEND)
                        .writeVarLong(append.getPreviousLogIndex())
                        .writeVarInt(append.getPreviousLogTerm())
                        .writeVarLong(append.getCommitIndex())
                        .writeVarLong(append.getFlowControlSequenceNumber())
                        .writeCollection(entries.subList(0, count), RaftLog.Entry::writeTo);
            }
            case AppendEntriesSuccessResponse success ->
                writer.writeEnum(Kind.APPEND_SUCCESS)
                        .writeVarLong(success.getLastLogIndex())
                        .writeVarLong(success.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse failure ->
                writer.writeEnum(Kind.APPEND_FAILURE)
                        .writeVarLong(failure.getExpectedNextIndex())
                        .writeVarLong(failure.getFlowControlSequenceNumber());
            case InstallSnapshotRequest install -> {
                new EntryId(install.getSnapshotTerm(), install.getSnapshotIndex())
                        .writeTo(writer.writeEnum(Kind.SNAPSHOT));
                SnapshotChunk chunk = install.getSnapshotChunk();
                ControllerMembership.writeVoters(
                                writer,
                                Voter.toAddresses(install.getGroupMembersView().getVotingMembers()))
                        .writeVarInt(install.getTotalSnapshotChunkCount())
                        .writeBoolean(install.isSenderLeader())
                        .writeVarLong(install.getFlowControlSequenceNumber())
                        .writeBoolean(chunk != null);
                yield chunk == null
                        ? writer
                        : ((StateChunk) chunk.getOperation())
                                .writeTo(writer.writeVarInt(chunk.getSnapshotChunkIndex()));
            }
            case InstallSnapshotResponse response ->
                writer.writeEnum(Kind.SNAPSHOT_RESPONSE)
                        .writeVarLong(response.getSnapshotIndex())
                        .writeVarInt(response.getRequestedSnapshotChunkIndex())
                        .writeVarLong(response.getFlowControlSequenceNumber());
            case PreVoteRequest preVote ->
                writer.writeEnum(Kind.PRE_VOTE)
                        .writeVarInt(preVote.getLastLogTerm())
                        .writeVarLong(preVote.getLastLogIndex());
            case PreVoteResponse response ->
                writer.writeEnum(Kind.PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
            case VoteRequest vote ->
                writer.writeEnum(Kind.VOTE)
                        .writeVarInt(vote.getLastLogTerm())
                        .writeVarLong(vote.getLastLogIndex())
                        .writeBoolean(vote.isSticky());
            case VoteResponse response -> writer.writeEnum(Kind.VOTE_RESPONSE).writeBoolean(response.isGranted());
            case TriggerLeaderElectionRequest trigger ->
                writer.writeEnum(Kind.TRIGGER_ELECTION)
                        .writeVarInt(trigger.getLastLogTerm())
                        .writeVarLong(trigger.getLastLogIndex());
            default -> throw new IllegalArgumentException("unknown message=" + message);
        };
    }

    static RaftMessage decodeMessage(Voter sender, WireReader reader) {
        int term = reader.readVarInt();
        return switch (reader.readEnum(Kind.values())) {
            case APPEND -> {
                long previousIndex = reader.readVarLong();
                yield MODEL.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogIndex(previousIndex)
                        .setPreviousLogTerm(reader.readVarInt())
                        .setCommitIndex(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .setLogEntries(toLogEntries(previousIndex, reader.readList(RaftLog.Entry::readFrom)))
                        .build();
            }
            case APPEND_SUCCESS ->
                MODEL.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case APPEND_FAILURE ->
                MODEL.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case SNAPSHOT -> decodeSnapshotRequest(sender, term, reader);
            case SNAPSHOT_RESPONSE ->
                MODEL.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setSnapshotIndex(reader.readVarLong())
                        .setRequestedSnapshotChunkIndex(reader.readVarInt())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case PRE_VOTE ->
                MODEL.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(reader.readVarInt())
                        .setLastLogIndex(reader.readVarLong())
                        .build();
            case PRE_VOTE_RESPONSE ->
                MODEL.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(reader.readBoolean())
                        .build();
            case VOTE ->
                MODEL.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(reader.readVarInt())
                        .setLastLogIndex(reader.readVarLong())
                        .setSticky(reader.readBoolean())
                        .build();
            case VOTE_RESPONSE ->
                MODEL.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(reader.readBoolean())
                        .build();
            case TRIGGER_ELECTION ->
                MODEL.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(reader.readVarInt())
                        .setLastLogIndex(reader.readVarLong())
                        .build();
        };
    }

    static RaftLog.Entry toEntry(LogEntry entry) {
        return entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                ? new RaftLog.Entry(entry.getTerm(), new byte[0], Voter.toAddresses(change.getVotingMembers()))
                : new RaftLog.Entry(entry.getTerm(), (byte[]) entry.getOperation(), List.of());
    }

    static List<LogEntry> toLogEntries(long previousIndex, List<RaftLog.Entry> entries) {
        return IntStream.range(0, entries.size())
                .mapToObj(position -> MODEL.createLogEntryBuilder()
                        .setIndex(previousIndex + 1 + position)
                        .setTerm(Math.toIntExact(entries.get(position).term()))
                        .setOperation(toOperation(entries.get(position)))
                        .build())
                .toList();
    }

    static SnapshotChunk createChunk(
            EntryId lastEntry, List<NodeAddress> voters, int chunkCount, int chunkIndex, StateChunk chunk) {
        return MODEL.createSnapshotChunkBuilder()
                .setTerm(Math.toIntExact(lastEntry.term()))
                .setIndex(lastEntry.index())
                .setGroupMembersView(createMembersView(lastEntry.index(), voters))
                .setSnapshotChunkCount(chunkCount)
                .setSnapshotChunkIndex(chunkIndex)
                .setOperation(chunk)
                .build();
    }

    static RaftGroupMembersView createMembersView(long index, List<NodeAddress> voters) {
        return MODEL.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(Voter.toEndpoints(voters))
                .setVotingMembers(Voter.toEndpoints(voters))
                .build();
    }

    /**
     * A stored change is only the resulting voters. It never has the mode of a removal, on which MicroRaft would stop a
     * member that replays its own removal and was added again later.
     */
    private static Object toOperation(RaftLog.Entry entry) {
        List<RaftEndpoint> voters = Voter.toEndpoints(entry.voters());
        return voters.isEmpty()
                ? entry.payload()
                : MODEL.createUpdateRaftGroupMembersOpBuilder()
                        .setMembers(voters)
                        .setVotingMembers(voters)
                        .setEndpoint(voters.getLast())
                        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                        .build();
    }

    private static RaftMessage decodeSnapshotRequest(Voter sender, int term, WireReader reader) {
        EntryId lastEntry = EntryId.readFrom(reader);
        List<NodeAddress> voters = ControllerMembership.readVoters(reader);
        int chunkCount = reader.readVarInt();
        return MODEL.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSnapshotTerm(Math.toIntExact(lastEntry.term()))
                .setSnapshotIndex(lastEntry.index())
                .setGroupMembersView(createMembersView(lastEntry.index(), voters))
                .setTotalSnapshotChunkCount(chunkCount)
                .setSnapshottedMembers(List.of(sender))
                .setSenderLeader(reader.readBoolean())
                .setFlowControlSequenceNumber(reader.readVarLong())
                .setSnapshotChunk(
                        reader.readBoolean()
                                ? createChunk(
                                        lastEntry,
                                        voters,
                                        chunkCount,
                                        reader.readVarInt(),
                                        new StateChunk(reader.readByteArray()))
                                : null)
                .build();
    }
}
