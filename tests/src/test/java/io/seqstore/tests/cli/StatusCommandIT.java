package io.seqstore.tests.cli;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code seqstore status} while nodes are down. */
class StatusCommandIT {
    @Test
    void failsWithoutAQuorumAndWatchesThroughARestart() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            cluster.getClient().put("/logs", Map.of()).requireSuccess();
            cluster.waitForGreen();

            cluster.killNodes("node-2", "node-3");
            assertThat(runSeqstore(
                                    "status",
                                    "--url=" + cluster.getNode("node-1").getHttpUrl())
                            .requireStatus(1))
                    .contains("HTTP 503");

            cluster.launchNodes("node-2", "node-3");
            assertThat(runSeqstore(
                                    "status",
                                    "--watch",
                                    "--url=" + cluster.getNode("node-2").getHttpUrl())
                            .requireStatus(0))
                    .contains("is green: 3 of 3 copies in sync");
        }
    }

    @Test
    void watchLeavesANodeThatHasNoQuorum() throws Exception {
        try (TestCluster isolated = TestCluster.builder(3).create();
                TestCluster healthy = TestCluster.start(1)) {
            isolated.startNodes("node-1");
            String urls = isolated.getNode("node-1").getHttpUrl() + ","
                    + healthy.getNode("node-1").getHttpUrl();

            assertThat(runSeqstore("status", "--watch", "--url=" + urls).requireStatus(0))
                    .contains("HTTP 503", "is green");
        }
    }
}
