package io.seqstore.tests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One tenant cannot take all 5,000 shard copies of a cluster of one node. */
class TenantShardsIT {
    private static final String CREATION =
            "PUT /first-%s?wait_for_active_shards=0 {'settings':{'number_of_shards':%d}}";

    @Test
    void leavesShardsForOthers(@TempDir Path directory) throws Exception {
        try (SecuredNode node = SecuredNode.start(TestCluster.builder(1).withHeap("1g"), directory)) {
            RestChecker first = node.createTenant("first", "first-*", "'create_index'");
            RestChecker second = node.createTenant("second", "logs-second-*", "'write'");
            second.checkStatus("POST /logs-second-eu/_doc {}", 201);
            first.checkStatus(CREATION.formatted("all", 4_999), 400);
            second.checkStatus("POST /logs-second-us/_doc {}", 201);

            // The drained node opens none of the following shards.
            node.admin().sendRequest("PUT /_cluster/drain/node-1");
            assertThat(IntStream.range(0, 10)
                            .boxed()
                            .gather(Gatherers.mapConcurrent(
                                    10,
                                    number -> first.exchangeRequest(CREATION.formatted(number, 499))
                                            .status())))
                    .containsOnly(200, 400)
                    .containsOnlyOnce(400);
            RestChecker key = node.connectApiKey(
                    first.sendRequest(
                            "POST /_security/api_key {'name':'narrow','role_descriptors':{'role':{'indices':[{'names':['first-key'],'privileges':['create_index']}]}}}"));
            key.checkStatus(CREATION.formatted("key", 400), 400);
            node.admin().checkStatus(CREATION.formatted("admin", 507), 200);
        }
    }
}
