package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Metadata that a node with a small heap accepts must fit that heap, also after a restart. */
class MetadataMemoryIT {
    private TestCluster cluster;
    private RestChecker node;

    @BeforeEach
    void startNode() throws Exception {
        cluster = TestCluster.builder(1).withHeap("256m").start();
        node = new RestChecker(cluster.getClient("node-1"));
    }

    @AfterEach
    void stopNode() {
        cluster.close();
    }

    @Test
    void acceptsLongMappingHistoriesOfManyIndices() throws Exception {
        for (int number = 0; number < 30; number++) {
            node.sendRequest("PUT /events-%d {'settings':{'number_of_replicas':0},'mappings':%s}"
                    .formatted(number, createMappings("field_%d", 500)));
        }

        for (int number = 0; number < 40; number++) {
            node.sendRequest("PUT /events-*/_mapping " + createMappings("added_" + number + "_%d", 1));
        }

        restartNode();
        assertThat(node.sendRequest("GET /events-0/_mapping").findValues("type"))
                .hasSize(540);
    }

    @Test
    void refusesTemplatesPastTheLimitAndAllowsTheirDeletion() throws Exception {
        String template =
                "{'index_patterns':'service-%d-*','template':{'mappings':" + createMappings("field_%d", 4_000) + "}}";

        JsonResponse refusal = IntStream.range(0, 150)
                .mapToObj(number -> node.client()
                        .put(
                                "/_index_template/service-" + number,
                                template.formatted(number).replace('\'', '"')))
                .filter(response -> !response.isSuccessful())
                .findFirst()
                .orElseThrow();

        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.text()).contains("cluster metadata");
        restartNode();
        node.sendRequest("GET /_cat/templates?format=json");
        node.sendRequest("DELETE /_index_template/service-1*");
        node.sendRequest("PUT /service-0-a {'settings':{'number_of_replicas':0}}");
    }

    @Test
    void refusesRequestsThatExpandPastTheHeap() {
        node.checkStatus("PUT /dotted {'mappings':%s}".formatted(createMappings("%d" + ".a".repeat(98), 4_000)), 413);

        node.sendRequest("PUT /filtered {'settings':{'number_of_replicas':0}}");
        String aliases = IntStream.range(0, 20_000).mapToObj("'a%d'"::formatted).collect(Collectors.joining(","));
        node.checkError(
                "POST /_aliases {'actions':[{'add':{'index':'filtered','aliases':[%s],'filter':{'term':{'a':'%s'}}}}]}"
                        .formatted(aliases, "x".repeat(500_000)),
                400,
                "exceeds the limit");
    }

    @Test
    void refusesSettingsPastTheLimitOfOneIndex() {
        node.sendRequest("PUT /tenant {'settings':{'number_of_replicas':0}}");
        String request = "PUT /tenant/_settings {'index.merge.key%d':'" + "x".repeat(900_000) + "'}";
        IntStream.range(0, 4).forEach(number -> node.sendRequest(request.formatted(number)));

        node.checkError(request.formatted(4), 400, "the settings of the index");
        node.sendRequest("PUT /tenant/_settings {'index.merge.key0':null}");
    }

    private void restartNode() throws Exception {
        cluster.killNodes("node-1");
        cluster.startNodes("node-1");
        Polling.retryUntilSuccess(
                "the node is green", () -> node.sendRequest("GET /_cluster/health?wait_for_status=green"));
    }

    private static String createMappings(String nameFormat, int fieldCount) {
        return IntStream.range(0, fieldCount)
                .mapToObj(number -> "'" + nameFormat.formatted(number) + "':{'type':'keyword','ignore_above':1024}")
                .collect(Collectors.joining(",", "{'properties':{", "}}"));
    }
}
