package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node of each release merges the hits and buckets of the other into the answer that the previous release gave alone. */
@Tag("external")
class MixedReleaseAggregationIT {
    private static final String SEARCH = """
            {'size':300,'_source':false,'sort':[{'level':'desc'},'id'],'collapse':{'field':'name.keyword'},'aggs':{
             'pairs':{'composite':{'size':50,'sources':[{'level':{'terms':{'field':'level'}}},{'id':{'terms':{'field':'id'}}}]}},
             'levels':{'terms':{'field':'level'},'aggs':{'names':{'terms':{'field':'name.keyword','order':{'_key':'desc'}},
                                                                  'aggs':{'ids':{'stats':{'field':'id'}}}}}}}}""";

    @Test
    void mergesTheResultsOfBothReleases() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                .start()) {
            sendRequest(cluster, "node-1", "PUT", "/logs", "{'settings':{'number_of_shards':3,'number_of_replicas':0}}")
                    .requireSuccess();
            String bulk = IntStream.range(0, 9000)
                    .mapToObj(id -> "{'index':{'_id':'%d'}}\n{'id':%d,'level':%d,'name':'n%d','time':'2027-01-01'}\n"
                            .formatted(id, id, id % 2, id / 3))
                    .collect(Collectors.joining());
            sendRequest(cluster, "node-1", "POST", "/logs/_bulk?refresh=true", bulk)
                    .requireSuccess();
            JsonNode expected = runSearch(cluster, "node-1");
            String upgradedNode = cluster.findPrimaryNode("logs", 0);

            cluster.stopNodes(upgradedNode);
            cluster.setClassPath(upgradedNode, System.getProperty("java.class.path"));
            cluster.startNodes(upgradedNode);
            cluster.waitForGreen();

            assertThat(IntStream.range(0, 3).mapToObj(shard -> cluster.findPrimaryNode("logs", shard)))
                    .contains(upgradedNode)
                    .doesNotHaveDuplicates();
            for (String coordinator : List.of("node-1", "node-2", "node-3")) {
                JsonNode actual = runSearch(cluster, coordinator);
                assertThat(actual.required("hits")).as(coordinator).isEqualTo(expected.required("hits"));
                assertThat(actual.required("aggregations"))
                        .as(coordinator)
                        .isEqualTo(expected.required("aggregations"));
            }
            JsonResponse refusal = sendRequest(
                    cluster,
                    upgradedNode,
                    "POST",
                    "/logs/_search",
                    "{'aggs':{'times':{'auto_date_histogram':{'field':'time'}}}}");
            assertThat(refusal.status()).isEqualTo(400);
            assertThat(refusal.text()).contains("needs feature level 3");
            assertThat(sendRequest(cluster, upgradedNode, "POST", "/_query", "{'query':'FROM logs'}")
                            .text())
                    .contains("ES|QL needs feature level 3");
        }
    }

    private static JsonNode runSearch(TestCluster cluster, String coordinator) {
        return Polling.retryUntilSuccess(
                "a search through " + coordinator,
                () -> sendRequest(cluster, coordinator, "POST", "/logs/_search", SEARCH)
                        .requireSuccess());
    }

    private static JsonResponse sendRequest(
            TestCluster cluster, String nodeName, String method, String path, String body) {
        return cluster.getClient(nodeName).send(method, path, body.replace('\'', '"'));
    }
}
