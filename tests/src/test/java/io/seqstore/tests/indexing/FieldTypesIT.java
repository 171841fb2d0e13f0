package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dynamic field has one type in every shard and copy of its index. Requests and documents use single quotes. */
class FieldTypesIT {
    private static final String[] CONTROLLERS = {"controller-1", "controller-2", "controller-3"};

    @TempDir
    static Path repositoryDirectory;

    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withDedicatedControllers()
                .withSetting("cluster.rebalance.delay", "-1")
                .withSetting("path.repo", repositoryDirectory.toString())
                .start();
        client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    /** Without a refresh the first value is still unindexed when the other shards meet the field. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesTheTypeOfTheFirstValue(boolean refresh) {
        String index = "first-" + refresh;
        createIndex(index, "{}");
        client.put("/" + index + "/_doc/first?refresh=" + refresh, "{\"status\":200}")
                .requireSuccess();
        Polling.sleepMillis(refresh ? 0 : 1_100);
        writeDocuments(index, Collections.nCopies(600, "{'status':'500'}"));

        assertNumericStatus(index, "");
    }

    /** The first value is in an old segment of one shard, and the later ones in new segments and unindexed operations. */
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void takesTheTypeOfTheFirstValueWhenTheLimitIsRaised(int shardCount) {
        String index = "raised-" + shardCount;
        String limitKey = "index.mapping.total_fields.limit";
        client.put("/" + index, Map.of("settings", Map.of("number_of_shards", shardCount, limitKey, 0)))
                .requireSuccess();
        cluster.waitForGreen();
        client.put("/" + index + "/_doc/first?refresh=true", "{\"status\":200}").requireSuccess();
        assertThat(countHits(index, "{'term':{'status':200}}")).isOne();
        writeDocuments(index, Collections.nCopies(300, "{'status':'500'}"));
        assertThat(countHits(index, "{'term':{'status':'500'}}")).isEqualTo(300);

        client.put("/" + index + "/_settings", Map.of(limitKey, 10)).requireSuccess();
        writeDocuments(index, Collections.nCopies(300, "{'status':'500','later':1}"));

        assertNumericStatus(index, "");
    }

    @Test
    void rendersIntegerKeysUntilTheFieldHasAFraction() {
        String search = "{'size':0,'aggs':{'terms':{'terms':{'field':'size'}}}}";
        createIndex("fractions", "{}");
        writeDocuments("fractions", Collections.nCopies(60, "{'size':7}"));
        assertThat(sendSearch("fractions", "", search).requireSuccess().findValues("key"))
                .hasToString("[7]");

        writeDocuments("fractions", List.of("{'size':7.5}"));

        assertThat(sendSearch("fractions", "", search).requireSuccess().findValues("key"))
                .hasToString("[7.0, 7.5]");
    }

    @Test
    void findsUntypedValuesByTheAnalyzerOfAReplacedTemplate() {
        client.put("/replaced", toJson("{'settings':{'number_of_shards':6,'mapping.total_fields.limit':0}}"))
                .requireSuccess();
        cluster.waitForGreen();
        for (String analyzer : List.of("whitespace", "english")) {
            String template = "{'all':{'match':'*','mapping':{'type':'text','analyzer':'" + analyzer + "'}}}";
            client.put("/replaced/_mapping", toJson("{'dynamic_templates':[" + template + "]}"))
                    .requireSuccess();
            client.put("/replaced/_doc/" + analyzer + "?refresh=true", toJson("{'state':'Running'}"))
                    .requireSuccess();
        }

        assertThat(countHits("replaced", "{'query_string':{'query':'Running'}}"))
                .isEqualTo(2);
        assertThat(countHits("replaced", "{'match':{'state':'Running'}}")).isEqualTo(2);
        assertThat(countHits("replaced", "{'match':{'state':'runs'}}")).isOne();
    }

