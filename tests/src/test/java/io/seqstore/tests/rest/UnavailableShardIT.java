package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnavailableShardIT {
    @Test
    void multiGetWaitsOnceForAShardWithoutCopies() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            new RestChecker(cluster.getClient())
                    .sendRequest("PUT /partial {'settings':{'number_of_shards':3,'number_of_replicas':0}}");
            cluster.waitForGreen();
            cluster.killNodes(cluster.findPrimaryNode("partial", 0));
            // Waiting 10 s for each window of 256 ids would take 200 s.
            JsonNode response = cluster.getClient()
                    .withTimeout(Duration.ofSeconds(60))
                    .post(
                            "/partial/_mget",
                            Map.of("ids", IntStream.range(0, 5_000).boxed().toList()))
                    .requireSuccess();
            assertThat(response.findValues("error")).isNotEmpty();
            assertThat(response.findValues("found"))
                    .isNotEmpty()
                    .hasSize(5_000 - response.findValues("error").size());
        }
    }
}
