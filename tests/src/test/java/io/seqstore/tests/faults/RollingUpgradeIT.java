package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.common.Release;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.upgrade.NextRelease;
import io.seqstore.tests.upgrade.NextReleaseCode;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The procedure of docs/upgrade.md on six nodes under recorded load: upgrade, roll back, upgrade again and finalize. */
class RollingUpgradeIT {
    private static final String CURRENT_BUILD = System.getProperty("java.class.path");
    private static final List<String> RACKS = List.of("rack-1", "rack-2", "rack-3");
    private static final Map<String, Object> NEW_SETTING = Map.of("settings", Map.of(NextRelease.SETTING_KEY, "30d"));
    private static final int ADDED_INDEX_DOCUMENT_COUNT = 40;
    private static final Pattern UNPLANNED_REMOVAL = Pattern.compile(
            "removes (\\S+) from the in-sync set in term \\d+ \\((?!the node is stopping|the connection closed)");

    private final List<String> addedIndices = new ArrayList<>();
    private FaultScenario scenario;
    private TestCluster cluster;

    @Test
    void upgradesRollsBackAndFinalizesUnderLoad(@TempDir Path buildDirectory) throws Throwable {
        String nextBuild = NextRelease.compileBuild(buildDirectory);
        runUnderLoad(CURRENT_BUILD, () -> {
            restartRack(RACKS.getFirst(), nextBuild);
            verifyMixedCluster();
            restartRacks(RACKS.subList(1, 3), nextBuild);
            verifyNothingOfTheNextLevelIsWritten();
            restartRacks(RACKS.reversed(), CURRENT_BUILD);
            assertThat(getLevels().findValuesAsText("release")).containsExactly(Release.CURRENT.version());
            restartRacks(RACKS, nextBuild);
            finalizeUpgrade();
            verifyPreviousReleaseRefusesDirectory(nextBuild);
        });
    }

    @ParameterizedTest
    @CsvSource({"0.3.0,2", "0.4.0,3"})
    @Tag("external")
    void upgradesFromARealReleaseUnderLoad(String version, int featureLevel) throws Throwable {
        String previousBuild = ReleaseBuild.getClassPath(version);
        runUnderLoad(previousBuild, () -> {
            restartRacks(RACKS, CURRENT_BUILD);
            cluster.getClient().post("/check-*/_flush").requireSuccess();
            restartRacks(RACKS.reversed(), previousBuild);
            assertThat(getLevels().findValuesAsText("release")).containsExactly(version);
            restartRacks(RACKS, CURRENT_BUILD);
            assertThat(getLevels().required("feature_level").asInt()).isEqualTo(featureLevel);
            assertThat(runSeqstore("finalize-upgrade", "--level=4", getUrlOption())
                            .requireStatus(0))
                    .contains("the cluster is at feature level 4");
            restartRack(RACKS.getFirst(), CURRENT_BUILD);
        });
    }

    private void runUnderLoad(String firstBuild, Executable procedure) throws Throwable {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 6;
        options.keyCount = 60;
        try (FaultScenario started =
                FaultScenario.start(TestCluster.builder(6).withRackCount(3).withClassPath(firstBuild), options)) {
            scenario = started;
            cluster = started.cluster;
            cluster.waitForGreen();

            procedure.execute();

            for (String index : addedIndices) {
                JsonNode count =
                        cluster.getClient().get("/" + index + "/_count").requireSuccess();
                assertThat(count.path("count").asInt()).as(index).isEqualTo(ADDED_INDEX_DOCUMENT_COUNT);
            }
            scenario.stopWorkload();
            assertThat(findFailedRequests(
                            RecordedHistory.read(cluster.getOutputDirectory().resolve("history.ndjson")),
                            findRemovedRunningNodes()))
                    .isEmpty();
            System.out.println(scenario.checkPromises());
        }
    }

