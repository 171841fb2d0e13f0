package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.raft.SimulatedGroup.Member;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class RaftHeartbeatsTest {
    @Test
    void silentLeaderIsReplacedInOneTerm() {
        LongSummaryStatistics millis = measureFailovers((group, leader) -> group.isolateMembers(List.of(leader.name)));
        assertThat(millis.getMax()).isLessThan(RaftHeartbeats.TIMEOUT_MILLIS + 50);
    }

    @Test
    void leaderWithAStalledDiskIsReplacedInOneTerm() {
        LongSummaryStatistics millis = measureFailovers((group, leader) -> {
            group.getMachine(leader.name).fsyncMillis = 60_000;
            group.appendEntry(leader, 8);
        });
        assertThat(millis.getMax()).isLessThan(RaftHeartbeats.TIMEOUT_MILLIS + 50);
    }

    @Test
    void leaderThatOnlySendsStepsDown() {
        LongSummaryStatistics millis = measureFailovers((group, leader) ->
                group.findFollowers().forEach(follower -> group.blockedLinks.add(follower + leader.name)));
        assertThat(millis.getMax()).isLessThan(3 * RaftHeartbeats.TIMEOUT_MILLIS);
    }

    @Test
    void slowSnapshotDeposesNoLeader() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
        Member leader = group.waitForLeader();
        long term = leader.leaderTerm;
        group.getMachine(leader.name).snapshotMillis = 5_000;
        for (int round = 0; round < 40; round++) {
            group.commitEntry(8);
        }
        assertThat(group.nowMillis).isGreaterThan(10_000);
        assertThat(group.waitForLeader().leaderTerm).isEqualTo(term);
    }

    /** The new voter has granted a vote that was lost, and does not know yet that it is a voter. */
    @Test
    void voterThatWasAddedJustBeforeAnElectionVotesAgain() {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedGroup group = new SimulatedGroup(seed, "a");
            group.startMember("b");
            group.runFor(500);
            Raft raft = group.waitForLeader().raft;
            raft.setVoters(List.of(group.getMachine("a").address, group.getMachine("b").address));
            group.waitUntil(() -> raft.getVoters().size() == 2);
            group.lossProbability = 0.6;
            group.runFor(10_000);
            group.lossProbability = 0;
            group.commitEntry(8);
        }
    }

    /** The transfer has to wait for the entry. */
    @Test
    void busyLeaderStopsWithoutWaitingForAnIdlePeriod() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
        Member leader = group.waitForLeader();
        group.findFollowers().forEach(name -> group.getMachine(name).fsyncMillis = 20);
        group.appendEntry(leader, 8);
        long startMillis = group.nowMillis;
        leader.raft.stop();
        group.waitUntil(() -> group.findLeader() != null && group.findLeader() != leader);
        assertThat(group.nowMillis - startMillis).isLessThan(400);
    }

    @Test
    void idleRaftThreadsRunFewTasks() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
        group.runFor(1_000);
        group.machines.values().forEach(machine -> machine.member.taskCount = 0);
        group.runFor(100_000);
        assertThat(group.machines.values()).allMatch(machine -> machine.member.taskCount < 500);
    }

    private static LongSummaryStatistics measureFailovers(BiConsumer<SimulatedGroup, Member> fault) {
        LongSummaryStatistics millis = new LongSummaryStatistics();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedGroup group = new SimulatedGroup(seed, "a", "b", "c");
            group.runFor(1_000 + 7 * seed);
            Member leader = group.waitForLeader();
            long term = leader.leaderTerm;
            long startMillis = group.nowMillis;
            fault.accept(group, leader);
            group.waitUntil(() -> group.findLeader() != null && group.findLeader() != leader);
            millis.accept(group.nowMillis - startMillis);
            assertThat(group.findLeader().leaderTerm).as("seed=%d", seed).isEqualTo(term + 1);
        }
        return millis;
    }
}
