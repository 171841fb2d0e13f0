package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainIT {
    @Test
    void reportsATargetForTheCopiesOfAStoppedNode() throws Exception {
        try (TestCluster cluster = TestCluster.builder(4).withHeap("256m").start()) {
            RestChecker checker = new RestChecker(cluster.getClient("node-1"));
            checker.sendRequest("PUT /logs {'settings':{'number_of_shards':16,'number_of_replicas':2}}");
            cluster.waitForGreen();
            cluster.stopNodes("node-4");

            List<JsonNode> states = new ArrayList<>(List.of(checker.sendRequest("PUT /_cluster/drain/node-4")));
            Polling.waitUntil("the drain is complete", () -> {
                states.add(checker.sendRequest("GET /_cluster/drain/node-4"));
                return states.getLast().path("remaining_copies").asInt() == 0;
            });

            assertThat(states)
                    .extracting(state -> state.required("copies_without_target").asInt())
                    .containsOnly(0);
        }
    }
}
