package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftPeerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the leader sooner than an election timeout would: when it has died, is stopping or has a stalled disk. */
final class LeaderFailover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderFailover.class);
    private static final int ELECTION_ATTEMPTS = 20;
    private static final long ELECTION_RETRY_MILLIS = 10;
    private static final int STALLED_FLUSH_TICKS = 7;

    /** Limits the rotation of the leadership when every controller's disk is slow. */
    private static final int TICKS_BETWEEN_RESIGNATIONS = 100;

    private final String nodeName;
    private final RaftMember member;
    private final Transport transport;
    private volatile long disconnectedLeaderTerm = -1;
    private long flushIndex;
    private int stalledTickCount;

    LeaderFailover(String nodeName, RaftMember member, Transport transport) {
        this.nodeName = nodeName;
        this.member = member;
        this.transport = transport;
    }

    VoterStatus getStatus() {
        long term = member.getInfo().getCurrentTerm();
        return new VoterStatus(
                member.getGate().getId(),
                term,
                member.getLastEntry(),
                member.getGate().getDirectoryState(),
                term == disconnectedLeaderTerm);
    }

    void handleLeaderMessage() {
        disconnectedLeaderTerm = -1;
    }

    void handleNodeDisconnected(String disconnectedName, ScheduledExecutorService executor) {
        if (RaftPeerId.valueOf(disconnectedName).equals(member.getInfo().getLeaderId())) {
            disconnectedLeaderTerm = member.getInfo().getCurrentTerm();
            attemptElection(disconnectedName, ELECTION_ATTEMPTS, executor);
        }
    }

    /** Ratis commits nothing that the leader has not flushed, yet its heartbeats keep the followers from standing. */
    void checkFlushProgress() {
        long previousFlushIndex = flushIndex;
        flushIndex = member.getFlushIndex();
        boolean stalled = member.getInfo().isLeader()
                && flushIndex == previousFlushIndex
                && flushIndex < member.getLastEntry().getIndex();
        stalledTickCount = stalled || stalledTickCount < 0 ? stalledTickCount + 1 : 0;
        if (stalledTickCount >= STALLED_FLUSH_TICKS && !member.getOtherVoters().isEmpty()) {
            LOG.warn("transferring the leadership because the Raft log is stalled at flushIndex={}", flushIndex);
            stalledTickCount = -TICKS_BETWEEN_RESIGNATIONS;
            transferLeadership();
        }
    }

    /** Transfers the leadership to the voter that answers first. Blocks for at most 1.5 s. */
    void transferLeadership() {
        CompletableFuture<String> successor = new CompletableFuture<>();
        VoterStatus.requestAll(transport, member.getOtherVoters(), (voterName, status) -> successor.complete(voterName))
                .whenComplete((ignored, failure) ->
                        successor.completeExceptionally(new IOException("no other controller is reachable")));
        try {
            member.transferLeadership(successor.join()).get(1, TimeUnit.SECONDS);
        } catch (IOException | CompletionException | ExecutionException | TimeoutException e) {
            LOG.debug("the leadership was not transferred", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** When a majority has lost the leader, only its member with the most advanced log stands, so the vote is not split. */
    private void attemptElection(String leaderName, int remainingAttempts, ScheduledExecutorService executor) {
        Map<String, VoterStatus> statuses = new ConcurrentHashMap<>();
        List<NodeAddress> followers = member.getOtherVoters().stream()
                .filter(voter -> !voter.name().equals(leaderName))
                .toList();
        VoterStatus.requestAll(transport, followers, statuses::put)
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            VoterStatus ownStatus = getStatus();
                            statuses.put(nodeName, ownStatus);
                            if (!ownStatus.leaderDisconnected()
                                    || statuses.values().stream()
                                            .anyMatch(status -> status.term() > ownStatus.term())) {
                                return;
                            }
                            String candidate = VoterStatus.selectMostAdvanced(statuses);
                            boolean hasMajority = statuses.values().stream()
                                            .filter(VoterStatus::leaderDisconnected)
                                            .count()
                                    > member.getVoters().size() / 2;
                            if (hasMajority && candidate.equals(nodeName)) {
                                try {
                                    member.startElection(RaftPeerId.valueOf(leaderName));
                                } catch (IOException e) {
                                    LOG.warn("cannot start an election: {}", e.toString());
                                }
                            } else if (remainingAttempts > 1) {
                                executor.schedule(
                                        () -> attemptElection(leaderName, remainingAttempts - 1, executor),
                                        ELECTION_RETRY_MILLIS,
                                        TimeUnit.MILLISECONDS);
                            }
                        },
                        executor);
    }
}
