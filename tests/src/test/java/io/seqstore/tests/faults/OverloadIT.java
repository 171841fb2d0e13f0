package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/** Clients that send too much, or documents of any shape. */
class OverloadIT {
    /** The slow disks limit capacity, so that the writers exceed it on a machine of any speed. */
    @Test
    void rejectsExcessLoadWithoutApplyingItOrRunningOutOfMemory() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.bulkWriterCount = 64;
        options.maxBulkSize = 100;
        options.paddingBytes = 40_000;
        options.bulkDelayMillis = 0;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3).withHeap("256m"), options)) {
            scenario.injectFault(new Fault.SlowDisk(200), scenario.getDataNodesExcept());
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                scenario.runWorkload(1_000);
                scenario.waitForWrites();
            }
            scenario.injectFault(new Fault.None(), scenario.getDataNodesExcept());

            assertThat(scenario.checkPromises()).containsKey("log writes rejected");
            assertThat(scenario.getTableRows("node-1", "shards", "primary_term"))
                    .allMatch(row -> row.path("primary_term").asInt() == 1);
        }
    }

    @Test
    void storesConflictingFieldTypesAndVeryManyFieldNames() throws Exception {
        List<String> sources = new ArrayList<>(List.of(
                "{\"app\":\"web\"}",
                "{\"app\":7}",
                "{\"app\":{\"name\":\"web\"}}",
                "{\"app.kubernetes.io/name\":\"web\"}"));
        for (int index = 0; index < 100_000; index += 2) {
            sources.add("{\"key" + index + "\":1,\"key" + (index + 1) + "\":\"text\"}");
        }
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            List<String> ids = new ArrayList<>();
            sources.stream().gather(Gatherers.windowFixed(5_000)).forEach(window -> {
                JsonNode response = client.post(
                                "/labels/_bulk", "{\"index\":{}}\n" + String.join("\n{\"index\":{}}\n", window) + "\n")
                        .requireSuccess();
                assertThat(response.findValues("error")).isEmpty();
                ids.addAll(response.findValuesAsText("_id"));
            });
            cluster.waitForGreen();
            client.post("/labels/_refresh").requireSuccess();

            for (String node : cluster.getDataNodeNames()) {
                String preference = "?preference=_only_nodes:" + node;
                assertThat(client.get("/labels/_count" + preference)
                                .requireSuccess()
                                .path("count")
                                .asInt())
                        .isEqualTo(sources.size());
                for (int index : List.of(0, 1, 2, 3, sources.size() - 1)) {
                    assertThat(client.get("/labels/_doc/" + ids.get(index) + preference)
                                    .requireSuccess()
                                    .path("_source")
                                    .toString())
                            .isEqualTo(sources.get(index));
                }
            }
            assertThat(client.get("/labels/_mapping").requireSuccess().findValues("type"))
                    .hasSizeBetween(1, 2_000);
            assertThat(client.post("/labels/_verify")
                            .requireSuccess()
                            .path("consistent")
                            .asBoolean())
                    .isTrue();
        }
    }
}
