package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The previous release has another search index format.  No copy may read the other format. */
@Tag("external")
class SearchUpgradeIT {
    private static final String CURRENT_BUILD = System.getProperty("java.class.path");
    private static final List<String> NODES = List.of("node-1", "node-2", "node-3");

    /** Enough for a primary to assign parts to its replicas. */
    private static final int BULK_SIZE = 20_000;

    /** The path "note" is past the field limit, and "code" has a variant. The formats encode both differently. */
    private static final String DOCUMENT = "{'index':{}}\n{'size':2,'code':[1,'none'],'note':'disk full'}\n";

    private static final String SEARCH = """
            {'size':3,'sort':'size','track_total_hits':true,'highlight':{'fields':{'note':{}}},
             'query':{'bool':{'filter':[{'exists':{'field':'note'}},{'match_phrase':{'note':'disk full'}},
                                        {'term':{'code.keyword':'none'}},{'match':{'code':'none'}}]}},
             'aggs':{'codes':{'terms':{'field':'code'},'aggs':{'sum':{'sum':{'field':'size'}}}}}}""";

    private static final String TRUNCATED_VALUE_SEARCH = "{'query':{'term':{'code':500}}}";

    private final Set<String> upgradedNodes = new HashSet<>();
    private TestCluster cluster;
    private int documentCount;

    @Test
    void answersFromEveryCopyDuringAnUpgradeAndARollback() throws Exception {
        String previousBuild = getPreviousBuild();
        try (TestCluster started = TestCluster.builder(NODES.size())
                .withSetting("indexing.memory_limit", "32mb")
                .withClassPath(previousBuild)
                .start()) {
            cluster = started;
            sendRequest("node-1", "PUT", "/logs", """
                    {'settings':{'number_of_shards':2,'number_of_replicas':2,'index.mapping.total_fields.limit':2}}""").requireSuccess();
            cluster.waitForGreen();
            writeAndVerify();
            // Release 0.3.0 indexes this value as the integer 500.
            sendRequest("node-1", "PUT", "/logs/_doc/fraction?refresh=true", "{'code':500.5}")
                    .requireSuccess();
            assertThat(searchCopy("node-1", "node-1", TRUNCATED_VALUE_SEARCH).at("/hits/hits"))
                    .hasSize(1);

            for (String build : List.of(CURRENT_BUILD, previousBuild, CURRENT_BUILD)) {
                for (String nodeName : NODES) {
                    restartNode(nodeName, build, nodeName.equals("node-2") && upgradedNodes.contains("node-1"));
                    writeAndVerify();
                }
            }
            cluster.getClient().put("/_cluster/feature_level/3", null).requireSuccess();
            restartNode("node-1", CURRENT_BUILD, false);
            writeAndVerify();

            for (String nodeName : NODES) {
                assertThat(cluster.readLog(nodeName)).doesNotContain("is corrupt", "failed and will be");
            }
        }
    }

    @Test
    void scrollSurvivesARelocationInAMixedCluster() throws Exception {
        try (TestCluster started = TestCluster.builder(NODES.size())
                .withClassPath(getPreviousBuild())
                .start()) {
            cluster = started;
            sendRequest("node-1", "PUT", "/logs", "{}").requireSuccess();
            restartNode("node-1", CURRENT_BUILD, false);
            restartNode("node-2", CURRENT_BUILD, false);
            sendRequest("node-1", "PUT", "/moved", "{'settings':{'number_of_shards':1,'number_of_replicas':0}}")
                    .requireSuccess();
            sendRequest("node-1", "POST", "/moved/_bulk?refresh=true", DOCUMENT.repeat(2))
                    .requireSuccess();
            moveOnlyCopy("node-1");
            JsonNode firstPage = sendRequest("node-1", "POST", "/moved/_search?scroll=10m", "{'size':1}")
                    .requireSuccess();

            int copyCount = cluster.listCopyDirectories("node-1").size();
            moveOnlyCopy("node-2");
            Polling.waitUntil(
                    "the source has closed its copy",
                    () -> cluster.listCopyDirectories("node-1").size() < copyCount);
            JsonResponse page = cluster.getClient("node-1")
                    .post("/_search/scroll", Map.of("scroll_id", firstPage.required("_scroll_id")));

            assertThat(page.text()).contains("disk full");
            verifyRequestsOfBothReleases();
        }
    }