    private void restartRacks(List<String> racks, String classPath) throws Exception {
        for (String rack : racks) {
            restartRack(rack, classPath);
        }
    }

    /** Also creates an index, which controllers of both builds would place differently. */
    private void restartRack(String rack, String classPath) throws Exception {
        List<String> names = cluster.getNodes().stream()
                .filter(node -> node.rack().equals(rack))
                .map(LocalNode::name)
                .toList();
        String observer = scenario.getDataNodesExcept(names.toArray(String[]::new))[0];
        List<JsonNode> placement = scenario.getTableRows(observer, "shards", "index,shard,node");
        stopNodes(names, observer);
        scenario.waitForWrites();
        startNodes(names, classPath);

        assertThat(scenario.getTableRows(observer, "shards", "index,shard,node"))
                .containsExactlyInAnyOrderElementsOf(placement);
        assertThat(scenario.getTableRows(observer, "recovery", "target_node,mode,bytes_recovered"))
                .filteredOn(row -> names.contains(row.path("target_node").asText()))
                .isNotEmpty()
                .allMatch(row -> row.path("mode").asText().equals("operations")
                        && row.required("bytes_recovered").asLong() == 0);

        String index = "added-" + addedIndices.size();
        addedIndices.add(index);
        JsonClient client = cluster.getClient(names.getFirst());
        client.put("/" + index, Map.of("settings", Map.of("number_of_shards", 4)))
                .requireSuccess();
        JsonNode bulk = client.post(
                        "/" + index + "/_bulk?refresh=true",
                        "{\"index\":{}}\n{\"a\":1}\n".repeat(ADDED_INDEX_DOCUMENT_COUNT))
                .requireSuccess();
        assertThat(bulk.path("errors").asBoolean()).isFalse();
        cluster.waitForGreen();
    }

    private void stopNodes(List<String> names, String observer) throws Exception {
        waitUntil(
                names + " are safe to stop",
                () -> cluster.getClient(observer)
                        .get("/_cluster/safe_to_stop?nodes=" + String.join(",", names))
                        .requireSuccess()
                        .required("safe")
                        .asBoolean());
        for (String name : names) {
            scenario.logStep("unavailable " + cluster.getNode(name).getHttpUrl());
            scenario.logStep("unavailable " + name);
        }
        cluster.stopNodes(names.toArray(String[]::new));
    }

    private void startNodes(List<String> names, String classPath) throws Exception {
        names.forEach(name -> cluster.setClassPath(name, classPath));
        cluster.startNodes(names.toArray(String[]::new));
        for (String name : names) {
            waitUntil(
                    name + " is ready",
                    () -> cluster.getClient(name).get("/_health/ready").isSuccessful());
            scenario.logStep("ready " + cluster.getNode(name).getHttpUrl());
        }
        scenario.recoverCluster();
        for (String name : names) {
            scenario.logStep("ready " + name);
        }
    }

    private void verifyMixedCluster() throws Exception {
        String current = Release.CURRENT.version();
        String next = NextRelease.RELEASE.version();
        JsonNode nodes = cluster.getClient("node-2").get("/_nodes").requireSuccess();
        assertThat(nodes.at("/nodes/node-1/seqstore/release").asText()).isEqualTo(next);
        assertThat(nodes.at("/nodes/node-1/seqstore/max_feature_level").asInt()).isEqualTo(5);
        assertThat(nodes.at("/nodes/node-2/seqstore/release").asText()).isEqualTo(current);
        assertThat(runSeqstore("status", getUrlOption()).output())
                .contains(
                        "feature level 4\n",
                        "4 nodes on release " + current + ", feature levels 2 to 4",
                        "2 nodes on release " + next + ", feature levels 4 to 5");
        assertThat(runSeqstore("finalize-upgrade", "--level=5", getUrlOption()).requireStatus(1))
                .contains("not supported by 4 of the nodes", "[node-2] on release " + current);
        assertThat(cluster.readLog("node-1")).contains(NextReleaseCode.FIELD_ABSENT_MESSAGE);
        verifyNewSettingIsRefused();
    }

