package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reports whose size grows with the cluster, requested by many clients of a node with a small heap. */
class ReportMemoryIT {
    private static final int CLIENT_COUNT = 16;

    @Test
    void concurrentReportsAreServedOrRefusedWithinTheHeap() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").start()) {
            RestChecker checker = new RestChecker(cluster.getClient());
            String prefix = "long-name-".repeat(24);
            // Fifteen replicas of each shard stay unassigned, which gives many rows for few files.
            for (int number = 0; number < 100; number++) {
                checker.sendRequest(
                        "PUT /i" + number
                                + "?wait_for_active_shards=0 {'settings':{'number_of_shards':4,'number_of_replicas':15,'min_in_sync_copies':1}}");
            }
            for (int first = 0; first < 2500; first += 500) {
                checker.sendRequest(IntStream.range(first, first + 500)
                        .mapToObj(number -> "'" + prefix + number + "'")
                        .collect(Collectors.joining(
                                ",", "POST /_aliases {'actions':[{'add':{'index':'*','aliases':[", "]}}]}")));
            }
            String properties = IntStream.range(0, 900)
                    .mapToObj(number -> "'field" + number + "':{'type':'keyword'}")
                    .collect(Collectors.joining(","));
            for (int number = 0; number < 60; number++) {
                checker.sendRequest("PUT /_component_template/t" + number + " {'template':{'mappings':{'properties':{"
                        + properties + "}}}}");
            }

            // These list 250,000 pairs of an index and an alias, which need more than the budget of this heap.
            for (String path :
                    List.of("/_cat/aliases", "/_cat/aliases?format=json", "/_alias", "/i*", "/_resolve/index/*")) {
                assertThat(requestConcurrently(checker, path)).as(path).containsOnly(429);
            }
            for (String path : List.of(
                    "/_cat/aliases/*-77",
                    "/i7/_alias",
                    "/_cat/shards?h=*&format=json",
                    "/_cat/recovery",
                    "/_stats?level=shards",
                    "/_cluster/health?level=shards",
                    "/_component_template",
                    "/_settings?include_defaults")) {
                assertThat(requestConcurrently(checker, path)).as(path).isSubsetOf(200, 429);
                Polling.waitUntil(
                        path + " is served", () -> checker.client().get(path).isSuccessful());
            }
            assertThat(cluster.readLog("node-1")).doesNotContain("OutOfMemoryError");
        }
    }

    private static List<Integer> requestConcurrently(RestChecker checker, String path) {
        return IntStream.range(0, CLIENT_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        CLIENT_COUNT, _ -> checker.client().get(path).status()))
                .toList();
    }

    @Test
    void chargesTheResponseOfMetrics() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("http.max_in_flight_read_bytes", "2kb")
                .start()) {
            RestChecker checker = new RestChecker(cluster.getClient());
            checker.checkError("GET /metrics", 429, "too large");
        }
    }
}
