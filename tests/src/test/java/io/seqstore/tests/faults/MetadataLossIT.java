package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three controllers lose their disks, so committed metadata may be in no Raft log. */
class MetadataLossIT {
    /** Node 3 has left the in-sync set, but its own Raft log does not show that. */
    @Test
    void laggingSurvivorServesNothingUntilAnOperatorAcceptsTheLoss() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            createIndex(cluster);
            putDocument(cluster, "old");
            cluster.killNodes("node-3");
            putDocument(cluster, "new");
            cluster.killNodes("node-1", "node-2");
            replaceMachines(cluster, "node-1", "node-2");
            cluster.startNodes("node-1", "node-2", "node-3");

            JsonResponse response = cluster.getClient("node-3").get("/logs/_doc/1");
            assertThat(response.status()).as(response.text()).isEqualTo(503);
            assertThat(acceptLoss(cluster)).contains("controllers [node-1, node-2]", "on node [node-3]");
            assertAllCopiesHold(cluster, "old");
            putDocument(cluster, "newest");
            assertAllCopiesHold(cluster, "newest");
            assertThat(runSeqstore(
                                    "recover-metadata",
                                    cluster.getNode("node-3").getDataDirectory().toString(),
                                    "--accept-data-loss")
                            .requireStatus(1))
                    .contains("no controller in DATA_DIR");
        }
    }

    @Test
    void acceptedLossSuspendsDeletionsByAge(@TempDir Path repository) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("path.repo", repository.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start()) {
            createIndex(cluster);
            putDocument(cluster, "old");
            cluster.killNodes("node-1", "node-2", "node-3");
            replaceMachines(cluster, "node-1", "node-2");
            cluster.startNodes("node-1", "node-2", "node-3");
            assertThat(acceptLoss(cluster)).contains("delete nothing for 12 hours", "lifecycle policies");
            assertAllCopiesHold(cluster, "old");

            JsonClient client = cluster.getClient();
            client.put("/_ilm/policy/short", "{\"policy\":{\"phases\":{\"delete\":{\"actions\":{\"delete\":{}}}}}}")
                    .requireSuccess();
            client.put("/logs/_settings", Map.of("index.lifecycle.name", "short"))
                    .requireSuccess();
            waitUntil(
                    "the hold has an end",
                    () -> client.get("/logs/_ilm/explain").text().contains("suspended after recover-metadata, until"));

            client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", "backups")))
                    .requireSuccess();
            client.put("/_slm/policy/last", """
                    {"schedule":"100d","name":"last","repository":"backups","retention":{"max_count":1}}""").requireSuccess();
            for (int count = 0; count < 2; count++) {
                String name = retryUntilSuccess(
                                "the repository is free",
                                () -> client.post("/_slm/policy/last/_execute").requireSuccess())
                        .get("snapshot_name")
                        .asText();
                waitUntil(
                        "the snapshot has succeeded",
                        () -> client.get("/_snapshot/backups/" + name).text().contains("SUCCESS"));
            }
            JsonResponse retention = client.post("/_slm/_execute_retention");

            assertThat(retention.status()).isEqualTo(503);
            assertThat(retention.text()).contains("suspended after recover-metadata");
            assertThat(client.get("/_snapshot/backups/*").requireSuccess().findValuesAsText("snapshot"))
                    .hasSize(2);
            assertAllCopiesHold(cluster, "old");
        }
    }

    /** Only the erased controllers have the longer {@code min_age}, so the recovery needs no operator. */
    @Test
    void automaticRecoverySuspendsDeletionsByAge() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withDedicatedControllers()
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start()) {
            cluster.getClient()
                    .put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            putDocument(cluster, "old");
            // The quorum now needs controller-3, so its log has every change that it or node-1 has seen.
            cluster.killNodes("node-1", "controller-2");
            putDeletionPolicy(cluster, "0ms");
            cluster.killNodes("controller-3");
            cluster.startNodes("controller-2");
            putDeletionPolicy(cluster, "365d");
            cluster.killNodes("controller-1", "controller-2");
            replaceMachines(cluster, "controller-1", "controller-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1");
            assertAllCopiesHold(cluster, "old");
            JsonClient client = cluster.getClient("node-1");
            assertThat(client.get("/_ilm/policy/audit").requireSuccess().findValuesAsText("min_age"))
                    .containsExactly("0ms");

            // Assigning the policy last makes the index expire after the recovery, whatever its duration.
            client.put("/logs/_settings", Map.of("index.lifecycle.name", "audit"))
                    .requireSuccess();
            waitUntil("the index is deleted, or a hold applies", () -> {
                JsonResponse explanation = client.get("/logs/_ilm/explain");
                return explanation.status() == 404 || explanation.text().contains("suspended");
            });

            int status = client.get("/logs/_doc/1").status();
            expectFailure("thirteenth-2", () -> assertThat(status).isEqualTo(200));
        }
    }

    /** The surviving metadata names a primary that has missed a promotion and a write. */
    @Test
    void acceptedLossKeepsTheWritesOfTheMostAdvancedCopy() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(3).withDedicatedControllers().start()) {
            createIndex(cluster);
            putDocument(cluster, "old");
            cluster.killNodes("controller-3");
            String stalePrimary = cluster.findPrimaryNode("logs", 0);
            cluster.killNodes(stalePrimary);
            putDocument(cluster, "new");
            cluster.getClient().put("/lost/_doc/1", "{}").requireSuccess();
            cluster.killNodes("controller-1", "controller-2");
            replaceMachines(cluster, "controller-1", "controller-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3", stalePrimary);

            assertThat(acceptLoss(cluster)).contains("have seen changes that the surviving metadata");
            assertAllCopiesHold(cluster, "new");
            cluster.getClient().put("/next/_doc/2", "{}").requireSuccess();
            assertThat(cluster.getClient().get("/next/_doc/1").status()).isEqualTo(404);
            putDocument(cluster, "newest");
            assertAllCopiesHold(cluster, "newest");
        }
    }

    /** The data nodes keep writing the formats of the lost level, which a new disk would refuse. */
    @Test
    @Tag("external")
    void lostFinalizationIsRepeated() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withDedicatedControllers()
                .withClassPath(ReleaseBuild.getClassPath("0.4.0"))
                .start()) {
            String[] names = cluster.getNodes().stream().map(LocalNode::name).toArray(String[]::new);
            cluster.killNodes(names);
            ReleaseBuild.selectThisBuild(cluster, names);
            cluster.startAllNodes();
            createIndex(cluster);
            waitUntil(
                    "the survivor has the index",
                    () -> cluster.getClient("controller-3")
                            .get("/logs/_settings")
                            .isSuccessful());
            cluster.killNodes("controller-3");
            JsonClient client = cluster.getClient("node-1");
            retryUntilSuccess(
                    "the finalization",
                    () -> client.put("/_cluster/feature_level/4", null).requireSuccess());
            waitUntil(
                    "node-1 has recorded the level",
                    () -> assertDoesNotThrow(() -> cluster.readLog("node-1"))
                            .contains("directory is at feature level 4"));
            putDocument(cluster, "new");
            cluster.killNodes("controller-1", "controller-2");
            replaceMachines(cluster, "controller-1", "controller-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3");
            acceptLoss(cluster);
            assertAllCopiesHold(cluster, "new");

            waitUntil(
                    "the cluster is at level 4",
                    () -> client.get("/_cluster/feature_level").text().contains("\"feature_level\":4"));
            cluster.killNodes("node-3");
            replaceMachines(cluster, "node-3");
            cluster.startNodes("node-3");
            assertAllCopiesHold(cluster, "new");
        }
    }

    @Test
    void lostMappingUpdatesCanBeRepeated(@TempDir Path repository) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("indexing.max_delay", "1h")
                .withSetting("path.repo", repository.toString())
                .withDedicatedControllers()
                .start()) {
            JsonClient client = cluster.getClient();
            client.put(
                            "/logs",
                            Map.of("settings", Map.of("number_of_replicas", 0), "mappings", Map.of("dynamic", false)))
                    .requireSuccess();
            putDocument(cluster, "old");
            waitUntil(
                    "the survivor has the index",
                    () -> cluster.getClient("controller-3")
                            .get("/logs/_settings")
                            .isSuccessful());
            cluster.killNodes("controller-3");
            Map<String, ?> update = Map.of("properties", Map.of("value", Map.of("type", "keyword")));
            client.put("/logs/_mapping", update).requireSuccess();
            client.put("/logs/_settings", Map.of("mapping.total_fields.limit", 2000))
                    .requireSuccess();
            putDocument(cluster, "new");
            // The data node loses its uncommitted search index.
            cluster.killNodes("controller-1", "controller-2", "node-1");
            replaceMachines(cluster, "controller-1", "controller-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1");
            acceptLoss(cluster);
            assertAllCopiesHold(cluster, "new");
            waitUntil(
                    "the loss is reported",
                    () -> client.get("/logs/_count").text().contains("lost_mapping_exception"));
            // A snapshot needs no search index.
            client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", "cluster")))
                    .requireSuccess();
            assertThat(client.put("/_snapshot/backups/first?wait_for_completion=true", null)
                            .text())
                    .contains("SUCCESS");

            client.put("/logs/_mapping", update).requireSuccess();
            client.put("/logs/_mapping", update).requireSuccess();

            assertThat(client.get("/logs/_count?q=value:new")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isOne();
        }
    }

    /** The survivor is current but cannot know it, because every machine was rebooted. */
    @Test
    void acceptedLossKeepsAllPromisesIfAllNodesFailedTogether() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.cluster.waitForGreen();
            scenario.runWorkload(1_000);
            for (String name : scenario.getDataNodesExcept()) {
                scenario.isolateNode(name);
            }
            scenario.cutPower(scenario.getDataNodesExcept());
            scenario.healNetwork();
            replaceMachines(scenario.cluster, "node-1", "node-3");
            eraseRuntimeDirectory(scenario.cluster, "node-2");
            scenario.cluster.startNodes(scenario.getDataNodesExcept());

            scenario.assertWritesRefused(FaultScenario.PROMOTION_WAIT_MILLIS);
            acceptLoss(scenario.cluster);
            scenario.recoverCluster();
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedLossRevivesNoRevokedCredential(boolean isDataNodeLate, @TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        runSeqstore(
                        "security",
                        "init",
                        "--output-dir",
                        securityDirectory.toString(),
                        "node-1",
                        "controller-1",
                        "controller-2",
                        "controller-3")
                .requireStatus(0);
        try (TestCluster cluster = TestCluster.builder(1)
                .withDedicatedControllers()
                .withHeap("256m")
                .withSetting("security.directory", securityDirectory + "/{node}")
                .create()) {
            cluster.startNodes("node-1", "controller-1", "controller-2", "controller-3");
            SecuredClients clients = new SecuredClients(cluster, securityDirectory);
            JsonClient admin = clients.connectAdmin("node-1");
            retryUntilSuccess(
                    "all nodes have joined",
                    () -> admin.get("/_cluster/health?wait_for_nodes=4").requireSuccess());
            List<String> names = List.of("deleted", "changed", "unchanged");
            for (String name : names) {
                admin.put("/_security/user/" + name, Map.of("password", "password"))
                        .requireSuccess();
            }
            retryUntilSuccess(
                    "controller-3 has the users",
                    () -> clients.connectUser("controller-3", "unchanged:password")
                            .get("/")
                            .requireSuccess());
            admin.put("/_security/role/last", "{}").requireSuccess();
            cluster.killNodes("controller-3");
            retryUntilSuccess(
                    "a controller leads",
                    () -> admin.put("/_security/user/changed", Map.of("password", "another one"))
                            .requireSuccess());
            admin.delete("/_security/user/deleted").requireSuccess();
            cluster.killNodes("node-1", "controller-1", "controller-2");
            replaceMachines(cluster, "controller-1", "controller-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3");
            if (!isDataNodeLate) {
                cluster.startNodes("node-1");
            }

            acceptLoss(cluster);

            if (isDataNodeLate) {
                Polling.waitUntil(
                        "the metadata is recovered",
                        () -> clients.connectAdmin("controller-3")
                                .get("/_security/user/deleted")
                                .isSuccessful());
                for (String name : names) {
                    JsonResponse refusal = clients.connectUser("controller-3", name + ":password")
                            .get("/");
                    assertThat(refusal.status()).isEqualTo(503);
                    assertThat(refusal.text()).contains("start or remove the nodes [node-1]");
                }
                cluster.startNodes("node-1");
            }
            Polling.waitUntil(
                    "only the unchanged user is accepted",
                    () -> names.stream()
                            .map(name -> clients.connectUser("controller-3", name + ":password")
                                    .get("/")
                                    .status())
                            .toList()
                            .equals(List.of(401, 401, 200)));
        }
    }

    /** The erased {@code node-2} and {@code node-3}, which missed the revocation, are most data nodes. */
    @Test
    void erasedDiskDoesNotOutvoteTheLastRecordOfARevocation(@TempDir Path directory) throws Exception {
        runAfterARevocation(directory, (cluster, user) -> {
            replaceMachines(cluster, "controller-1", "controller-2", "node-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-2", "node-3");

            acceptLoss(cluster);

            Polling.waitUntil("only the report of node-1 is missing", () -> {
                JsonResponse response = user.get("/");
                assertThat(response.status()).isNotEqualTo(200);
                return response.text().contains("start or remove the nodes [node-1]");
            });
            cluster.startNodes("node-1");
            Polling.waitUntil("the user is deleted", () -> user.get("/").status() == 401);
        });
    }

    @Test
    void revocationSurvivesTheLossOfEveryDiskThatConfirmedIt(@TempDir Path directory) throws Exception {
        runAfterARevocation(directory, (cluster, user) -> {
            replaceMachines(cluster, "controller-1", "controller-2", "node-1", "node-2");
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1", "node-2", "node-3");

            acceptLoss(cluster);

            Polling.waitUntil("credentials are decided", () -> user.get("/").status() != 503);
            int status = user.get("/").status();
            expectFailure("open-38", () -> assertThat(status).isEqualTo(401));
        });
    }

    private interface RevocationCheck {
        void checkRevocation(TestCluster cluster, JsonClient deletedUser) throws Exception;
    }

    /** Every node is killed when {@code check} starts. Only {@code controller-3} and {@code node-3} have missed the revocation. */
    private static void runAfterARevocation(Path directory, RevocationCheck check) throws Exception {
        Path securityDirectory = directory.resolve("security");
        String[] names = {"controller-1", "controller-2", "controller-3", "node-1", "node-2", "node-3"};
        runSeqstore(Stream.concat(
                                Stream.of("security", "init", "--output-dir", securityDirectory.toString()),
                                Stream.of(names))
                        .toArray(String[]::new))
                .requireStatus(0);
        try (TestCluster cluster = TestCluster.builder(3)
                .withDedicatedControllers()
                .withHeap("256m")
                .withSetting("security.directory", securityDirectory + "/{node}")
                .create()) {
            cluster.startNodes(names);
            SecuredClients clients = new SecuredClients(cluster, securityDirectory);
            JsonClient admin = clients.connectAdmin("node-1");
            JsonClient user = clients.connectUser("controller-3", "deleted:password");
            retryUntilSuccess(
                    "all nodes have joined",
                    () -> admin.get("/_cluster/health?wait_for_nodes=6").requireSuccess());
            admin.put("/_security/user/deleted", Map.of("password", "password")).requireSuccess();
            retryUntilSuccess("controller-3 has the user", () -> user.get("/").requireSuccess());
            admin.put("/_security/role/last", "{}").requireSuccess();
            cluster.killNodes("controller-3", "node-3");
            Polling.waitUntil(
                    "the revocation succeeds",
                    () -> admin.delete("/_security/user/deleted").status() != 503);
            cluster.killNodes("node-1", "node-2", "controller-1", "controller-2");
            check.checkRevocation(cluster, user);
        }
    }

    private static void createIndex(TestCluster cluster) {
        cluster.getClient()
                .put("/logs", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 2)))
                .requireSuccess();
        cluster.waitForGreen();
    }

    private static void putDeletionPolicy(TestCluster cluster, String minAge) {
        String policy = """
                {"policy":{"phases":{"delete":{"min_age":"%s","actions":{"delete":{}}}}}}""".formatted(minAge);
        retryUntilSuccess(
                "the policy has min_age=" + minAge,
                () -> cluster.getClient("controller-1")
                        .put("/_ilm/policy/audit", policy)
                        .requireSuccess());
    }

    private static void putDocument(TestCluster cluster, String value) {
        cluster.getClient().put("/logs/_doc/1", Map.of("value", value)).requireSuccess();
    }

    private static void assertAllCopiesHold(TestCluster cluster, String expectedValue) {
        for (String name : cluster.getDataNodeNames()) {
            JsonNode document = retryUntilSuccess(
                    "the copy on " + name + " answers",
                    () -> cluster.getClient(name)
                            .get("/logs/_doc/1?preference=_only_nodes:" + name)
                            .requireSuccess());
            assertThat(document.at("/_source/value").asText()).isEqualTo(expectedValue);
        }
    }

    private static void replaceMachines(TestCluster cluster, String... names) throws IOException {
        for (String name : names) {
            cluster.eraseDisk(name);
            eraseRuntimeDirectory(cluster, name);
        }
    }

    private static void eraseRuntimeDirectory(TestCluster cluster, String name) throws IOException {
        FileUtils.deleteDirectory(
                cluster.getNode(name).directory().resolve("runtime").toFile());
    }

    /** Runs the documented command on the controller that asks for it, and returns its explanation. */
    private static String acceptLoss(TestCluster cluster) throws Exception {
        String dataDirectory = retryUntilSuccess(
                "a controller reports the loss",
                () -> cluster.getNodes().stream()
                        .map(LocalNode::getDataDirectory)
                        .filter(directory -> Files.exists(directory.resolve("metadata-loss.txt")))
                        .findAny()
                        .orElseThrow(() -> new IllegalStateException("no node has metadata-loss.txt"))
                        .toString());
        String explanation = runSeqstore("recover-metadata", dataDirectory).requireStatus(1);
        runSeqstore("recover-metadata", dataDirectory, "--accept-data-loss").requireStatus(0);
        return explanation;
    }
}