    @Test
    void keepsDynamicFieldsDynamicInACopy() {
        String document = "{'status':'timeout','app':'web','app.name':'shop','items':{'size':1}}";
        createIndex("original", "{'properties':{'items':{'type':'nested'}}}");
        client.put("/original/_doc/first?refresh=true", "{\"status\":200}").requireSuccess();
        writeDocuments("original", List.of(document));
        JsonNode mappings = client.get("/original?list_dynamic_fields=true")
                .requireSuccess()
                .at("/original/mappings");

        createIndex("copy", "{}");
        for (int runCount = 1; runCount <= 2; runCount++) {
            client.put("/copy/_mapping", mappings.toString()).requireSuccess();
            client.post("/copy/_doc?refresh=true", toJson(document)).requireSuccess();
            assertThat(countHits("copy", "{'query_string':{'query':'status:timeout AND app:web AND app.name:shop'}}"))
                    .isEqualTo(runCount);
        }
        assertThat(client.get("/copy/_mapping").requireSuccess().get("copy"))
                .isEqualTo(client.get("/original/_mapping").requireSuccess().get("original"));
    }

    @Test
    void keepsTheTypeAfterItsFirstValueIsDeletedAndEveryCopyIsRebuiltOrRestored() throws Exception {
        createIndex("kept", "{}");
        client.put("/kept/_doc/first?refresh=true", "{\"status\":200}").requireSuccess();
        client.delete("/kept/_doc/first").requireSuccess();
        writeDocuments("kept", Collections.nCopies(600, "{'status':'500'}"));
        client.post("/kept/_forcemerge").requireSuccess();
        client.put("/_snapshot/backup", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                .requireSuccess();
        client.put("/_snapshot/backup/first?wait_for_completion=true", Map.of("indices", "kept"))
                .requireSuccess();

        cluster.killNodes("node-2");
        cluster.eraseDisk("node-2");
        cluster.startNodes("node-2");
        cluster.waitForGreen();
        client.post(
                        "/_snapshot/backup/first/_restore?wait_for_completion=true",
                        Map.of("indices", "kept", "rename_pattern", "kept", "rename_replacement", "restored"))
                .requireSuccess();
        cluster.waitForGreen();

        for (String nodeName : cluster.getDataNodeNames()) {
            assertNumericStatus("kept", "?preference=_only_nodes:" + nodeName);
            assertNumericStatus("restored", "?preference=_only_nodes:" + nodeName);
        }
    }

    @Test
    void refusesOnlySearchesThatNeedAnUndecidedTypeWithoutAQuorum() throws Exception {
        createIndex("outage", "{}");
        writeDocuments("outage", List.of("{'status':200}"));
        String newFieldSearch = "{'query':{'range':{'late':{'gte':7}}},'aggs':{'sum':{'sum':{'field':'late'}}}}";

        String pointInTimeSearch;
        cluster.killNodes(CONTROLLERS);
        try {
            writeDocuments("outage", Collections.nCopies(600, "{'status':'500','late':7}"));

            assertNumericStatus("outage", "");
            assertThat(sendSearch("outage", "", newFieldSearch).status()).isEqualTo(503);
            assertThat(sendSearch("outage", "?q=7", "{}").status()).isEqualTo(503);
            pointInTimeSearch = "{\"pit\":"
                    + client.post("/outage/_pit?keep_alive=1m")
                            .requireSuccess()
                            .<ObjectNode>deepCopy()
                            .retain("id") + "}";
        } finally {
            cluster.startNodes(CONTROLLERS);
        }

        for (String nodeName : cluster.getDataNodeNames()) {
            JsonNode response = Polling.retryUntilSuccess(
                    "the type is decided",
                    () -> sendSearch("outage", "?preference=_only_nodes:" + nodeName, newFieldSearch)
                            .requireSuccess());
            assertThat(response.at("/aggregations/sum/value").asInt()).isEqualTo(4_200);
        }
        // The view keeps the untyped values, so the client must open another.
        assertThat(client.post("/_search?q=late:7", pointInTimeSearch).status()).isEqualTo(404);
    }

    @Test
    void takesTheTypeFromAnyItemOfABulkToSeveralShardsAndFindsEveryValue() {
        createIndex("first", "{}");
        // Each pair of items has its own field.  The ids put some second items in the shard that decides first.
        writeDocuments(
                "first",
                IntStream.range(0, 80)
                        .mapToObj(number -> "{'field%d':%s}".formatted(number / 2, number % 2 == 0 ? "1" : "'text'"))
                        .toList());
        JsonNode fields = client.get("/first/_mapping").requireSuccess().at("/first/mappings/properties");
        assertThat(fields).hasSize(40);

        fields.forEachEntry((name, field) -> {
            assertThat(field.path("type").asText()).isIn("long", "text");
            for (String value : List.of("1", "'text'")) {
                assertThat(countHits("first", "{'match':{'" + name + "':" + value + "}}"))
                        .as("%s in %s", value, field)
                        .isOne();
            }
        });
    }

    @Test
    void findsAMillionFlattenedKeysAndLaterFields() {
        createIndex("labels", "{'properties':{'labels':{'type':'flattened'}}}");
        writeDistinctKeys("labels", "{'labels':{%s}}");
        writeDocuments("labels", List.of("{'message':'disk full'}"));

        for (int key = 0; key < 1_000_000; key += 99_999) {
            assertThat(countHits("labels", "{'term':{'labels.k" + key + "':'v" + key % 7 + "'}}"))
                    .isOne();
        }
        assertThat(countHits("labels", "{'match':{'message':'disk'}}")).isOne();
        assertThat(sendSearch("labels", "", "{'aggs':{'keys':{'terms':{'field':'labels.k999999'}}}}")
                        .requireSuccess()
                        .at("/aggregations/keys/buckets"))
                .hasToString("[{\"key\":\"v0\",\"doc_count\":1}]");
        assertThat(client.get("/labels/_field_caps?fields=labels*")
                        .requireSuccess()
                        .get("fields"))
                .hasSize(1);
    }

    @Test
    void findsAMillionFieldsPastTheLimit() {
        createIndex("wide", "{}");
        writeDistinctKeys("wide", "{%s}");
        writeDocuments("wide", List.of("{'message':'disk full','size':12}"));

        for (int key = 0; key < 1_000_000; key += 99_999) {
            assertThat(countHits("wide", "{'term':{'k" + key + ".keyword':'v" + key % 7 + "'}}"))
                    .isOne();
        }
        assertThat(countHits("wide", "{'query_string':{'query':'message:disk AND size:>9 AND full'}}"))
                .isOne();
        JsonResponse refusal = sendSearch("wide", "", "{'aggs':{'sum':{'sum':{'field':'size'}}}}");
        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.text()).contains("index.mapping.total_fields.limit");
    }

