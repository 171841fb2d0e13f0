package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentApiIT extends SharedCluster {
    @Test
    void writesAndReadsSingleDocuments() {
        first.sendRequest("PUT /single?wait_for_active_shards=all");
        first.checkResponse("PUT /single/_doc/a%2F%22%C3%A9 {'n': 1.50}", 201, """
                {'_index':'single','_id':'a/\\'é','_version':1,'result':'created','_seq_no':0,'_primary_term':1,
                 '_shards':{'total':3,'successful':3,'failed':0}}""");
        second.checkText("GET /single/_source/a%2F%22%C3%A9", "{'n': 1.50}");
        String id = first.checkResponse("POST /single/_doc {'a':{'b':1,'c':2}}", 201, "{}")
                .get("_id")
                .asText();
        for (String node : cluster.getDataNodeNames()) {
            second.checkResponse(
                    "GET /single/_doc/" + id + "?preference=_only_nodes:" + node,
                    200,
                    "{'found':true,'_seq_no':1,'_source':{'a':{'b':1}}}");
        }
        second.checkText("GET /single/_source/" + id + "?_source_excludes=a.b", "{'a':{'c':2}}");
        assertThat(second.sendRequest("GET /single/_doc/" + id + "?_source=false")
                        .has("_source"))
                .isFalse();
        second.checkStatus("HEAD /single/_doc/" + id, 200);
        second.checkResponse("DELETE /single/_doc/" + id, 200, "{'result':'deleted','_version':2}");
        second.checkResponse("DELETE /single/_doc/" + id, 404, "{'result':'not_found'}");
        first.checkStatus("HEAD /single/_doc/" + id, 404);
        first.checkResponse("GET /single/_doc/" + id, 404, "{'found':false}");
        first.checkError("DELETE /absent/_doc/1", 404, "index_not_found_exception");
        first.checkError("GET /absent/_doc/1", 404, "index_not_found_exception");
    }

    @Test
    void refusesRepeatedKeysExceptInDocuments() {
        first.sendRequest("PUT /repeated/_doc/1?refresh=true {'tag':'red','tag':'blue'}");
        first.checkError(
                "POST /repeated/_delete_by_query {'query':{'bool':{'filter':{'match_none':{}},'filter':{'match_all':{}}}}}",
                400,
                "Duplicate field 'filter'");
        first.checkText("GET /repeated/_source/1?filter_path=tag", "{'tag':'red','tag':'blue'}");
    }

    @Test
    void refusesAParameterWithSeveralValues() {
        first.checkError("GET /_cluster/health?level=shards&level=cluster", 400, "several values");
        first.checkStatus("GET /_cluster/health?level=cluster&level=cluster", 200);
    }

    @Test
    void refusesToWaitForMoreCopiesThanTheIndexHas() {
        first.sendRequest("PUT /one-copy {'settings':{'number_of_replicas':0}}");
        first.checkError("PUT /one-copy/_doc/1?wait_for_active_shards=2 {}", 503, "exceeds the number of copies");
        first.checkStatus("PUT /one-copy/_doc/1?wait_for_active_shards=all {}", 201);
    }

    @Test
    void refreshesTheShardOfAGet() {
        for (int count = 1; count <= 10; count++) {
            first.sendRequest("PUT /refreshed-by-get/_doc/" + count + " {}");
            first.sendRequest("GET /refreshed-by-get/_doc/" + count + "?refresh=true");
            first.checkResponse("GET /refreshed-by-get/_count", 200, "{'count':" + count + "}");
        }
    }

    @Test
    void matchesEscapedDotsInFilterPath() {
        first.sendRequest("PUT /dotted/_doc/1 {'log.level':'error','log':{'level':'info'}}");
        first.checkText("GET /dotted/_source/1?filter_path=log%5C.level", "{'log.level':'error'}");
    }

    @Test
    void readsEachIdOfAMultiGetAsWritten() {
        first.sendRequest("PUT /numeric-ids/_doc/1.10 {}");
        first.checkResponse(
                "POST /numeric-ids/_mget {'ids':[1.10,'',1.1]}",
                200,
                "{'docs':[{'_id':'1.10','found':true},{'error':{}},{'found':false}]}");
    }

    @Test
    void appliesNoItemAfterALaterOneWhenAnAliasMoves() {
        first.sendRequest("PUT /order-old {'aliases':{'order':{}}}");
        first.sendRequest("PUT /order-new");
        first.sendRequest("PUT /order-delay {'settings':{'number_of_replicas':5}}");
        // The bulk resolves its names, which creates the last index, and then waits for the unassigned replicas.
        CompletableFuture<JsonNode> bulk =
                CompletableFuture.supplyAsync(() -> first.sendRequest("""
                POST /_bulk?wait_for_active_shards=all&timeout=2m
                {'index':{'_index':'order','_id':'deleted'}}
                {}
                {'index':{'_index':'order','_id':'kept'}}
                {}
                {'delete':{'_index':'order-new','_id':'deleted'}}
                {'delete':{'_index':'order-delay','_id':'1'}}
                {'index':{'_index':'order-created'}}
                {}
                """), Thread::startVirtualThread);
        Polling.waitUntil(
                "the bulk has started",
                () -> first.client().get("/order-created").isSuccessful());
        first.sendRequest("""
                POST /_aliases {'actions':[{'remove':{'index':'order-old','alias':'order'}},
                                           {'add':{'index':'order-new','alias':'order'}}]}""");
        first.sendRequest("PUT /order-delay/_settings {'number_of_replicas':2}");
        assertThat(bulk.join().findValuesAsText("status")).containsExactly("429", "201", "404", "404", "201");
        first.checkStatus("GET /order-new/_doc/deleted", 404);
        first.checkStatus("GET /order-new/_doc/kept", 200);
    }

    @Test
    void handlesByteOrderMarkAndInvalidIdEncoding() {
        first.sendRequest("PUT /encodings/_doc/caf%EF%BF%BD \uFEFF{'a':1}");
        first.checkError("PUT /encodings/_doc/caf%E9 {'a':2}", 400, "not valid UTF-8");
        second.checkText("GET /encodings/_source/caf%EF%BF%BD", "{'a':1}");
    }

    @Test
    void failsMultiGetWhoseRequiredCopyIsUnavailable() {
        first.sendRequest("POST /pinned/_update/1?_source=false {'doc':{},'doc_as_upsert':true}");
        second.checkError("POST /pinned/_mget?preference=_only_nodes:node-4 {'ids':['1','2']}", 503, "node-4");
    }

    @Test
    void chargesUnreadGetResponsesToTheMemoryBudget() throws IOException {
        first.sendRequest("PUT /unread/_doc/1 {'padding':'" + " ".repeat(1_900_000) + "'}");
        URI address = URI.create(first.client().getBaseUrl());
        List<Socket> sockets = new ArrayList<>();
        List<String> statusLines = new ArrayList<>();
        try {
            // The pipelined responses exceed the kernel's buffers, so each connection leaves one in the node's heap.
            for (int index = 0; index < 200 && !statusLines.contains("HTTP/1.1 429"); index++) {
                Socket socket = new Socket(address.getHost(), address.getPort());
                sockets.add(socket);
                socket.getOutputStream()
                        .write("GET /unread/_doc/1 HTTP/1.1\r\nHost: localhost\r\n\r\n"
                                .repeat(20)
                                .getBytes(UTF_8));
                statusLines.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        assertThat(statusLines).containsOnly("HTTP/1.1 200", "HTTP/1.1 429");
        Polling.waitUntil(
                "the budget is released",
                () -> first.client().get("/unread/_doc/1").status() == 200);
    }

    @Test
    void acceptsBulksWhileSearchBodiesExhaustTheirMemoryBudget() throws IOException {
        first.sendRequest("PUT /isolated/_doc/1 {}");
        URI address = URI.create(first.client().getBaseUrl());
        String padding = " ".repeat(1_000_000);
        byte[] incompleteSearch = ("POST /isolated/_search HTTP/1.1\r\nContent-Type: application/json\r\n"
                        + "Content-Length: 1000002\r\n\r\n" + padding)
                .getBytes(UTF_8);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 60; index++) {
                sockets.add(new Socket(address.getHost(), address.getPort()));
                sockets.getLast().getOutputStream().write(incompleteSearch);
            }
            Polling.waitUntil(
                    "a search is refused",
                    () -> first.client()
                                    .post("/isolated/_search", padding + "{}")
                                    .status()
                            == 429);

            first.checkText(
                    "POST /isolated/_bulk?filter_path=errors " + ("{'index':{}}\n{" + padding + "}\n").repeat(20),
                    "{'errors':false}");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        Polling.waitUntil(
                "the budget is released",
                () -> first.client().post("/isolated/_search", padding + "{}").status() == 200);
    }

    @Test
    void chargesMultiGetErrorsToTheMemoryBudget() {
        first.checkError(
                "POST /" + "a".repeat(10_000) + "/_mget {'ids':[" + "'1',".repeat(50_000) + "'1']}",
                413,
                "http.max_in_flight_read_bytes");
    }

    @Test
    void readsAnyCopyIfAPreferredNodeIsAbsent() {
        first.sendRequest("PUT /preferred/_doc/1 {}");
        second.checkStatus("GET /preferred/_doc/1?preference=_prefer_nodes:read_only_1", 200);
    }

    @Test
    void keepsNumberTextInFilteredResponses() {
        String source = "{'n':[7,-0,-0.0,1e2,0.0000001,1e-99999999999]}";
        first.sendRequest("PUT /numbers/_doc/1 " + source);
        second.checkText("GET /numbers/_doc/1?filter_path=_source.n", "{'_source':" + source + "}");
    }

    @Test
    void appliesConditionsVersionsAndUpdates() {
        first.checkResponse("PUT /conditions/_create/1 {'a':1}", 201, "{'_seq_no':0}");
        first.checkError("PUT /conditions/_doc/1?op_type=create {}", 409, "version_conflict_engine_exception");
        first.checkResponse(
                "PUT /conditions/_doc/1?if_seq_no=0&if_primary_term=1 {'a':2}", 200, "{'result':'updated'}");
        first.checkStatus("PUT /conditions/_doc/1?if_seq_no=0&if_primary_term=1 {'a':3}", 409);
        first.checkError("PUT /conditions/_doc/1?if_seq_no=0 {}", 400, "if_primary_term");
        first.checkResponse("POST /conditions/_update/1 {'doc':{'a':2}}", 200, "{'result':'noop','_version':2}");
        first.checkResponse(
                "POST /conditions/_update/1?refresh {'doc':{'b':3}}", 200, "{'_version':3,'forced_refresh':true}");
        second.checkResponse("GET /conditions/_count?q=b:3", 200, "{'count':1}");
        first.checkError("POST /conditions/_update/2 {'doc':{}}", 404, "document_missing_exception");
        first.checkResponse(
                "POST /conditions/_update/2 {'doc':{'a':1},'doc_as_upsert':true}", 201, "{'result':'created'}");
        first.checkError("POST /conditions/_update/2 {'script':'x'}", 400, "script");
        first.checkResponse(
                "PUT /conditions/_doc/3?version=9000000000&version_type=external {}", 201, "{'_version':9000000000}");
        first.checkStatus("PUT /conditions/_doc/3?version=9000000000&version_type=external {}", 409);
        first.checkStatus("PUT /conditions/_doc/3?version=9000000000&version_type=external_gte {}", 200);
        first.checkResponse("DELETE /conditions/_doc/4?version=7&version_type=external", 404, "{'_version':7}");
        first.checkStatus("PUT /conditions/_doc/4?version=5&version_type=external {}", 409);
    }

    @Test
    void routesAndReadsSeveralDocuments() {
        first.sendRequest("PUT /routed {'settings':{'number_of_shards':4}}");
        first.sendRequest("PUT /routed/_doc/1?routing=tenant {'a':1,'b':2}");
        second.checkResponse("""
                POST /routed/_mget {'docs':[{'_id':1,'routing':'tenant','_source':['a']},{'_id':'2'},{'_index':'absent','_id':'1'}]}""", 200, """
                {'docs':[{'found':true,'_routing':'tenant','_source':{'a':1}},{'found':false},
                         {'error':{'type':'index_not_found_exception'}}]}""");
        second.checkResponse("GET /routed/_mget?routing=tenant {'ids':['1']}", 200, "{'docs':[{'_source':{'b':2}}]}");
    }

    @Test
    void failsBadBulkItemsAlone() {
        first.checkResponse("""
                POST /mixed/_bulk
                {'index':{'_id':'1','_type':'events'}}\r
                {'a':1}\r

                {'index':{'_id':'2','_type':'events'}}\r
                {'a':
                {'create':{'_id':'1'}}
                {}
                {'update':{'_id':'1'}}
                {'doc':{'b':2}}
                {'delete':{'_id':'3'}}
                {'index':{'_index':'UPPER'}}
                {}
                {'index':{'pipeline':'geoip'}}
                {}
                {'index':{'_id':['4']}}
                {}
                {'index':{'_id':'\\u00e9','_type':'events'}}\r
                {}
                {'index':{}}""", 200, """
                {'errors':true,'items':[
                  {'index':{'_id':'1','status':201}},
                  {'index':{'_id':'2','status':400,'error':{'type':'document_parsing_exception'}}},
                  {'create':{'status':409}},
                  {'update':{'status':200,'_version':2}},
                  {'delete':{'status':404,'result':'not_found'}},
                  {'index':{'status':400,'error':{'type':'invalid_index_name_exception'}}},
                  {'index':{'status':429}},
                  {'index':{'status':400}},
                  {'index':{'_id':'é','status':201}},
                  {'index':{'status':400}}]}""");
        second.checkText("GET /mixed/_source/1", "{'a':1,'b':2}");
        first.checkError("POST /mixed/_bulk {'index':{}}\n{}\n{'upsert':{}}\n{}\n", 400, "bulk item 2");
        assertThat(second.countDocuments("mixed")).isEqualTo(2);
    }

    @Test
    void keepsTheIdAndIndexOfEverySimilarActionLine() {
        Random random = new Random(71);
        StringBuilder bulk = new StringBuilder("POST /_bulk\n");
        List<String> expectedKeys = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            String index = "similar-" + random.nextInt(3);
            String id = List.of("", "", "", "é", "\\", "}}").get(random.nextInt(6)) + i;
            List<String> fields =
                    new ArrayList<>(List.of("'_index':'" + index + "'", "'_id': " + Json.MAPPER.valueToTree(id)));
            Collections.shuffle(fields, random);
            bulk.append("{'index':{" + String.join(",", fields) + "}}\n{'n':" + i + "}\n");
            expectedKeys.add(Json.MAPPER
                    .createObjectNode()
                    .put("_index", index)
                    .put("_id", id)
                    .toString());
        }
        first.checkResponse(
                bulk.toString(),
                200,
                expectedKeys.stream()
                        .collect(Collectors.joining("},{'index':", "{'errors':false,'items':[{'index':", "}]}")));
        JsonNode documents = second.sendRequest("POST /_mget {'docs':" + expectedKeys + "}");
        assertThat(documents.findValues("n"))
                .map(JsonNode::asInt)
                .isEqualTo(IntStream.range(0, 2000).boxed().toList());
    }

    @Test
    void failsWholeBulkWhenNoItemCanBeStoredYet() {
        first.sendRequest("PUT /degraded {'settings':{'number_of_replicas':3}}");
        first.checkError(
                "POST /degraded/_bulk?wait_for_active_shards=all&timeout=10ms {'index':{}}\n{}\n",
                503,
                "wait_for_active_shards");
        first.checkResponse("POST /degraded/_doc?wait_for_active_shards=3 {}", 201, "{'_seq_no':0}");
    }

    @Test
    void filtersBulkResponses() {
        String body = " {'create':{}}\n{}\n";
        first.checkText(
                "POST /filtered/_bulk?filter_path=errors,items.*.error,items.*.status" + body,
                "{'errors':false,'items':[{'create':{'status':201}}]}");
        first.checkText("POST /filtered/_bulk?filter_path=items.*.error" + body, "{}");
        first.checkText("POST /filtered/_bulk?filter_path=-took,-items" + body, "{'errors':false}");
        first.checkText("POST /filtered/_bulk?filter_path=**._seq_no" + body, "{'items':[{'create':{'_seq_no':3}}]}");
        first.checkText(
                "POST /filtered/_bulk?filter_path=**.type" + body + "{'index':{}}\n[]\n",
                "{'items':[{'index':{'error':{'type':'document_parsing_exception'}}}]}");
    }

    @Test
    void storesExactlyTheAcknowledgedItemsWhenBodiesExceedTheHeap() {
        first.sendRequest("PUT /flooded {'mappings':{'enabled':false}}");
        byte[] body = ("{\"index\":{}}\n{\"text\":\"" + "a".repeat(1000) + "\"}\n")
                .repeat(10_000)
                .getBytes(UTF_8);
        long acknowledgedCount = 0;
        // An admitted bulk can still get 429 from a busy shard, which is the only reason for another round.
        for (int round = 0; round < 5 && acknowledgedCount == 0; round++) {
            List<CompletableFuture<JsonResponse>> responses = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> first.client().post("/flooded/_bulk", body), Thread::startVirtualThread))
                    .limit(32)
                    .toList();
            for (CompletableFuture<JsonResponse> response : responses) {
                List<String> statuses = response.join().getJson().findValuesAsText("status");
                assertThat(Set.copyOf(statuses)).isNotEmpty().isSubsetOf("201", "429");
                acknowledgedCount += Collections.frequency(statuses, "201");
            }
            assertThat(acknowledgedCount > 0
                            || responses.stream()
                                    .anyMatch(
                                            response -> !response.join().text().contains("http.max_in_flight_bytes")))
                    .as("one of the competing bulks gets request memory")
                    .isTrue();
        }
        assertThat(first.countDocuments("flooded")).isPositive().isEqualTo(acknowledgedCount);
    }

    @Test
    void enforcesLimitsUnderSmallHeap() throws IOException {
        first.checkStatus("PUT /limits/_doc/" + "a".repeat(512) + " {}", 201);
        first.checkError("PUT /limits/_doc/" + "a".repeat(513) + " {}", 400, "512 bytes");
        first.checkStatus("POST /limits/_doc " + "{'a':".repeat(100) + "1" + "}".repeat(100), 201);
        first.checkError("POST /limits/_doc " + "{'a':".repeat(100_000), 400, "100 levels");
        first.checkStatus("POST /limits/_doc {'text':'" + "word ".repeat(300_000) + "'}", 201);
        first.checkError("POST /limits/_doc {'text':'" + "a".repeat(3 << 20) + "'}", 400, "http.max_document_size");
        first.checkError("POST /limits/_bulk " + "\n".repeat(40 << 20), 413, "http.max_content_length");
        assertThat(postCompressedBulk("/limits/_bulk", " ".repeat(300 << 20)).status())
                .isEqualTo(413);

        first.checkError(
                "POST /limits/_mget {'docs':[" + "{},".repeat(6_000_000) + "{}]}",
                413,
                "http.max_in_flight_read_bytes");

        String line = "{'index':{}}\n{'text':'" + "a".repeat(1000) + "'}\n";
        first.checkText("POST /limits/_bulk?filter_path=errors " + line.repeat(20_000), "{'errors':false}");
        assertThat(first.countDocuments("limits")).isEqualTo(20_003);
    }

    @Test
    void refusesABodyThatTheEndpointWouldIgnore() {
        first.sendRequest("PUT /ignored-body/_doc/1 {}");
        for (String request : List.of(
                "DELETE /ignored-body",
                "DELETE /ignored-body/_doc/1",
                "DELETE /_data_stream/ignored-body",
                "DELETE /ignored-body/_alias/a",
                "DELETE /_snapshot/repository/snapshot",
                "POST /ignored-body/_forcemerge")) {
            first.checkError(request + " {'query':{'match_none':{}}}", 400, "does not support having a body");
        }
        first.checkStatus("GET /ignored-body/_doc/1", 200);
        first.sendRequest("DELETE /ignored-body {}");
    }
}
