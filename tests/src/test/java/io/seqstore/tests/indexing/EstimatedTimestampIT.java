package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The estimate of a timestamp stays that of the write that supplied the value, on every copy. */
class EstimatedTimestampIT {
    private static final List<String> VALUES =
            List.of("'noon'", "{'$date':1}", "['noon']", "7e99", "'2027-01-05T10:00:00Z'");

    /** Enough for the column format. */
    private static final int DOCUMENT_COUNT = 600;

    private TestCluster cluster;
    private RestChecker rest;

    @Test
    void keepsAnEstimateThroughUpdatesCompactionAndRestores(@TempDir Path directory) throws Exception {
        try (TestCluster started = TestCluster.builder(3)
                .withSetting("path.repo", directory.toString())
                .start()) {
            cluster = started;
            rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_snapshot/backup {'type':'fs','settings':{'location':'backup'}}");
            rest.sendRequest(
                    "PUT /logs {'settings':{'number_of_shards':2},'mappings':{'properties':{'@timestamp':{'type':'date'}}}}");
            cluster.waitForGreen();
            writeBulk(
                    "index",
                    "{'@timestamp':VALUE,'message':'the line of a document with a client id'}",
                    DOCUMENT_COUNT);
            Map<String, Long> expected = fetchTimestamps("node-1");
            assertThat(expected).hasSize(DOCUMENT_COUNT);

            // Each document is updated twice in one bulk, the second time with an unchanged timestamp.
            writeBulk(
                    "update", "{'doc':{'seen':1}}\nACTION\n{'doc':{'@timestamp':VALUE,'seen':2}}", DOCUMENT_COUNT / 2);
            assertTimestamps(expected);

            long startMillis = waitForNextMillisecond();
            rest.sendRequest("POST /logs/_update/0?routing=route-0 {'doc':{'@timestamp':'later'}}");
            rest.sendRequest("PUT /logs/_doc/1?routing=route-1&refresh=true {'@timestamp':" + VALUES.get(1) + "}");
            rest.sendRequest("POST /logs/_refresh");
            for (String id : List.of("0 route-0", "1 route-1")) {
                expected.put(id, fetchTimestamps("node-1").get(id));
                assertThat(expected.get(id)).isGreaterThanOrEqualTo(startMillis);
            }

            for (String snapshot : List.of("/_snapshot/backup/first", "/_snapshot/backup/second")) {
                rest.sendRequest("POST /logs/_forcemerge");
                rest.sendRequest("PUT " + snapshot + "?wait_for_completion=true {'indices':'logs'}");
                rest.sendRequest("DELETE /logs");
                rest.sendRequest("POST " + snapshot + "/_restore?wait_for_completion=true {'indices':'logs'}");
                cluster.waitForGreen();
                rest.sendRequest("POST /logs/_refresh");
                assertTimestamps(expected);
            }
            writeBulk("update", "{'doc':{'seen':3}}", DOCUMENT_COUNT);
            assertTimestamps(expected);
        }
    }

    @Test
    void keepsTheEstimateOfACopiedValueOrOneOutOfRange(@TempDir Path directory) throws Exception {
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", directory.toString())
                .start()) {
            cluster = started;
            rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_snapshot/backup {'type':'fs','settings':{'location':'backup'}}");
            rest.sendRequest("""
                    PUT /logs {'mappings':{'dynamic_templates':[{'times':{'match':'*_at','mapping':{'copy_to':'@timestamp'}}}],
                     'properties':{'@timestamp':{'type':'date_nanos','format':'epoch_second'},
                      'event.time':{'type':'keyword','copy_to':'@timestamp'}}}}""");
            List<String> sources = List.of(
                    "{'event':{'time':'noon'}}",
                    "{'event.time':['noon']}",
                    "{'job':[{'started_at':'noon'}]}",
                    "{'@timestamp':1799143200000}");
            rest.indexDocuments("logs", sources);
            List<String> generatedIds = rest.sendRequest("POST /logs/_bulk?refresh=true "
                            + "{'create':{}}\n{'@timestamp':'noon'}\n".repeat(DOCUMENT_COUNT))
                    .findValuesAsText("_id");
            Map<String, Long> expected = fetchTimestamps("node-1");

            waitForNextMillisecond();
            for (String id : List.of("0", "1", "2", "3", generatedIds.getFirst())) {
                rest.sendRequest("POST /logs/_update/" + id + "?refresh=true {'doc':{'seen':true}}");
            }
            assertTimestamps(expected);

            for (String snapshot : List.of("/_snapshot/backup/first", "/_snapshot/backup/second")) {
                rest.sendRequest("POST /logs/_forcemerge");
                rest.sendRequest("PUT " + snapshot + "?wait_for_completion=true");
                rest.sendRequest("DELETE /logs");
                rest.sendRequest("POST " + snapshot + "/_restore?wait_for_completion=true");
                rest.sendRequest("POST /logs/_refresh");
                assertTimestamps(expected);
            }
            assertThat(expected).containsEntry("3 ", 1_799_143_200_000_000_000L);

            rest.sendRequest("POST /logs/_update/0?refresh=true {'doc':{'event':{'time':'later'}}}");
            assertThat(fetchTimestamps("node-1").get("0 ")).isGreaterThan(expected.get("0 "));
        }
    }

    private static long waitForNextMillisecond() {
        long millis = System.currentTimeMillis() + 1;
        Polling.waitUntil("the clock has advanced", () -> System.currentTimeMillis() >= millis);
        return millis;
    }

    /** Two of three documents have a routing. */
    private void writeBulk(String action, String lines, int documentCount) {
        waitForNextMillisecond();
        String body = IntStream.range(0, documentCount)
                .mapToObj(id -> ("ACTION\n" + lines + "\n")
                        .replace(
                                "ACTION",
                                "{'%s':{'_id':'%d'%s}}"
                                        .formatted(action, id, id % 3 == 2 ? "" : ",'routing':'route-" + id + "'"))
                        .replace("VALUE", VALUES.get(id % VALUES.size())))
                .collect(Collectors.joining());
        assertThat(rest.sendRequest("POST /logs/_bulk?refresh=true " + body)
                        .required("errors")
                        .asBoolean())
                .isFalse();
    }

    private void assertTimestamps(Map<String, Long> expected) {
        for (String nodeName : cluster.getDataNodeNames()) {
            assertThat(fetchTimestamps(nodeName)).as(nodeName).isEqualTo(expected);
        }
    }

    /** Returns the sort values by id and routing. */
    private Map<String, Long> fetchTimestamps(String nodeName) {
        JsonNode response = rest.sendRequest(
                "POST /logs/_search?preference=_only_nodes:" + nodeName + " {'size':1000,'sort':'@timestamp'}");
        return response.at("/hits/hits")
                .valueStream()
                .collect(Collectors.toMap(
                        hit -> hit.path("_id").asText() + " "
                                + hit.path("_routing").asText(),
                        hit -> hit.at("/sort/0").asLong()));
    }
}
