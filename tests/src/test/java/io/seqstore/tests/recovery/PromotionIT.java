package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copy takes over after every data node of a shard has stopped. The controllers have nodes of their own. */
class PromotionIT {
    private static final String INDEX = "logs";

    /** Longer than release 0.1.0 waited for the other copies. */
    private static final long PROMOTION_WAIT_MILLIS = 7_000;

    @TempDir
    private Path repositoryDirectory;

    private TestCluster cluster;
    private TestIndex index;
    private String primary;
    private String replicaA;
    private String replicaB;
    private String[] controllers;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withDedicatedControllers()
                .withSetting("path.repo", repositoryDirectory.toString())
                .withSetting("indices.lifecycle.poll_interval", "1s")
                .start();
        index = new TestIndex(cluster, INDEX, Map.of("number_of_shards", 1));
        index.appendDocuments(1_000);
        primary = cluster.findPrimaryNode(INDEX, 0);
        List<String> replicas = cluster.getDataNodeNames().stream()
                .filter(name -> !name.equals(primary))
                .toList();
        replicaA = replicas.getFirst();
        replicaB = replicas.getLast();
        controllers = cluster.getNodes().stream()
                .filter(node -> !node.isDataNode())
                .map(node -> node.name())
                .toArray(String[]::new);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** With the controllers stopped, no heartbeat records a position beyond the image, however long the writes take. */
    @ParameterizedTest(name = "rebooted={0}")
    @ValueSource(booleans = {false, true})
    void imageFromATimeWithoutAQuorumWaitsForTheIntactCopies(boolean rebooted) throws Exception {
        cluster.killNodes(controllers);
        Path image = takeImage(replicaA);
        index.appendDocuments(1_000);
        cluster.killNodes(primary, replicaA, replicaB);
        restoreImage(replicaA, image);
        if (rebooted) {
            clearRuntimeDirectories(primary, replicaA, replicaB);
        }
        cluster.startNodes(controllers);

        assertNoAnswerFrom(replicaA);
        waitForExplanation(primary, replicaB);
        recoverCluster();
    }

    @Test
    void imageFromJustBeforeACrashWaitsForTheIntactCopies() throws Exception {
        Path image = takeImage(replicaA);
        index.appendDocuments(100);
        cluster.killNodes(primary, replicaA, replicaB);
        restoreImage(replicaA, image);
        clearRuntimeDirectories(primary, replicaA, replicaB);

        assertNoAnswerFrom(replicaA);
        recoverCluster();
    }

    @Test
    void killedCopyIsPromotedAloneButARebootedOneOnlyOnceTheOthersAreDeclaredLost() throws Exception {
        killDataNodesTogether();
        cluster.startNodes(replicaA);
        waitForDocumentCount(1_000);
        recoverCluster();

        killDataNodesTogether();
        clearRuntimeDirectories(primary, replicaA, replicaB);
        assertNoAnswerFrom(replicaA);
        cluster.startNodes(replicaB);
        waitForExplanation("waits for the nodes [" + primary + "]", "DELETE /_cluster/nodes/NAME");
        cluster.getClient().delete("/_cluster/nodes/" + primary).requireSuccess();
        waitForDocumentCount(1_000);
        recoverCluster();
    }

    @Test
    void shardStopsAnsweringWhenAReturningCopyContradictsThePromotedImage() throws Exception {
        cluster.killNodes(controllers);
        Path image = takeImage(replicaA);
        Path primaryImage = takeImage(primary);
        index.appendDocuments(1_000);
        Polling.sleepMillis(1_500); // The global checkpoint is persisted within a second.
        cluster.killNodes(replicaB);
        Path lastImage = copyDataDirectory(replicaB);
        cluster.killNodes(primary, replicaA);
        restoreImage(replicaA, image);
        restoreImage(primary, primaryImage);
        cluster.eraseDisk(replicaB);
        clearRuntimeDirectories(primary, replicaA, replicaB);
        cluster.startAllNodes();
        waitForDocumentCount(1_000);

        cluster.killNodes(replicaB);
        restoreImage(replicaB, lastImage);
        cluster.startNodes(replicaB);
        waitForExplanation("history conflict", replicaB);
        assertThat(cluster.getClient(replicaA).get("/" + INDEX + "/_doc/absent").status())
                .isEqualTo(503);
        promoteCopy(replicaB).requireStatus(0);
        recoverCluster();
    }

    @Test
    void lastRebootedCopiesWaitForAnOperatorWhoPromotesThemAllAtOnce() throws Exception {
        TestIndex otherIndex = new TestIndex(cluster, "other", Map.of("number_of_shards", 3));
        otherIndex.appendDocuments(300);
        killDataNodesTogether();
        clearRuntimeDirectories(primary, replicaA, replicaB);
        cluster.eraseDisk(primary);
        cluster.startNodes(primary, replicaA);
        waitForExplanation("waits for the nodes [" + replicaB + "]", "promote-stale --all-shards");
        assertThat(promoteAllShards().requireStatus(1)).contains("[other][2]", replicaA, "nothing was changed");
        assertThat(promoteAllShards("--accept-data-loss").requireStatus(1)).contains("--lost-node", "4 of 4 shards");

        cluster.eraseDisk(replicaB);
        assertNoAnswerFrom(replicaB);
        waitForExplanation("empty or old disk");
        promoteAllShards("--accept-data-loss").requireStatus(0);

        recoverCluster();
        otherIndex.assertAllCopiesComplete();
    }

