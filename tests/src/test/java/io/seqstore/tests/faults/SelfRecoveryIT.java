package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ServerProcesses;
import io.seqstore.tests.injection.Fault;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node continues, rejoins or exits after a fault of its machine, without an operator. */
class SelfRecoveryIT {
    @Test
    void rejoinsByReplayAfterAFullDiskIsFreed() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String node = scenario.findPrimaryNode();
            scenario.triggerFault(new Fault.FullDisk(), node, () -> scenario.requestCompaction(node));
            scenario.waitUntilOutOfSync(node, scenario.getDataNodesExcept(node)[0]);
            scenario.injectFault(new Fault.None(), node);

            scenario.cluster.waitForGreen();
            assertThat(scenario.cluster.readLog(node)).containsOnlyOnce("restarting the node");
            scenario.waitForWrites();
            scenario.checkPromises();
        }
    }

    @Test
    void nodeWithOneFailedCopyReceivesNewCopies() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String node = scenario.findPrimaryNode();
            String otherNode = scenario.getDataNodesExcept(node)[0];
            scenario.triggerFault(new Fault.FailedFsync(".*\\.seg"), node, () -> scenario.requestCompaction(node));
            // A report of a failed disk would be published within this time.
            scenario.runWorkload(2_500);
            var client = scenario.cluster.getClient(otherNode);

            client.put(
                            "/created?wait_for_active_shards=0",
                            "{\"settings\":{\"number_of_replicas\":" + (scenario.getDataNodesExcept().length - 1)
                                    + "}}")
                    .requireSuccess();

            assertThat(client.get("/_cat/shards/created?h=node").text()).contains(node);
        }
    }

    @Test
    void exitsAfterAClassFailedToInitialize() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.stopWorkload();
            String[] nodes = scenario.getDataNodesExcept();
            scenario.injectFault(new Fault.LinkageErrorAtStage("promotion.started"), nodes[0]);
            scenario.cluster
                    .getClient(nodes[1])
                    .put("/promoted?wait_for_active_shards=0", "{\"settings\":{\"number_of_shards\":9}}");
            Polling.waitUntil("the process exits", () -> !scenario.cluster.isRunning(nodes[0]));
            assertThat(scenario.cluster.readLog(nodes[0]))
                    .contains("the node cannot continue: java.lang.NoClassDefFoundError");
        }
    }

    @Test
    void servesAndStopsWhileNothingReadsItsLog(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("node-1.log");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (RandomAccessFile unreadPipe = new RandomAccessFile(pipe.toFile(), "rw");
                ServerProcesses servers = new ServerProcesses(directory, 1)) {
            // The capacity of a pipe on Linux, unless the user has reached the limit of pipe buffers.
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> writeZeros(unreadPipe, 1 << 16))
                    .join(Duration.ofSeconds(1));
            Process process = servers.launchNode(1, Map.of());
            Polling.retryUntilSuccess(
                    "a write succeeds",
                    () -> servers.getClient(1).post("/logs/_doc", "{}").requireSuccess());
            process.destroy();
            assertThat(process.waitFor(Duration.ofSeconds(60))).isTrue();
        }
    }

    private static void writeZeros(RandomAccessFile file, int byteCount) {
        try {
            file.write(new byte[byteCount]);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
