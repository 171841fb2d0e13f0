package io.seqstore.tests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.ProxyNetwork;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is cut off from a primary reports the current usage, or status 503. */
class IsolatedNodeUsageIT {
    @Test
    void reportsNoStaleUsageOnACutOffNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                        .withSetting("network.publish_host", "{node}" + ProxyNetwork.HOST_SUFFIX)
                        .withJvmOption("-Djdk.net.hosts.file=" + directory.resolve("{node}.hosts"))
                        .create();
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            cluster.startAllNodes();
            cluster.getClient()
                    .put("/lines", Map.of("settings", Map.of("number_of_replicas", 2)))
                    .requireSuccess();
            cluster.waitForGreen();
            String primary = cluster.findPrimaryNode("lines", 0);
            String replica = primary.equals("node-3") ? "node-2" : "node-3";
            RestChecker connected = new RestChecker(cluster.getClient(primary));
            RestChecker isolated = new RestChecker(cluster.getClient(replica));
            connected.indexDocuments("lines", Collections.nCopies(10, "{}"));
            Polling.waitUntil(
                    replica + " reports 10 documents",
                    () -> readUsage(isolated.exchangeRequest("GET /lines/_stats")) == 10);
            network.refuseConnections(replica);
            Polling.retryUntilSuccess(
                    "a write without " + replica, () -> connected.sendRequest("PUT /lines/_doc/new {}"));
            JsonResponse response = isolated.exchangeRequest("GET /lines/_stats");
            assertThat(readUsage(response)).isIn(11L, -1L);
            assertThat(readUsage(connected.exchangeRequest("GET /lines/_stats")))
                    .isEqualTo(11);
        }
    }

    private static long readUsage(JsonResponse response) {
        return response.status() == 503
                ? -1
                : response.requireSuccess().requiredAt("/_all/usage/documents").asLong();
    }
}
