package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A search of a time range omits idle indices, and answers as if it had read them. */
class IdleIndicesIT {
    private static final Pattern OMITTED_SHARDS = Pattern.compile("omitted=(\\d+)");
    private static final String JUNE = "{'range':{'@timestamp':{'gte':'2020-06-01','lt':'2020-07-01'}}}";

    /** This preference changes no result, and makes the search read every shard. */
    private static final String READ_ALL_SHARDS = "?preference=_prefer_nodes:node-1";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3).withSetting("indexing.max_delay", "1s").start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void findsBackdatedWritesAlsoAfterAFailover() throws Exception {
        for (int number = 0; number < 6; number++) {
            writeDocument("logs-late-" + number, "{'@timestamp':'2020-0" + (number == 0 ? 6 : 1) + "-02'}");
        }
        String body = "{'query':" + JUNE + "}";
        for (int number = 1; number < 3; number++) {
            waitForOmission("logs-late-*", body, 6 - number);
            writeDocument("logs-late-" + number, "{'@timestamp':'2020-06-03'}");
            checkCountOnAllNodes("logs-late-*", body, 1 + number);
        }
        waitForOmission("logs-late-*", body, 3);

        String indexName = cluster.getClient()
                .get("/_data_stream/logs-late-3")
                .requireSuccess()
                .at("/data_streams/0/indices/0/index_name")
                .asText();
        String primaryNode = cluster.findPrimaryNode(indexName, 0);
        JsonClient survivor = cluster.getClient(primaryNode.equals("node-1") ? "node-2" : "node-1");
        cluster.pauseNode(primaryNode);
        try {
            survivor.post("/logs-late-3/_doc", toJson("{'@timestamp':'2020-06-04'}"))
                    .requireSuccess();
        } finally {
            cluster.resumeNode(primaryNode);
        }
        cluster.getClient().post("/logs-late-3/_refresh").requireSuccess();
        checkCountOnAllNodes("logs-late-*", body, 4);
        cluster.waitForGreen();
        waitForOmission("logs-late-*", body, 2);

        cluster.getClient().post("/logs-late-4/_rollover").requireSuccess();
        writeDocument("logs-late-4", "{'@timestamp':'2020-06-05'}");
        checkCountOnAllNodes("logs-late-*", body, 5);
    }

    @Test
    void responsesEqualThoseOfAllShards() {
        JsonClient client = cluster.getClient();
        client.put("/mixed-a", toJson("{'mappings':{'properties':{'@timestamp':{'type':'date_nanos'}}}}"))
                .requireSuccess();
        client.put("/mixed-b", toJson("{'settings':{'number_of_shards':3}}")).requireSuccess();
        client.put("/mixed-empty", null).requireSuccess();
        client.put(
                        "/mixed-format",
                        toJson("{'mappings':{'properties':{'@timestamp':{'type':'date','format':'yyyy-dd-MM'}}}}"))
                .requireSuccess();
        writeDocument("mixed-a", "{'@timestamp':'2020-06-30T23:59:59.999999Z','size':1,'host':'a'}");
        writeDocument("mixed-b", "{'@timestamp':['2020-01-01','2020-12-01'],'size':2,'host':'b'}");
        writeDocument("mixed-c", "{'@timestamp':'2020-06-02','size':3,'host':'c'}");
        writeDocument("mixed-fraction", "{'@timestamp':'2020-01-01','size':0.5,'host':'d','rare':1}");
        writeDocument("mixed-format", "{'@timestamp':'2020-06-01','size':4,'host':'e'}");
        writeDocument("mixed-unreadable", "{'@timestamp':'2020-01-01','size':5}");
        writeDocument("mixed-unreadable", "{'@timestamp':'soon','size':5}");
        writeDocument("mixed-untimed", "{'size':6}");
        for (int number = 0; number < 4; number++) {
            writeDocument("mixed-old-" + number, "{'@timestamp':'2019-01-01','size':7,'host':'old-" + number + "'}");
        }
        // Two shards of mixed-b are empty, but the third spans June.
        waitForOmission("mixed-*", "{'query':" + JUNE + "}", 6);

        for (String options : List.of(
                "'query':JUNE",
                "'query':JUNE,'sort':[{'@timestamp':'desc'},'_doc']",
                "'query':JUNE,'sort':['size']",
                "'query':JUNE,'sort':[{'rare':'asc'},'_doc']",
                "'query':JUNE,'sort':['absent']",
                "'query':JUNE,'size':0,'aggs':{'a':{'terms':{'field':'size'}}}",
                "'query':JUNE,'size':0,'aggs':{'a':{'terms':{'field':'host.keyword','min_doc_count':0}}}",
                "'query':{'bool':{'should':[JUNE,{'term':{'size':7}}]}}",
                "'query':{'bool':{'must_not':JUNE}}",
                "'query':{'bool':{'filter':[JUNE,{'term':{'size':'text'}}]}}",
                "'query':{'bool':{'filter':[{'range':{'@timestamp':{'lt':'2020-02-02'}}},{'range':{'@timestamp':{'gt':'2020-11-11'}}}]}}",
                "'query':{'range':{'@timestamp':{'gt':'2020-06-30T23:59:59.9999Z','format':'strict_date_optional_time_nanos'}}}",
                "'query':{'range':{'@timestamp':{'lte':'2018-12-31T23:00:00','format':'date_optional_time','time_zone':'-01:00'}}}",
                "'query':{'range':{'@timestamp':{'gte':'now-15m'}}},'aggs':{'a':{'max':{'field':'@timestamp'}}}",
                "'query':{'range':{'@timestamp':{'gte':'never'}}}")) {
            String body = toJson("{" + options.replace("JUNE", JUNE) + "}");
            assertThat(removeTiming(client.post("/mixed-*/_search", body)))
                    .as(body)
                    .isEqualTo(removeTiming(client.post("/mixed-*/_search" + READ_ALL_SHARDS, body)));
        }
    }

    /** The reason of an error is that of the shard that fails first. */
    private static JsonNode removeTiming(JsonResponse response) {
        ObjectNode json = (ObjectNode) response.getJson();
        json.remove("took");
        return json.has("error") ? json.at("/error/type") : json;
    }

    private static void checkCountOnAllNodes(String pattern, String body, int expectedCount) {
        for (String nodeName : cluster.getDataNodeNames()) {
            JsonNode response = cluster.getClient(nodeName)
                    .post("/" + pattern + "/_count", toJson(body))
                    .requireSuccess();
            assertThat(response.path("count").asInt()).as(nodeName).isEqualTo(expectedCount);
        }
    }

    private static void waitForOmission(String pattern, String body, int expectedShardCount) {
        for (String nodeName : cluster.getDataNodeNames()) {
            Polling.waitUntil(nodeName + " omits " + expectedShardCount + " shards", () -> {
                Matcher matcher = OMITTED_SHARDS.matcher(cluster.getClient(nodeName)
                        .post("/" + pattern + "/_search", toJson(body))
                        .headers()
                        .firstValue("Server-Timing")
                        .orElse(""));
                return matcher.find() && Integer.parseInt(matcher.group(1)) == expectedShardCount;
            });
        }
    }

    private static void writeDocument(String target, String source) {
        cluster.getClient()
                .post("/" + target + "/_doc?refresh=true", toJson(source))
                .requireSuccess();
    }

    private static String toJson(String text) {
        return text.replace('\'', '"');
    }
}
