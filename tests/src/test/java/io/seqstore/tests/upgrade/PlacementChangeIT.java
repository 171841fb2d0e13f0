package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Controllers whose builds place copies differently must agree on the copies that exist. It uses no feature level. */
class PlacementChangeIT {
    private static final int SHARD_COUNT = 6;
    private static final int COPY_COUNT = 3;
    private static final int DOCUMENT_COUNT = 120;
    private static final List<String> IDS =
            IntStream.range(0, DOCUMENT_COUNT).mapToObj(Integer::toString).toList();

    private final List<String> indices = new ArrayList<>();

    @Test
    void keepsEveryCopyWhenControllersRestartWithAnotherTieBreakSeed(@TempDir Path buildDirectory) throws Exception {
        String patchedBuild = NextRelease.compilePlacementChange(buildDirectory);
        try (TestCluster cluster = TestCluster.builder(6)
                .withRackCount(3)
                .withDedicatedControllers()
                .start()) {
            addIndex(cluster);
            for (String controller : List.of("controller-1", "controller-2", "controller-3")) {
                cluster.stopNodes(controller);
                cluster.setClassPath(controller, patchedBuild);
                cluster.startNodes(controller);
                addIndex(cluster);
            }
            cluster.stopNodes("node-6");
            cluster.startNodes("node-6");
            cluster.waitForGreen();

            for (String index : indices) {
                assertThat(listIdsOfAllCopies(cluster, index))
                        .as("the documents on all copies of %s", index)
                        .hasSize(COPY_COUNT * DOCUMENT_COUNT)
                        .hasSameElementsAs(IDS);
            }
        }
    }

    private void addIndex(TestCluster cluster) {
        String index = "logs-" + indices.size();
        indices.add(index);
        cluster.waitForGreen();
        Map<String, Object> settings = Map.of("number_of_shards", SHARD_COUNT, "number_of_replicas", COPY_COUNT - 1);
        cluster.getClient().put("/" + index, Map.of("settings", settings)).requireSuccess();
        cluster.waitForGreen();
        StringBuilder body = new StringBuilder();
        IDS.forEach(id -> body.append("{\"index\":{\"_id\":\"" + id + "\"}}\n{\"a\":1}\n"));
        JsonNode bulk = cluster.getClient()
                .post("/" + index + "/_bulk", body.toString())
                .requireSuccess();
        assertThat(bulk.required("errors").asBoolean()).as(bulk::toString).isFalse();
    }

    /** Returns each id once per node that has the document. A node without a copy of its shard answers with an error. */
    private static List<String> listIdsOfAllCopies(TestCluster cluster, String index) {
        return cluster.getDataNodeNames().stream()
                .flatMap(name -> cluster.getClient(name)
                        .post("/" + index + "/_mget?preference=_only_nodes:" + name, Map.of("ids", IDS))
                        .requireSuccess()
                        .required("docs")
                        .valueStream())
                .filter(document -> document.path("found").asBoolean())
                .map(document -> document.required("_id").asText())
                .toList();
    }
}
