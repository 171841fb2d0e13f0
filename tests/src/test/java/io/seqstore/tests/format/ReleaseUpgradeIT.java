package io.seqstore.tests.format;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.common.Release;
import io.seqstore.tests.Polling;
import io.seqstore.tests.checker.HistoryChecker;
import io.seqstore.tests.checker.Violations;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.ClientWorkload;
import io.seqstore.tests.workload.FinalReader;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The full-cluster restart from the real builds of releases that do not run together with this one. */
@Tag("external")
class ReleaseUpgradeIT {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

    enum Outage {
        SIGKILL,
        SIGTERM_IN_TURN,
        /** The new build's first start is killed too, and {@code path.runtime} is lost as in a reboot. */
        REBOOT_AND_KILLED_START
    }

    @ParameterizedTest
    @CsvSource({"0.1.0, SIGKILL", "0.1.0, SIGTERM_IN_TURN", "0.1.0, REBOOT_AND_KILLED_START", "0.2.0, SIGKILL"})
    void keepsEveryPromiseUnderLoad(String version, Outage outage) throws Exception {
        try (TestCluster cluster = TestCluster.builder(4).create()) {
            String[] nodes = cluster.getDataNodeNames().toArray(String[]::new);
            List<String> urls =
                    cluster.getNodes().stream().map(LocalNode::getHttpUrl).toList();
            Path historyFile = cluster.getOutputDirectory().resolve("history.ndjson");
            WorkloadOptions options = new WorkloadOptions();
            options.shardCount = 4;
            ReleaseBuild.selectVersion(version, cluster, nodes);
            cluster.startAllNodes();
            try (ClientWorkload workload = new ClientWorkload(urls, options, historyFile)) {
                workload.waitForWrites(WRITE_TIMEOUT);
                // The log then ends with promotions, and some copies are behind.
                cluster.killNodes(nodes[1]);
                workload.waitForWrites(WRITE_TIMEOUT);
                Polling.sleepMillis(2_000);

                ReleaseBuild.selectThisBuild(cluster, nodes);
                stopCluster(cluster, outage, nodes);
                cluster.startAllNodes();
                workload.waitForWrites(WRITE_TIMEOUT);
                cluster.waitForGreen();
            }
            RecordedHistory history = FinalReader.appendFinalReads(RecordedHistory.read(historyFile), urls);
            Violations violations = HistoryChecker.checkHistory(history, false);
            assertThat(violations.getViolatedRules())
                    .withFailMessage("%s: %s", historyFile, violations)
                    .isEmpty();
            Files.delete(historyFile);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void nodesOfTheTwoReleasesRefuseEachOther(String version) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).create()) {
            String[] nodes = cluster.getDataNodeNames().toArray(String[]::new);
            ReleaseBuild.selectVersion(version, cluster, nodes);
            cluster.startAllNodes();
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs/_doc/before", "{}").requireSuccess();
            cluster.waitForGreen();

            cluster.stopNodes("node-3");
            ReleaseBuild.selectThisBuild(cluster, "node-3");
            cluster.startNodes("node-3");
            waitUntil(
                    "node-3 names both releases",
                    () -> readLog(cluster, "node-3")
                            .lines()
                            .anyMatch(line -> line.contains("WARN")
                                    && line.contains(version)
                                    && line.contains(Release.CURRENT.version())));
            client.put("/logs/_doc/during", "{}").requireSuccess();
            assertThat(client.get("/_cluster/health")
                            .requireSuccess()
                            .path("number_of_nodes")
                            .asInt())
                    .isEqualTo(2);
            assertThat(cluster.getClient("node-3").get("/_health/ready").status())
                    .isEqualTo(503);

            cluster.stopNodes("node-1", "node-2");
            ReleaseBuild.selectThisBuild(cluster, nodes);
            cluster.startAllNodes();
            cluster.waitForGreen();
            for (String id : List.of("before", "during")) {
                client.get("/logs/_doc/" + id + "?preference=_only_nodes:node-3")
                        .requireSuccess();
            }
        }
    }

    @Test
    void anUnfinalizedClusterKeepsItsRollbackUntilAllNodesAreUpgraded() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).create()) {
            String[] nodes = cluster.getDataNodeNames().toArray(String[]::new);
            ReleaseBuild.selectVersion("0.2.0", cluster, nodes);
            cluster.startAllNodes();
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs/_doc/before", "{}").requireSuccess();
            cluster.waitForGreen();
            cluster.stopNodes(nodes);
            ReleaseBuild.selectVersion("0.3.0", cluster, nodes);
            cluster.startAllNodes();
            cluster.waitForGreen();

            cluster.stopNodes("node-3");
            ReleaseBuild.selectThisBuild(cluster, "node-3");
            cluster.startNodes("node-3");
            waitUntil(
                    "node-3 names the remedy",
                    () -> readLog(cluster, "node-3").contains("finalize the previous upgrade"));
            client.put("/logs/_doc/during", "{}").requireSuccess();
            assertThat(cluster.getClient("node-3").get("/_health/ready").status())
                    .isEqualTo(503);

            cluster.stopNodes("node-3");
            ReleaseBuild.selectVersion("0.2.0", cluster, "node-3");
            cluster.startNodes("node-3");
            cluster.waitForGreen();
            assertThat(getFeatureLevel(client)).isOne();

            cluster.stopNodes(nodes);
            ReleaseBuild.selectThisBuild(cluster, nodes);
            cluster.startAllNodes();
            cluster.waitForGreen();
            assertThat(getFeatureLevel(client)).isEqualTo(2);
            for (String id : List.of("before", "during")) {
                client.get("/logs/_doc/" + id + "?preference=_only_nodes:node-3")
                        .requireSuccess();
            }
        }
    }

    /** The two upgraded controllers elect a leader, which could raise the level. */
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0"})
    void majorityThatWasUpgradedBesideARunningNodeRollsBack(String version) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).create()) {
            String[] nodes = cluster.getDataNodeNames().toArray(String[]::new);
            ReleaseBuild.selectVersion("0.2.0", cluster, nodes);
            cluster.startAllNodes();
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs/_doc/before", "{}").requireSuccess();
            cluster.waitForGreen();
            ReleaseBuild.selectVersion(version, cluster, nodes);
            if (!version.equals("0.2.0")) {
                cluster.stopNodes(nodes);
                cluster.startAllNodes();
                cluster.waitForGreen();
            }

            for (String node : List.of("node-2", "node-3")) {
                cluster.stopNodes(node);
                ReleaseBuild.selectThisBuild(cluster, node);
                cluster.startNodes(node);
            }
            for (String node : List.of("node-2", "node-3")) {
                waitUntil(
                        node + " names the running node",
                        () -> readLog(cluster, node).contains("nodes [node-1] still run at feature level 1"));
            }

            cluster.stopNodes("node-2", "node-3");
            ReleaseBuild.selectVersion(version, cluster, "node-2", "node-3");
            cluster.startNodes("node-2", "node-3");
            // Until both have registered again, health is the green of their earlier processes.
            for (String node : List.of("node-2", "node-3")) {
                Polling.retryUntilSuccess(
                        "the copy on " + node + " answers",
                        () -> client.get("/logs/_doc/before?preference=_only_nodes:" + node)
                                .requireSuccess());
            }
            cluster.waitForGreen();
            assertThat(getFeatureLevel(client)).isOne();
        }
    }

    private static int getFeatureLevel(JsonClient client) {
        return client.get("/_cluster/feature_level")
                .requireSuccess()
                .required("feature_level")
                .asInt();
    }

    private static void stopCluster(TestCluster cluster, Outage outage, String[] nodes) throws Exception {
        switch (outage) {
            case SIGKILL -> cluster.killNodes(nodes);
            case SIGTERM_IN_TURN -> {
                for (String name : List.of(nodes).reversed()) {
                    cluster.stopNodes(name);
                }
            }
            case REBOOT_AND_KILLED_START -> {
                cluster.killNodes(nodes);
                for (LocalNode node : cluster.getNodes()) {
                    FileUtils.deleteDirectory(
                            node.directory().resolve("runtime").toFile());
                }
                cluster.launchNodes(nodes);
                waitUntil(
                        "a controller has begun to convert its log",
                        () -> cluster.getNodes().stream()
                                .anyMatch(node ->
                                        Files.exists(node.getDataDirectory().resolve("raft"))));
                cluster.killNodes(nodes);
            }
        }
    }

    private static String readLog(TestCluster cluster, String name) {
        try {
            return cluster.readLog(name);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
