package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Requests whose memory or time is a product of their inputs. */
class ExpensiveRequestsIT {
    private static final String LONG_NAME = "a".repeat(30_000);
    private static final String DOTTED_NAME = "a" + ".a".repeat(15_000);

    private static TestCluster cluster;
    private static RestChecker node;

    @BeforeAll
    static void startNode() throws Exception {
        cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withSetting("node.processors", "1")
                .withJvmOption("-XX:ActiveProcessorCount=1")
                .start();
        node = new RestChecker(cluster.getClient("node-1"));
        node.sendRequest(
                "PUT /_template/all {'index_patterns':'*','settings':{'number_of_replicas':0,'number_of_shards':1}}");
        node.sendRequest("PUT /plain/_doc/1?refresh {'customer':'1'}");
        node.sendRequest("PUT /deep {'mappings':{'enabled':false}}");
        node.sendRequest("PUT /deep/_doc/1?refresh " + ("{'" + DOTTED_NAME + "':").repeat(60) + 1 + "}".repeat(60));
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void refusesSettingsThatRepeatALongPrefix() {
        String settings = "{'%s':{%s}}".formatted(LONG_NAME, joinElements("'k%d':1", 40_000));

        node.checkError("PUT /prefix {'settings':" + settings + "}", 400, "full names");
        node.checkError("PUT /_cluster/settings {'persistent':" + settings + "}", 400, "full names");
    }

    @Test
    void rendersASettingWithManyDots() {
        node.sendRequest("PUT /dots {'settings':{'index.merge.%s':'1'}}".formatted(DOTTED_NAME));

        node.checkResponse(
                "GET /dots/_settings",
                200,
                "{'dots':{'settings':{'index.merge.%s':'1','index':{'number_of_shards':'1'}}}}".formatted(DOTTED_NAME));
    }

    @Test
    void refusesMappingsThatRepeatALongPath() {
        for (String parent : List.of("'properties'", "'type':'text','fields'")) {
            String mappings = "{'properties':{'%s':{%s:{%s}}}}"
                    .formatted(LONG_NAME, parent, joinElements("'k%d':{'type':'long'}", 20_000));

            node.checkError("PUT /prefix {'mappings':" + mappings + "}", 400, "above the limit");
            node.checkError("PUT /plain/_mapping " + mappings, 400, "above the limit");
        }
    }

    @Test
    void indexesManyPathsUnderALargeDynamicTemplate() {
        String creation =
                "PUT /templated {'mappings':{'dynamic_templates':[{'all':{'match':'*','mapping':{'type':'keyword',%s}}}]}}";
        node.checkError(creation.formatted("'copy_to':'" + "{name}".repeat(100_000) + "'"), 400, "above the limit");
        node.sendRequest(creation.formatted("'fields':{" + joinElements("'k%d':{'type':'keyword'}", 300) + "}"));
        String prefix = "a".repeat(900);
        String document = "{" + joinElements("'" + prefix + "%d':1", 300) + "}";
        node.sendRequest("POST /templated/_bulk?refresh "
                + IntStream.range(0, 3)
                        .mapToObj(number -> "{'index':{}}\n" + document.replace("':", "-" + number + "':") + "\n")
                        .collect(Collectors.joining()));

        Polling.retryUntilSuccess("the documents are indexed", () -> node.sendRequest("GET /templated/_count"));
        node.checkResponse("GET /templated/_count?q=" + prefix + "299-2.k299:1", 200, "{'count':1}");
        node.sendRequest("GET /templated/_mapping");
        node.sendRequest("DELETE /templated");
    }

    @Test
    void indexesManyObjectsUnderALargeDynamicTemplate() {
        node.sendRequest(
                "PUT /objects {'mappings':{'dynamic_templates':[{'all':{'match':'f*','mapping':{'properties':{'b':{'type':'long','meta':{%s}}}}}}]}}"
                        .formatted(joinElements("'k%d':{}", 3_000)));
        node.sendRequest("PUT /objects/_doc/1?refresh {" + joinElements("'f%d':{'a':1}", 900) + "}");

        Polling.retryUntilSuccess("the document is indexed", () -> node.sendRequest("GET /objects/_count"));
        node.checkResponse("GET /objects/_count?q=f0.a:1", 200, "{'count':1}");
        node.sendRequest("DELETE /objects");
    }

    @Test
    void indexesAndSearchesManyPathsWithALongDateFormat() {
        node.sendRequest(
                "PUT /dates {'mappings':{'dynamic_templates':[{'all':{'match':'f*','mapping':{'type':'date','format':'%s'}}}]}}"
                        .formatted("iso8601||".repeat(2_000) + "epoch_millis"));
        node.sendRequest("PUT /dates/_doc/1?refresh {" + joinElements("'f%d':'2027-01-01'", 900) + "}");

        Polling.retryUntilSuccess(
                "the document is indexed", () -> node.sendRequest("GET /dates/_count?q=f0:2027-01-01"));
        node.checkResponse("GET /dates/_count?q=f0:2027-01-01", 200, "{'count':1}");
        node.checkStatus("POST /dates/_search {'aggs':{'last':{'max':{'field':'f0'}}}}", 200);
        node.sendRequest("DELETE /dates");
    }

    @Test
    void storesMappingsWhosePatternsCompileToMoreThanTheHeap() {
        String fields = joinElements(
                "'f%1$d':{'type':'date','format':'iso8601||rfc3339_lenient||" + "zO".repeat(90) + "INDEX %1$d'}", 900);
        for (int number = 0; number < 15; number++) {
            node.sendRequest("PUT /formats-%d {'mappings':{'properties':{%s}}}"
                    .formatted(number, fields.replace("INDEX", "" + number)));
            node.sendRequest("PUT /formats-%d/_doc/1?refresh {'f0':'2027-01-01'}".formatted(number));
        }

        node.checkResponse("GET /formats-*/_count?q=f0:2027-01-01", 200, "{'count':15}");
        node.sendRequest("DELETE /" + joinElements("formats-%d", 15));
    }

    @Test
    void refusesPatternsThatExhaustTheHeapOrStack() {
        for (String mapping : List.of(
                "'properties':{'a':{'type':'date','format':'" + "[".repeat(20_000) + "uuuu'}}",
                "'properties':{'a':{'type':'date','format':'" + "zO".repeat(500_000) + "'}}",
                "'dynamic_date_formats':['" + "zO".repeat(500_000) + "']",
                "'dynamic_templates':[{'a':{'match_pattern':'regex','mapping':{},'match':'" + "[a]|".repeat(250_000)
                        + "'}}]")) {
            node.checkError("PUT /patterns {'mappings':{" + mapping + "}}", 400, "above the limit");
        }
    }

    @Test
    void searchesAFieldNameWithManyDots() {
        String name = "a" + ".a".repeat(100_000);

        node.checkResponse(
                "POST /plain/_count {'query':{'exists':{'field':'%s'}}}".formatted(name), 200, "{'count':0}");
        node.checkStatus("POST /plain/_search {'fields':['%s']}".formatted(name), 200);
    }

    @Test
    void parsesMinimumShouldMatchWithManySpaces() {
        node.checkResponse(
                "POST /plain/_count {'query':{'bool':{'should':{'match_all':{}},'minimum_should_match':'0 < 1%s5<2'}}}"
                        .formatted(" ".repeat(1_000_000)),
                200,
                "{'count':1}");
    }

    @Test
    void chargesAliasFiltersBeforeParsingThem() {
        for (int number = 0; number < 10; number++) {
            node.sendRequest("PUT /plain/_alias/selected-%d {'filter':{'terms':{'customer.keyword':[%s]}}}"
                    .formatted(number, joinElements("'%d'", 60_000 + number)));
        }

        assertThat(IntStream.range(0, 32)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                32, _ -> node.client().get("/selected-*/_count").status())))
                .containsOnly(429);
        node.checkStatus("GET /_cat/count/selected-*", 413);
        node.checkResponse("GET /selected-0/_count", 200, "{'count':1}");
        node.sendRequest("DELETE /plain/_alias/selected-*");
    }

    @Test
    void filtersManyFailedItemsWithManyPatterns() {
        node.checkText(
                "POST /plain/_bulk?filter_path=errors," + joinElements("**.*z%d*", 1_400) + " "
                        + "{'index':{}}\n1\n".repeat(200_000),
                "{'errors':true}");
    }

    @Test
    void cancelsFilterPath() throws IOException {
        checkCancellation("FilterPath", "GET /deep/_doc/1?filter_path=" + "**.a.".repeat(3_000) + "b", "");
    }

    @Test
    void cancelsSourceFilters() throws IOException {
        checkCancellation("SourceFilter", "GET /deep/_doc/1?_source=" + joinElements("*z%d*", 1_000), "");
        String patterns = joinElements("'*z%d*'", 1_000);
        checkCancellation("SourceFilter", "POST /deep/_mget", "{'docs':[{'_id':'1','_source':[" + patterns + "]}]}");
        checkCancellation("SourceFilter", "POST /deep/_search", "{'_source':[" + patterns + "]}");
    }

    @Test
    void cancelsIndexPatterns() throws IOException {
        node.sendRequest("PUT /aliased {'aliases':{" + joinElements("'alias-%d':{}", 10_000) + "}}");

        checkCancellation(
                "IndexResolver", "POST /_msearch", "{'index':[" + joinElements("'*z%d*'", 25_000) + "]}\n{}\n");
    }

    /** Checks that a request that computes in {@code className} lets others run, and ends with its connection. */
    private static void checkCancellation(String className, String requestLine, String body) throws IOException {
        URI address = URI.create(node.client().getBaseUrl());
        List<Socket> sockets = new ArrayList<>();
        try {
            // A search keeps one of the two search threads until its timeout.
            while (sockets.size() < (requestLine.endsWith("/_search") ? 1 : 3)) {
                Socket socket = new Socket(address.getHost(), address.getPort());
                sockets.add(socket);
                socket.getOutputStream()
                        .write((requestLine
                                        + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
                                        + body.length() + "\r\n\r\n" + body.replace('\'', '"'))
                                .getBytes(UTF_8));
            }
            Polling.waitUntil(className + " runs", () -> dumpThreads().contains(className));

            node.checkResponse("GET /plain/_doc/1?pretty", 200, "{'found':true}");
            node.checkResponse("GET /plai*/_count", 200, "{'count':1}");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        Polling.waitUntil(className + " ends", () -> !dumpThreads().contains(className));
    }

    private static String dumpThreads() {
        Path file = cluster.getDirectory().resolve("threads.txt");
        try {
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                    .toString(),
                            Long.toString(cluster.getProcessId("node-1")),
                            "Thread.dump_to_file",
                            "-overwrite",
                            file.toString())
                    .start();
            assertThat(process.onExit().join().exitValue()).isZero();
            return Files.readString(file);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String joinElements(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
    }
}
