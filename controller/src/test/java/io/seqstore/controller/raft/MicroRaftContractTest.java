package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.raft.SimulatedGroup.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the adapter must make up for in MicroRaft's changes of the voters. {@link RaftGroupTest} has the other cases. */
class MicroRaftContractTest {
    @Test
    void usesNoImplementationClassButTheDefaultModelFactory() throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(Path.of("src/main/java"))) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                lines.addAll(Files.readAllLines(path));
            }
        }
        assertThat(lines)
                .filteredOn(line -> line.matches(".*io\\.microraft.*\\.impl\\..*"))
                .containsExactly("import io.microraft.model.impl.DefaultRaftModelFactory;");
    }

    /** With its own vote and that of one of three voters, it could be the second leader of a term. */
    @Test
    void removedVoterIsNotElected() throws IOException {
        SimulatedGroup group = new SimulatedGroup(1, "a", "b", "c", "d");
        group.runFor(2_000);
        RaftLog log = group.join(group.getMember("d").raft.readLog());
        group.machines.keySet().forEach(name -> group.killMember(name, false));
        List<NodeAddress> remaining = group.configuredVoters.subList(0, 3);
        List<RaftLog.Entry> entries = new ArrayList<>(log.entries());
        entries.add(new RaftLog.Entry(log.term(), new byte[0], remaining));
        var machine = group.getMachine("d");
        new RaftDirectory(machine.disk, SimulatedGroup.DATA_DIRECTORY, machine.runtimeRecord, _ -> "")
                .writeLog(new RaftLog(log.term(), log.votedFor(), log.snapshot(), entries), DirectoryState.CURRENT);
        List.of("a", "d").forEach(group::startMember);
        group.runFor(10_000);
        assertThat(group.join(group.getMember("a").raft.readLog()).term()).isEqualTo(log.term());
    }

    /** The transfer waits for the removal of its successor, which MicroRaft then no longer finds. */
    @Test
    void transferToAVoterThatIsRemovedMeanwhileCostsOnlyAnElection() {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedGroup group = new SimulatedGroup(seed, "a", "b", "c");
            Member leader = group.waitForLeader();
            List<String> followers = group.findFollowers();
            followers.forEach(name -> group.getMachine(name).fsyncMillis = 50);
            group.appendEntry(leader, 8);
            CompletableFuture<?> transfer = leader.raft.setVoters(listAddresses(group, followers));
            group.runFor(10);
            leader.raft.setVoters(listAddresses(group, List.of(leader.name, followers.getLast())));
            assertThat(group.succeeds(transfer)).isFalse();
            group.commitEntry(8);
        }
    }

    private static List<NodeAddress> listAddresses(SimulatedGroup group, List<String> names) {
        return names.stream().map(name -> group.getMachine(name).address).toList();
    }
}
