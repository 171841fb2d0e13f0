package io.seqstore.controller.raft;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Carries Ratis's messages over the node transport, which gives them its port, TLS and cluster check. */
final class TransportRpc implements RaftServerRpc {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /** Delivers an encoded request to another voter, and completes with its encoded reply. */
    interface Sender {
        CompletableFuture<byte[]> sendRequest(NodeAddress voter, int messageType, byte[] request);

        static Sender of(Transport transport) {
            return (voter, messageType, request) -> transport
                    .request(
                            voter, Lane.CONTROL, messageType, new WireWriter().writeByteArray(request), REQUEST_TIMEOUT)
                    .thenApply(WireReader::readByteArray);
        }
    }

    private final Endpoint localEndpoint;
    private final Sender sender;
    private final RaftMember member;
    private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();
    private final Map<ByteString, TermIndex> acknowledgedEntries = new ConcurrentHashMap<>();

    TransportRpc(Endpoint localEndpoint, Sender sender, RaftMember member) {
        this.localEndpoint = localEndpoint;
        this.sender = sender;
        this.member = member;
    }

    /** Passes a received message to Ratis, and blocks until it replies. */
    MessageLite handleRequest(int messageType, byte[] bytes) throws IOException {
        RaftServer server = member.getServer();
        return switch (messageType) {
            case MessageTypes.RAFT_REQUEST_VOTE ->
                server.requestVote(checkCandidate(RequestVoteRequestProto.parseFrom(bytes)));
            case MessageTypes.RAFT_APPEND_ENTRIES -> {
                var request = AppendEntriesRequestProto.parseFrom(bytes);
                checkLeader(request.getLeaderTerm());
                member.getFailover().handleLeaderMessage();
                yield server.appendEntries(request);
            }
            case MessageTypes.RAFT_INSTALL_SNAPSHOT -> {
                var request = InstallSnapshotRequestProto.parseFrom(bytes);
                checkLeader(request.getLeaderTerm());
                var reply = server.installSnapshot(request);
                if (request.getSnapshotChunk().getDone()) {
                    member.syncSnapshots();
                }
                yield reply;
            }
            default -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(bytes));
        };
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        byte[] reply = sendRequest(MessageTypes.RAFT_REQUEST_VOTE, request.getServerRequest(), checkCandidate(request));
        // Ratis discards a vote that shows an empty log, so one intact controller of three could never be elected.
        // The voter's RejoinGate has made the vote safe.
        return RequestVoteReplyProto.parseFrom(reply).toBuilder()
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        var reply = AppendEntriesReplyProto.parseFrom(
                sendRequest(MessageTypes.RAFT_APPEND_ENTRIES, request.getServerRequest(), request));
        ByteString follower = request.getServerRequest().getReplyId();
        TermIndex lastEntry = TermIndex.valueOf(request.getLeaderTerm(), reply.getNextIndex() - 1);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            long matchIndex = request.getEntriesCount() > 0
                    ? request.getEntries(request.getEntriesCount() - 1).getIndex()
                    : request.getPreviousLog().getIndex();
            acknowledgedEntries.put(follower, TermIndex.valueOf(request.getLeaderTerm(), matchIndex));
        } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && lastEntry.compareTo(acknowledgedEntries.getOrDefault(follower, lastEntry)) < 0) {
            // Within a term, Ratis never lowers a follower's match index, so it would not resend the lost entries.
            member.requestNewTerm(request.getLeaderTerm());
            throw new IOException("controller [" + follower.toStringUtf8() + "] lost acknowledged log entries");
        }
        long logStartIndex = member.getLogStartIndex();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && logStartIndex > 0
                && reply.getNextIndex() == logStartIndex) {
            // Ratis cannot send the first retained entry without its purged predecessor. This makes it send a snapshot.
            return reply.toBuilder().setNextIndex(logStartIndex - 1).build();
        }
        return reply;
    }

    LogAppender trackAppender(LogAppender appender) {
        appenders.put(appender.getFollowerId().toString(), appender);
        return appender;
    }

    boolean hasAppenderStopped(NodeAddress follower) {
        LogAppender appender = appenders.get(follower.name());
        return appender != null && !appender.isRunning();
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                sendRequest(MessageTypes.RAFT_INSTALL_SNAPSHOT, request.getServerRequest(), request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                sendRequest(MessageTypes.RAFT_START_ELECTION, request.getServerRequest(), request));
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(localEndpoint.host(), localEndpoint.port());
    }

    @Override
    public RpcType getRpcType() {
        return new TransportRpcType();
    }

    // The transport owns the listener and the connections, so the remaining callbacks have no effect.

    @Override
    public void start() {}

    @Override
    public void close() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception failure, boolean reconnect) {}

    private RequestVoteRequestProto checkCandidate(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = request.getCandidateLastEntry().getTerm() > 0
                ? TermIndex.valueOf(request.getCandidateLastEntry())
                : VoterStatus.NO_ENTRY;
        if (!member.acceptsCandidate(request.getCandidateTerm(), request.getPreVote(), lastEntry)) {
            throw new IOException("a candidate with term=" + request.getCandidateTerm() + " and lastEntry=" + lastEntry
                    + " may lack committed entries");
        }
        return request;
    }

    private void checkLeader(long term) throws IOException {
        if (!member.getGate().acceptsLeader(term)) {
            throw new IOException("a restarted controller cannot confirm that term=" + term + " is current");
        }
    }

    private byte[] sendRequest(int messageType, RaftRpcRequestProto header, MessageLite request) throws IOException {
        String voterName = header.getReplyId().toStringUtf8();
        Endpoint endpoint = member.findEndpoint(voterName);
        if (endpoint == null) {
            throw new IOException("controller [" + voterName + "] has no known address");
        }
        member.recordProgress();
        try {
            return sender.sendRequest(new NodeAddress(voterName, endpoint), messageType, request.toByteArray())
                    .get();
        } catch (ExecutionException e) {
            throw new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for controller [" + voterName + "]");
        }
    }
}