    private void verifyNothingOfTheNextLevelIsWritten() throws Exception {
        assertThat(runSeqstore("finalize-upgrade", getUrlOption()).requireStatus(0))
                .contains("the cluster is at feature level 4; pass --level 5");
        assertThat(verifyNewSettingIsRefused()).allMatch(text -> text.contains("needs feature level 5"));
        cluster.getClient().post("/check-*/_flush").requireSuccess();
        for (String name : cluster.getDataNodeNames()) {
            assertThat(readManifestVersions(name)).isNotEmpty().doesNotContain(NextReleaseCode.MANIFEST_VERSION);
            assertThat(cluster.readLog(name)).contains(NextReleaseCode.FIELD_PRESENT_MESSAGE);
        }
    }

    /** Returns the errors. */
    private List<String> verifyNewSettingIsRefused() {
        List<JsonResponse> responses = new ArrayList<>();
        for (String name : cluster.getDataNodeNames()) {
            JsonClient client = cluster.getClient(name);
            responses.add(client.put("/archive", NEW_SETTING));
            responses.add(client.put("/" + FaultScenario.LOGS + "/_settings", NEW_SETTING));
            responses.add(client.put(
                    "/_index_template/archive", Map.of("index_patterns", "archive-*", "template", NEW_SETTING)));
            responses.add(client.put("/_component_template/archive", Map.of("template", NEW_SETTING)));
            responses.add(client.put(
                    "/_template/archive",
                    Map.of("index_patterns", "archive-*", "settings", NEW_SETTING.get("settings"))));
        }
        assertThat(responses)
                .allMatch(
                        response -> response.status() == 400 && response.text().contains(NextRelease.SETTING_KEY));
        return responses.stream().map(JsonResponse::text).toList();
    }

    private void finalizeUpgrade() throws Exception {
        scenario.logStep("finalize");
        assertThat(runSeqstore("finalize-upgrade", "--level=5", getUrlOption()).requireStatus(0))
                .contains("the cluster is at feature level 5");
        JsonClient client = cluster.getClient();
        assertThat(client.put("/_cluster/feature_level/4", null).text()).contains("cannot go back");
        client.put("/archive", NEW_SETTING).requireSuccess();
        for (String name : cluster.getDataNodeNames()) {
            waitUntil(name + " writes the new manifest format", () -> {
                client.post("/check-*/_flush").requireSuccess();
                return readManifestVersions(name).contains(NextReleaseCode.MANIFEST_VERSION);
            });
        }
        cluster.waitForGreen();
    }

    private void verifyPreviousReleaseRefusesDirectory(String nextBuild) throws Exception {
        stopNodes(List.of("node-1"), "node-2");
        Map<Path, String> files = describeFiles("node-1");
        cluster.setClassPath("node-1", CURRENT_BUILD);
        assertThatThrownBy(() -> cluster.startNodes("node-1"))
                .hasMessageContaining(
                        "feature level 5 by " + NextRelease.RELEASE + ", and cannot be opened by " + Release.CURRENT);
        assertThat(describeFiles("node-1")).isEqualTo(files);

        startNodes(List.of("node-1"), nextBuild);
        assertThat(cluster.readLog("node-1")).contains(NextReleaseCode.MANIFEST_READ_MESSAGE);
    }

    /** Returns the nodes that left an in-sync set without stopping, for example as slow on an overloaded machine. */
    private Set<String> findRemovedRunningNodes() throws IOException {
        Set<String> names = new HashSet<>();
        for (String name : cluster.getDataNodeNames()) {
            UNPLANNED_REMOVAL.matcher(cluster.readLog(name)).results().forEach(match -> names.add(match.group(1)));
        }
        return names;
    }

