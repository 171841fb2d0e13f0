package io.seqstore.tests.ingest;

import static io.seqstore.tests.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestPipelineIT {
    private static final String BACKTRACKING_PROCESSOR =
            "{'grok':{'field':'line','patterns':['^(a|aa|(?=a)a)+\\\\1$']}}";
    /** Each reaches the timeout of {@link #BACKTRACKING_PROCESSOR}. */
    private static final String SLOW_ITEMS = ("{'index':{}}\n{'line':'" + "a".repeat(200) + "!'}\n").repeat(1000);

    private static Path repository;
    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        repository = directory;
        cluster = TestCluster.builder(3)
                .withSetting("path.repo", repository.toString())
                .withSetting("http.max_in_flight_bytes", "40mb")
                .withSetting("http.max_content_length", "20mb")
                .start();
        client = cluster.getClient("node-2");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void appliesTheRequestedOrDefaultPipelineAndThenTheFinalOne() {
        for (String name : new String[] {"requested", "default", "final"}) {
            putPipeline(name, "{'append':{'field':'seen','value':'" + name + "'}}")
                    .requireSuccess();
        }
        client.put("/ordered", convertQuotes("{'settings':{'default_pipeline':'default','final_pipeline':'final'}}"))
                .requireSuccess();

        JsonNode response = sendBulk("/ordered/_bulk", """
                {'index':{'_id':'1'}}
                {'price':1.50,'large':1E400}
                {'index':{'_id':'2','pipeline':'requested'}}
                {}
                {'index':{'_id':'3','pipeline':'_none'}}
                {}
                {'update':{'_id':'4'}}
                {'doc':{},'doc_as_upsert':true}
                {'update':{'_id':'3'}}
                {'doc':{'a':1}}
                """);

        assertThat(response.get("errors").asBoolean()).isFalse();
        assertSource("/ordered/_source/1", "{'price':1.50,'large':1E400,'seen':['default','final']}");
        assertSource("/ordered/_source/2", "{'seen':['requested','final']}");
        assertSource("/ordered/_source/3", "{'seen':['final'],'a':1}");
        assertSource("/ordered/_source/4", "{'seen':['default','final']}");
        assertThat(client.delete("/_ingest/pipeline/final").status()).isEqualTo(400);
        client.delete("/_ingest/pipeline/requested").requireSuccess();
        assertThat(client.get("/_ingest/pipeline/requested").status()).isEqualTo(404);
        assertThat(client.post("/ordered/_doc?pipeline=requested", "{}").text()).contains("[requested] does not exist");
    }

    @Test
    void reportsEachDropAndFailureInItsItem() {
        putPipeline("routed", """
                {'drop':{'if':'ctx.level == \\'debug\\''}},{'set':{'field':'_id','copy_from':'key'}},
                {'kv':{'field':'line','field_split':' ','value_split':'=','on_failure':[{'set':{'field':'_index','value':'failed-{{_index}}'}}]}}""").requireSuccess();
        String droppedItem = "{'index':{}}\n{'level':'debug'}\n";

        JsonNode response = sendBulk("/routed/_bulk?pipeline=routed", droppedItem + """
                {'index':{}}
                {'key':'1','line':'_index=other _id=2'}
                {'index':{}}
                {'key':'3','line':'unparsed'}
                {'index':{}}
                {'line':'a=1'}
                {'index':{}}
                {'key':'4','key':'5'}
                """);

        assertThat(response.findValuesAsText("status")).containsExactly("200", "201", "201", "400", "400");
        assertThat(response.findValuesAsText("result")).containsExactly("noop", "created", "created");
        assertThat(response.at("/items/3/index/error/reason").asText()).contains("[set]", "[key]");
        assertSource("/routed/_source/1", "{'key':'1','line':'_index=other _id=2','_index':'other','_id':'2'}");
        assertSource("/failed-routed/_source/3", "{'key':'3','line':'unparsed'}");
        double failureCount = fetchFailureCount();
        assertThat(sendBulk("/routed/_bulk?pipeline=routed", droppedItem)
                        .get("errors")
                        .asBoolean())
                .isFalse();
        assertThat(client.post("/routed/_doc?pipeline=routed", "{\"level\":\"debug\"}")
                        .requireSuccess()
                        .get("result")
                        .asText())
                .isEqualTo("noop");
        assertThat(fetchFailureCount()).isEqualTo(failureCount);
    }

    @Test
    void interruptsAPatternAndAppliesNoItemAfterARefusedOne() {
        putPipeline("slow", BACKTRACKING_PROCESSOR).requireSuccess();
        client.put("/slow/_doc/kept", "{}").requireSuccess();

        JsonNode response = sendBulk(
                "/slow/_bulk?pipeline=slow&timeout=10s",
                "{'index':{'pipeline':'_none'}}\n{}\n" + SLOW_ITEMS + "{'delete':{'_id':'kept'}}\n");

        assertThat(response.at("/items/1/index/error/reason").asText()).contains("interrupted");
        assertThat(response.at("/items/1000/index/status").asInt()).isEqualTo(429);
        assertThat(response.at("/items/1001/delete/status").asInt()).isEqualTo(429);
        client.get("/slow/_doc/kept").requireSuccess();
    }

    @Test
    void servesOtherWritesDuringASlowPipelineAndStopsItAtADisconnect() throws Exception {
        putPipeline("abandoned", BACKTRACKING_PROCESSOR).requireSuccess();
        putPipeline("quick", "{'set':{'field':'a','value':1}}").requireSuccess();
        double initialFailureCount = fetchFailureCount();
        String body = convertQuotes(SLOW_ITEMS);

        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), cluster.getNode("node-2").httpPort())) {
            socket.getOutputStream()
                    .write(("POST /abandoned/_bulk?pipeline=abandoned&timeout=1h HTTP/1.1\r\nHost: localhost\r\n"
                                    + "Content-Type: application/x-ndjson\r\nContent-Length: " + body.length()
                                    + "\r\n\r\n" + body)
                            .getBytes(UTF_8));
            waitUntil(
                    "the bulk has created its index",
                    () -> client.get("/abandoned/_settings").isSuccessful());
            client.post("/abandoned/_doc", "{}").requireSuccess();
            client.post("/abandoned/_doc?pipeline=quick", "{}").requireSuccess();
        }

        waitUntil("every item has ended", () -> fetchFailureCount() == initialFailureCount + 1000);
    }

    @Test
    void defersOnlyTheItemsOfAMissingPipeline() {
        putPipeline("caller", "{'pipeline':{'name':'later'}}").requireSuccess();
        String items = """
                {'index':{'pipeline':'later'}}
                {}
                {'index':{'pipeline':'caller'}}
                {}
                {'index':{}}
                {}
                {'index':{'_id':'1','pipeline':'later'}}
                {}
                {'delete':{'_id':'1'}}
                {'index':{'_id':'2'}}
                {}
                {'index':{'_index':'not-deferred','_id':'1'}}
                {}
                """;

        assertThat(sendBulk("/deferred/_bulk", items).findValuesAsText("status"))
                .containsExactly("429", "429", "201", "429", "429", "201", "429");
        assertThat(client.post("/deferred/_doc?pipeline=later", "{}").status()).isEqualTo(429);
        putPipeline("later", "{'set':{'field':'a','value':1}}").requireSuccess();
        assertThat(sendBulk("/deferred/_bulk", items).findValuesAsText("status"))
                .containsExactly("201", "201", "201", "201", "200", "200", "201");
    }

    @Test
    void defersOnlyTheLaterWritesThatCanReachTheDocumentOfADeferredId() {
        JsonNode response = sendBulk("/named/_bulk", """
                {'index':{'_id':'1','pipeline':'never-stored'}}
                {}
                {'index':{'_id':'2'}}
                {}
                {'index':{'_index':'named-final','_id':'1'}}
                {}
                {'delete':{'_id':'derived'}}
                {'index':{'_id':'derived'}}
                {}
                {'update':{'_id':'2'}}
                {'doc':{'a':1}}
                """);

        assertThat(response.findValuesAsText("status")).containsExactly("429", "201", "429", "429", "429", "429");
    }

    @Test
    void failsTheRequestOfSyslogNgIfAPartIsStillDeferredAfterTheHold() {
        client.put("/partly-held/_doc/1", "{}").requireSuccess();

        JsonResponse response = client.withHeader("User-Agent", "syslog-ng 3.38.1/libcurl 7.88.1")
                .post(
                        "/partly-held/_bulk?pipeline=never-stored&timeout=1s",
                        convertQuotes("{'delete':{'_id':'1'}}\n{'index':{'_id':'2'}}\n{}\n"));

        assertThat(response.status()).as(response.text()).isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource({"_index,redirected,',\"_id\":\"1\"'", "_id,derived,''"})
    void defersALaterWriteWhoseKeyAPipelineChanges(String field, String value, String idMember) {
        putPipeline(
                        value,
                        "{'pipeline':{'name':'absent','if':'ctx.version == 1'}},{'set':{'field':'%s','value':'%s'}}"
                                .formatted(field, value))
                .requireSuccess();
        String action = "{'index':{'_index':'overtaken'" + idMember + "}}\n";

        JsonNode response = sendBulk(
                "/_bulk?pipeline=" + value,
                action + "{'version':1}\n" + action
                        + "{'version':2}\n{'index':{'_index':'overtaken','pipeline':'_none'}}\n{}\n");

        assertThat(response.findValuesAsText("status")).containsExactly("429", "429", "201");
    }

    @Test
    void rejectsOnlyTheLineWhoseFieldNamesAMissingPipeline() {
        putPipeline("service-cart", "{'set':{'field':'a','value':1}}").requireSuccess();
        putPipeline("by-service", "{'pipeline':{'name':'service-{{service}}'}}").requireSuccess();

        JsonNode response = sendBulk("/services/_bulk?pipeline=by-service", """
                {'create':{'_id':'1'}}
                {'service':'unknown'}
                {'create':{'_id':'2'}}
                {'service':'cart'}
                """);

        assertThat(response.findValuesAsText("status")).containsExactly("400", "201");
    }

    @Test
    void holdsNoBulkForADeferralThatConcernsOnlySomeLines() {
        putPipeline("conditional", "{'pipeline':{'name':'never-stored'}}").requireSuccess();
        JsonClient heldClient = client.withHeader("User-Agent", "syslog-ng 3.38.1/libcurl 7.88.1");
        String deferredItem = "{'index':{'_id':'1','pipeline':'never-stored'}}\n{}\n";
        String laterItems = "{'index':{'_id':'1'}}\n{}\n{'index':{'_index':'held-other'}}\n{}\n";

        JsonNode response = heldClient
                .post("/held/_bulk", convertQuotes(deferredItem + laterItems))
                .requireSuccess();

        assertThat(response.findValuesAsText("status")).containsExactly("400", "201", "201");
        assertThat(heldClient
                        .post("/held/_bulk?timeout=1s", convertQuotes(deferredItem))
                        .status())
                .isEqualTo(429);
        assertThat(heldClient
                        .post("/held/_bulk?pipeline=conditional", convertQuotes("{'index':{}}\n{}\n"))
                        .requireSuccess()
                        .findValuesAsText("status"))
                .containsExactly("400");
    }

    /** winston's {@code timeout} does not bound its hold, and a wait for memory or for admission can use it up. */
    @Test
    void passesAHeldBulkWithoutRemainingTimeoutThroughItsPipeline() {
        putPipeline("after-wait", "{'set':{'field':'a','value':1}}").requireSuccess();

        JsonNode response = client.withHeader("x-elastic-client-meta", "es=8.15.0,js=20.0.0")
                .post(
                        "/after-wait/_bulk?pipeline=after-wait&timeout=0s",
                        convertQuotes("{'index':{},'attempts':0}\n{}\n".repeat(1000)))
                .requireSuccess();

        assertThat(response.findValuesAsText("status")).hasSize(1000).containsOnly("201");
    }

    /** Each repetition of the group takes frames of the thread's stack. Release 0.4.0 matched about 12 KB of such lines. */
    @Test
    void matchesARepeatedGroupOfAScriptAgainstManyLines() {
        client.put(
                        "/_ingest/pipeline/many-lines",
                        Map.of(
                                "processors",
                                List.of(Map.of("script", Map.of("source", "ctx.isMatch = ctx.text ==~ /(?:.*\\n)*/")))))
                .requireSuccess();
        Map<String, String> document = Map.of("text", "line\n".repeat(3_000));

        client.put("/many-lines/_doc/1?pipeline=many-lines", document).requireSuccess();
        JsonResponse simulation = client.post(
                "/_ingest/pipeline/many-lines/_simulate", Map.of("docs", List.of(Map.of("_source", document))));

        assertThat(client.get("/many-lines/_source/1").text()).contains("\"isMatch\":true");
        assertThat(simulation.text()).contains("\"isMatch\":true");
    }

    /** 32 times the size exceeds {@code http.max_in_flight_bytes}. */
    @Test
    void appliesALargeUpdate() {
        putPipeline("large-update", "{'set':{'field':'a','value':1}}").requireSuccess();
        Map<String, String> document = Map.of("text", "\uD83D\uDE00\"" + "a".repeat(1_400_000));

        client.put("/large-update", Map.of("settings", Map.of("default_pipeline", "large-update")))
                .requireSuccess();
        client.post("/large-update/_update/1", Map.of("doc", document, "doc_as_upsert", true))
                .requireSuccess();
        for (boolean isUpsert : new boolean[] {false, true}) {
            JsonNode response = client.post(
                            "/large-update/_update/1", Map.of("doc", document, "doc_as_upsert", isUpsert))
                    .requireSuccess();
            assertThat(response.get("result").asText()).isEqualTo("noop");
        }
    }

    @Test
    void appliesAPipelineOnlyToTheDocumentThatAnUpdateCreates() {
        putPipeline("upserts", """
                {'drop':{'if':'ctx.n == 1'}},{'fail':{'if':'ctx.n == 2','message':'refused'}},
                {'set':{'field':'level','value':'info','override':false}}""").requireSuccess();
        StringBuilder items = new StringBuilder();
        for (int number = 1; number <= 3; number++) {
            client.put("/upserts/_doc/stored-" + number, Map.of("level", "error"))
                    .requireSuccess();
            for (String state : List.of("stored", "missing")) {
                items.append("{'update':{'_id':'%s-%d'}}\n{'doc':{'n':%d},'doc_as_upsert':true}\n"
                        .formatted(state, number, number));
            }
        }

        JsonNode response = sendBulk("/upserts/_bulk?pipeline=upserts", items.toString());

        assertThat(response.findValuesAsText("status")).containsExactly("200", "200", "200", "400", "200", "201");
        assertThat(response.findValuesAsText("result"))
                .containsExactly("updated", "noop", "updated", "updated", "created");
        assertThat(response.at("/items/3/update/error/reason").asText()).contains("refused");
        for (int number = 1; number <= 3; number++) {
            assertSource("/upserts/_source/stored-" + number, "{'level':'error','n':" + number + "}");
        }
        assertThat(client.get("/upserts/_doc/missing-1").status()).isEqualTo(404);
        assertSource("/upserts/_source/missing-3", "{'n':3,'level':'info'}");
    }

    @Test
    void writesOnlyToAPinnedIndex() {
        putPipeline(
                        "pinned",
                        "{'set':{'field':'_index','value':'elsewhere','if':'ctx.moved == true'}},{'set':{'field':'a','value':1}}")
                .requireSuccess();
        client.put(
                        "/pinned-1",
                        convertQuotes(
                                "{'aliases':{'pinned':{'is_write_index':true}},'settings':{'default_pipeline':'pinned'}}"))
                .requireSuccess();
        String items = "{'create':{'_id':'1'}}\n{}\n{'create':{'_id':'2'}}\n{'moved':true}\n";

        JsonNode response = sendBulk("/pinned/_bulk?write_index=pinned-1", items);
        client.post("/pinned/_rollover", "{}").requireSuccess();

        assertThat(response.findValuesAsText("status")).containsExactly("201", "400");
        assertThat(response.at("/items/1/create/error/reason").asText()).contains("[_index]", "[write_index]");
        assertThat(sendBulk("/pinned/_bulk?write_index=pinned-1", items).findValuesAsText("status"))
                .containsExactly("412", "412");
        assertThat(sendBulk("/pinned/_bulk?resend_index=pinned-1", items).findValuesAsText("status"))
                .containsExactly("409", "400");
        assertSource("/pinned-1/_source/1", "{'a':1}");
        assertThat(client.get("/elsewhere").status()).isEqualTo(404);
    }

    @Test
    void runsOnlyTheFinalPipelineOfAChosenTarget() {
        putPipeline("chooser", "{'set':{'field':'_index','copy_from':'to'}},{'set':{'field':'_id','value':'1'}}")
                .requireSuccess();
        putPipeline("skipped", "{'drop':{}}").requireSuccess();
        putPipeline("last", "{'append':{'field':'seen','value':'last'}}").requireSuccess();
        client.put(
                        "/_index_template/chosen",
                        convertQuotes(
                                "{'index_patterns':['chosen'],'data_stream':{},'template':{'settings':{'default_pipeline':'skipped','final_pipeline':'last'}}}"))
                .requireSuccess();
        String document = convertQuotes("{'to':'chosen','@timestamp':'2027-01-01'}");

        JsonNode created =
                client.post("/chooser/_doc?pipeline=chooser", document).requireSuccess();

        assertSource(
                "/" + created.path("_index").asText() + "/_source/1",
                "{'to':'chosen','@timestamp':'2027-01-01','seen':['last']}");
        assertThat(client.post("/chooser/_doc?pipeline=chooser", document).status())
                .isEqualTo(409);
        assertThat(client.post("/chooser/_doc?pipeline=chooser", "{\"to\":\"UPPER\"}")
                        .text())
                .contains("invalid_index_name_exception");
    }

    @Test
    void appliesRequireAliasToTheFinalTarget() {
        client.put("/payments-1", convertQuotes("{'aliases':{'payments':{}}}")).requireSuccess();
        putPipeline("by-team", "{'set':{'if':'ctx.team != null','field':'_index','value':'{{team}}'}}")
                .requireSuccess();
        client.put(
                        "/_index_template/inbox",
                        convertQuotes(
                                "{'index_patterns':['inbox-*'],'template':{'settings':{'default_pipeline':'by-team'}}}"))
                .requireSuccess();
        client.put("/inbox-present", "{}").requireSuccess();

        for (String target : List.of("inbox/_bulk?pipeline=by-team&", "inbox-absent/_bulk?", "inbox-present/_bulk?")) {
            JsonNode response = sendBulk("/" + target + "require_alias=true", """
                    {'index':{}}
                    {'team':'payments'}
                    {'index':{}}
                    {'team':'payments-1'}
                    {'index':{}}
                    {}
                    """);
            assertThat(response.findValuesAsText("status")).as(target).containsExactly("201", "404", "404");
        }
        assertThat(client.get("/inbox-absent").status()).isEqualTo(404);
    }

    @Test
    void reportsTheTimeOfPipelinesAndAnUnmatchedDeletion() {
        putPipeline("timed", "{'set':{'field':'a','value':1}}").requireSuccess();
        String item = "{'create':{}}\n{'m':'a'}\n";

        assertThat(sendBulk("/timed/_bulk", item).has("ingest_took")).isFalse();
        assertThat(sendBulk("/timed/_bulk?pipeline=timed", item)
                        .path("ingest_took")
                        .isInt())
                .isTrue();
        assertThat(sendBulk("/timed/_bulk?pipeline=timed&filter_path=ingest_took", item))
                .hasSize(1);
        assertThat(client.delete("/_ingest/pipeline/retired-*").status()).isEqualTo(404);
    }

    @Test
    void addsOnlyAMissingTimestampWithTheBuiltInSettings() {
        client.put(
                        "/_index_template/stamped",
                        convertQuotes("{'index_patterns':['stamped'],'composed_of':['logs@settings']}"))
                .requireSuccess();
        String stamped = "{'a': {'@timestamp': 1}, 'b': 1, 'b': 2, '@timestamp': '2020-01-01'}";

        sendBulk(
                "/stamped/_bulk?refresh=true",
                "{'index':{'_id':'1'}}\n" + stamped
                        + "\n{'index':{}}\n{'a':{'@timestamp':1}}\n{'index':{}}\n{'@timestamp':null}\n");

        assertSource("/stamped/_source/1", stamped);
        assertThat(client.post("/stamped/_count", convertQuotes("{'query':{'range':{'@timestamp':{'gt':'now-1d'}}}}"))
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isEqualTo(2);
        client.get("/_ingest/pipeline/logs@default-pipeline").requireSuccess();
    }

    @Test
    void refusesAnOutputThatNoClientCouldStore() {
        putPipeline("nested", "{'json':{'field':'a'}}").requireSuccess();

        JsonResponse response =
                client.post("/nested/_doc?pipeline=nested", Map.of("a", "[".repeat(150) + "]".repeat(150)));

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.text()).contains("100");
    }

    @Test
    void processesEverySliceOfALargeBulk() {
        putPipeline("sliced", "{'drop':{'if':'ctx.n == 0'}},{'set':{'field':'a','value':'b'}}")
                .requireSuccess();
        String items = "{'index':{}}\n{'n':0}\n".repeat(999) + "{'index':{}}\n{'n':1}\n";

        JsonNode response =
                sendBulk("/sliced/_bulk?pipeline=sliced&refresh=true&timeout=5m&filter_path=errors", items.repeat(300));

        assertThat(response.get("errors").asBoolean()).isFalse();
        assertThat(client.get("/sliced/_count?q=a:b")
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isEqualTo(300);
    }

    @Test
    void refusesWithARetryableStatusWhatExceedsTheMemoryOfTheRequest() {
        putPipeline("growing", "{'set':{'field':'a','value':'" + "x".repeat(100_000) + "'}}")
                .requireSuccess();

        String bulk = "{\"index\":{}}\n{}\n".repeat(1000);

        JsonNode response = client.post("/growing/_bulk?pipeline=growing", bulk).requireSuccess();
        JsonNode heldResponse = connectJavaScriptHelper()
                .post("/growing/_bulk?pipeline=growing", bulk)
                .requireSuccess();

        assertThat(response.findValuesAsText("status"))
                .startsWith("201")
                .endsWith("429")
                .containsOnly("201", "429");
        assertThat(heldResponse.findValuesAsText("status")).hasSize(1000).containsOnly("201");
    }

    /** 16 times each source would fit, but its tree, or a copy of it, would not. */
    @ParameterizedTest
    @CsvSource({"2000000, 0", "700000, 1"})
    void reservesTheTreeOfTinyNestedObjects(int sourceLength, int copyCount) {
        String copy = "{'set':{'field':'copy','copy_from':'values'}},";
        putPipeline("nested", copy.repeat(copyCount) + "{'remove':{'field':'values'}}")
                .requireSuccess();
        String element = "{\"a\":".repeat(10) + "1" + "}".repeat(10) + ",";

        JsonResponse response = client.post(
                "/nested/_doc?pipeline=nested",
                "{\"values\":[" + element.repeat(sourceLength / element.length()) + "1]}");

        assertThat(response.text()).contains("http.max_in_flight_bytes");
    }

    /** The tree of the first document fits, but not its output. A resend could never succeed. */
    @Test
    void failsOnlyTheDocumentThatNeverFits() {
        putPipeline("small", "{'set':{'field':'a','value':1}}").requireSuccess();
        String source = "{\"values\":[" + "[],".repeat(222_500) + "1]}";

        JsonNode response =
                sendBulk("/never-fits/_bulk?pipeline=small", "{\"index\":{}}\n" + source + "\n{\"index\":{}}\n{}\n");

        assertThat(response.findValuesAsText("status")).containsExactly("413", "201");
    }

    @Test
    void releasesTheCopiesThatAPipelineOverwrites() {
        putPipeline("copies", "{'foreach':{'field':'loop','processor':{'set':{'field':'copy','copy_from':'values'}}}}")
                .requireSuccess();
        String source = "{\"values\":[" + "{},".repeat(1000) + "1],\"loop\":[" + "1,".repeat(400) + "1]}";

        client.post("/copies/_doc?pipeline=copies", source).requireSuccess();
    }

    @Test
    void resendsAHeldItemWithoutRunningItsPipelineAgain() {
        putPipeline(
                        "held",
                        "{'set':{'field':'_index','value':'held-target'}},{'append':{'field':'seen','value':'first'}}")
                .requireSuccess();
        putPipeline("held-final", "{'append':{'field':'seen','value':'final'}}").requireSuccess();
        client.put(
                        "/held-target?wait_for_active_shards=0",
                        Map.of(
                                "settings",
                                Map.of(
                                        "number_of_replicas",
                                        3,
                                        "min_in_sync_copies",
                                        4,
                                        "final_pipeline",
                                        "held-final")))
                .requireSuccess();
        double initialFailureCount = fetchFailureCount();

        CompletableFuture<JsonResponse> bulk = CompletableFuture.supplyAsync(() -> connectJavaScriptHelper()
                .post("/held/_bulk?pipeline=held", convertQuotes("{'index':{'_id':'1'}}\n{}\n")));
        waitUntil("the item has been refused", () -> fetchFailureCount() > initialFailureCount);
        client.put("/held-target/_settings", Map.of("number_of_replicas", 2, "min_in_sync_copies", 2))
                .requireSuccess();

        assertThat(bulk.join().requireSuccess().at("/items/0/index/_index").asText())
                .isEqualTo("held-target");
        assertSource("/held-target/_source/1", "{'seen':['first','final']}");
    }

    @Test
    void restoresPipelinesWithTheGlobalState() {
        putPipeline("saved", "{'drop':{}}").requireSuccess();
        client.put("/saved", null).requireSuccess();
        client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", repository.toString())))
                .requireSuccess();
        client.put("/_snapshot/backups/first?wait_for_completion=true", Map.of("indices", "saved"))
                .requireSuccess();
        client.delete("/_ingest/pipeline/saved").requireSuccess();
        client.delete("/saved").requireSuccess();

        client.post("/_snapshot/backups/first/_restore?wait_for_completion=true", Map.of("include_global_state", true))
                .requireSuccess();

        assertThat(client.get("/_ingest/pipeline/saved").text())
                .isEqualTo(convertQuotes("{'saved':{'processors':[{'drop':{}}]}}"));
    }

    @Test
    void acceptsNoPipelineBeforeTheUpgradeIsFinalized() throws Exception {
        try (TestCluster upgraded = TestCluster.builder(1).withHeap("256m").create()) {
            ReleaseBuild.selectVersion(ReleaseBuild.PREVIOUS_VERSION, upgraded, "node-1");
            upgraded.startAllNodes();
            JsonClient upgradedClient = upgraded.getClient();
            upgradedClient
                    .put("/old", Map.of("settings", Map.of("default_pipeline", "FALSE")))
                    .requireSuccess();
            upgraded.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(upgraded, "node-1");
            upgraded.startAllNodes();
            Map<String, String> settings = Map.of("final_pipeline", "new");
            Supplier<List<JsonResponse>> storePipeline = () -> List.of(
                    upgradedClient.put("/_ingest/pipeline/new", Map.of("processors", List.of())),
                    upgradedClient.put("/old/_settings", settings),
                    upgradedClient.put(
                            "/_index_template/new",
                            Map.of("index_patterns", "new", "template", Map.of("settings", settings))));

            upgradedClient.post("/old/_doc", "{}").requireSuccess();
            upgradedClient
                    .put("/old/_settings", Map.of("final_pipeline", "_none"))
                    .requireSuccess();
            assertThat(storePipeline.get())
                    .extracting(JsonResponse::text)
                    .allMatch(text -> text.contains("needs feature level 3"));
            upgradedClient.put("/_cluster/feature_level/3", null).requireSuccess();
            assertThat(storePipeline.get()).allMatch(JsonResponse::isSuccessful);
        }
    }

    @Test
    void boundsADocumentThatEachProcessorDoubles() {
        putPipeline("doubling", "{'set':{'field':'a','value':'{{a}}{{a}}'}},".repeat(60) + "{'drop':{}}")
                .requireSuccess();

        assertThat(client.post("/doubled/_doc?pipeline=doubling", "{\"a\":\"x\"}")
                        .text())
                .contains("adds more than");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'script':{'source':'System.exit(1)'}} | [System.exit]
            {'enrich':{'field':'a'}} | [enrich]
            {'remove':{'exclude_field':['a']}} | [exclude_field]
            {'trim':{'field':'a','on_failure':[]}} | [on_failure]
            {'script':{'source':'ctx._version = ctx.revision'}} | [_version]
            {'foreach':{'field':'a','processor':{'script':{'source':'ctx._if_seq_no = 1'}}}} | [_if_seq_no]
            {'set':{'field':'a','value':1,'media_type':'text/plain'}} | media_type
            {'set':{'field':'a','value':'{{#b}}c{{/b}}'}} | {{#b}}
            {'drop':{'if':'ctx.a = 1'}} | [=]
            {'drop':{'if':'ctx.a.hashCode() > 1'}} | [hashCode]
            {'grok':{'field':'a','patterns':['%{ABSENT}']}} | ABSENT
            {'grok':{'field':'a','patterns':['%{A}'],'pattern_definitions':{'A':'%{A}'}}} | circular
            {'grok':{'field':'a','patterns':['(']}} | regular expression
            {'date':{'field':'a','formats':['ISO8601'],'timezone':'nowhere'}} | nowhere
            """)
    void namesWhatItRefuses(String processor, String expectedText) {
        JsonResponse response = putPipeline("refused", processor);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.text()).contains(expectedText);
    }

    /** The node holds the bulks of this client, and resends their refused items. */
    private static JsonClient connectJavaScriptHelper() {
        return client.withHeader("x-elastic-client-meta", "es=8.17.0,js=22.0.0,t=8.9.0,hc=22.0.0,h=bp");
    }

    private static double fetchFailureCount() {
        return client.get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith("seqstore_ingest_failures_total "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private static JsonResponse putPipeline(String name, String processors) {
        return cluster.getClient("node-1")
                .put("/_ingest/pipeline/" + name, convertQuotes("{'processors':[" + processors + "]}"));
    }

    private static JsonNode sendBulk(String path, String body) {
        return client.post(path, convertQuotes(body)).requireSuccess();
    }

    private static void assertSource(String path, String expected) {
        assertThat(client.get(path).text()).isEqualTo(convertQuotes(expected));
    }

    private static String convertQuotes(String json) {
        return json.replace('\'', '"');
    }
}
