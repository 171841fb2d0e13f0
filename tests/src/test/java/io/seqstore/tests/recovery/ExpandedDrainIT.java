package io.seqstore.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpandedDrainIT {
    @Test
    void copyThatTheNextLifecycleCheckDropsNeedsNoTarget() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).withHeap("256m").start()) {
            JsonClient client = cluster.getClient();
            client.put("/expanded", Map.of("settings", Map.of("auto_expand_replicas", "0-all")))
                    .requireSuccess();
            cluster.waitForGreen();

            assertThat(client.put("/_cluster/drain/node-3", null)
                            .requireSuccess()
                            .required("copies_without_target")
                            .asInt())
                    .isZero();
        }
    }
}