    /** Returns whether the node that {@code request} is pinned to was removed, or did not always have a copy of the key's shard. */
    private static boolean isPinnedToUnstableCopy(
            Event.RegisterRequest request, RecordedHistory history, Set<String> removedNodes) {
        String[] targetParts = request.call().target().split("_only_nodes:", 2);
        Event.Header header = history.getHeader();
        int shardNumber = ShardRouting.getShardNumber(request.key(), header.shardCount());
        // An assignment omits the copies of absent nodes.
        return targetParts.length == 2
                && (removedNodes.contains(targetParts[1])
                        || history.getEvents(Event.Assignment.class).stream()
                                .anyMatch(assignment -> assignment.index().equals(header.registerIndex())
                                        && assignment.shard() == shardNumber
                                        && assignment.nodes().size() > header.replicaCount()
                                        && !assignment.nodes().contains(targetParts[1])));
    }

    /**
     * Omits requests that were sent to a node while it restarted, which a load balancer sends to another, and gets that
     * are pinned to a copy of that node before it is in sync again, or to a node whose copies were removed or moved.
     */
    private static List<Event> findFailedRequests(RecordedHistory history, Set<String> removedNodes) {

        List<Event.Call> outages = new ArrayList<>();
        Map<String, Long> outageStartNanos = new HashMap<>();
        for (Event.Note note : history.getEvents(Event.Note.class)) {
            String[] words = note.text().split(" ");
            if (words[0].equals("unavailable")) {
                outageStartNanos.put(words[1], note.timeNanos());
            } else if (words[0].equals("ready")) {
                outages.add(new Event.Call(outageStartNanos.remove(words[1]), note.timeNanos(), words[1]));
            }
        }
        List<Event> failedRequests = new ArrayList<>();
        for (Event event : history.events()) {
            Event.Call failedCall = switch (event) {
                case Event.Bulk bulk when !bulk.outcomes().stream().allMatch(Outcome::isAnswer) -> bulk.call();
                case Event.RegisterRequest request when !request.outcome().isAnswer() -> request.call();
                default -> null;
            };
            if (failedCall != null
                    && outages.stream()
                            .noneMatch(outage -> (failedCall.target().startsWith(outage.target() + "/")
                                            || failedCall.target().endsWith("_only_nodes:" + outage.target()))
                                    && failedCall.startNanos() <= outage.endNanos()
                                    && failedCall.endNanos() >= outage.startNanos())) {
                if (event instanceof Event.RegisterRequest request
                        && isPinnedToUnstableCopy(request, history, removedNodes)) {
                    System.out.println("excused a get on a removed or moved copy: " + request);
                } else {
                    failedRequests.add(event);
                }
            }
        }
        return failedRequests;
    }

    private JsonNode getLevels() {
        return cluster.getClient().get("/_cluster/feature_level").requireSuccess();
    }

    private String getUrlOption() {
        return "--url=" + cluster.getNode("node-1").getHttpUrl();
    }

    private List<Integer> readManifestVersions(String name) {
        // A running node deletes files during the walk.
        return retryUntilSuccess("the manifests of " + name + " are read", () -> {
            try (Stream<Path> paths = Files.walk(cluster.getNode(name).getDataDirectory())) {
                List<Integer> versions = new ArrayList<>();
                for (Path manifest :
                        paths.filter(path -> path.endsWith("manifest")).toList()) {
                    versions.add(LittleEndian.getInt(Files.readAllBytes(manifest), 4));
                }
                return versions;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private Map<Path, String> describeFiles(String name) throws IOException {
        Map<Path, String> descriptions = new HashMap<>();
        try (Stream<Path> paths = Files.walk(cluster.getNode(name).getDataDirectory())) {
            for (Path path : paths.toList()) {
                descriptions.put(path, Files.size(path) + " bytes at " + Files.getLastModifiedTime(path));
            }
        }
        return descriptions;
    }
}
