package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that reaches the controllers, but whose links to its replication peers are slow or broken. */
class ImpairedLinkIT {
    @Test
    void nodeBehindSlowLinksLeavesEveryInSyncSetUntilTheyRecover() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            String slowNode = scenario.findPrimaryNode();
            String[] peers = scenario.getDataNodesExcept(slowNode);
            scenario.delayOneWay(slowNode, 250, peers);
            scenario.waitUntilOutOfSync(slowNode, peers[0]);
            scenario.waitForWrites();
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    /** The connections of the other direction work, as behind a stateful firewall. */
    @Test
    void nodeThatOnlyOpensOrOnlyAcceptsConnectionsLeavesEveryInSyncSet() throws Exception {
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(4).withDedicatedControllers(), new WorkloadOptions())) {
            String brokenNode = scenario.findPrimaryNode();
            String[] peers = scenario.getDataNodesExcept(brokenNode);
            for (String peer : peers) {
                scenario.blockConnections(peer, brokenNode);
            }
            scenario.waitUntilOutOfSync(brokenNode, peers[0]);
            scenario.waitForWrites();
            scenario.recoverCluster();

            scenario.blockConnections(brokenNode, peers);
            scenario.waitUntilOutOfSync(brokenNode, peers[0]);
            scenario.stopNode(peers[1]);
            scenario.launchNodes(peers[1]);
            scenario.waitForWrites();
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    /** No two nodes can both connect to each other, so replication needs a relay. */
    @Test
    void takesWritesWhileEachNodeCannotConnectToTheNext() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            String[] nodes = scenario.getDataNodesExcept();
            JsonClient client = scenario.cluster.getClient(nodes[0]);
            client.put("/ring/_doc/1", "{}").requireSuccess();
            scenario.cluster.waitForGreen();
            for (int index = 0; index < nodes.length; index++) {
                scenario.blockConnections(nodes[index], nodes[(index + 1) % nodes.length]);
            }
            waitUntil(
                    "a write is acknowledged",
                    Duration.ofSeconds(10),
                    () -> client.put("/ring/_doc/2?timeout=1s", "{}").isSuccessful());
            for (String node : nodes) {
                scenario.cluster.getClient(node).post("/ring/_doc", "{}").requireSuccess();
            }
        }
    }

    @Test
    void keepsItsPromisesWhileReplicationIsRelayed() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            String[] nodes = scenario.getDataNodesExcept();
            for (int index = 0; index < nodes.length; index++) {
                scenario.blockConnections(nodes[index], nodes[(index + 1) % nodes.length]);
            }
            scenario.waitForWrites();
            scenario.killNodes(nodes[0]);
            scenario.launchNodes(nodes[0]);
            scenario.waitForWrites();
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    @Test
    void healthOrReadinessShowsANodeWithoutLargePackets() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            JsonClient controller = scenario.cluster.getClient("controller-1");
            controller
                    .put("/single", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 0)))
                    .requireSuccess();
            scenario.cluster.waitForGreen();
            String primaryNode = scenario.cluster.findPrimaryNode("single", 0);
            String[] peers = scenario.getDataNodesExcept(primaryNode);
            JsonClient client = scenario.cluster.getClient(peers[0]);
            byte[] randomBytes = new byte[50_000];
            new Random(1).nextBytes(randomBytes);
            Map<String, String> document = Map.of("message", HexFormat.of().formatHex(randomBytes));
            BooleanSupplier tryWrite =
                    () -> client.post("/single/_doc?timeout=1s", document).isSuccessful();
            Supplier<String> getHealth = () -> controller
                    .get("/_cluster/health/single")
                    .requireSuccess()
                    .path("status")
                    .asText();

            for (String peer : peers) {
                scenario.dropLargePackets(peer, primaryNode);
            }
            waitUntil(
                    "the shard is red",
                    () -> !tryWrite.getAsBoolean() && getHealth.get().equals("red"));
            assertThat(controller
                            .post("/_cluster/allocation/explain", Map.of("index", "single", "shard", 0))
                            .text())
                    .contains("neither directly nor through a relay");
            assertThat(client.get("/_health/ready").text()).doesNotContain("cannot reach");
            scenario.healNetwork();
            scenario.waitForWritesWithoutWorkload();
            scenario.cluster.waitForGreen();
            waitUntil("a write is acknowledged", tryWrite);

            scenario.dropLargePackets(peers[0], primaryNode, peers[1]);
            waitUntil(
                    "the node is not ready",
                    () -> !tryWrite.getAsBoolean()
                            && client.get("/_health/ready").status() == 503);
            assertThat(getHealth.get()).isEqualTo("green");
            scenario.cluster.getClient(peers[1]).post("/single/_doc", document).requireSuccess();
            waitUntil(
                    "safe_to_stop reports the unready node",
                    () -> !tryWrite.getAsBoolean()
                            && controller
                                    .get("/_cluster/safe_to_stop?nodes=" + primaryNode + "," + peers[1])
                                    .text()
                                    .contains("none of the remaining data nodes is ready"));
            scenario.healNetwork();
            scenario.waitForWritesWithoutWorkload();
            scenario.cluster.waitForGreen();
            waitUntil("the node is ready", () -> client.get("/_health/ready").isSuccessful());
        }
    }

    /** A copy on a rebooted host has no evidence that its disk is current, and cannot be compared with a primary that it does not reach. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedCopySucceedsAPrimaryThatIsCutOff(boolean rebooted) throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            JsonClient controller = scenario.cluster.getClient("controller-1");
            controller
                    .put("/single", Map.of("settings", Map.of("number_of_shards", 1)))
                    .requireSuccess();
            scenario.cluster.waitForGreen();
            controller.put("/single/_doc/acknowledged", "{}").requireSuccess();
            String primaryNode = scenario.cluster.findPrimaryNode("single", 0);
            String[] peers = scenario.getDataNodesExcept(primaryNode);
            if (rebooted) {
                scenario.rebootHosts(peers);
            } else {
                scenario.killNodes(peers);
            }
            // Otherwise the stopped processes could satisfy the wait for the new ones.
            controller.get("/_cluster/health?wait_for_nodes=4&timeout=60s").requireSuccess();
            scenario.blockBothWays(primaryNode, peers);
            scenario.launchNodes(peers);
            controller.get("/_cluster/health?wait_for_nodes=6&timeout=60s").requireSuccess();
            BooleanSupplier tryWrite =
                    () -> controller.post("/single/_doc?timeout=1s", "{}").isSuccessful();

            if (rebooted) {
                expectFailure("links-6", () -> waitUntil("a write is acknowledged", Duration.ofSeconds(10), tryWrite));
            } else {
                waitUntil("a write is acknowledged", Duration.ofSeconds(10), tryWrite);
            }
            controller.get("/single/_doc/acknowledged").requireSuccess();
        }
    }

    @Test
    void metadataChangesCrossABrokenLinkThroughTheRelay() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            String[] nodes = scenario.getDataNodesExcept();
            JsonClient client = scenario.cluster.getClient(nodes[0]);
            client.put("/relayed", Map.of("settings", Map.of("number_of_shards", 3, "number_of_replicas", 0)))
                    .requireSuccess();
            scenario.cluster.waitForGreen();
            scenario.blockBothWays(nodes[0], nodes[1]);
            waitUntil("the node has a relay", () -> {
                client.get("/relayed/_count");
                return client.get("/_nodes/stats")
                        .requireSuccess()
                        .path("nodes")
                        .toString()
                        .contains(nodes[1]);
            });

            client.put("/relayed/_mapping", Map.of("properties", Map.of("level", Map.of("type", "keyword"))))
                    .requireSuccess();
            assertThat(client.put("/relayed/_block/write", null)
                            .requireSuccess()
                            .path("acknowledged")
                            .asBoolean())
                    .isTrue();
        }
    }

    @Test
    void nodeWithBrokenPeerLinksGetsNoNewCopies() throws Exception {
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(4).withDedicatedControllers(), new WorkloadOptions())) {
            String impairedNode = scenario.cluster.findPrimaryNode(FaultScenario.LOGS, 0);
            String[] peers = scenario.getDataNodesExcept(impairedNode);
            JsonClient client = scenario.cluster.getClient(peers[0]);
            scenario.blockBothWays(impairedNode, peers);
            waitUntil(
                    "the allocation explanation names the links",
                    () -> client.post(
                                    "/_cluster/allocation/explain",
                                    Map.of("index", FaultScenario.LOGS, "shard", 0, "primary", false))
                            .requireSuccess()
                            .toString()
                            .contains("links to its peers are slow or broken"));

            JsonClient impairedClient = scenario.cluster.getClient(impairedNode);
            waitUntil(
                    "the node is not ready",
                    () -> impairedClient.get("/_health/ready").text().contains("its peers find it slow"));
            assertThat(client.get("/_health/ready").status()).isEqualTo(200);
            assertThat(client.get("/_cluster/safe_to_stop?nodes=" + String.join(",", peers))
                            .text())
                    .contains("none of the remaining data nodes is ready");

            client.put("/created-later", Map.of("settings", Map.of("number_of_shards", 8)))
                    .requireSuccess();
            assertThat(client.get("/_cat/shards/created-later?format=json")
                            .requireSuccess()
                            .findValuesAsText("node"))
                    .hasSize(24)
                    .containsOnly(peers);

            // This index is green only once the node is eligible again.
            client.put("/on-every-node", Map.of("settings", Map.of("number_of_replicas", 3)))
                    .requireSuccess();
            scenario.recoverCluster();
            waitUntil(
                    "the node is ready",
                    () -> impairedClient.get("/_health/ready").isSuccessful());
            scenario.checkPromises();
        }
    }
}