    @Test
    void eligibleCopyTakesOverFromAnErasedLastOneAfterAReboot() throws Exception {
        stopDataNodesInTurn();
        cluster.eraseDisk(primary);
        clearRuntimeDirectories(primary, replicaA, replicaB);

        cluster.startNodes(replicaB);
        waitForDocumentCount(2_000);
        recoverCluster();
    }

    @Test
    void replicasTakeOverFromAPrimaryThatIsKilledJustAfterAClusterRestart() throws Exception {
        killDataNodesTogether();
        cluster.startNodes(primary);
        waitUntil(
                "the primary has removed both replicas",
                () -> explainShard().findValues("in_sync").stream()
                                        .filter(JsonNode::asBoolean)
                                        .count()
                                == 1
                        && explainShard().findValues("primary").stream().skip(1).anyMatch(JsonNode::asBoolean));
        cluster.killNodes(primary);

        cluster.startNodes(replicaA, replicaB);
        waitForDocumentCount(1_000);
        index.appendDocuments(100);
        recoverCluster();
    }

    @Test
    void forcedPromotionIsRefusedWhileACompleteCopyCanReplaceACorruptLastOne() throws Exception {
        stopDataNodesInTurn();
        try (Stream<Path> files =
                Files.walk(cluster.getNode(primary).getDataDirectory().resolve("copies"))) {
            Path manifest =
                    files.filter(file -> file.endsWith("manifest")).findAny().orElseThrow();
            byte[] bytes = Files.readAllBytes(manifest);
            bytes[bytes.length / 2] ^= 1;
            Files.write(manifest, bytes);
        }
        cluster.startNodes(primary, replicaA);
        waitUntil("the corruption is reported", () -> explainShard().toString().contains("missing, corrupt"));

        Map<String, Object> command = Map.of(
                "allocate_empty_primary",
                Map.of("index", INDEX, "shard", 0, "node", primary, "accept_data_loss", true));
        assertThat(cluster.getClient()
                        .post("/_cluster/reroute", Map.of("commands", List.of(command)))
                        .status())
                .as("the status of a promotion that would overwrite the complete copy")
                .isEqualTo(400);
        assertThat(promoteCopy(primary, "--empty").requireStatus(1)).contains("complete copies", replicaB);
        assertThat(promoteCopy(replicaA).requireStatus(1)).contains("complete copies", replicaB);
        recoverCluster();
    }

    @Test
    void forcedPromotionListsTheUnstableOperationsThatItKeeps() throws Exception {
        cluster.killNodes(controllers);
        cluster.pauseNode(replicaB);
        assertThat(cluster.getClient(primary)
                        .post("/" + INDEX + "/_doc?timeout=3s", Map.of())
                        .status())
                .isEqualTo(503);
        cluster.killNodes(primary, replicaA, replicaB);
        clearRuntimeDirectories(replicaA);
        cluster.startNodes(controllers);
        cluster.startNodes(replicaA);
        waitUntil(
                "the copy is open",
                () -> !explainShard().findPath("unstable_ranges").isEmpty());
        waitForExplanation("only usable candidate");

        String output = promoteCopy(replicaA, "--lost-node=" + primary, "--lost-node=" + replicaB)
                .requireStatus(0);

        assertThat(output).contains("unstable operations", "..1000,");
        waitForDocumentCount(1_001);
    }

    @Test
    void forcePromotedCopyKeepsItsSearchIndexThroughARestart() throws Exception {
        cluster.getClient().post("/" + INDEX + "/_flush").requireSuccess();
        stopDataNodesInTurn();
        cluster.startNodes(replicaA);
        JsonClient client = cluster.getClient(replicaA);
        waitUntil("the node has joined", () -> client.get("/_health/ready").isSuccessful());
        promoteCopy(replicaA, "--lost-node=" + replicaB).requireStatus(0);
        cluster.startAllNodes();
        cluster.waitForGreen();
        index.appendDocuments(1);
        client.post("/" + INDEX + "/_flush").requireSuccess();
        cluster.stopNodes(replicaA);
        File dataDirectory = cluster.getNode(replicaA).getDataDirectory().toFile();
        Map<String, Long> expectedTimes = readSegmentModificationTimes(dataDirectory);

        cluster.startNodes(replicaA);
        cluster.waitForGreen();
        cluster.getClient().post("/" + INDEX + "/_flush").requireSuccess();
        JsonNode count = cluster.getClient()
                .get("/" + INDEX + "/_count?preference=_only_nodes:" + replicaA)
                .requireSuccess();
        cluster.stopNodes(replicaA);

        assertThat(count.required("count").asInt()).isEqualTo(1_001);
        assertThat(expectedTimes).isNotEmpty();
        assertThat(readSegmentModificationTimes(dataDirectory)).containsAllEntriesOf(expectedTimes);
    }

