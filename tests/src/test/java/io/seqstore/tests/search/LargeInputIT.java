package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid definitions and searches whose intermediate steps exceed a limit. */
class LargeInputIT {
    private static final long START_MILLIS = 1_799_366_400_000L;

    private static TestCluster cluster;
    private static RestChecker rest;

    @BeforeAll
    static void startNode() throws Exception {
        // Only a flush writes a segment.
        cluster = TestCluster.builder(1).withSetting("indexing.max_delay", "1h").start();
        rest = new RestChecker(cluster.getClient());
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void answersAnAutoDateHistogramOverSeveralSegments() {
        int segmentDocumentCount = 14_000;
        for (int segment = 0; segment < 5; segment++) {
            long startMillis = START_MILLIS + 1000L * segment * segmentDocumentCount;
            sendBulk(
                    rest,
                    "busy",
                    segmentDocumentCount,
                    second -> "{'@timestamp':" + (startMillis + 1000L * second) + "}");
            rest.sendRequest("POST /busy/_flush");
        }
        String request =
                "POST /busy/_search {'size':0,'aggs':{'volume':{'auto_date_histogram':{'field':'@timestamp','buckets':500}}}}";

        JsonNode aggregations = rest.sendRequest(request).required("aggregations");

        assertThat(aggregations.at("/volume/interval").asText()).isEqualTo("5m");
        rest.sendRequest("POST /busy/_forcemerge");
        assertThat(aggregations).isEqualTo(rest.sendRequest(request).required("aggregations"));
    }

    @Test
    void searchesALongCharGroup() {
        String characters = joinElements(40_000, number -> ",'" + Character.toString(0x100 + number) + "'");
        rest.sendRequest("""
                PUT /grouped {'mappings':{'properties':{'message':{'type':'text','analyzer':'words'}}},'settings':{'analysis':{
                 'tokenizer':{'group':{'type':'char_group','tokenize_on_chars':[' '%s]}},
                 'analyzer':{'words':{'tokenizer':'group'}}}}}""".formatted(characters));
        rest.sendRequest("PUT /grouped/_doc/1?refresh=true {'message':'hello wide世world'}");

        rest.checkResponse("GET /grouped/_count?q=message:hello", 200, "{'count':1}");
        rest.checkResponse("GET /grouped/_count?q=message:world", 200, "{'count':1}");
    }

    @Test
    void putsListedFieldsIntoTwoIndices() throws Exception {
        rest.sendRequest("POST /source/_doc?refresh=true {'id':1"
                + joinElements(60, number -> ",'field" + number + "':1") + "}");
        JsonNode mappings = rest.sendRequest("GET /source/_mapping?list_dynamic_fields=true")
                .requiredAt("/source/mappings");
        // The target must have no field set with these fields.
        try (TestCluster targetCluster = TestCluster.start(1)) {
            RestChecker target = new RestChecker(targetCluster.getClient());
            target.sendRequest("PUT /first");
            target.sendRequest("PUT /second");

            target.client().put("/first,second/_mapping", mappings).requireSuccess();

            assertThat(target.sendRequest("GET /first,second/_mapping?list_dynamic_fields=true")
                            .findValues("mappings"))
                    .containsExactly(mappings, mappings);
        }
    }

    /** One bulk makes all lines visible together, and a page of 1,000 exceeds {@code search.memory_limit}. */
    @Test
    void followsLinesThatExceedTheSearchMemory(@TempDir Path directory) throws Exception {
        try (TestCluster smallCluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "4mb").start()) {
            RestChecker node = new RestChecker(smallCluster.getClient());
            String source = "{'@timestamp':'2027-01-05','message':'%s'}";
            sendBulk(node, "logs", 1, _ -> source.formatted("first"));
            File output = directory.resolve("output").toFile();
            Process follower = new ProcessBuilder(CommandResult.createSeqstoreCommand(
                            "search", "--url", node.client().getBaseUrl(), "--index", "logs", "--follow", "--json"))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .redirectOutput(output)
                    .start();
            try {
                Polling.waitUntil(
                        "the first line is printed", () -> readOutput(output).contains("first"));
                sendBulk(node, "logs", 1000, number -> source.formatted(number + " frame".repeat(1000)));
                sendBulk(node, "logs", 1, _ -> source.formatted("sentinel"));

                Polling.waitUntil(
                        "the last line is printed", () -> readOutput(output).contains("sentinel"));

                assertThat(readOutput(output).lines()).hasSize(1002).doesNotHaveDuplicates();
            } finally {
                follower.destroyForcibly().waitFor();
            }
        }
    }

    private static String readOutput(File file) {
        return Files.contentOf(file, StandardCharsets.UTF_8);
    }

    private static void sendBulk(RestChecker node, String index, int documentCount, IntFunction<String> sources) {
        node.checkResponse(
                "POST /" + index + "/_bulk?filter_path=errors "
                        + joinElements(documentCount, number -> "{'create':{}}\n" + sources.apply(number) + "\n"),
                200,
                "{'errors':false}");
    }

    private static String joinElements(int elementCount, IntFunction<String> elements) {
        return IntStream.range(0, elementCount).mapToObj(elements).collect(Collectors.joining());
    }
}
