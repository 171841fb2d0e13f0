package io.seqstore.tests.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestPipelineIT {
    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(3);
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
        assertThat(sendBulk("/routed/_bulk?pipeline=routed", droppedItem)
                        .get("errors")
                        .asBoolean())
                .isFalse();
        assertThat(client.post("/routed/_doc?pipeline=routed", "{\"level\":\"debug\"}")
                        .requireSuccess()
                        .get("result")
                        .asText())
                .isEqualTo("noop");
    }

    @Test
    void interruptsAPatternThatBacktracksAndServesOtherWrites() {
        putPipeline("slow", "{'grok':{'field':'line','patterns':['^(a|aa|(?=a)a)+\\\\1$']}}")
                .requireSuccess();
        String items = ("{'index':{}}\n{'line':'" + "a".repeat(200) + "!'}\n").repeat(1000);
        client.put("/plain/_doc/0", "{}").requireSuccess();
        client.put("/slow", null).requireSuccess();

        CompletableFuture<JsonResponse> slowBulk = CompletableFuture.supplyAsync(() -> client.post(
                "/slow/_bulk?pipeline=slow&timeout=3s", convertQuotes("{'index':{}}\n{'line':'aa'}\n" + items)));
        int writeCount = 0;
        while (!slowBulk.isDone()) {
            client.put("/plain/_doc/" + ++writeCount, "{}").requireSuccess();
        }

        JsonNode response = slowBulk.join().requireSuccess();
        assertThat(response.at("/items/1/index/error/reason").asText()).contains("interrupted");
        assertThat(response.at("/items/1000/index/status").asInt()).isEqualTo(429);
        assertThat(writeCount).isGreaterThan(5);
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
            {'script':{'source':'1'}} | [script]
            {'set':{'field':'a','value':1,'media_type':'text/plain'}} | media_type
            {'set':{'field':'a','value':'{{#b}}c{{/b}}'}} | {{#b}}
            {'drop':{'if':'ctx.a = 1'}} | [=]
            {'drop':{'if':'ctx.a.size() > 1'}} | [size]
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