    /** Nodes 1 and 2 are upgraded. Each pair of coordinator and copy runs both phases, in a scroll and in a point in time. */
    private void verifyRequestsOfBothReleases() {
        sendRequest("node-1", "POST", "/logs/_bulk?refresh=true", DOCUMENT.repeat(9))
                .requireSuccess();
        for (String coordinator : NODES) {
            for (String copyNode : NODES) {
                String preference = "preference=_only_nodes:" + copyNode;
                String id = sendRequest(coordinator, "POST", "/logs/_pit?keep_alive=1m&" + preference, "{}")
                        .requireSuccess()
                        .required("id")
                        .asText();
                // A search with "from" renders no hits in its query phase.
                assertThat(sendRequest(coordinator, "POST", "/_search", "{'from':1,'pit':{'id':'%s'}}".formatted(id))
                                .requireSuccess()
                                .findValues("_source"))
                        .hasSize(8);
                assertThat(sendRequest(coordinator, "POST", "/logs/_search?scroll=1m&" + preference, "{}")
                                .requireSuccess()
                                .findValues("_source"))
                        .hasSize(9);
            }
            JsonResponse sliced =
                    sendRequest(coordinator, "POST", "/logs/_search?scroll=1m", "{'slice':{'id':0,'max':2}}");
            assertThat(sliced.status()).isEqualTo(400);
            assertThat(sliced.text()).contains("[slice]");
            assertThat(cluster.getClient(coordinator).get("/_tasks").status()).isEqualTo(400);
        }
        assertThat(cluster.getClient("node-1")
                        .get("/logs/_stats")
                        .requireSuccess()
                        .at("/_all/total/indexing/index_total")
                        .asLong())
                .isEqualTo(-1);
    }

    @Test
    void reindexesTheValuesOfRelease020UnderTheTypesThatItChose() throws Exception {
        try (TestCluster started = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.2.0"))
                .start()) {
            cluster = started;
            sendRequest("node-1", "PUT", "/logs/_doc/1?refresh=true", "{'id':10000000000000000000,'code':1}")
                    .requireSuccess();
            // Release 0.2.0 indexes this string as the number 500.
            sendRequest("node-1", "PUT", "/logs/_doc/2?refresh=true", "{'code':'500d'}")
                    .requireSuccess();

            restartNode("node-1", CURRENT_BUILD, false);

            assertThat(searchCopy("node-1", "node-1", "{'query':{'term':{'code':500}}}")
                            .at("/hits/hits"))
                    .isEmpty();
            // The mapping shows the float, but the integers stay exact.
            assertThat(cluster.getClient()
                            .get("/logs/_mapping")
                            .requireSuccess()
                            .at("/logs/mappings/properties/id/type")
                            .asText())
                    .isEqualTo("float");
            assertThat(searchCopy("node-1", "node-1", "{'query':{'term':{'id':10000000000000000001}}}")
                            .at("/hits/hits"))
                    .isEmpty();
            assertThat(searchCopy("node-1", "node-1", "{'query':{'term':{'id':10000000000000000000}}}")
                            .at("/hits/hits")
                            .findValuesAsText("_id"))
                    .containsExactly("1");
        }
    }

