package io.seqstore.tests.faults;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.rest.RestChecker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The usage of a data stream equals what its client has stored, whatever happens to the copies. */
class UsageIT {
    private static final String COVERAGE = "coverage_ratio";
    private static final String STREAM = "logs-billed-default";
    private static final String[] NODES = {"node-1", "node-2", "node-3"};

    private final AtomicLong documentCount = new AtomicLong();
    private final AtomicLong sourceBytes = new AtomicLong();

    @Test
    void isExactAcrossFailoverCompactionFileCopyAndRestart() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient first = cluster.getClient();
            first.put("/_data_stream/" + STREAM, null).requireSuccess();
            first.put("/" + STREAM + "/_settings", Map.of("history.retention_period", "0s"))
                    .requireSuccess();
            cluster.waitForGreen();
            String indexName = first.get("/_data_stream/" + STREAM)
                    .requireSuccess()
                    .at("/data_streams/0/indices/0/index_name")
                    .asText();
            String failedNode = cluster.findPrimaryNode(indexName, 0);
            JsonClient client = cluster.getClient(failedNode.equals("node-1") ? "node-2" : "node-1");

            AtomicBoolean isStopped = new AtomicBoolean();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        for (int number = 0; !isStopped.get(); number++) {
                            writeBulk(client, number);
                        }
                    },
                    Thread::startVirtualThread);
            Polling.waitUntil("documents are stored", () -> documentCount.get() > 2_000 || writer.isDone());
            String[] survivors =
                    Stream.of(NODES).filter(name -> !name.equals(failedNode)).toArray(String[]::new);
            double failedCoverage = sumGauge(cluster, COVERAGE, failedNode);
            cluster.killNodes(failedNode);
            long countAtFailure = documentCount.get();
            Polling.waitUntil("writes continue", () -> documentCount.get() > countAtFailure + 2_000 || writer.isDone());
            isStopped.set(true);
            writer.join();
            Polling.waitUntil("the survivors report each shard", () -> sumGauge(cluster, COVERAGE, survivors) == 1);
            // A sum with the last scrape of the failed node would count its shards twice.
            assertThat(failedCoverage).isPositive();
            cluster.startNodes(failedNode);
            cluster.waitForGreen();
            checkUsage(cluster, documentCount.get());

            client.post(
                            "/" + STREAM + "/_delete_by_query?refresh=true",
                            Map.of("query", Map.of("term", Map.of("kept", false))))
                    .requireSuccess();
            client.post("/" + STREAM + "/_forcemerge").requireSuccess();
            long liveCount = client.get("/" + STREAM + "/_count")
                    .requireSuccess()
                    .path("count")
                    .asLong();
            assertThat(liveCount).isLessThan(documentCount.get());
            JsonNode usage = readUsage(client);
            assertThat(usage.path("search_cpu_time_in_micros").asLong()).isPositive();
            assertThat(usage.path("stored_bytes").asLong()).isPositive();

            // Each copy is replaced, so none has seen the deleted documents.
            for (String nodeName : NODES) {
                cluster.stopNodes(nodeName);
                cluster.eraseDisk(nodeName);
                cluster.startNodes(nodeName);
                cluster.waitForGreen();
            }
            checkUsage(cluster, liveCount);

            cluster.getClient().post("/" + STREAM + "/_rollover").requireSuccess();
            long countAtRollover = documentCount.get();
            writeBulk(cluster.getClient(), 1);
            cluster.killNodes(NODES);
            cluster.startAllNodes();
            cluster.waitForGreen();
            checkUsage(cluster, liveCount + documentCount.get() - countAtRollover);
        }
    }

    @Test
    void plainSumCountsAShardOnceAcrossAFailover() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            new RestChecker(client)
                    .sendRequest(
                            "PUT /_index_template/billed {'index_patterns':['" + STREAM
                                    + "'],'priority':500,'data_stream':{},'template':{'settings':{'number_of_shards':1,'number_of_replicas':2}}}");
            client.put("/_data_stream/" + STREAM, null).requireSuccess();
            cluster.waitForGreen();
            writeBulk(client, 2);
            double expectedBytes = (double) sourceBytes.get();
            Polling.waitUntil(
                    "the metrics have the received bytes",
                    () -> sumGauge(cluster, "received_bytes", NODES) == expectedBytes);
            String primary = Stream.of(NODES)
                    .filter(name -> sumGauge(cluster, COVERAGE, name) == 1)
                    .findAny()
                    .orElseThrow();
            String[] others =
                    Stream.of(NODES).filter(name -> !name.equals(primary)).toArray(String[]::new);

            double earlierBytes = sumGauge(cluster, "received_bytes", primary);
            cluster.killNodes(primary);
            Polling.waitUntil(
                    "another node reports the shard",
                    () -> sumGauge(cluster, "received_bytes", others) == expectedBytes);
            double laterBytes = sumGauge(cluster, "received_bytes", others);

            expectFailure("open-22", () -> assertThat(earlierBytes + laterBytes).isEqualTo(expectedBytes));
        }
    }

    @Test
    void metricsFollowTheMembersOfAStream() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_data_stream/" + STREAM);
            writeBulk(cluster.getClient(), 2);
            String firstIndex = rest.sendRequest("POST /" + STREAM + "/_rollover")
                    .required("old_index")
                    .asText();
            rest.indexDocuments("added", List.of("{}"));
            cluster.waitForGreen();

            rest.sendRequest("""
                    POST /_data_stream/_modify {'actions':[{'remove_backing_index':{'data_stream':'%1$s','index':'%2$s'}},
                     {'add_backing_index':{'data_stream':'%1$s','index':'added'}}]}""".formatted(STREAM, firstIndex));

            Polling.waitUntil(
                    "the metrics have only the added index",
                    () -> sumGauge(cluster, "received_bytes", "node-1") == "{}".length());
            assertThat(sumGauge(cluster, "documents", "node-1")).isEqualTo(1);
            assertThat(sumGauge(cluster, COVERAGE, "node-1")).isEqualTo(1);
        }
    }

    /** Bulks are rows or columns by their size. The last item repeats an id, and so is refused. */
    private void writeBulk(JsonClient client, int number) {
        String idPrefix = "{\"create\":{\"_id\":\"" + documentCount.get() + "-";
        StringBuilder bulk = new StringBuilder();
        int itemCount = number % 2 == 0 ? 3 : 300;
        long bulkBytes = 0;
        for (int item = 0; item < itemCount; item++) {
            String source =
                    "{\"kept\":" + (item % 2 == 0) + ",\"message\":\"request " + number * item + " was served\"}";
            bulk.append(idPrefix).append(item).append("\"}}\n").append(source).append('\n');
            bulkBytes += source.length();
        }
        boolean hasConflict = number % 3 == 0;
        bulk.append(hasConflict ? idPrefix + "0\"}}\n{\"refused\":true}\n" : "");
        JsonNode response =
                client.post("/" + STREAM + "/_bulk", bulk.toString()).requireSuccess();
        assertThat(response.findValuesAsText("status").subList(0, itemCount)).containsOnly("201");
        documentCount.addAndGet(itemCount);
        sourceBytes.addAndGet(bulkBytes);
    }

    private void checkUsage(TestCluster cluster, long liveCount) {
        JsonClient client = cluster.getClient();
        Polling.waitUntil(
                "the last write is stable",
                () -> readUsage(client).path("received_documents").asLong() >= documentCount.get());
        for (JsonNode usage : List.of(
                readUsage(client),
                client.get("/" + STREAM + "/_stats/usage").requireSuccess().at("/_all/usage"))) {
            assertThat(usage.path("documents").asLong()).isEqualTo(liveCount);
            assertThat(usage.path("received_documents").asLong()).isEqualTo(documentCount.get());
            assertThat(usage.path("received_bytes").asLong()).isEqualTo(sourceBytes.get());
        }
        Polling.waitUntil(
                "the metrics have the received bytes",
                () -> sumGauge(cluster, "received_bytes", NODES) == (double) sourceBytes.get());
        Polling.waitUntil("the metrics cover each shard once", () -> sumGauge(cluster, COVERAGE, NODES) == 1);
    }

    private static double sumGauge(TestCluster cluster, String gaugeName, String... nodeNames) {
        String series = "seqstore_data_stream_" + gaugeName + "{data_stream=\"" + STREAM + "\"} ";
        return Stream.of(nodeNames)
                .flatMap(name -> cluster.getClient(name).get("/metrics").text().lines())
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    private static JsonNode readUsage(JsonClient client) {
        return client.get("/_data_stream/" + STREAM + "/_stats")
                .requireSuccess()
                .at("/data_streams/0/usage");
    }
}
