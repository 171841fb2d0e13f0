package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.controller.raft.SimulatedGroup.Member;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single scenarios on simulated time. */
class RaftGroupTest {
    private static final int SEED_COUNT = 50;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void closedConnectionElectsALeaderInOneTermWithoutATimeout(int voterCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedGroup group = createGroup(seed, voterCount);
            Member leader = group.waitForLeader();
            group.appendEntry(leader, 8);
            group.runFor(seed % 4);
            long startMillis = group.nowMillis;
            group.killMember(leader.name, true);
            assertThat(group.waitForLeader().leaderTerm).isEqualTo(leader.leaderTerm + 1);
            assertThat(group.nowMillis - startMillis).as("seed=%d", seed).isLessThan(voterCount == 3 ? 50 : 200);
        }
    }

    @Test
    void leaderWithAStalledDiskIsReplaced() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedGroup group = createGroup(seed, 3);
            Member leader = group.waitForLeader();
            group.getMachine(leader.name).fsyncMillis = 60_000;
            group.appendEntry(leader, 8);
            long startMillis = group.nowMillis;
            group.waitUntil(() -> group.findLeader() != leader);
            assertThat(group.nowMillis - startMillis).as("seed=%d", seed).isLessThan(1_700);
        }
    }

    @Test
    void stoppingLeaderHasASuccessorAtOnce() {
        SimulatedGroup group = createGroup(1, 3);
        Member leader = group.waitForLeader();
        long startMillis = group.nowMillis;
        group.join(leader.raft.stop());
        assertThat(group.waitForLeader()).isNotSameAs(leader);
        assertThat(group.nowMillis - startMillis).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void electsAndCommitsWhenAnFsyncTakesSeconds(int slowCount) {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedGroup group = createGroup(seed, 3);
            group.machines.values().stream().limit(slowCount).forEach(machine -> machine.fsyncMillis = 2_000);
            String leaderName = group.waitForLeader().name;
            group.killMember(leaderName, true);
            group.startMember(leaderName);
            for (int round = 0; round < 5; round++) {
                group.commitEntry(8);
            }
            assertThat(group.nowMillis).as("seed=%d", seed).isLessThan(120_000);
        }
    }

    @Test
    void newLeaderCatchesUpAFollowerThatHasPassedTheSnapshot() {
        for (int missedCount = 1; missedCount < 24; missedCount++) {
            SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
            group.snapshotInterval = 64;
            for (String name : List.of("a", "b", "c")) {
                group.killMember(name, false);
                group.startMember(name);
            }
            IntStream.range(0, 66).forEach(_ -> group.commitEntry(8));
            group.runFor(1_000);
            String follower = group.findFollowers().getFirst();
            group.isolateMembers(List.of(follower));
            IntStream.range(0, missedCount).forEach(_ -> group.commitEntry(8));
            String leaderName = group.waitForLeader().name;
            group.killMember(leaderName, true);
            group.startMember(leaderName);
            group.commitEntry(8);

            group.blockedLinks.clear();
            group.runFor(10_000);
            assertThat(group.getMember(follower).appliedIndex)
                    .as("missedCount=%d", missedCount)
                    .isEqualTo(group.getCommittedIndex());
        }
    }

    @Test
    void returningFollowerDoesNotDeposeTheLeader() {
        SimulatedGroup group = createGroup(1, 3);
        Member leader = group.waitForLeader();
        long term = leader.leaderTerm;
        String follower = group.findFollowers().getFirst();
        group.isolateMembers(List.of(follower));
        group.runFor(10_000);
        group.blockedLinks.clear();
        group.runFor(1_000);
        group.losePower(follower);
        group.startMember(follower);
        group.waitUntil(() -> group.isCurrent(follower));
        group.runFor(1_000);
        assertThat(leader.leaderTerm).isEqualTo(term);
    }

    @Test
    void longestLogIsElectedAlthoughItsTermIsFarBehind() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        RaftLog shorterLog = group.join(group.getMember("b").raft.readLog());
        group.isolateMembers(List.of("b"));
        group.commitEntry(8);
        group.runFor(1_000);
        List.of("b", "c").forEach(name -> group.killMember(name, false));
        var machine = group.getMachine("b");
        new RaftDirectory(machine.disk, SimulatedGroup.DATA_DIRECTORY, machine.runtimeRecord, _ -> "")
                .writeLog(new RaftLog(20, null, shorterLog.snapshot(), shorterLog.entries()), DirectoryState.CURRENT);
        group.runFor(2_000);
        group.blockedLinks.clear();
        group.startMember("b");
        assertThat(group.waitForLeader().name).isEqualTo("a");
    }

    @Test
    void twoOfFourVotersCommitNothing() {
        SimulatedGroup group = createGroup(1, 4);
        Member leader = group.waitForLeader();
        group.isolateMembers(List.of(leader.name, group.findFollowers().getFirst()));
        CompletableFuture<?> confirmation = group.confirmLeadership(leader);
        assertThat(group.succeeds(group.appendEntry(leader, 8))).isFalse();
        group.waitUntil(confirmation::isDone);
        assertThat(confirmation).isCompletedExceptionally();
    }

    @Test
    void rebootedVotersOfFiveWaitForTheOneThatMayHoldAnEntry() {
        SimulatedGroup group = createGroup(1, 5);
        group.machines.keySet().forEach(group::losePower);
        List.of("a", "b", "c", "d").forEach(group::startMember);
        group.runFor(10_000);
        assertThat(group.findLeader()).isNull();
        group.startMember("e");
        group.commitEntry(8);
    }

    /** The leader is paused with the acknowledgment of one follower, whose disk is then erased. */
    @Test
    void erasedVoterWaitsForTheLeaderThatMayCountItsAcknowledgment() {
        SimulatedGroup group = createGroup(1, 5);
        Member leader = group.waitForLeader();
        String erased = group.findFollowers().getFirst();
        group.isolateMembers(List.of(leader.name, erased));
        CompletableFuture<?> append = group.appendEntry(leader, 8);
        group.runFor(10);
        leader.busyUntilMillis = group.nowMillis + 300;
        group.killMember(erased, false);
        group.getMachine(erased).disk = new MemoryDisk();
        group.blockedLinks.clear();
        group.isolateMembers(List.of(leader.name));
        group.startMember(erased);
        group.runFor(300);

        // The leader commits with one more follower. The erased one must not help the other two to replace that entry.
        group.blockedLinks.clear();
        group.isolateMembers(List.of(leader.name, group.findFollowers().getLast()));
        assertThat(group.succeeds(append)).isTrue();
        group.runFor(10_000);
        assertThat(group.findLeader()).isNull();
        group.blockedLinks.clear();
        group.waitUntil(() -> group.isCurrent(erased));
    }

    @Test
    void erasedFollowerOfAnIdleLeaderCatchesUp() {
        SimulatedGroup group = createGroup(1, 3);
        String erased = group.findFollowers().getFirst();
        group.killMember(erased, true);
        group.getMachine(erased).disk = new MemoryDisk();
        group.startMember(erased);
        group.waitUntil(() -> group.isCurrent(erased));
        assertThat(group.getMember(erased).appliedIndex).isPositive();
    }

    /** A restart drops the entries before the snapshot, which MicroRaft's next compaction expects to retain. */
    @Test
    void erasedFollowerCatchesUpAfterTwoCloseSnapshots() {
        SimulatedGroup group = createGroup(1, 3);
        while (group.getCommittedIndex() < 50) {
            group.commitEntry(8);
        }
        group.runFor(1_000);
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.getMachine("c").disk = new MemoryDisk();
        List.of("a", "b").forEach(group::startMember);
        group.commitEntry(20 << 20);
        group.commitEntry(8);
        group.runFor(1_000);

        group.startMember("c");
        group.waitUntil(() -> group.isCurrent("c"));
        group.commitEntry(8);
    }

    @Test
    void votersAddedOneAfterTheOtherCatchUp() {
        SimulatedGroup group = createGroup(1, 3);
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        group.machines.keySet().forEach(group::startMember);
        group.commitEntry(20 << 20);
        group.runFor(1_000);
        addVoters(group, "d");
        addVoters(group, "e");
        group.killMember("e", true);
        group.getMachine("e").disk = new MemoryDisk();
        group.startMember("e");
        group.waitUntil(() -> group.isCurrent("e"));
        group.commitEntry(8);
    }

    @Test
    void nonVoterRarelyPollsAndCanStillBeAdded() {
        SimulatedGroup group = createGroup(1, 3);
        group.startMember("d");
        group.runFor(1_000);
        SimulatedGroup.Member nonVoter = group.getMember("d");
        long initialRequestCount = nonVoter.requestCount;

        group.runFor(60_000);

        assertThat(nonVoter.requestCount - initialRequestCount).isLessThanOrEqualTo(3 * 31);
        List<NodeAddress> voters = new ArrayList<>(group.configuredVoters);
        voters.add(group.getMachine("d").address);
        assertThat(group.succeeds(group.waitForLeader().raft.setVoters(voters))).isTrue();
        group.runFor(500);
        assertThat(group.isCurrent("d")).isTrue();
    }

    @Test
    void termAndVoteAreDurableAtEveryStepOfAnElection() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        List<String> followers = group.findFollowers();
        group.killMember(group.waitForLeader().name, true);
        while (group.findLeader() == null) {
            group.runFor(1);
            for (String name : followers) {
                RaftLog log = group.join(group.getMember(name).raft.readLog());
                MemoryDisk disk = group.getMachine(name).disk.copyAfterPowerLoss(group.random);
                RaftLog durable = new RaftDirectory(
                                disk, SimulatedGroup.DATA_DIRECTORY, new MemoryRuntimeRecord(), _ -> "")
                        .readLog(List.of());
                assertThat(durable.term()).isEqualTo(log.term());
                assertThat(durable.votedFor()).isEqualTo(log.votedFor());
            }
        }
    }

    @Test
    void imageOfAFormerSoleVoterDoesNotElectItself() {
        SimulatedGroup group = createGroup(1, 1);
        MemoryDisk image = group.getMachine("a").disk.copyAfterPowerLoss(group.random);
        addVoters(group, "b", "c");
        List.of("a", "b", "c").forEach(group::losePower);
        group.getMachine("a").disk = image;
        group.startMember("a");
        group.runFor(10_000);
        assertThat(group.findLeader()).isNull();
        List.of("b", "c").forEach(group::startMember);
        group.commitEntry(8);
    }

    @Test
    void voterThatRunsNoMemberIsNotAdded() {
        SimulatedGroup group = createGroup(1, 1);
        List<NodeAddress> voters = List.of(group.getMachine("a").address, group.getMachine("b").address);
        assertThat(group.succeeds(group.waitForLeader().raft.setVoters(voters))).isFalse();
        group.commitEntry(8);
    }

    @Test
    void largeEntriesAreSentOnceToASlowFollowerAndCompacted() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        group.getMachine(group.findFollowers().getFirst()).fsyncMillis = 400;
        for (int round = 0; round < 3; round++) {
            group.commitEntry(8 << 20);
            group.runFor(3_000);
        }
        assertThat(group.sentBytes).isLessThan(7 * (8L << 20));
        assertThat(group.getMachine("a")
                        .disk
                        .openForRead(SimulatedGroup.DATA_DIRECTORY.resolve("raft/log"))
                        .getSize())
                .isLessThan(16 << 20);
    }

    @Test
    void largeEntriesDoNotAccumulateInMemory() {
        SimulatedGroup group = createGroup(1, 3);
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        List.of("a", "b").forEach(group::startMember);
        for (int round = 0; round < 50; round++) {
            group.commitEntry(2 << 20);
        }
        group.runFor(10_000);
        System.gc();
        assertThat(group.getMember("b").appliedPayloads.stream().filter(payload -> !payload.refersTo(null)))
                .hasSizeLessThan(40);
    }

    @Test
    void readsDoNotWaitForAnFsync() {
        SimulatedGroup group = createGroup(1, 3);
        Member leader = group.waitForLeader();
        group.machines.values().forEach(machine -> machine.member.busyUntilMillis = group.nowMillis + 400);
        long startMillis = group.nowMillis;
        group.join(group.confirmLeadership(leader));
        assertThat(group.nowMillis - startMillis).isLessThan(10);
    }

    @Test
    void fullDisksDiscardNothing() {
        SimulatedGroup group = createGroup(1, 3);
        List<String> names = List.copyOf(group.machines.keySet());
        for (String name : names) {
            group.losePower(name);
            group.startMember(name);
            group.getMachine(name).disk.setFaultHook((operation, _) -> {
                if (operation.equals("write")) {
                    throw new IOException("No space left on device");
                }
            });
        }
        group.runFor(10_000);
        assertThat(group.findLeader()).isNull();
        names.forEach(name -> group.getMember(name).repairDisk());
        group.commitEntry(8);
    }

    @Test
    void failedStateMachineStopsItsMemberAndKeepsTheLog() {
        SimulatedGroup group = createGroup(1, 3);
        Member follower = group.getMember(group.findFollowers().getFirst());
        follower.diverging = true;
        group.commitEntry(8);
        group.waitUntil(() -> follower.failure != null);
        List<String> operations = new ArrayList<>();
        group.getMachine(follower.name).disk.setFaultHook((operation, _) -> operations.add(operation));
        for (int round = 0; round < 40; round++) {
            group.commitEntry(8);
        }
        group.runFor(5_000);
        assertThat(operations).isEmpty();
        assertThat(follower.failure).hasMessage("diverged");
    }

    /** The parameter tells whether a node's witness keeps the member from electing itself. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedVoterThatStartsAloneStopsAndRejoinsWithTheCorrectVoters(boolean witnessed) {
        SimulatedGroup group = createGroup(1, 3);
        List<NodeAddress> voters = group.configuredVoters;
        String name = group.findFollowers().getFirst();
        group.killMember(name, true);
        group.getMachine(name).disk = new MemoryDisk();
        group.configuredVoters = List.of(group.getMachine(name).address);
        group.uncheckedNames.add(name);
        group.isolateMembers(List.of(name));
        group.startMember(name);
        Member soleVoter = group.getMember(name);
        soleVoter.raft.setWitnessedIndex(witnessed ? 2 : -1);
        group.runFor(1_000);
        group.blockedLinks.clear();
        group.runFor(2_000);

        assertThat(soleVoter.failure).hasMessageContaining("set cluster.controllers");

        group.killMember(name, true);
        group.configuredVoters = voters;
        group.uncheckedNames.clear();
        group.blockedLinks.add(group.findFollowers().getLast() + name);
        group.startMember(name);
        group.runFor(2_000);
        assertThat(group.isCurrent(name))
                .as("current before all voters have answered")
                .isFalse();
        group.blockedLinks.clear();
        group.waitUntil(() -> group.isCurrent(name));
        assertThat(group.getMember(name).raft.getVoters()).isEqualTo(voters);
        group.killMember(group.waitForLeader().name, true);
        group.commitEntry(8);
    }

    @Test
    void soleVoterIgnoresTheRemovedLeaderOfAnEarlierTerm() {
        SimulatedGroup group = createGroup(1, 3);
        Member removed = group.waitForLeader();
        String kept = group.findFollowers().getFirst();
        removed.busyUntilMillis = group.nowMillis + 20_000;
        group.isolateMembers(List.of(removed.name));
        group.waitUntil(() -> group.findLeader() != removed);
        List<NodeAddress> voters = group.configuredVoters.stream()
                .filter(voter -> !voter.name().equals(removed.name))
                .toList();
        for (List<NodeAddress> remaining : List.of(voters, List.of(group.getMachine(kept).address))) {
            while (!group.succeeds(group.waitForLeader().raft.setVoters(remaining))) {
                group.runFor(100);
            }
        }
        group.blockedLinks.clear();
        group.runFor(30_000);

        assertThat(group.getMember(kept).failure).isNull();
        group.commitEntry(8);
    }

    @Test
    void replacementOfALostVoterCatchesUpWithALongLogOverASlowLink() {
        SimulatedGroup group = createGroup(1, 3);
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        group.machines.keySet().forEach(group::startMember);
        while (group.getCommittedIndex() < 930) {
            group.commitEntry(8);
        }
        group.killMember(group.findFollowers().getFirst(), true);
        Member leader = group.waitForLeader();
        long term = leader.leaderTerm;
        group.startMember("d");
        group.runFor(2_000);
        group.maxDelayMillis = 80;
        List<NodeAddress> voters = new ArrayList<>(group.configuredVoters);
        voters.add(group.getMachine("d").address);

        CompletableFuture<?> addition = leader.raft.setVoters(voters);
        group.runFor(5_000);

        assertThat(addition).isCompleted();
        assertThat(leader.leaderTerm).isEqualTo(term);
    }

    /** Without a kill, two close snapshots make the new voter open its directory again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementOfALostVoterResumesItsCatchUpAfterARestart(boolean killed) {
        SimulatedGroup group = createGroup(1, 3);
        group.snapshotInterval = 256;
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        group.machines.keySet().forEach(group::startMember);
        while (group.getCommittedIndex() < 260) {
            group.commitEntry(8);
        }
        group.killMember(group.findFollowers().getFirst(), true);
        Member leader = group.waitForLeader();
        group.startMember("d");
        group.runFor(2_000);
        List<NodeAddress> voters = new ArrayList<>(group.configuredVoters);
        voters.add(group.getMachine("d").address);

        leader.raft.setVoters(voters);
        group.waitUntil(() -> leader.raft.getVoters().equals(voters));
        if (killed) {
            group.killMember("d", true);
            group.runFor(3_000);
            group.startMember("d");
        }
        group.runFor(10_000);

        assertThat(group.isCurrent("d")).isTrue();
        group.commitEntry(8);
    }

    @Test
    void voterThatIsErasedAgainDuringItsCatchUpWaitsForAllOthers() {
        SimulatedGroup group = createGroup(1, 3);
        String erased = group.findFollowers().getFirst();
        String absent = group.findFollowers().getLast();
        group.killMember(erased, true);
        group.getMachine(erased).disk = new MemoryDisk();
        group.startMember(erased);
        group.waitUntil(() -> group.join(group.getMember(erased).raft.readLog()).term() > 0);
        assertThat(group.isCurrent(erased)).isFalse();

        List.of(erased, absent).forEach(name -> group.killMember(name, true));
        group.getMachine(erased).disk = new MemoryDisk();
        group.startMember(erased);
        group.runFor(10_000);

        assertThat(group.findLeader()).isNull();
    }

    @Test
    void rebootedVotersDoNotWaitForOneWhoseRemovalIsInNoSnapshot() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        RaftLog log = group.join(group.waitForLeader().raft.readLog());
        group.configuredVoters = group.configuredVoters.subList(0, 2);
        List<RaftLog.Entry> entries = new ArrayList<>(log.entries());
        entries.add(new RaftLog.Entry(log.term(), new byte[0], group.configuredVoters));
        group.machines.keySet().forEach(group::losePower);
        for (String name : List.of("a", "b")) {
            var machine = group.getMachine(name);
            new RaftDirectory(machine.disk, SimulatedGroup.DATA_DIRECTORY, machine.runtimeRecord, _ -> "")
                    .writeLog(
                            new RaftLog(log.term(), log.votedFor(), log.snapshot(), entries),
                            DirectoryState.UNVERIFIED);
            group.startMember(name);
        }

        group.runFor(5_000);

        assertThat(group.findLeader()).isNotNull();
    }

    @Test
    void intactLogThatMissedARecoveryIsKept() {
        SimulatedGroup group = createGroup(1, 3);
        group.losePower("c");
        List.of("a", "b").forEach(name -> group.getMember(name).raft.skipTerms());
        group.runFor(5_000);
        group.commitEntry(8);
        group.startMember("c");
        RaftDirectory directory = group.getMember("c").directory;
        group.waitUntil(() -> directory.getState() == DirectoryState.UNVERIFIED);
        group.waitUntil(() -> directory.getState() != DirectoryState.UNVERIFIED);

        assertThat(directory.getState()).isEqualTo(DirectoryState.CURRENT);
    }

    /** Only "a" has an entry of the new epoch, and only "b" shares the last committed entry with it. */
    @Test
    void supersededLogIsUsedAgainIfTheRecoveredOneIsLost() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        group.losePower("c");
        group.commitEntry(8);
        group.runFor(1_000);
        long committedIndex = group.getCommittedIndex();
        RaftLog log = group.join(group.getMember("a").raft.readLog());
        List.of("a", "b").forEach(group::losePower);
        long term = log.getLastEntry().getNextEpochTerm();
        List<RaftLog.Entry> entries = new ArrayList<>(log.entries());
        entries.add(new RaftLog.Entry(term, new byte[0], List.of()));
        var machine = group.getMachine("a");
        new RaftDirectory(machine.disk, SimulatedGroup.DATA_DIRECTORY, machine.runtimeRecord, _ -> "")
                .writeLog(new RaftLog(term, "a", log.snapshot(), entries), DirectoryState.UNVERIFIED);
        group.blockedLinks.add("ac");
        group.machines.keySet().forEach(group::startMember);
        group.runFor(2_000);

        group.losePower("a");
        machine.disk = new MemoryDisk();
        group.blockedLinks.clear();
        group.startMember("a");

        assertThat(group.waitForLeader().appliedIndex).isGreaterThan(committedIndex);
    }

    /** A stalled voter grants the requests of a candidate after that candidate has restarted with an empty disk. */
    @Test
    void erasedMemberIsNotElectedByVotesForItsEarlierProcess() {
        SimulatedGroup group = createGroup(1, 3);
        group.commitEntry(8);
        long committedIndex = group.getCommittedIndex();
        int term = (int) group.waitForLeader().leaderTerm;
        String erased = group.findFollowers().getFirst();
        Voter voter = new Voter(group.getMachine(group.findFollowers().getLast()).address);
        group.killMember(erased, false);
        group.getMachine(erased).disk = new MemoryDisk();
        group.machines.values().stream()
                .filter(machine -> machine.member != null)
                .forEach(machine -> machine.member.busyUntilMillis = group.nowMillis + 2_000);
        group.startMember(erased);
        group.runFor(500);

        group.deliverMessage(
                erased,
                MicroRaftCodec.MODEL
                        .createPreVoteResponseBuilder()
                        .setGroupId(MicroRaftCodec.GROUP_ID)
                        .setSender(voter)
                        .setTerm(term + 1)
                        .setGranted(true)
                        .build());
        group.runFor(10);
        group.deliverMessage(
                erased,
                MicroRaftCodec.MODEL
                        .createVoteResponseBuilder()
                        .setGroupId(MicroRaftCodec.GROUP_ID)
                        .setSender(voter)
                        .setTerm(term + 1)
                        .setGranted(true)
                        .build());
        group.runFor(10);

        assertThat(group.join(group.getMember(erased).raft.readLog()).getLastEntry())
                .isEqualTo(EntryId.NONE);
        group.runFor(5_000);
        group.commitEntry(8);
        assertThat(group.waitForLeader().appliedIndex).isGreaterThan(committedIndex);
    }

    /** A stated limit: the two running voters are in exactly the state of a run in which the leader failed before these entries. */
    @Test
    void voterRestoredWithItsMemoryCompletesAQuorumWithoutItsLaterEntries() throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        Member leader = group.waitForLeader();
        var restored = group.getMachine(group.findFollowers().getFirst());
        String lagging = group.findFollowers().getLast();
        RaftLog image = group.join(restored.member.raft.readLog());
        group.isolateMembers(List.of(lagging));
        IntStream.range(0, 3).forEach(_ -> group.commitEntry(8));
        long committedIndex = group.getCommittedIndex();
        List.of(leader.name, restored.address.name()).forEach(name -> group.killMember(name, false));
        new RaftDirectory(restored.disk, SimulatedGroup.DATA_DIRECTORY, restored.runtimeRecord, _ -> "")
                .writeLog(image, DirectoryState.CURRENT);
        group.uncheckedNames.addAll(group.machines.keySet());
        group.blockedLinks.clear();
        group.startMember(restored.address.name());
        group.runFor(10_000);

        Member successor = group.findLeader();
        assertThat(successor).isNotNull();
        assertThat(successor.appliedIndex).isLessThan(committedIndex);
    }

    /** A stated limit: known-34. */
    @Test
    void oneLostAndOneRebootedVoterOfThreeElectNoLeader() {
        SimulatedGroup group = createGroup(1, 3);
        List.of("a", "b").forEach(group::losePower);
        group.startMember("b");
        group.runFor(60_000);

        assertThat(group.findLeader()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 18})
    void corruptVoteOnMostVotersNeedsNoApproval(int byteOffset) throws IOException {
        assertThat(electAfterVoteCorruption(byteOffset)).isNotNull();
    }

    @Test
    void voteWithACorruptHeaderAndBodyOnMostVotersNeedsAnApproval() throws IOException {
        assertThat(electAfterVoteCorruption(2, 18)).isNull();
    }

    /** Returns the leader, or null. The offsets are within the frame of a vote. */
    private static Member electAfterVoteCorruption(int... byteOffsets) throws IOException {
        SimulatedGroup group = createGroup(1, 3);
        group.machines.keySet().forEach(group::losePower);
        for (String name : List.of("a", "b")) {
            var machine = group.getMachine(name);
            var directory =
                    new RaftDirectory(machine.disk, SimulatedGroup.DATA_DIRECTORY, machine.runtimeRecord, _ -> "");
            RaftLog log = directory.readLog(group.configuredVoters);
            directory.writeLog(log, directory.getState());
            long frameOffset = directory.getFileBytes();
            directory.appendChanges(
                    new RaftLog(log.term() + 1, "a", log.snapshot(), log.entries()),
                    log.entries().size());
            for (int byteOffset : byteOffsets) {
                machine.disk.corruptByte(directory.getPath().resolve("log"), frameOffset + byteOffset);
            }
        }
        group.machines.keySet().forEach(group::startMember);
        group.runFor(60_000);
        return group.findLeader();
    }

    private static SimulatedGroup createGroup(long seed, int voterCount) {
        SimulatedGroup group =
                new SimulatedGroup(seed, "abcde".substring(0, voterCount).split(""));
        group.commitEntry(8);
        group.runFor(1_000 + 7 * seed);
        return group;
    }

    private static void addVoters(SimulatedGroup group, String... names) {
        List<NodeAddress> voters = new ArrayList<>(group.configuredVoters);
        for (String name : names) {
            voters.add(group.getMachine(name).address);
            group.startMember(name);
        }
        group.runFor(200);
        for (int attempt = 0; !group.succeeds(group.waitForLeader().raft.setVoters(voters)); attempt++) {
            assertThat(attempt).as("attempts to change the voters").isLessThan(2);
        }
        group.configuredVoters = voters;
        group.waitUntil(() -> group.machines.keySet().stream().allMatch(group::isCurrent));
    }
}
