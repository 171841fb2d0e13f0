package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.api.logs.Logger;
import io.opentelemetry.exporter.otlp.http.logs.OtlpHttpLogRecordExporter;
import io.opentelemetry.proto.collector.logs.v1.ExportLogsServiceRequest;
import io.opentelemetry.proto.collector.logs.v1.ExportLogsServiceResponse;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.logs.export.BatchLogRecordProcessor;
import io.opentelemetry.sdk.resources.Resource;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestTools;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtlpIT extends SharedCluster {
    private static final String ATTRIBUTE = "{'key':'%s','value':{'stringValue':'%s'}}";

    @Test
    void searchesRecordsAndBulkDocumentsByTheirShortNames() {
        first.checkText(
                """
                POST /_otlp/v1/logs {'resourceLogs':[{'resource':{'attributes':[%s]},'scopeLogs':[{'logRecords':[
                 {'timeUnixNano':'1799143200123456789','severityText':'ERROR','body':{'stringValue':'payment failed'},
                  'traceId':'0102030405060708090a0b0c0d0e0fff','attributes':[{'key':'amount','value':{'intValue':5}},%s,%s,%s,
                   {'key':'user','value':{'kvlistValue':{'values':[%s]}}}]},
                 {'body':{'kvlistValue':{'values':[%s]}}}]}]}]}""".formatted(
                                ATTRIBUTE.formatted("service.name", "checkout"),
                                ATTRIBUTE.formatted("http", "h2"),
                                ATTRIBUTE.formatted("http.method", "GET"),
                                ATTRIBUTE.formatted("exception.stacktrace", "at Gateway line 3"),
                                ATTRIBUTE.formatted("id", "u1"),
                                ATTRIBUTE.formatted("step", "refund")),
                "{}");
        first.sendRequest("POST /logs-generic.otel-default/_rollover");
        first.sendRequest("""
                POST /logs-generic.otel-default/_bulk?refresh=true {'create':{}}
                {'@timestamp':'1799143200123.456789','severity_text':'ERROR','body':{'text':'payment failed'},\
                'attributes':{'amount':7},'resource':{'attributes':{'service.name':'checkout'}}}""");
        first.sendRequest("POST /logs-generic.otel-default/_refresh");

        checkCount("service.name:checkout AND message:payment AND log.level:ERROR AND @timestamp:1799143200123", 2);
        checkCount("trace.id:0102030405060708090a0b0c0d0e0fff AND http:h2 AND http.method:GET AND user.id:u1", 1);
        checkCount("error.stack_trace:gateway AND payment", 1);
        checkCount("body.structured.step:refund AND data_stream.dataset:generic.otel", 1);
        checkCount("_exists_:_ignored", 0);
        second.checkResponse(
                "POST /logs-generic.otel-default/_search {'aggs':{'s':{'terms':{'field':'service.name'},'aggs':{'a':{'sum':{'field':'amount'}}}}}}",
                200,
                "{'aggregations':{'s':{'buckets':[{'key':'checkout','doc_count':3,'a':{'value':12.0}}]}}}");
    }

    /** A large export is stored as columns. */
    @ParameterizedTest
    @CsvSource({"nan, NaN, 1", "positive, Infinity, 1", "negative, -Infinity, 1", "columns, NaN, 1000"})
    void typesAnAttributeByANonFiniteValue(String dataset, String firstValue, int repeatCount) {
        String record = "{'attributes':[{'key':'mean','value':{'doubleValue':'%s'}}," + ATTRIBUTE + "]}";
        for (String value : List.of(firstValue, "2.5", "10.5", "101.0")) {
            first.checkText(
                    "POST /v1/logs?refresh=true {'resourceLogs':[{'resource':{'attributes':[%s]},'scopeLogs':[{'logRecords':[%s]}]}]}"
                            .formatted(
                                    ATTRIBUTE.formatted("data_stream.dataset", dataset),
                                    String.join(
                                            ",",
                                            Collections.nCopies(repeatCount, record.formatted(value, "label", value)))),
                    "{}");
        }

        String path = "/logs-" + dataset + ".otel-default";
        for (RestChecker node : List.of(first, second)) {
            node.checkResponse(
                    "POST " + path + "/_search?preference=_local {'query':{'range':{'mean':{'gte':10,'lte':99}}}}",
                    200,
                    "{'hits':{'total':{'value':" + repeatCount + "}}}");
            node.checkResponse(
                    "POST " + path + "/_search?preference=_local {'aggs':{'a':{'avg':{'field':'mean'}}}}",
                    200,
                    "{'aggregations':{'a':{'value':38.0}}}");
            node.checkResponse(
                    "POST " + path + "/_search?preference=_local {'size':1,'query':{'term':{'mean':'" + firstValue
                            + "'}}}",
                    200,
                    "{'hits':{'total':{'value':%d},'hits':[{'_source':{'attributes':{'mean':'%s'}}}]}}"
                            .formatted(repeatCount, firstValue));
        }
        assertThat(second.sendRequest("GET " + path + "/_field_caps?fields=label")
                        .requiredAt("/fields/label")
                        .fieldNames())
                .toIterable()
                .containsExactly("keyword");
    }

    @Test
    void keepsTheTypesAndShortNamesOfAttributesBesideMaps() {
        first.sendRequest("""
                POST /logs-maps.otel-default/_doc?refresh=true {'@timestamp':0,
                 'attributes':{'http':{'method':'GET','size':70},'host.name':'web'},'resource':{'attributes':{'host':{'arch':'arm'}}}}""");
        first.sendRequest("""
                POST /logs-maps.otel-other/_doc?refresh=true {'@timestamp':0,'attributes':{'http':{'method':'PUT'}}}""");
        for (int size : new int[] {90, 1000, 20000}) {
            first.sendRequest(
                    "POST /logs-maps.otel-default/_doc?refresh=true {'@timestamp':0,'attributes':{'http.size':" + size
                            + "}}");
        }

        for (RestChecker node : List.of(first, second)) {
            node.checkResponse(
                    """
                    POST /logs-maps.otel-*/_search?preference=_local {'query':{'range':{'http.size':{'lt':500}}},
                     'aggs':{'s':{'sum':{'field':'http.size'}}}}""",
                    200,
                    "{'_shards':{'failed':0},'hits':{'total':{'value':2}},'aggregations':{'s':{'value':160.0}}}");
        }
        second.checkResponse(
                """
                POST /logs-maps.otel-*/_search {'size':1,'sort':{'http.size':'desc'},
                 'aggs':{'t':{'terms':{'field':'http.size','size':1}}}}""", 200, "{'hits':{'hits':[{'sort':[20000]}]},'aggregations':{'t':{'buckets':[{'key':70}]}}}");
        second.checkResponse(
                "GET /logs-maps.otel-*/_field_caps?fields=http.size,host.name",
                200,
                "{'fields':{'http.size':{'long':{}},'host.name':{'keyword':{}}}}");
        String query = "POST /_query {'query':'FROM logs-maps.otel-* | %s'}";
        second.checkResponse(
                query.formatted("STATS MIN(http.size), MAX(attributes.http.size), COUNT(http.method), MAX(host.name)"),
                200,
                "{'values':[[70,20000,2,'web']]}");
        second.checkResponse(
                query.formatted("WHERE http.size < 80 | KEEP http.method, host.name, host.arch"),
                200,
                "{'values':[['GET','web','arm']]}");
    }

    @Test
    void fetchesAShortNameAlikeOnAShardWithoutTheKey() {
        first.sendRequest("""
                PUT /_index_template/sharded {'index_patterns':['sharded-maps'],'composed_of':['otel@mappings'],
                 'template':{'settings':{'number_of_shards':4}}}""");
        first.sendRequest("PUT /sharded-maps/_doc/map {'resource':{'attributes':{'host':{'name':'db'}}}}");
        for (int id = 0; id < 8; id++) {
            first.sendRequest("PUT /sharded-maps/_doc/" + id + "?refresh=true {'attributes':{'host.name':'web'}}");
        }

        for (String pattern : List.of("host.name", "host.n*")) {
            assertThat(cluster.getClient()
                            .post("/sharded-maps/_search", Map.of("fields", List.of(pattern), "_source", false))
                            .requireSuccess()
                            .findValues("host.name"))
                    .hasToString("[[\"db\"]]");
        }
        second.checkResponse(
                "POST /_query {'query':'FROM sharded-maps | KEEP host.name | LIMIT 10 | STATS VALUES(host.name)'}",
                200,
                "{'values':[['db']]}");
    }

    private void checkCount(String query, int expectedCount) {
        second.checkResponse(
                "POST /logs-generic.otel-default/_count {'query':{'query_string':{'query':'" + query + "'}}}",
                200,
                "{'count':" + expectedCount + "}");
    }

    @Test
    void customizesTheTemplate() {
        first.checkError(
                "PUT /_component_template/logs-otel@custom {'template':{'mappings':{'properties':{'a':{'type':'passthrough','priority':20}}}}}",
                400,
                "priority");
        first.sendRequest("PUT /_component_template/logs-otel@custom {'template':{'settings':{'number_of_shards':2}}}");
        first.sendRequest("PUT /_data_stream/logs-custom.otel-default");
        first.sendRequest("DELETE /_component_template/logs-otel@custom");

        assertThat(first.sendRequest("GET /logs-custom.otel-default/_settings").findValuesAsText("number_of_shards"))
                .containsExactly("2");
    }

    @Test
    void reportsRejectedRecordsAndErrorsInProtobuf() throws Exception {
        ExportLogsServiceRequest.Builder request = createRequest("partial", 2);
        request.getResourceLogsBuilder(0)
                .getScopeLogsBuilder(0)
                .getLogRecordsBuilder(0)
                .setBody(AnyValue.newBuilder().setStringValue("x".repeat(3 << 20)));
        HttpResponse<byte[]> response = postProtobuf(request.build().toByteArray());
        assertThat(response.statusCode()).isEqualTo(200);
        var partialSuccess =
                ExportLogsServiceResponse.parseFrom(response.body()).getPartialSuccess();
        assertThat(partialSuccess.getRejectedLogRecords()).isEqualTo(1);
        assertThat(partialSuccess.getErrorMessage()).contains("http.max_document_size");
        assertThat(first.countDocuments("logs-partial.otel-default")).isEqualTo(1);

        checkError(postProtobuf(new byte[] {10, 100}), 400, "invalid ExportLogsServiceRequest");
        assertThat(postProtobuf(new byte[0]).statusCode()).isEqualTo(200);
        assertThat(first.client()
                        .withHeader("Content-Type", "text/plain")
                        .post("/v1/logs", "{}")
                        .status())
                .isEqualTo(415);
    }

    @Test
    void writesRequestWhoseDocumentsExceedTheMemoryLimit() throws Exception {
        ExportLogsServiceRequest.Builder request = createRequest("large", 15_000);
        request.getResourceLogsBuilder(0).setSchemaUrl("x".repeat(4000));

        assertThat(postProtobuf(request.build().toByteArray()).statusCode()).isEqualTo(200);
        assertThat(first.countDocuments("logs-large.otel-default")).isEqualTo(15_000);
    }

    @Test
    void rejectsOnlyTheRecordsOfABlockedDataStream() throws Exception {
        ExportLogsServiceRequest blocked = createRequest("blocked", 1).build();
        assertThat(postProtobuf(blocked.toByteArray()).statusCode()).isEqualTo(200);
        first.sendRequest("PUT /logs-blocked.otel-default/_block/write");

        HttpResponse<byte[]> response = postProtobuf(blocked.toBuilder()
                .mergeFrom(createRequest("healthy", 3).build())
                .build()
                .toByteArray());

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(ExportLogsServiceResponse.parseFrom(response.body())
                        .getPartialSuccess()
                        .getRejectedLogRecords())
                .isOne();
        assertThat(first.countDocuments("logs-healthy.otel-default")).isEqualTo(3);
        checkError(postProtobuf(blocked.toByteArray()), 403, "blocked by");
    }

    @Test
    void asksForARetryInsteadOfRejectingRecords() throws Exception {
        first.sendRequest("""
                PUT /_index_template/limited {'index_patterns':['logs-limited.otel-*'],'data_stream':{},
                 'template':{'settings':{'index.write.rate_limit':'1kb'}}}""");
        ExportLogsServiceRequest limited = createRequest("limited", 2000).build();
        assertThat(postProtobuf(limited.toByteArray()).statusCode()).isEqualTo(200);

        HttpResponse<byte[]> response = postProtobuf("?timeout=1s", limited.toByteArray());
        checkError(response, 429, "retry after");
        assertThat(response.headers().firstValue("Retry-After")).isPresent();
        checkError(
                postProtobuf(
                        "?timeout=5s",
                        createRequest("unlimited", 1).mergeFrom(limited).build().toByteArray()),
                503,
                "only 1 of 2001 log records are stored");
    }

    /** The exporters have their default retries. They send to the node with the primary, and to another one. */
    @Test
    void losesNoRecordOfTheOfficialExportersThroughARestart() throws Exception {
        String backingIndex = first.sendRequest("POST /logs-restart.otel-default/_doc {}")
                .required("_index")
                .asText();
        String primaryNode = cluster.findPrimaryNode(backingIndex, 0);
        RestChecker otherNode = primaryNode.equals("node-1") ? second : first;
        String url = otherNode.client().getBaseUrl() + "/v1/logs";
        List<String> serviceNames = new ArrayList<>(List.of("java"));
        List<Process> processes = new ArrayList<>();
        try (SdkLoggerProvider provider = createJavaProvider(url)) {
            for (String encoding :
                    System.getenv("SEQSTORE_TEST_TOOLS") == null ? List.<String>of() : List.of("proto", "http")) {
                serviceNames.add(encoding);
                String modulesDirectory = TestTools.getPath("opentelemetry").toString();
                String script = "src/test/resources/clients/otlp-exporter.cjs";
                processes.add(new ProcessBuilder("node", script, modulesDirectory, encoding, url, encoding)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start());
            }
            AtomicBoolean isRunning = new AtomicBoolean(true);
            CompletableFuture<Integer> emitter = CompletableFuture.supplyAsync(
                    () -> emitRecords(provider.get("test"), processes, isRunning), Thread::startVirtualThread);
            try {
                Polling.waitUntil(
                        "every exporter has stored a record",
                        () -> listServices(otherNode).size() == serviceNames.size());
                cluster.killNodes(primaryNode);
                cluster.startNodes(primaryNode);
                cluster.waitForGreen();
            } finally {
                isRunning.set(false);
            }
            int recordCount = emitter.get();
            assertThat(provider.forceFlush().join(60, TimeUnit.SECONDS).isSuccess())
                    .isTrue();
            for (Process process : processes) {
                process.getOutputStream().close();
                assertThat(process.onExit().get(60, TimeUnit.SECONDS).exitValue())
                        .isZero();
            }
            assertThat(listServices(otherNode))
                    .hasSameSizeAs(serviceNames)
                    .allSatisfy(service ->
                            assertThat(service.at("/numbers/buckets").size()).isEqualTo(recordCount));
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private static SdkLoggerProvider createJavaProvider(String url) {
        OtlpHttpLogRecordExporter exporter = OtlpHttpLogRecordExporter.builder()
                .setEndpoint(url)
                .setCompression("gzip")
                .build();
        return SdkLoggerProvider.builder()
                .setResource(Resource.builder()
                        .put("service.name", "java")
                        .put("data_stream.dataset", "restart")
                        .build())
                .addLogRecordProcessor(BatchLogRecordProcessor.builder(exporter)
                        .setScheduleDelay(Duration.ofMillis(50))
                        .setMaxQueueSize(100_000)
                        .build())
                .build();
    }

    /** Returns the number of records per exporter. */
    private static int emitRecords(Logger logger, List<Process> processes, AtomicBoolean isRunning) {
        int number = 0;
        for (; isRunning.get(); number++) {
            logger.logRecordBuilder()
                    .setSeverityText("ERROR")
                    .setBody("payment " + number + " failed")
                    .setAttribute("number", number)
                    .emit();
            for (Process process : processes) {
                try {
                    process.getOutputStream().write((number + "\n").getBytes(UTF_8));
                    process.getOutputStream().flush();
                } catch (IOException failure) {
                    throw new IllegalStateException("a JavaScript exporter has failed", failure);
                }
            }
            Polling.sleepMillis(10);
        }
        return number;
    }

    private static JsonNode listServices(RestChecker node) {
        node.sendRequest("POST /logs-restart.otel-default/_refresh");
        return node.sendRequest("""
                POST /logs-restart.otel-default/_search {'size':0,'query':{'query_string':{'query':'message:payment AND log.level:ERROR'}},
                 'aggs':{'services':{'terms':{'field':'service.name'},'aggs':{'numbers':{'terms':{'field':'number','size':20000}}}}}}""").at("/aggregations/services/buckets");
    }

    private static ExportLogsServiceRequest.Builder createRequest(String dataset, int recordCount) {
        ExportLogsServiceRequest.Builder request = ExportLogsServiceRequest.newBuilder();
        var resourceLogs = request.addResourceLogsBuilder();
        resourceLogs
                .getResourceBuilder()
                .addAttributesBuilder()
                .setKey("data_stream.dataset")
                .setValue(AnyValue.newBuilder().setStringValue(dataset));
        var scopeLogs = resourceLogs.addScopeLogsBuilder();
        for (int number = 0; number < recordCount; number++) {
            scopeLogs.addLogRecordsBuilder().setBody(AnyValue.newBuilder().setStringValue("line " + number));
        }
        return request;
    }

    private HttpResponse<byte[]> postProtobuf(byte[] body) throws IOException, InterruptedException {
        return postProtobuf("?timeout=60s", body);
    }

    private HttpResponse<byte[]> postProtobuf(String query, byte[] body) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<byte[]> response = client.send(
                    HttpRequest.newBuilder(URI.create(first.client().getBaseUrl() + "/v1/logs" + query))
                            .header("Content-Type", "application/x-protobuf")
                            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            assertThat(response.headers().firstValue("Content-Type")).contains("application/x-protobuf");
            return response;
        }
    }

    private static void checkError(HttpResponse<byte[]> response, int expectedStatus, String expectedMessage)
            throws IOException {
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        UnknownFieldSet status = UnknownFieldSet.parseFrom(response.body());
        assertThat(status.getField(2).getLengthDelimitedList().getFirst().toStringUtf8())
                .contains(expectedMessage);
    }
}
