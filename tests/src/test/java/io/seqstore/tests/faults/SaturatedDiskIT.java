package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every disk is so slow that the writes that fit in memory cannot finish within their timeout. */
class SaturatedDiskIT {
    private static final int WRITE_COUNT = 100;

    @Test
    void queuedWritesGetStatus429AndHaveNoEffect() throws Exception {
        byte[] incompressibleBytes = new byte[500_000];
        new Random(1).nextBytes(incompressibleBytes);
        String document = "{\"padding\":\"" + Base64.getEncoder().encodeToString(incompressibleBytes) + "\"}";
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(3).withHeap("1g"), new WorkloadOptions())) {
            scenario.stopWorkload();
            JsonClient client = scenario.cluster.getClient();
            client.put(
                            "/saturated",
                            Map.of("settings", Map.of("number_of_shards", 1), "mappings", Map.of("dynamic", false)))
                    .requireSuccess();
            scenario.cluster.waitForGreen();
            String[] nodeNames = scenario.getDataNodesExcept();
            scenario.injectFault(new Fault.SlowDisk(2_000), nodeNames);

            List<JsonResponse> responses = IntStream.range(0, WRITE_COUNT)
                    .mapToObj(index -> scenario.cluster.getClient(nodeNames[index % nodeNames.length]))
                    .gather(Gatherers.mapConcurrent(
                            WRITE_COUNT, writer -> writer.post("/saturated/_doc?timeout=20s", document)))
                    .toList();
            scenario.injectFault(new Fault.None(), nodeNames);

            assertThat(responses)
                    .filteredOn(response -> response.status() != 201 && response.status() != 429)
                    .isEmpty();
            assertThat(responses).extracting(JsonResponse::status).contains(201, 429);
            scenario.cluster.waitForGreen();
            client.post("/saturated/_refresh").requireSuccess();
            JsonNode count = client.get("/saturated/_count").requireSuccess();
            assertThat(responses)
                    .filteredOn(JsonResponse::isSuccessful)
                    .hasSize(count.path("count").asInt());
        }
    }
}
