package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** The heap that scrolls and points in time keep. Each test exceeds the heap or its budget by a wide margin. */
class RetainedViewHeapIT {
    /** Each scroll retains one bit per document, which is 15 MB in total. */
    @Test
    void boundsTheHeapOfScrollsOverOverwrittenDocuments() throws Exception {
        int documentCount = 400_000;
        try (TestCluster cluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "2mb").start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            IntFunction<String> formatItem = id -> "{'index':{'_id':'" + id + "'}}\n{'state':1}\n";
            for (int start = 0; start < documentCount; start += 20_000) {
                sendBulk(rest, "jobs", IntStream.range(start, start + 20_000).mapToObj(formatItem));
            }
            rest.sendRequest("POST /jobs/_forcemerge");
            long initialBytes = measureLongArrayBytes(cluster);
            for (int number = 0; number < 300; number++) {
                sendBulk(
                        rest,
                        "jobs",
                        IntStream.iterate(number, id -> id < documentCount, id -> id + documentCount / 10)
                                .mapToObj(formatItem));
                rest.sendRequest("POST /jobs/_refresh");
                assertThat(rest.exchangeRequest("POST /jobs/_search?scroll=1h {'size':1,'sort':'_doc'}")
                                .status())
                        .isIn(200, 429);
            }
            long retainedBytes = measureLongArrayBytes(cluster) - initialBytes;
            assertThat(retainedBytes).isLessThan(4 << 20);

            rest.sendRequest("DELETE /_search/scroll/_all");
            // Scrolls of one version share its deletions.
            Polling.retryUntilSuccess(
                    "a scroll opens", () -> rest.sendRequest("POST /jobs/_search?scroll=1h {'size':1}"));
            for (int number = 0; number < 100; number++) {
                rest.sendRequest("POST /jobs/_search?scroll=1h {'size':1,'sort':'_doc'}");
            }
        }
    }

    /** Returns the size of the reachable {@code long[]} objects of {@code node-1}. */
    private static long measureLongArrayBytes(TestCluster cluster) throws IOException, InterruptedException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = CommandResult.runCommand(
                        List.of(jcmd, Long.toString(cluster.getProcessId("node-1")), "GC.class_histogram"))
                .requireStatus(0);
        Matcher matcher = Pattern.compile("(\\d+) +\\[J ").matcher(histogram);
        assertThat(matcher.find()).as(histogram).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    /** The keywords have 300 MB. */
    @Test
    void boundsTheHeapOfAPointInTimeAfterItsCopyMoves() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).withHeap("256m").start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(
                    "PUT /logs {'settings':{'number_of_replicas':0},'mappings':{'properties':{'url':{'type':'keyword'}}}}");
            Random random = new Random(1);
            byte[] signature = new byte[150];
            for (int bulkNumber = 0; bulkNumber < 300; bulkNumber++) {
                sendBulk(
                        rest,
                        "logs",
                        Stream.generate(() -> {
                                    random.nextBytes(signature);
                                    return "{'create':{}}\n{'url':'"
                                            + Base64.getUrlEncoder().encodeToString(signature) + "'}\n";
                                })
                                .limit(5000));
            }
            rest.sendRequest("POST /logs/_flush");
            String source = cluster.findPrimaryNode("logs", 0);
            String target = source.equals("node-2") ? "node-3" : "node-2";
            RestChecker targetRest = new RestChecker(cluster.getClient(target));
            String id = targetRest
                    .sendRequest("POST /logs/_pit?keep_alive=1h")
                    .required("id")
                    .asText();
            rest.sendRequest(
                    "POST /_cluster/reroute {'commands':[{'move':{'index':'logs','shard':0,'from_node':'%s','to_node':'%s'}}]}"
                            .formatted(source, target));
            File copies = cluster.getNode(source).getDataDirectory().toFile();
            Polling.waitUntil(
                    source + " has no search files",
                    () -> FileUtils.listFiles(copies, new String[] {"search"}, true)
                            .isEmpty());
            JsonNode hits = targetRest
                    .sendRequest("POST /_search {'pit':{'id':'" + id + "'},'sort':'url'}")
                    .at("/hits/hits");
            assertThat(hits.findValuesAsText("url")).hasSize(10).isSorted();
            assertThat(cluster.readLog(source)).doesNotContain("java.lang.OutOfMemoryError");
        }
    }

    private static void sendBulk(RestChecker rest, String index, Stream<String> items) {
        rest.checkResponse(
                "POST /" + index + "/_bulk?filter_path=errors " + items.collect(Collectors.joining()),
                200,
                "{'errors':false}");
    }
}
