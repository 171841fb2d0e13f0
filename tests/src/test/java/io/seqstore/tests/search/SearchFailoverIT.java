package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Searches while copies are paused or lost. */
class SearchFailoverIT {
    @Test
    void failsNoSearchDuringRollingRestart() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            SampleLogs.createIndex(cluster, "logs", "{\"number_of_shards\":6}", 0, 600);
            JsonClient client = cluster.getClient("node-1");
            AtomicBoolean restarted = new AtomicBoolean();
            CompletableFuture<Void> searches = CompletableFuture.runAsync(
                    () -> {
                        while (!restarted.get()) {
                            assertThat(client.get("/logs/_search?sort=number&size=100")
                                            .requireSuccess()
                                            .at("/hits/hits/99/_id")
                                            .asText())
                                    .isEqualTo("99");
                        }
                    },
                    Thread::startVirtualThread);
            for (String nodeName : List.of("node-2", "node-3")) {
                cluster.stopNodes(nodeName);
                cluster.startNodes(nodeName);
                cluster.waitForGreen();
            }
            restarted.set(true);
            searches.join();
        }
    }

    @Test
    void answersCorrectlyOrNotAtAll() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            SampleLogs.createIndex(
                    cluster, "replicated", "{\"number_of_shards\":3,\"refresh_interval\":\"-1\"}", 0, 300);
            SampleLogs.createIndex(cluster, "single", "{\"number_of_shards\":3,\"number_of_replicas\":0}", 0, 300);
            String failedNode = cluster.findPrimaryNode("single", 0);
            JsonClient survivor = cluster.getClient(failedNode.equals("node-1") ? "node-2" : "node-1");
            JsonClient victimClient = cluster.getClient(failedNode);
            String pinnedCount = "/replicated/_count?preference=_only_nodes:" + failedNode;
            assertThat(SampleLogs.countDocuments(victimClient, pinnedCount)).isEqualTo(300);

            // The paused copies miss a write and its refresh.
            cluster.pauseNode(failedNode);
            assertThat(Polling.retryUntilSuccess(
                            "other copies answer", () -> SampleLogs.countDocuments(survivor, "/replicated/_count")))
                    .isEqualTo(300);
            survivor.put("/replicated/_doc/late?refresh=true", "{}").requireSuccess();
            assertThat(SampleLogs.countDocuments(survivor, "/replicated/_count"))
                    .isEqualTo(301);
            cluster.resumeNode(failedNode);
            assertThat(Polling.retryUntilSuccess(
                            "the resumed copies answer", () -> SampleLogs.countDocuments(victimClient, pinnedCount)))
                    .isEqualTo(301);

            cluster.waitForGreen();
            cluster.killNodes(failedNode);
            assertThat(survivor.get("/replicated/_search?size=400")
                            .requireSuccess()
                            .at("/hits/hits"))
                    .hasSize(301);
            assertThat(survivor.get(pinnedCount).status()).isEqualTo(503);
            assertThat(survivor.get("/single/_search").status()).isEqualTo(503);
            assertThat(survivor.post(
                                    "/single,replicated/_search?allow_partial_search_results=true",
                                    "{\"sort\":\"_seq_no\",\"search_after\":[\"none\"]}")
                            .status())
                    .isEqualTo(400);
            JsonNode partial = survivor.get("/single,replicated/_search?allow_partial_search_results=true")
                    .requireSuccess();
            assertThat(partial.at("/_shards/failures").findValuesAsText("index"))
                    .isNotEmpty()
                    .containsOnly("single");
            assertThat(partial.at("/hits/total/value").asInt()).isBetween(301, 600);
        }
    }
}