    @Test
    void operatorWhoNamesTheLostNodeCanPromoteAStaleCopyWhichIsThenArchived() throws Exception {
        stopDataNodesInTurn();
        cluster.startNodes(replicaA);
        waitUntil(
                "the node has joined",
                () -> cluster.getClient().get("/_health/ready").isSuccessful());
        promoteCopy(replicaA, "--lost-node=" + replicaB).requireStatus(0);
        waitForDocumentCount(1_000);
        cluster.startAllNodes();
        cluster.waitForGreen();
        JsonClient client = cluster.getClient();
        client.put(
                        "/_snapshot/archive",
                        Map.of("type", "fs", "settings", Map.of("location", repositoryDirectory.toString())))
                .requireSuccess();
        client.put("/_ilm/policy/archive", """
                {"policy":{"phases":{"cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"archive"}}}}}}""").requireSuccess();
        client.put("/" + INDEX + "/_settings", Map.of("index.lifecycle.name", "archive"))
                .requireSuccess();

        waitUntil(
                "the index is archived",
                () -> client.get("/" + INDEX + "/_settings").text().contains("snapshot_name"));
        waitForDocumentCount(1_000);
    }

    /** Leaves the primary in sync and replica B eligible. Replica A misses 1,000 documents. */
    private void stopDataNodesInTurn() throws Exception {
        cluster.stopNodes(replicaA);
        index.appendDocuments(1_000);
        cluster.stopNodes(replicaB);
        waitUntil(
                "only the primary is in sync",
                () -> explainShard().findValues("in_sync").stream()
                                .filter(JsonNode::asBoolean)
                                .count()
                        == 1);
        cluster.stopNodes(primary);
    }

    /** No primary can remove a copy meanwhile, so all three stay in sync. */
    private void killDataNodesTogether() throws Exception {
        for (String name : cluster.getDataNodeNames()) {
            cluster.pauseNode(name);
        }
        cluster.killNodes(primary, replicaA, replicaB);
    }

    private Path takeImage(String name) throws Exception {
        cluster.pauseNode(name);
        Path image = copyDataDirectory(name);
        cluster.resumeNode(name);
        return image;
    }

    /** A copy that has lost its index can get the same file names back from its primary. */
    private static Map<String, Long> readSegmentModificationTimes(File directory) {
        return FileUtils.listFiles(directory, new String[] {"search"}, true).stream()
                .collect(Collectors.toMap(File::getName, File::lastModified));
    }

    private Path copyDataDirectory(String name) throws IOException {
        Path image = cluster.getNode(name).directory().resolve("image");
        FileUtils.copyDirectory(cluster.getNode(name).getDataDirectory().toFile(), image.toFile());
        return image;
    }

    private void restoreImage(String name, Path image) throws IOException {
        cluster.eraseDisk(name);
        Files.move(image, cluster.getNode(name).getDataDirectory());
    }

    private void clearRuntimeDirectories(String... names) throws IOException {
        for (String name : names) {
            FileUtils.deleteDirectory(
                    cluster.getNode(name).directory().resolve("runtime").toFile());
        }
    }

    private void assertNoAnswerFrom(String name) throws Exception {
        cluster.startNodes(name);
        waitUntil(
                name + " has joined",
                () -> cluster.getClient(name).get("/_health/ready").isSuccessful());
        Polling.sleepMillis(PROMOTION_WAIT_MILLIS);
        assertThat(cluster.getClient(name).get("/" + INDEX + "/_doc/absent").status())
                .isEqualTo(503);
    }

    private void waitForDocumentCount(int expectedCount) {
        JsonNode response = retryUntilSuccess(
                "the shard answers",
                () -> cluster.getClient().get("/" + INDEX + "/_count").requireSuccess());
        assertThat(response.get("count").asInt()).isEqualTo(expectedCount);
    }

    private void waitForExplanation(String... expectedParts) {
        waitUntil(
                "the explanation contains " + List.of(expectedParts),
                () -> Stream.of(expectedParts)
                        .allMatch(explainShard().path("explanation").asText()::contains));
    }

    private JsonNode explainShard() {
        return retryUntilSuccess(
                "the shard is explained",
                () -> cluster.getClient()
                        .post("/_cluster/allocation/explain", Map.of("index", INDEX, "shard", 0))
                        .requireSuccess());
    }

    private CommandResult promoteCopy(String name, String... options) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "promote-stale",
                "--url=" + cluster.getClient().getBaseUrl(),
                "--index=" + INDEX,
                "--shard=0",
                "--node=" + name,
                "--accept-data-loss"));
        arguments.addAll(List.of(options));
        return runSeqstore(arguments.toArray(String[]::new));
    }

    private CommandResult promoteAllShards(String... options) throws Exception {
        return runSeqstore(Stream.concat(
                        Stream.of(
                                "promote-stale", "--url=" + cluster.getClient().getBaseUrl(), "--all-shards"),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private void recoverCluster() throws Exception {
        cluster.startAllNodes();
        cluster.waitForGreen();
        index.assertAllCopiesComplete();
    }
}
