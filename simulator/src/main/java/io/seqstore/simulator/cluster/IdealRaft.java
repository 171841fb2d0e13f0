package io.seqstore.simulator.cluster;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.raft.MemberStatus;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.RaftLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A log that commits entries in one order, or not at all while there is no quorum. It sends no message and never fails. */
final class IdealRaft implements Raft {
    private final Scheduler scheduler;
    private final CommittedLog log;
    private final StateMachine stateMachine;
    private long term = 1;
    private boolean hasQuorum = true;
    private long maxCommitMillis;

    IdealRaft(Scheduler scheduler, CommittedLog log, StateMachine stateMachine) {
        this.scheduler = scheduler;
        this.log = log;
        this.stateMachine = stateMachine;
    }

    /** Each return of the quorum starts a term, whose leader has only a snapshot. */
    void setQuorum(boolean available) {
        if (available && !hasQuorum) {
            term++;
            stateMachine.restoreSnapshot(log.getLastIndex(), stateMachine.takeSnapshot());
        }
        hasQuorum = available;
        stateMachine.changeLeaderTerm(available ? term : 0);
    }

    void setMaxCommitMillis(long millis) {
        maxCommitMillis = millis;
    }

    long getMaxCommitMillis() {
        return maxCommitMillis;
    }

    void commitEntry(byte[] payload) {
        long index = log.getLastIndex() + 1;
        log.recordEntry(index, payload);
        stateMachine.applyEntry(index, payload);
    }

    @Override
    public CompletableFuture<?> start() {
        setQuorum(true);
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> appendEntry(long leaderTerm, byte[] payload) {
        return runInTerm(leaderTerm, () -> commitEntry(payload));
    }

    @Override
    public CompletableFuture<?> confirmLeadership(long leaderTerm) {
        return runInTerm(leaderTerm, () -> {});
    }

    @Override
    public List<NodeAddress> getVoters() {
        return List.of(SimulatedPorts.createAddress(SimulatedController.ADDRESS));
    }

    @Override
    public boolean hasLeader() {
        return hasQuorum;
    }

    @Override
    public CompletableFuture<Map<String, MemberStatus>> fetchStatuses() {
        return CompletableFuture.completedFuture(Map.of());
    }

    @Override
    public void handleNodeDisconnected(String nodeName) {}

    @Override
    public void setWitnessedIndex(long index) {}

    @Override
    public CompletableFuture<?> stop() {
        throw new UnsupportedOperationException("an ideal log never stops");
    }

    @Override
    public CompletableFuture<?> setVoters(List<NodeAddress> voters) {
        throw new UnsupportedOperationException("an ideal log has one voter");
    }

    @Override
    public CompletableFuture<RaftLog> readLog() {
        throw new UnsupportedOperationException("an ideal log needs no recovery");
    }

    @Override
    public CompletableFuture<Boolean> approveRejoin(long gateId) {
        throw new UnsupportedOperationException("an ideal log needs no recovery");
    }

    private CompletableFuture<?> runInTerm(long leaderTerm, Runnable action) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        scheduler.scheduleEvent(scheduler.drawMillis(maxCommitMillis), () -> {
            if (hasQuorum && leaderTerm == term) {
                action.run();
                result.complete(true);
            } else {
                result.completeExceptionally(
                        Raft.createUnavailableError(SimulatedController.ADDRESS, "it has no quorum"));
            }
        });
        return result;
    }

    @Override
    public @Nullable NodeAddress getLeaderToJoin() {
        return null;
    }

    /** The ideal log has no member that could return with a lost one. */
    @Override
    public void skipTerms() {}
}
