package io.seqstore.tests.monitoring;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Health, readiness, metrics and alerts never show a broken cluster as healthy. */
class HealthReportingIT {
    private static final String INDEX = "{\"settings\": {\"number_of_shards\": 4}}";
    private static final List<String> LISTINGS = List.of(
            "/_cat/indices",
            "/_cat/shards/logs",
            "/_cat/recovery",
            "/_cat/nodes",
            "/_cat/allocation",
            "/_cat/aliases",
            "/_cat/templates",
            "/_nodes",
            "/_nodes/stats",
            "/_alias",
            "/_data_stream",
            "/_index_template",
            "/_ilm/policy",
            "/_resolve/index/*",
            "/logs/_settings",
            "/logs/_ilm/explain");

    @Test
    void showsNothingAsGreenWithoutAQuorum() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(3).withDedicatedControllers().start()) {
            JsonClient client = cluster.getClient();
            client.put("/_index_template/stream", Map.of("index_patterns", List.of("stream"), "data_stream", Map.of()))
                    .requireSuccess();
            client.put("/_data_stream/stream", null).requireSuccess();
            client.put("/logs", INDEX).requireSuccess();
            cluster.waitForGreen();
            assertThat(client.get("/_health/ready").status()).isEqualTo(200);
            assertThat(client.get("/metrics").text())
                    .contains("seqstore_controller_quorum 1.0", "seqstore_cluster_shards{status=\"green\"} 5.0");

            cluster.killNodes("controller-1", "controller-2");

            assertThat(client.get("/_health/ready").status()).isEqualTo(503);
            assertThat(client.get("/metrics").text())
                    .contains(
                            "seqstore_controller_quorum 0.0",
                            "seqstore_cluster_shards{status=\"green\"} 0.0",
                            "seqstore_cluster_shards{status=\"unknown\"} 5.0");
            assertThat(client.get("/_cat/health?h=status").text()).isEqualToIgnoringWhitespace("red");
            assertThat(client.get("/_cat/indices/logs?h=health&local=true").text())
                    .isEqualToIgnoringWhitespace("red");
            assertThat(client.get("/_data_stream?local=true").requireSuccess().findValuesAsText("status"))
                    .containsExactly("RED");
            assertThat(client.get("/_cluster/health?local=true&level=shards")
                            .requireSuccess()
                            .findValuesAsText("status"))
                    .containsOnly("red");
            assertThat(client.get("/_cluster/health?local=true&wait_for_status=green&timeout=1s")
                            .status())
                    .isEqualTo(408);
            assertThat(fetchAll(client, LISTINGS.stream()))
                    .allSatisfy(response -> assertThat(response.status() + " " + response.text())
                            .startsWith("503")
                            .contains("local=true"));
            assertThat(fetchAll(client, LISTINGS.stream().map(path -> path + "?local=true")))
                    .allMatch(JsonResponse::isSuccessful);
            client.get("/_nodes/_local/stats").requireSuccess();
            assertThat(client.get("/_cluster/overview").text()).contains("nodes [controller-1, controller-2]");
            assertThat(runSeqstore(
                                    "verify",
                                    "--local",
                                    "--url=" + cluster.getNode("node-1").getHttpUrl())
                            .requireStatus(0))
                    .contains("5 shards compared");
            client.post("/logs/_doc", "{}").requireSuccess();

            cluster.startAllNodes();
            waitUntil("the node is ready", () -> client.get("/_health/ready").status() == 200);
        }
    }

    private static List<JsonResponse> fetchAll(JsonClient client, Stream<String> paths) {
        return paths.gather(Gatherers.mapConcurrent(LISTINGS.size(), client::get))
                .toList();
    }

    @Test
    void countsRefusedItemsAsFailures() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            client.post("/logs/_bulk", "{\"index\": {}}\n{\"valid\": 1}\n{\"index\": {}}\n{\"invalid\"\n")
                    .requireSuccess();
            assertThat(client.post("/logs/_doc", "{").status()).isEqualTo(400);

            assertThat(client.get("/metrics").text())
                    .contains("seqstore_ingest_documents_total 1.0", "seqstore_ingest_failures_total 2.0");
        }
    }

    @Test
    @Tag("external")
    void shippedRulesAlertOnAnAbsentNodeAndOnALostQuorum(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs", INDEX).requireSuccess();
            cluster.waitForGreen();
            AlertRules.verifyAlerts(directory, client, List.of());

            cluster.killNodes("node-3");
            waitUntil("node-3 is absent", () -> client.get("/metrics").text().contains("{node=\"node-3\"} 1.0"));
            // The rules see one scrape for ten minutes, so the promotions must have finished.
            waitUntil(
                    "every shard has a reconciled primary",
                    () -> client.post("/logs/_refresh").isSuccessful()
                            && client.get("/logs/_count").isSuccessful());
            AlertRules.verifyAlerts(directory, client, List.of("SeqstoreNodeAbsent warning"));
            waitUntil(
                    "no checkpoint lags",
                    () -> client.get("/metrics").text().contains("seqstore_checkpoint_lag_operations 0.0"));

            cluster.killNodes("node-2");
            AlertRules.verifyAlerts(
                    directory, client, List.of("SeqstoreNodeAbsent warning", "SeqstoreNoQuorum critical"));
        }
    }
}
