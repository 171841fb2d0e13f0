package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The requests that move old data in, and that inspect or repair templates, policies and backups. */
class MigrationRequestsIT {
    private static final String OLD_DATE = "'index.lifecycle.origination_date':1600000000000";

    private static TestCluster cluster;
    private static RestChecker node;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.builder(3)
                .withHeap("256m")
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory.toString())
                .start();
        node = new RestChecker(cluster.getClient());
        node.sendRequest("PUT /_snapshot/backup {'type':'fs','settings':{'location':'" + directory + "'}}");
        node.sendRequest(
                "PUT /_ilm/policy/year {'policy':{'phases':{'delete':{'min_age':'365d','actions':{'delete':{}}}}}}");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static void waitForDeletion(String index) {
        Polling.waitUntil(
                index + " is deleted", () -> node.client().get("/" + index).status() == 404);
    }

    @Test
    void countsAgesFromTheOriginationDate() {
        String parsed = " {'settings':{'lifecycle.name':'year','lifecycle.parse_origination_date':true}}";
        node.sendRequest("PUT /undated" + parsed);
        node.sendRequest("PUT /dated-2999.01.01" + parsed);
        node.sendRequest("PUT /dated-2020.01.01-7" + parsed);
        node.sendRequest("PUT /origin {'settings':{'lifecycle.name':'year'}}");
        node.checkError("PUT /origin/_settings {'lifecycle.origination_date':1800000000}", 400, "epoch milliseconds");
        node.sendRequest("PUT /origin/_settings {" + OLD_DATE + "}");

        waitForDeletion("origin");
        waitForDeletion("dated-2020.01.01-7");
        node.checkStatus("HEAD /dated-2999.01.01", 200);
        node.checkResponse("GET /undated/_ilm/explain", 200, "{'indices':{'undated':{'step':'ERROR'}}}");
    }

    @Test
    void changesReplicasOncePerPhase() {
        node.sendRequest("""
                PUT /_ilm/policy/fewer {'policy':{'phases':{'warm':{'actions':{'allocate':{'number_of_replicas':1}}},
                 'cold':{'min_age':'365d','actions':{'allocate':{'number_of_replicas':0}}}}}}""");
        node.sendRequest("PUT /fewer {'settings':{'lifecycle.name':'fewer','auto_expand_replicas':'0-2'}}");
        waitForReplicas("fewer", "1");
        node.sendRequest("PUT /fewer/_settings {'number_of_replicas':2}");
        node.sendRequest("PUT /fewer-later {'settings':{'lifecycle.name':'fewer'}}");
        waitForReplicas("fewer-later", "1");
        assertThat(getReplicas("fewer")).isEqualTo("2");

        node.sendRequest("PUT /fewer/_settings {" + OLD_DATE + "}");
        waitForReplicas("fewer", "0");
    }

    private static String getReplicas(String index) {
        return node.sendRequest("GET /" + index + "/_settings")
                .findValue("number_of_replicas")
                .asText();
    }

    private static void waitForReplicas(String index, String expectedCount) {
        Polling.waitUntil(
                index + " has " + expectedCount + " replicas",
                () -> getReplicas(index).equals(expectedCount));
    }

    @Test
    void removesAPolicy() {
        node.sendRequest("PUT /released {'settings':{'lifecycle.name':'year'}}");
        node.checkResponse("POST /released/_ilm/remove", 200, "{'has_failures':false,'failed_indexes':[]}");
        node.checkResponse("GET /released/_ilm/explain", 200, "{'indices':{'released':{'managed':false}}}");
        node.sendRequest("POST /released/_ilm/remove");
        node.checkResponse("GET /_ilm/status", 200, "{'operation_mode':'RUNNING'}");
    }

    @Test
    void restoresWithOtherSettingsAndWithoutMissingIndices() {
        node.sendRequest(
                "PUT /saved {'settings':{'lifecycle.name':'absent','refresh_interval':'5s'," + OLD_DATE + "}}");
        node.sendRequest("POST /saved/_doc {'a':1}");
        node.sendRequest(
                "PUT /_snapshot/backup/settings?wait_for_completion=true {'indices':'saved,absent','ignore_unavailable':true}");
        node.checkResponse("GET /_snapshot/backup/absent,settings?ignore_unavailable=true", 200, "{'total':1}");
        String restore = """
                POST /_snapshot/backup/settings/_restore?wait_for_completion=true {'indices':'saved,absent','ignore_unavailable':true,
                 'rename_pattern':'saved','rename_replacement':'restored','ignore_index_settings':['index.refresh_interval'],'index_settings':%s}""";
        node.checkError(restore.formatted("{'number_of_shards':2}"), 400, "number_of_shards");
        node.sendRequest(restore.formatted("{'number_of_replicas':0}"));

        assertThat(node.countDocuments("restored")).isEqualTo(1);
        assertThat(getReplicas("restored")).isEqualTo("0");
        assertThat(node.sendRequest("GET /restored/_settings").toString())
                .doesNotContain("refresh_interval", "origination_date");
    }

    @Test
    void simulatesTemplates() {
        node.sendRequest("PUT /_component_template/part {'template':{'mappings':{'properties':{'a':{'type':'ip'}}}}}");
        node.sendRequest("PUT /_index_template/low {'index_patterns':['tried*']}");
        node.sendRequest("""
                PUT /_index_template/high {'index_patterns':['tried-*'],'priority':1,'composed_of':['part'],
                 'template':{'settings':{'number_of_shards':2},'aliases':{'all':{}}}}""");
        String template =
                "'template':{'settings':{'index':{'number_of_shards':'2'}},'mappings':{'properties':{'a':{'type':'ip'}}},'aliases':{'all':{}}}";

        node.checkResponse(
                "POST /_index_template/_simulate_index/tried-1",
                200,
                "{" + template + ",'overlapping':[{'name':'low'}]}");
        node.checkResponse("POST /_index_template/_simulate/high", 200, "{" + template + "}");
        node.checkResponse(
                "POST /_index_template/_simulate {'index_patterns':['new'],'composed_of':['part']}",
                200,
                "{'template':{'mappings':{'properties':{'a':{'type':'ip'}}}}}");
        node.checkStatus("HEAD /tried-1", 404);
    }

    @Test
    void sumsClusterStatistics() {
        long earlierCount = node.sendRequest("GET /_cluster/stats")
                .at("/indices/docs/count")
                .asLong();
        node.sendRequest("POST /counted/_doc?refresh=true {}");
        Polling.waitUntil(
                "the document is counted once",
                () -> node.sendRequest("GET /_cluster/stats")
                                .at("/indices/docs/count")
                                .asLong()
                        == earlierCount + 1);
        var nodes = node.checkResponse("GET /_cluster/stats", 200, "{'nodes':{'count':{'total':3,'data':3}}}")
                .path("nodes");
        assertThat(nodes.at("/jvm/mem/heap_max_in_bytes").asLong()).isEqualTo(3L * (256 << 20));
    }

    @Test
    void movesIndicesIntoAndOutOfADataStream() {
        String modification =
                "POST /_data_stream/_modify {'actions':[{'%s_backing_index':{'data_stream':'stream','index':'%s'}}]}";
        node.sendRequest(
                "PUT /_index_template/stream {'index_patterns':['stream'],'data_stream':{},'template':{'lifecycle':{'data_retention':'365d'}}}");
        String firstIndex =
                node.sendRequest("POST /stream/_doc {}").path("_index").asText();
        node.checkError(modification.formatted("remove", firstIndex), 400, "write index");
        node.sendRequest("POST /stream/_rollover");
        node.sendRequest("POST /migrated/_doc {}");
        node.sendRequest(modification.formatted("add", "migrated"));
        node.checkError("PUT /migrated/_alias/other", 400, "backing index [migrated]");
        assertThat(node.countDocuments("stream")).isEqualTo(2);

        node.sendRequest("PUT /_snapshot/backup/stream?wait_for_completion=true {'indices':'stream'}");
        node.sendRequest(modification.formatted("remove", firstIndex));
        assertThat(node.countDocuments("stream")).isEqualTo(1);
        node.sendRequest("DELETE /_data_stream/stream");
        node.checkStatus("HEAD /migrated", 404);
        assertThat(node.countDocuments(firstIndex)).isEqualTo(1);

        node.sendRequest("DELETE /" + firstIndex);
        node.sendRequest("POST /_snapshot/backup/stream/_restore?wait_for_completion=true {'indices':'stream'}");
        assertThat(node.sendRequest("POST /stream/_doc {}").path("_index").asText())
                .endsWith("-000002");
        assertThat(node.countDocuments("stream")).isEqualTo(3);
        node.sendRequest("PUT /migrated/_settings {" + OLD_DATE + "}");
        waitForDeletion("migrated");
        assertThat(node.countDocuments("stream")).isEqualTo(2);
    }
}
