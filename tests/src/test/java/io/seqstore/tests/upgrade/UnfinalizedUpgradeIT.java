package io.seqstore.tests.upgrade;

import static io.seqstore.tests.harness.ReleaseBuild.PREVIOUS_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Searches and writes between the start of a rolling upgrade and its finalization or rollback. */
@Tag("external")
class UnfinalizedUpgradeIT {
    private static final String PREVIOUS_BUILD = ReleaseBuild.getClassPath(PREVIOUS_VERSION);
    private static final String NEWEST_FIRST = "'size':3,'sort':{'@timestamp':'desc'}";

    @Test
    void mergesDynamicFieldsOfBothReleases() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(2).withClassPath(PREVIOUS_BUILD).start()) {
            RestChecker previous = new RestChecker(cluster.getClient("node-1"));
            RestChecker upgraded = new RestChecker(cluster.getClient("node-2"));
            List<String> sources = IntStream.range(0, 200)
                    .mapToObj(number ->
                            "{'@timestamp':" + (1_799_366_400 + number) + ",'version':0." + (1 + number % 3) + "}")
                    .toList();
            previous.sendRequest("PUT /sharded {'settings':{'number_of_shards':2,'number_of_replicas':0}}");
            previous.sendRequest("PUT /replicated {'settings':{'number_of_replicas':1}}");
            cluster.waitForGreen();
            previous.indexDocuments("sharded", sources);
            previous.indexDocuments("replicated", sources);
            Runnable checkOrder = () -> assertThat(
                            upgraded.sendRequest("POST /sharded/_search {'size':200,'sort':{'@timestamp':'asc'}}")
                                    .findValuesAsText("_id"))
                    .isEqualTo(
                            IntStream.range(0, 200).mapToObj(Integer::toString).toList());
            Runnable checkCardinality = () -> upgraded.checkResponse(
                    "POST /sharded/_search {'size':0,'aggs':{'distinct':{'cardinality':{'field':'version'}}}}",
                    200,
                    "{'aggregations':{'distinct':{'value':3}}}");
            Runnable checkPaging = () -> {
                JsonNode sortValues = previous.sendRequest(
                                "POST /replicated/_search?preference=_local {" + NEWEST_FIRST + "}")
                        .requiredAt("/hits/hits/2/sort");
                upgraded.checkResponse(
                        "POST /replicated/_search?preference=_local {" + NEWEST_FIRST + ",'search_after':" + sortValues
                                + "}",
                        200,
                        "{'hits':{'hits':[{'_id':'196'},{'_id':'195'},{'_id':'194'}]}}");
            };
            List.of(checkOrder, checkCardinality, checkPaging).forEach(Runnable::run);

            restartNode(cluster, "node-2", ReleaseBuild.CURRENT_CLASS_PATH);
            Polling.retryUntilSuccess(
                    "both indices are searchable", () -> upgraded.countDocuments("sharded,replicated"));
            assertThat(cluster.findPrimaryNode("sharded", 0)).isNotEqualTo(cluster.findPrimaryNode("sharded", 1));
            List.of(checkOrder, checkCardinality, checkPaging).forEach(Runnable::run);
        }
    }

    @Test
    void writesUnderAStoredRateLimitAndRollsAnAliasFilterBack() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(1).withClassPath(PREVIOUS_BUILD).start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(
                    "PUT /_index_template/limited {'index_patterns':['limited-*'],'template':{'settings':{'index.write.rate_limit':'10mb'}}}");
            rest.checkStatus("POST /limited-1/_doc {}", 201);

            restartNode(cluster, "node-1", ReleaseBuild.CURRENT_CLASS_PATH);
            rest.checkStatus("POST /logs/_doc?refresh=true {'status':500}", 201);
            rest.checkStatus("POST /limited-2/_doc {}", 201);
            rest.sendRequest("PUT /limited-1/_settings {'number_of_replicas':0}");
            rest.sendRequest("PUT /logs/_alias/unnamed {'filter':{'term':{'status':{'value':500}}}}");
            for (String filter : List.of(
                    "{'filter':{'term':{'status':{'value':500,'_name':'errors'}}}}",
                    "{'filter':{'bool':{'must_not':{'has_value':{'field':'status'}}}}}")) {
                for (String request : List.of(
                        "PUT /logs/_alias/new " + filter,
                        "PUT /created {'aliases':{'new':" + filter + "}}",
                        "PUT /_template/new {'index_patterns':['new-*'],'aliases':{'new':" + filter + "}}",
                        "PUT /_component_template/new {'template':{'aliases':{'new':" + filter + "}}}")) {
                    rest.checkError(request, 400, "needs feature level 3");
                }
            }

            restartNode(cluster, "node-1", PREVIOUS_BUILD);
            assertThat(rest.countDocuments("unnamed")).isEqualTo(1);

            restartNode(cluster, "node-1", ReleaseBuild.getClassPath("0.4.0"));
            rest.sendRequest(
                    "PUT /_index_template/stored {'index_patterns':['stored-*'],'template':{'aliases':{'named':{'filter':{'match_all':{'_name':'all'}}}}}}");
            restartNode(cluster, "node-1", ReleaseBuild.CURRENT_CLASS_PATH);
            rest.checkStatus("POST /stored-1/_doc {}", 201);
            rest.sendRequest("DELETE /_index_template/stored");
            rest.sendRequest("PUT /logs/_alias/named");
        }
    }

    private static void restartNode(TestCluster cluster, String nodeName, String classPath) throws Exception {
        cluster.stopNodes(nodeName);
        cluster.setClassPath(nodeName, classPath);
        cluster.startNodes(nodeName);
        cluster.waitForGreen();
    }
}