    @Test
    void recoversTheFractionsAndTimestampsThatThePreviousReleaseMisread() throws Exception {
        try (TestCluster started =
                TestCluster.builder(1).withClassPath(getPreviousBuild()).start()) {
            cluster = started;
            for (String source : List.of(
                    "{'@timestamp':'2027-01-05 10:00:00','seconds':0,'size':0.5}",
                    "{'@timestamp':1799143201,'seconds':0.9,'size':16777217}",
                    "{'@timestamp':'soon'}")) {
                sendRequest("node-1", "POST", "/logs/_doc?refresh=true", source).requireSuccess();
            }

            restartNode("node-1", CURRENT_BUILD, false);

            JsonNode response = searchCopy("node-1", "node-1", """
                    {'query':{'range':{'@timestamp':{'gte':'2027-01-05','lt':'2027-01-06'}}},'sort':'@timestamp',
                     'fields':['@timestamp*','seconds','size'],
                     'aggs':{'seconds':{'sum':{'field':'seconds'}},'size':{'sum':{'field':'size'}}}}""");
            assertThat(response.required("aggregations").findValuesAsText("value"))
                    .map(Double::valueOf)
                    .containsExactly(0.9, 16777217.5);
            assertThat(response.at("/hits/hits/1/fields")).isEqualTo(Json.MAPPER.readTree("""
                    {"@timestamp":["2027-01-05T10:00:01.000Z"],"@timestamp.keyword":["1799143201"],
                     "seconds":[0.9],"size":[1.6777217E7]}"""));
            JsonNode count = sendRequest(
                            "node-1", "POST", "/logs/_count", "{'query':{'range':{'@timestamp':{'gte':'2027'}}}}")
                    .requireSuccess();
            assertThat(List.of(response, count))
                    .allMatch(json -> json.at("/warnings/0").asText().contains("[@timestamp]"));
            assertThat(cluster.getClient()
                            .get("/logs/_field_caps?fields=@timestamp")
                            .requireSuccess()
                            .at("/fields/@timestamp")
                            .findValuesAsText("type"))
                    .containsExactly("date");
        }
    }

    private static String getPreviousBuild() {
        return ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
    }

    private void moveOnlyCopy(String target) {
        String source = cluster.findPrimaryNode("moved", 0);
        if (!source.equals(target)) {
            sendRequest(
                            "node-1",
                            "POST",
                            "/_cluster/reroute",
                            "{'commands':[{'move':{'index':'moved','shard':0,'from_node':'%s','to_node':'%s'}}]}"
                                    .formatted(source, target))
                    .requireSuccess();
            Polling.waitUntil(
                    "the copy has moved",
                    () -> !cluster.getClient(source)
                            .get("/_cat/shards/moved?format=json")
                            .requireSuccess()
                            .toString()
                            .contains(source));
        }
    }

    private void restartNode(String nodeName, String build, boolean erasesDisk) throws Exception {
        cluster.getClient().post("/logs/_flush").requireSuccess();
        cluster.stopNodes(nodeName);
        if (erasesDisk) {
            cluster.eraseDisk(nodeName);
        }
        cluster.setClassPath(nodeName, build);
        cluster.startNodes(nodeName);
        cluster.waitForGreen();
        if (build.equals(CURRENT_BUILD)) {
            upgradedNodes.add(nodeName);
        } else {
            upgradedNodes.remove(nodeName);
        }
    }

    private void writeAndVerify() {
        JsonNode bulk = sendRequest("node-1", "POST", "/logs/_bulk?refresh=true", DOCUMENT.repeat(BULK_SIZE))
                .requireSuccess();
        assertThat(bulk.required("errors").asBoolean()).isFalse();
        documentCount += BULK_SIZE;

        for (String copyNode : NODES) {
            for (String coordinator : NODES) {
                JsonNode response = searchCopy(coordinator, copyNode, SEARCH);
                String description =
                        "copy on %s through %s, upgraded %s".formatted(copyNode, coordinator, upgradedNodes);
                assertThat(response.at("/hits/total/value").asInt())
                        .as(description)
                        .isEqualTo(documentCount);
                assertThat(response.at("/hits/hits").findValuesAsText("_id"))
                        .as(description)
                        .hasSize(3);
                assertThat(response.at("/aggregations/codes/buckets/0/sum/value")
                                .asInt())
                        .as(description)
                        .isEqualTo(2 * documentCount);
            }
        }
        for (String copyNode : upgradedNodes) {
            assertThat(searchCopy(copyNode, copyNode, TRUNCATED_VALUE_SEARCH).at("/hits/hits"))
                    .as("documents that the previous release indexed, on %s", copyNode)
                    .isEmpty();
        }
    }

    /** A copy may refuse searches while it rebuilds its index, but its first answer must be right. */
    private JsonNode searchCopy(String coordinator, String copyNode, String search) {
        return Polling.retryUntilSuccess(
                "a search on " + copyNode,
                () -> sendRequest(coordinator, "POST", "/logs/_search?preference=_only_nodes:" + copyNode, search)
                        .requireSuccess());
    }

    private JsonResponse sendRequest(String nodeName, String method, String path, String body) {
        return cluster.getClient(nodeName).send(method, path, body.replace('\'', '"'));
    }
}
