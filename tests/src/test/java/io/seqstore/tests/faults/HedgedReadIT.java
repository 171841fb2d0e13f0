package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads whose first copy stays in the cluster but does not answer. Without a hedge, a search would wait for five minutes. */
class HedgedReadIT {
    private static final int GET_MESSAGE = 42;
    private static final int QUERY_MESSAGE = 100;
    private static final int FETCH_MESSAGE = 101;
    private static final int DOCUMENT_COUNT = 300;
    private static final String SEARCH =
            "{\"size\":300,\"sort\":\"number\",\"aggs\":{\"total\":{\"sum\":{\"field\":\"number\"}}}}";

    @Test
    void anotherCopyAnswersEachPhaseWithEveryShardOnce() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            JsonClient client = scenario.cluster.getClient("node-1").withTimeout(Duration.ofSeconds(60));
            for (String index : List.of("fetched", "queried")) {
                createIndex(scenario, index, 9, 2);
            }

            scenario.injectFault(new Fault.RequestLoss("node-2", FETCH_MESSAGE), "node-1");
            assertThat(searchAll(client, "fetched")).contains("fetch-hedge");

            scenario.injectFault(new Fault.RequestLoss("node-2", QUERY_MESSAGE), "node-1");
            assertThat(searchAll(client, "queried")).containsPattern("hedges=[1-9]");
            assertThat(client.get("/metrics").text()).containsPattern("seqstore_search_hedges_used_total [1-9]");
            // The recorded clients now read from replicas too.
            scenario.runWorkload(3_000);

            createIndex(scenario, "single", 6, 1);
            // Half of the documents without a local copy have their primary on each node.
            for (String nodeName : List.of("node-2", "node-3")) {
                scenario.injectFault(new Fault.RequestLoss(nodeName, GET_MESSAGE), "node-1");
                for (int number = 0; number < 12; number++) {
                    assertThat(client.get("/single/_doc/" + number)
                                    .requireSuccess()
                                    .at("/_source/number")
                                    .asInt(-1))
                            .isEqualTo(number);
                }
            }
            scenario.injectFault(new Fault.None(), "node-1");
            assertThat(client.get("/metrics").text()).containsPattern("seqstore_get_hedges_total [1-9]");
            scenario.checkPromises();
        }
    }

    private static void createIndex(FaultScenario scenario, String index, int shardCount, int replicaCount) {
        JsonClient client = scenario.cluster.getClient("node-3");
        client.put(
                        "/" + index,
                        "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":%d}}"
                                .formatted(shardCount, replicaCount))
                .requireSuccess();
        scenario.cluster.waitForGreen();
        String bulk = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(number -> "{\"index\":{\"_id\":\"%d\"}}\n{\"number\":%d}\n".formatted(number, number))
                .collect(Collectors.joining());
        assertThat(client.post("/" + index + "/_bulk?refresh=true", bulk)
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    /** Checks the result, and returns the trace. */
    private static String searchAll(JsonClient client, String index) {
        JsonResponse response = client.post("/" + index + "/_search", SEARCH);
        JsonNode result = response.requireSuccess();
        assertThat(result.at("/hits/total/value").asInt()).isEqualTo(DOCUMENT_COUNT);
        assertThat(result.at("/aggregations/total/value").asInt()).isEqualTo(DOCUMENT_COUNT * (DOCUMENT_COUNT - 1) / 2);
        assertThat(result.at("/hits/hits").findValues("number"))
                .map(JsonNode::asInt)
                .isEqualTo(IntStream.range(0, DOCUMENT_COUNT).boxed().toList());
        return response.headers().firstValue("Server-Timing").orElseThrow();
    }
}
