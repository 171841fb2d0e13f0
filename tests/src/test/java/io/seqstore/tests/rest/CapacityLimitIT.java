package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A write that cannot create its index gets a status that shippers retry, and health warns before that. */
class CapacityLimitIT {
    private static TestCluster cluster;
    private static RestChecker node;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(1).withHeap("256m").start();
        node = new RestChecker(cluster.getClient());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void writeIsRetryableAtTheShardLimit() throws Exception {
        assertThat(node.sendRequest("GET /_cluster/health").has("capacity_warnings"))
                .isFalse();
        node.sendRequest("PUT /healthy");
        node.sendRequest("PUT /_data_stream/logs-healthy.otel-default");
        // The shards of a drained node's new indices have no files.
        node.sendRequest("PUT /_cluster/drain/node-1");
        node.sendRequest("PUT /filler-1?wait_for_active_shards=0 {'settings':{'number_of_shards':3998}}");
        node.checkResponse(
                "GET /_cluster/health",
                200,
                "{'capacity_warnings':['shards=4000 of at most 5000; delete indices, or add data nodes']}");
        assertThat(node.client().get("/metrics").text())
                .contains("seqstore_cluster_capacity_ratio{limit=\"shards\"} 0.8\n");
        node.sendRequest("PUT /filler-2?wait_for_active_shards=0 {'settings':{'number_of_shards':1000}}");

        node.checkError("PUT /daily", 400, "above the limit of 5000");
        node.checkError("POST /daily/_doc {}", 429, "above the limit of 5000");
        node.checkError("POST /logs-new-default/_bulk {'create':{}}\n{}\n", 429, "above the limit of 5000");

        String record = "{'attributes':[{'key':'data_stream.dataset','value':{'stringValue':'%s'}}]}";
        String export = "POST /v1/logs?timeout=%s {'resourceLogs':[{'scopeLogs':[{'logRecords':[%s]}]}]}";
        node.checkStatus(export.formatted("1s", record.formatted("new")), 429);
        // A hold would outlast the test.
        assertThat(node.sendRequest(export.formatted("1h", record.formatted("new") + "," + record.formatted("healthy")))
                        .at("/partialSuccess/rejectedLogRecords")
                        .asInt())
                .isOne();
        assertThat(node.countDocuments("logs-healthy.otel-default")).isOne();

        CompletableFuture<JsonResponse> heldBulk = CompletableFuture.supplyAsync(() -> node.client()
                .withHeader("x-elastic-client-meta", "es=8.19.0,js=20.1.0,t=8.9.6,hc=20.1.0,h=bp")
                .post("/daily/_bulk", "{\"index\":{}}\n{}\n"));
        // The other destination gives no reason to discard this line.
        RestChecker shipper = new RestChecker(
                node.client().withHeader("x-elastic-client-meta", "es=8.19.0,js=20.1.0,t=8.9.6,hc=20.1.0,h=bp"));
        String mixedBody =
                "{'index':{'_index':'daily'}}\n{'bulk':'%1$s'}\n{'index':{'_index':'healthy'}}\n{'bulk':'%1$s'}\n";
        List<String> statuses = shipper.exchangeRequest("POST /_bulk?timeout=2s " + mixedBody.formatted("timed"))
                .getJson()
                .findValuesAsText("status");
        assertThat(statuses).isSubsetOf("429", "503", "201").first().isIn("429", "503");
        CompletableFuture<JsonNode> heldMixedBulk = CompletableFuture.supplyAsync(
                () -> shipper.sendRequest("POST /_bulk " + mixedBody.formatted("held")), Thread::startVirtualThread);
        assertThatThrownBy(() -> heldBulk.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(heldMixedBulk).isNotDone();
        node.sendRequest("DELETE /filler-1,filler-2");
        node.sendRequest("DELETE /_data_stream/logs-healthy.otel-default");
        node.sendRequest("DELETE /_cluster/drain/node-1");

        assertThat(heldBulk.get().requireSuccess().findValuesAsText("status")).containsExactly("201");
        assertThat(heldMixedBulk.get().findValuesAsText("status")).containsExactly("201", "201");
        assertThat(node.countDocuments("daily")).isEqualTo(2);
        node.sendRequest("POST /healthy/_refresh");
        node.checkResponse("GET /healthy/_count?q=bulk:held", 200, "{'count':1}");
        node.sendRequest("DELETE /daily,healthy");
    }

    @Test
    void writeIsRetryableAtTheMetadataLimit() {
        String mappings = "{'mappings':{'_meta':{'padding':'" + "x".repeat(500_000) + "%d'}}}";
        node.sendRequest(
                "PUT /_index_template/wide {'index_patterns':['wide'],'template':" + mappings.formatted(0) + "}");
        int fillerCount = 0;
        while (node.client()
                .put(
                        "/_component_template/filler-" + fillerCount,
                        ("{'template':" + mappings.formatted(1) + "}").replace('\'', '"'))
                .isSuccessful()) {
            fillerCount++;
        }

        assertThat(node.sendRequest("GET /_cluster/health")
                        .path("capacity_warnings")
                        .toString())
                .contains("metadata_bytes=");
        node.checkError("POST /wide/_doc {}", 429, "would raise the cluster metadata");

        for (int number = 0; number < fillerCount; number++) {
            node.sendRequest("DELETE /_component_template/filler-" + number);
        }
        node.sendRequest("POST /wide/_doc {}");
        node.sendRequest("DELETE /wide");
    }
}
