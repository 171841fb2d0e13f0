package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.NodeAddress;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Members that begin again, or join, while another one is lost. */
class RaftRestartTest {
    @Test
    void newMemberReplacesALostVoter() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
        group.killMember("a", true);
        group.commitEntry(8);
        group.startMember("d");
        group.runFor(500);
        List<NodeAddress> voters = Stream.of("b", "c", "d")
                .map(name -> group.getMachine(name).address)
                .toList();
        group.join(group.waitForLeader().raft.setVoters(voters));
        group.waitUntil(() -> group.isCurrent("d"));
        group.killMember("b", true);
        group.commitEntry(8);
    }

    @Test
    void erasedVoterDoesNotJoinAsANewMember() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c", "d", "e");
        List.of("d", "e").forEach(name -> group.killMember(name, true));
        group.getMachine("d").disk = new MemoryDisk();
        group.startMember("d");
        group.commitEntry(8);
        group.runFor(10_000);
        assertThat(group.getMember("d").appliedIndex).isZero();
    }

    /** A second opening would abandon the appends of the running node. */
    @Test
    void nodeThatRestartsAfterASnapshotOpensItsDirectoryOnce() {
        SimulatedGroup group = new SimulatedGroup(1, "a");
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.killMember("a", false);
        group.startMember("a");
        group.waitForLeader();
        long firstGateId = fetchGateId(group);
        for (int round = 0; round < 50 && fetchGateId(group) == firstGateId; round++) {
            group.commitEntry(8 << 20);
            group.runFor(100);
        }
        long secondGateId = fetchGateId(group);
        assertThat(secondGateId).isNotEqualTo(firstGateId);
        group.runFor(5_000);
        assertThat(fetchGateId(group)).isEqualTo(secondGateId);
    }

    /** A member that opens its directory again returns to the state of its snapshot. */
    @Test
    void leaderThatFailsDuringAConfirmationConfirmsNothing() {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c");
        SimulatedGroup.Member leader = group.waitForLeader();
        group.commitEntry(8);
        group.maxDelayMillis = 100;
        CompletableFuture<?> confirmation = group.confirmLeadership(leader);
        group.getMachine(leader.name).disk.setFaultHook((operation, _) -> {
            throw new IOException("injected failure of " + operation);
        });
        group.appendEntry(leader, 8);
        assertThat(group.succeeds(confirmation)).isFalse();
    }

    private static long fetchGateId(SimulatedGroup group) {
        return group.join(group.getMember("a").raft.fetchStatuses()).get("a").gateId();
    }
}
