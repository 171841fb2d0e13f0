package io.seqstore.tests.harness;

import static io.seqstore.tests.Polling.retryUntilSuccess;

import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Requires that a cluster which has had no fault retains nothing for its ended requests. See docs/testing.md. */
final class LeakCheck {
    /** Tracks every buffer, so that a leak does not depend on sampling, but records only its allocation. */
    static final List<String> JVM_OPTIONS = List.of(
            "-Dio.netty.leakDetection.level=simple",
            "-Dio.netty.leakDetection.samplingInterval=1",
            "-Dio.netty.leakDetection.targetRecords=0");

    /** A context owns its views, and a view pins files and blocks of the archive cache. */
    private static final List<String> GAUGE_NAMES = List.of(
            "seqstore_search_memory_bytes", "seqstore_search_open_contexts", "seqstore_search_waiting_requests");

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private LeakCheck() {}

    static void checkCluster(TestCluster cluster) throws IOException, InterruptedException {
        List<Process> collections = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            JsonClient client = cluster.getClient(node.name()).withTimeout(TIMEOUT);
            retryUntilSuccess(node.name() + " has released the resources of all searches", TIMEOUT, () -> {
                List<String> gauges = fetchNonzeroGauges(client);
                if (!gauges.isEmpty()) {
                    closeClientResources(cluster);
                    throw new IllegalStateException("leaked " + gauges);
                }
                return gauges;
            });
            collections.add(cluster.startDiagnosticCommand(node.name(), "GC.run"));
        }
        for (Process collection : collections) {
            collection.waitFor(TIMEOUT);
            collection.destroyForcibly();
        }
        for (LocalNode node : cluster.getNodes()) {
            // Netty reports a buffer that was collected unreleased when it allocates another.
            fetchNonzeroGauges(cluster.getClient(node.name()).withTimeout(TIMEOUT));
            String log = cluster.readLog(node.name());
            int reportOffset = log.indexOf("LEAK: ");
            if (reportOffset >= 0) {
                throw new AssertionError(node.name() + " leaked a buffer: "
                        + log.substring(reportOffset, Math.min(log.length(), reportOffset + 4000)));
            }
        }
    }

    /** A test may leave a task running, or a scroll or point in time open. */
    private static void closeClientResources(TestCluster cluster) {
        JsonClient client = cluster.getClient().withTimeout(TIMEOUT);
        client.post("/_tasks/_cancel");
        client.delete("/_search/scroll/_all");
        client.delete("/_pit/_all");
    }

    /** Returns none if the node gives no metrics, as when a test has left it at its limit of connections or memory. */
    private static List<String> fetchNonzeroGauges(JsonClient client) {
        JsonResponse response;
        try {
            response = client.get("/metrics");
        } catch (UncheckedIOException unreachable) {
            return List.of();
        }
        return response.text()
                .lines()
                .filter(line -> GAUGE_NAMES.contains(line.split(" ", 2)[0]) && !line.endsWith(" 0.0"))
                .toList();
    }
}
