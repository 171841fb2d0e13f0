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
        try (TestCluster cluster = TestCluster.start(3)) {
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
        }
    }
}
