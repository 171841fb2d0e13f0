package io.seqstore.tests.rest;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._types.Level;
import co.elastic.clients.elasticsearch._types.Refresh;
import co.elastic.clients.json.jackson.JacksonJsonpMapper;
import co.elastic.clients.transport.rest_client.RestClientTransport;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.http.Header;
import org.apache.http.HttpHost;
import org.apache.http.message.BasicHeader;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.elasticsearch.client.RestClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The official Java client refuses a response that lacks a required field, so it calls each endpoint that it shares with seqstore. */
class JavaClientEndpointsIT {
    private static TestCluster cluster;
    private static ElasticsearchClient client;
    private static Path repository;
    private static JsonClient admin;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        repository = directory.resolve("repository");
        runSeqstore("security", "init", "--output-dir", securityDirectory.toString(), "node-1")
                .requireStatus(0);
        cluster = TestCluster.builder(1)
                .withSetting("security.directory", securityDirectory + "/{node}")
                .withSetting("path.repo", repository.toString())
                .create();
        cluster.startNodes("node-1");
        SecuredClients clients = new SecuredClients(cluster, securityDirectory);
        admin = clients.connectAdmin("node-1");
        RestClient restClient = RestClient.builder(HttpHost.create(admin.getBaseUrl()))
                .setHttpClientConfigCallback(builder -> builder.setSSLContext(clients.getSslContext()))
                .setDefaultHeaders(new Header[] {new BasicHeader("Authorization", clients.getAdminAuthorization())})
                .build();
        client = new ElasticsearchClient(new RestClientTransport(restClient, new JacksonJsonpMapper()));
        client.ilm()
                .putLifecycle(
                        request -> request.name("policy")
                                .withJson(
                                        readJson(
                                                "{'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':9}}},'delete':{'min_age':'9d','actions':{'delete':{}}}}}}")));
        client.indices()
                .create(
                        request -> request.index("app-1")
                                .withJson(
                                        readJson(
                                                "{'aliases':{'app':{'is_write_index':true}},'settings':{'number_of_replicas':0,'index.lifecycle.name':'policy','index.lifecycle.rollover_alias':'app'}}")));
        client.indices()
                .putIndexTemplate(
                        request -> request.name("stream")
                                .withJson(
                                        readJson(
                                                "{'index_patterns':['stream'],'data_stream':{},'template':{'settings':{'number_of_replicas':0}}}")));
        client.indices().createDataStream(request -> request.name("stream"));
        client.index(request -> request.index("app")
                .id("1")
                .document(Map.of("text", "a", "number", 1))
                .refresh(Refresh.True));
    }

    @AfterAll
    static void stopNode() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void decodesClusterResponses() {
        assertSuccess(
                () -> client.info(),
                () -> client.license().get(),
                () -> client.xpack().info(),
                () -> client.cluster().health(request -> request.level(Level.Shards)),
                () -> client.cluster().getSettings(request -> request.includeDefaults(true)),
                () -> client.nodes().info(),
                () -> client.nodes().info(request -> request.metric("http")),
                () -> client.nodes().stats(),
                () -> client.tasks().list(),
                () -> client.tasks().cancel(request -> request.actions("*byquery")),
                () -> client.cat().health(),
                () -> client.cat().nodes(),
                () -> client.cat().master(),
                () -> client.cat().indices(),
                () -> client.cat().shards(),
                () -> client.cat().recovery(),
                () -> client.cat().aliases(),
                () -> client.cat().allocation(),
                () -> client.cat().count(),
                () -> client.cat().templates());
    }

    @Test
    void decodesIndexResponses() {
        assertSuccess(
                () -> client.indices().get(request -> request.index("app", "stream")),
                () -> client.indices().getSettings(request -> request.includeDefaults(true)),
                () -> client.indices().getMapping(),
                () -> client.indices()
                        .getFieldMapping(request -> request.index("app").fields("*")),
                () -> client.indices().getAlias(),
                () -> client.indices().resolveIndex(request -> request.name("*")),
                () -> client.indices().stats(),
                () -> client.indices().stats(request -> request.level(Level.Shards)),
                () -> client.indices().flush(),
                () -> client.indices().forcemerge(),
                () -> client.indices().refresh(),
                () -> client.indices().getDataStream(),
                () -> client.indices()
                        .rollover(request ->
                                request.alias("app").dryRun(true).conditions(conditions -> conditions.maxDocs(1L))),
                () -> client.ilm().getLifecycle(),
                () -> client.ilm().explainLifecycle(request -> request.index("app,stream")),
                () -> client.indices()
                        .putTemplate(request -> request.name("legacy").indexPatterns("legacy")),
                () -> admin.put(
                                "/_template/reset",
                                "{\"index_patterns\":[\"reset\"],\"settings\":{\"lifecycle.name\":null}}")
                        .requireSuccess(),
                () -> client.indices().getTemplate(),
                () -> client.cluster()
                        .putComponentTemplate(
                                request -> request.name("component").template(template -> template)),
                () -> client.cluster().getComponentTemplate(),
                () -> client.indices().getIndexTemplate());
    }

    @Test
    void decodesSearchResponses() {
        assertSuccess(
                () -> client.fieldCaps(request -> request.index("app").fields("*")),
                () -> client.termsEnum(request -> request.index("app").field("text.keyword")),
                () -> client.getSource(request -> request.index("app").id("1"), Map.class),
                () -> client.mget(
                        request -> request.docs(doc -> doc.index("absent").id("1")), Map.class),
                () -> client.msearch(
                        request -> request.searches(search -> search.header(header -> header.index("app"))
                                        .body(body -> body))
                                .searches(search -> search.header(header -> header.index("absent"))
                                        .body(body -> body)),
                        Map.class),
                () -> client.deleteByQuery(
                        request -> request.index("stream").query(query -> query.matchAll(all -> all))),
                () -> {
                    String id = client.openPointInTime(
                                    request -> request.index("app").keepAlive(time -> time.time("1m")))
                            .id();
                    client.search(request -> request.pit(pit -> pit.id(id)), Map.class);
                    client.closePointInTime(request -> request.id(id));
                },
                () -> {
                    String id = client.search(
                                    request -> request.index("app").scroll(time -> time.time("1m")), Map.class)
                            .scrollId();
                    client.scroll(request -> request.scrollId(id), Map.class);
                    client.clearScroll(request -> request.scrollId(id));
                });
    }

    @Test
    void decodesSnapshotResponses() {
        assertSuccess(
                () -> client.snapshot()
                        .createRepository(request -> request.name("backup")
                                .repository(type -> type.fs(
                                        fs -> fs.settings(settings -> settings.location(repository.toString()))))),
                () -> client.snapshot().getRepository(),
                () -> client.snapshot()
                        .create(request ->
                                request.repository("backup").snapshot("first").waitForCompletion(true)),
                () -> client.snapshot()
                        .get(request -> request.repository("backup").snapshot("*")),
                () -> client.snapshot()
                        .status(request -> request.repository("backup").snapshot("first")),
                () -> client.snapshot()
                        .restore(request -> request.repository("backup")
                                .snapshot("first")
                                .indices("app-1")
                                .renamePattern("app")
                                .renameReplacement("restored")
                                .waitForCompletion(true)),
                () -> client.snapshot()
                        .delete(request -> request.repository("backup").snapshot("first")),
                () -> client.snapshot().deleteRepository(request -> request.name("backup")));
    }

    @Test
    void decodesTheDecimalKeysOfRareTerms() throws IOException {
        client.index(request -> request.index("rare").refresh(Refresh.True).withJson(readJson("{'a':[1.5,1.75]}")));

        var response = client.search(
                request -> request.index("rare").withJson(readJson("{'aggs':{'rare':{'rare_terms':{'field':'a'}}}}")),
                JsonNode.class);

        assertThat(response.aggregations().get("rare").dterms().buckets().array())
                .extracting(bucket -> bucket.key())
                .containsExactly(1.5, 1.75);
    }

    @Test
    void decodesARandomSample() throws IOException {
        String body =
                "{'aggs':{'sample':{'random_sampler':{'probability':1},'aggs':{'top':{'max':{'field':'number'}}}}}}";

        var response = client.search(request -> request.index("app").withJson(readJson(body)), JsonNode.class);

        var sample = response.aggregations().get("sample");
        assertThat(sample._customKind()).isEqualTo("random_sampler");
        assertThat(sample._custom().to(JsonNode.class).at("/max#top/value").asInt())
                .isOne();
    }

    @Test
    void decodesBackgroundTasksAndSamples() throws IOException {
        client.index(
                request -> request.index("background").refresh(Refresh.True).withJson(readJson("{'a':'b'}")));
        String search = """
                {'query':{'term':{'a':{'value':'b','_name':'named'}}},'post_filter':{'match_all':{}},'aggs':{
                 'sample':{'sampler':{},'aggs':{'rare':{'rare_terms':{'field':'a.keyword'}}}}}}""";
        String id = client.asyncSearch()
                .submit(
                        request -> request.index("background")
                                .keepOnCompletion(true)
                                .withJson(readJson(search)),
                        JsonNode.class)
                .id();
        var response = client.asyncSearch()
                .get(request -> request.id(id).waitForCompletionTimeout(time -> time.time("1m")), JsonNode.class)
                .response();
        assertThat(response.hits().hits().getFirst().matchedQueries()).isNotEmpty();
        assertThat(response.aggregations()
                        .get("sample")
                        .sampler()
                        .aggregations()
                        .get("rare")
                        .srareterms()
                        .buckets()
                        .array())
                .hasSize(1);
        String taskId = client.deleteByQuery(
                        request -> request.index("background").q("a:c").waitForCompletion(false))
                .task();
        assertSuccess(
                () -> client.asyncSearch().status(request -> request.id(id)),
                () -> client.asyncSearch().delete(request -> request.id(id)),
                () -> client.asyncSearch()
                        .submit(request -> request.waitForCompletionTimeout(time -> time.time("0s")), JsonNode.class),
                () -> client.indices()
                        .validateQuery(
                                request -> request.index("background").q("a:b").explain(true)),
                () -> client.fieldCaps(
                        request -> request.index("background").fields("*").includeEmptyFields(false)),
                () -> client.tasks().get(request -> request.taskId(taskId).waitForCompletion(true)),
                () -> client.indices().delete(request -> request.index("background")));
    }

    @Test
    void decodesSimulationsAndPolicyRepairs() {
        assertSuccess(
                () -> client.indices().simulateIndexTemplate(request -> request.name("logs-a.otel-default")),
                () -> client.indices().createDataStream(request -> request.name("logs-modified-default")),
                () -> client.indices().create(request -> request.index("added")),
                () -> client.indices()
                        .modifyDataStream(request -> request.actions(action -> action.addBackingIndex(added ->
                                added.dataStream("logs-modified-default").index("added")))),
                () -> client.ilm().removePolicy(request -> request.index("logs-modified-default")),
                () -> client.ilm().getStatus(),
                () -> client.indices().deleteDataStream(request -> request.name("logs-modified-default")));
    }

    @Test
    void decodesSecurityResponses() {
        String role = "{'cluster':['monitor'],'indices':[{'names':['app*'],'privileges':['read']}]}";
        assertSuccess(
                () -> client.security().authenticate(),
                () -> client.security()
                        .putRole(request -> request.name("reader").withJson(readJson(role))),
                () -> client.security().getRole(),
                () -> client.security()
                        .putUser(request ->
                                request.username("user").password("password").roles("reader")),
                () -> client.security().getUser(),
                () -> client.security()
                        .createApiKey(request -> request.withJson(readJson(
                                "{'name':'key','expiration':'1d','metadata':{'a':1},'role_descriptors':{'reader':"
                                        + role + "}}"))),
                () -> client.security().getApiKey(),
                () -> client.security()
                        .hasPrivileges(
                                request -> request.withJson(
                                        readJson(
                                                "{'cluster':['monitor'],'index':[{'names':['app'],'privileges':['auto_configure']}]}"))),
                () -> client.security().invalidateApiKey(request -> request.name("key")),
                () -> client.security().deleteUser(request -> request.username("user")),
                () -> client.security().deleteRole(request -> request.name("reader")));
    }

    private static void assertSuccess(ThrowingCallable... requests) {
        assertSoftly(softly -> List.of(requests)
                .forEach(request -> softly.assertThatCode(request).doesNotThrowAnyException()));
    }

    private static StringReader readJson(String singleQuotedJson) {
        return new StringReader(singleQuotedJson.replace('\'', '"'));
    }
}