    private static void createIndex(String name, String mappings) {
        client.put("/" + name, toJson("{'settings':{'number_of_shards':6},'mappings':" + mappings + "}"))
                .requireSuccess();
        cluster.waitForGreen();
    }

    private static void writeDistinctKeys(String index, String documentFormat) {
        for (int firstDocument = 0; firstDocument < 10_000; firstDocument += 1_000) {
            writeDocuments(
                    index,
                    IntStream.range(firstDocument, firstDocument + 1_000)
                            .mapToObj(document ->
                                    documentFormat.formatted(IntStream.range(100 * document, 100 * document + 100)
                                            .mapToObj(key -> "'k" + key + "':'v" + key % 7 + "'")
                                            .collect(Collectors.joining(","))))
                            .toList());
        }
    }

    /** Explicit ids spread the documents over all shards. */
    private static void writeDocuments(String index, List<String> documents) {
        String body = IntStream.range(0, documents.size())
                .mapToObj(number -> "{'index':{'_id':'%d-%d'}}\n%s\n"
                        .formatted(documents.get(number).hashCode(), number, documents.get(number)))
                .collect(Collectors.joining());
        JsonNode response =
                client.post("/" + index + "/_bulk?refresh=true", toJson(body)).requireSuccess();
        assertThat(response.get("errors").asBoolean()).isFalse();
    }

    private static void assertNumericStatus(String index, String parameters) {
        JsonNode response = sendSearch(index, parameters, """
                        {'size':0,'aggs':{'terms':{'terms':{'field':'status'}},
                          'high':{'filter':{'range':{'status':{'gte':1000}}}}}}""").requireSuccess();
        assertThat(response.at("/aggregations/terms/buckets/0")).hasToString("{\"key\":500,\"doc_count\":600}");
        assertThat(response.at("/aggregations/high/doc_count").asInt()).isZero();
    }

    private static int countHits(String index, String query) {
        return sendSearch(index, "", "{'size':0,'query':" + query + "}")
                .requireSuccess()
                .at("/hits/total/value")
                .asInt();
    }

    private static JsonResponse sendSearch(String index, String parameters, String body) {
        return client.post("/" + index + "/_search" + parameters, toJson(body));
    }

    private static String toJson(String text) {
        return text.replace('\'', '"');
    }
}
