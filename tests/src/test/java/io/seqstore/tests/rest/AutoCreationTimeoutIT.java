package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AutoCreationTimeoutIT {
    @Test
    void writeThatCannotCreateItsIndexEndsWithItsTimeout() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("http.max_in_flight_bytes", "10mb")
                .start()) {
            // These load the classes of a creation and of an error, which the first write without a quorum must not
            // wait for.
            cluster.getClient("node-1").put("/created/_doc/1", Map.of()).requireSuccess();
            assertThat(cluster.getClient("node-1")
                            .put("/INVALID/_doc/1?timeout=100ms", Map.of())
                            .status())
                    .isEqualTo(400);

            cluster.killNodes("node-2", "node-3");
            Polling.waitUntil(
                    "the quorum is lost",
                    () -> cluster.getClient("node-1").get("/_health/ready").status() == 503);

            long startNanos = System.nanoTime();
            int status = cluster.getClient("node-1")
                    .put("/absent/_doc/1?timeout=100ms", Map.of())
                    .status();
            Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);

            assertThat(status).isEqualTo(503);
            assertThat(duration).isLessThan(Duration.ofSeconds(2));

            // Each of over 30 slices would wait 1 s.
            startNanos = System.nanoTime();
            var response = cluster.getClient("node-1")
                    .withTimeout(Duration.ofMinutes(2))
                    .post("/absent/_bulk?timeout=100ms", "{\"index\":{}}\n{}\n".repeat(200_000));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(25));
            assertThat(response.text()).contains("timed out, not applied");
        }
    }
}
