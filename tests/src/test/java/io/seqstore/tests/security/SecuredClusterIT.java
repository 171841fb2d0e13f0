package io.seqstore.tests.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.rest.security.NodeSecurity;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sets up a cluster as {@code docs/security.md} describes. */
class SecuredClusterIT {
    private static final String DOCUMENT = "{\"message\": \"text\"}";

    private static final String SUPERUSER = "{\"password\": \"password\", \"roles\": [\"superuser\"]}";

    private static NodeFaults faults;
    private static TestCluster cluster;
    private static Path securityDirectory;
    private static HttpClient httpClient;
    private static String adminCredential;
    private static JsonClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        securityDirectory = directory.resolve("security");
        assertThat(runSecurityInit(securityDirectory, "node-1", "node-2")).isZero();
        assertThat(runSecurityInit(securityDirectory, "node-3=127.0.0.1")).isZero();
        faults = new NodeFaults(directory);
        cluster = TestCluster.builder(3)
                .withJvmOption(faults.installAgent())
                .withSetting("security.directory", securityDirectory + "/{node}")
                .withSetting("indices.lifecycle.poll_interval", "230ms")
                .withSetting("search.max_open_scroll_context", "20")
                .withSetting("path.repo", directory.resolve("backups").toString())
                .create();
        cluster.startNodes("node-1", "node-2", "node-3");
        SSLContext context = ((JdkSslContext) SslContextBuilder.forClient()
                        .trustManager(securityDirectory.resolve("ca.crt").toFile())
                        .build())
                .context();
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(context)
                .build();
        adminCredential =
                Files.readString(securityDirectory.resolve("admin.credential")).strip();
        admin = connectUser("node-1", adminCredential);
        waitForGreen();
        admin.put("/logs-a/_doc/1?refresh=true", DOCUMENT).requireSuccess();
        admin.put("/private/_doc/1?refresh=true", "{\"confidential\": \"confidential\"}")
                .requireSuccess();
        admin.put("/private/_alias/logs-alias", null).requireSuccess();
        waitForGreen();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void refusesMissingAndWrongCredentials() {
        JsonResponse anonymous = connect("node-1").get("/logs-a/_doc/1");
        assertThat(anonymous.status()).isEqualTo(401);
        assertThat(anonymous.headers().firstValue("WWW-Authenticate")).isPresent();
        for (String header : List.of(
                "Basic " + encodeBase64("admin:wrong"),
                "Basic " + encodeBase64("nobody:"),
                "ApiKey " + encodeBase64(adminCredential),
                "Basic !",
                "Bearer abcd")) {
            assertThat(connect("node-1")
                            .withHeader("Authorization", header)
                            .get("/")
                            .status())
                    .as(header)
                    .isEqualTo(401);
        }
        assertThatThrownBy(() -> new JsonClient(
                                "http://127.0.0.1:" + cluster.getNode("node-1").httpPort())
                        .get("/"))
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void grantsEachIndexPrivilegeExactlyItsRequests() {
        List<String> rows = """
                PUT /scoped-a/_create/NAME {} | create_doc create index write
                PUT /scoped-a/_doc/1 {} | create index write
                POST /scoped-a/_update/1 {"doc":{}} | index write
                DELETE /scoped-a/_doc/absent | delete write
                GET /scoped-a/_doc/1 | read
                GET /scoped-a/_mapping | read view_index_metadata manage manage_ilm
                GET /scoped-a/_stats | monitor manage
                GET /_cat/indices/scoped-a | monitor manage
                POST /scoped-a/_flush | maintenance manage
                PUT /scoped-a/_settings {"refresh_interval":"1s"} | manage
                PUT /scoped-NAME {"settings":{"number_of_replicas":0}} | create_index manage
                PUT /scoped-NAME-b {"aliases":{"scoped-alias":{}}} | manage
                DELETE /scoped-absent | delete_index manage
                GET /private/_stats |""".lines().toList();
        admin.put("/scoped-a/_doc/1", DOCUMENT).requireSuccess();
        for (String privilege :
                "create_doc create index write delete read view_index_metadata monitor maintenance manage manage_ilm create_index delete_index auto_configure"
                        .split(" ", -1)) {
            checkRequests(createIndexKey("scoped-*", privilege), privilege, rows);
        }
        assertThat(createIndexKey("scoped-*", "monitor").get("/_cat/indices").text())
                .contains("scoped-a")
                .doesNotContain("private");
        createIndexKey("scoped-*", "delete").delete("/scoped-new/_doc/1?version=2&version_type=external");
        assertThat(admin.get("/scoped-new").status()).isEqualTo(404);
    }

    @Test
    void grantsEachClusterPrivilegeExactlyItsRequests() {
        List<String> rows = """
                PUT /_ilm/policy/scoped {"policy":{"phases":{}}} | manage_ilm manage
                PUT /_component_template/scoped {"template":{}} | manage_index_templates manage
                PUT /_ingest/pipeline/scoped {"processors":[]} | manage_pipeline manage
                GET /_ingest/pipeline | read_pipeline manage_pipeline monitor manage
                GET /private/_stats | monitor manage
                GET /_security/api_key | manage_own_api_key manage_security
                GET /_security/role | manage_security""".lines().toList();
        for (String privilege :
                "read_ilm manage_ilm manage_index_templates read_pipeline manage_pipeline monitor manage manage_own_api_key manage_security"
                        .split(" ", -1)) {
            checkRequests(createApiKey("scoped", "1d", "{\"cluster\": [\"" + privilege + "\"]}"), privilege, rows);
        }
    }

    /** Each row has a request, and the privileges that allow it. */
    private static void checkRequests(JsonClient client, String privilege, List<String> rows) {
        for (String row : rows) {
            String[] columns = row.split(" \\|", -1);
            String[] request = columns[0].replace("NAME", privilege).split(" ", 3);
            JsonResponse response = client.send(request[0], request[1], request.length == 3 ? request[2] : null);
            assertThat(response.status())
                    .as("%s with %s: %s", columns[0], privilege, response.text())
                    .isIn(
                            List.of(columns[1].split(" ", -1)).contains(privilege)
                                    ? List.of(200, 201, 404)
                                    : List.of(403));
        }
    }

    @Test
    void limitsOwnKeysToThePrivilegesOfTheirOwner() {
        admin.put("/_security/role/tenant", """
                {"cluster": ["manage_own_api_key"], "metadata": {"plan": 1},
                 "indices": [{"names": ["logs-*"], "privileges": ["read"], "allow_restricted_indices": false}]}""").requireSuccess();
        admin.put("/_security/user/tenant", "{\"password\": \"password\", \"roles\": [\"tenant\"]}")
                .requireSuccess();
        JsonClient otherKey = createApiKey("owned", "1d", "{}");
        JsonClient tenant = connectUser("node-1", "tenant:password");
        JsonNode created = tenant.post("/_security/api_key", """
                {"name": "owned", "metadata": {"agent": "a1"}, "role_descriptors": {
                 "all": {"cluster": ["all"], "indices": [{"names": ["*"], "privileges": ["all"]}]}}}""").requireSuccess();
        JsonClient key = connect("node-2")
                .withHeader("Authorization", "ApiKey " + created.path("encoded").asText());

        checkRequests(key, "key", """
                GET /logs-a/_doc/1 | key
                GET /private/_doc/1 |
                PUT /logs-a/_doc/2 {} |
                GET /_security/role |
                POST /_security/api_key {"name":"derived"} |""".lines().toList());
        assertThat(key.post("/_security/user/_has_privileges", """
                        {"cluster": ["manage_own_api_key", "all"],
                         "index": [{"names": ["logs-x*", "log*"], "privileges": ["read", "write"]}]}""").text())
                .contains("\"has_all_requested\":false", "{\"manage_own_api_key\":true,\"all\":false}")
                .contains("\"logs-x*\":{\"read\":true,\"write\":false}", "\"log*\":{\"read\":false,\"write\":false}");
        JsonNode listed = tenant.get("/_security/api_key").requireSuccess().path("api_keys");
        assertThat(listed).hasSize(1);
        assertThat(listed.at("/0/metadata/agent").asText()).isEqualTo("a1");
        assertThat(admin.get("/_security/api_key?username=tenant")
                        .requireSuccess()
                        .path("api_keys"))
                .isEqualTo(listed);

        tenant.send("DELETE", "/_security/api_key", "{\"name\": \"owned\", \"owner\": true}")
                .requireSuccess();
        assertThat(key.get("/").status()).isEqualTo(401);
        otherKey.get("/").requireSuccess();
    }

    @Test
    void boundsWhatATenantMakesEveryNodeStore() throws IOException {
        admin.put("/_security/role/bounded", "{\"cluster\": [\"manage_own_api_key\"]}")
                .requireSuccess();
        admin.put("/_security/user/bounded", "{\"password\": \"password\", \"roles\": [\"bounded\"]}")
                .requireSuccess();
        JsonClient tenant = connectUser("node-1", "bounded:password");
        String text = "x".repeat(100_000);

        for (String key : List.of("id", "name", "username")) {
            tenant.send("DELETE", "/_security/api_key", "{\"%s\": \"%s\"}".formatted(key, text))
                    .requireSuccess();
        }
        assertThat(Files.size(cluster.getNode("node-1").getDataDirectory().resolve("credential.versions")))
                .isLessThan(text.length());
        for (Map<String, ?> body : List.of(
                Map.of("name", text),
                Map.of("name", "key", "role_descriptors", Map.of("role", Map.of("description", text))))) {
            assertThat(tenant.post("/_security/api_key", body).status()).isEqualTo(400);
        }
    }

    @Test
    void revocationEndsAWaitingTail() {
        admin.put("/followed", null).requireSuccess();
        JsonClient key = createApiKey(
                "follower", "1d", "{\"indices\": [{\"names\": [\"followed\"], \"privileges\": [\"read\"]}]}");
        String cursor = key.post("/followed/_tail", "{}")
                .requireSuccess()
                .path("cursor")
                .asText();
        CompletableFuture<JsonResponse> response = CompletableFuture.supplyAsync(
                () -> key.post("/followed/_tail", Map.of("cursor", cursor, "wait", "30s")), Thread::startVirtualThread);
        Polling.waitUntil(
                "the tail waits",
                () -> admin.get("/_tasks?actions=*tail").text().contains("indices:data/read/tail"));

        admin.send("DELETE", "/_security/api_key", "{\"name\": \"follower\"}").requireSuccess();

        assertThat(response.join().status()).isEqualTo(401);
    }

    /** The status is 401 whether the request arrives before the revocation or after it. */
    @Test
    void revocationEndsAWaitingHealthRequest() {
        JsonClient key = createApiKey("watcher", "1d", """
{"cluster": ["monitor"], "indices": [{"names": ["awaited"], "privileges": ["all"]}]}""");
        CompletableFuture<JsonResponse> response = CompletableFuture.supplyAsync(
                () -> key.get("/_cluster/health/awaited?wait_for_status=yellow&timeout=1m"),
                Thread::startVirtualThread);
        key.get("/_cluster/health").requireSuccess();

        admin.send("DELETE", "/_security/api_key", "{\"name\": \"watcher\"}").requireSuccess();
        admin.put("/awaited", null).requireSuccess();

        assertThat(response.join().status()).isEqualTo(401);
    }

    @Test
    void showsAnAsyncSearchOnlyToItsCaller() {
        JsonClient owner = createIndexKey("logs-*", "read");
        String parameters = "/_async_search?keep_on_completion=true&wait_for_completion_timeout=1m";
        String path = "/_async_search/"
                + owner.post("/logs-a" + parameters).requireSuccess().path("id").asText();

        assertThat(createIndexKey("logs-*", "read").get(path).status()).isEqualTo(404);
        assertThat(owner.post("/private" + parameters).status()).isEqualTo(403);
        owner.get(path).requireSuccess();
    }

    @Test
    void asyncSearchResultEndsWithTheRoleOrUserThatSubmittedIt() {
        String role = "{\"indices\": [{\"names\": [\"%s\"], \"privileges\": [\"read\"]}]}";
        String user = "{\"password\": \"password\", \"roles\": [\"analyst\"]}";
        String submission = "/_async_search?keep_on_completion=true&wait_for_completion_timeout=1m";
        admin.put("/_security/role/analyst", role.formatted("private")).requireSuccess();
        admin.put("/_security/user/analyst", user).requireSuccess();
        JsonClient submitter = connectUser("node-1", "analyst:password");
        JsonClient reader = connectUser("node-2", "analyst:password");
        String privateId = submitter
                .post("/private" + submission)
                .requireSuccess()
                .path("id")
                .asText();
        reader.get("/_async_search/" + privateId).requireSuccess();

        admin.put("/_security/role/analyst", role.formatted("logs-a")).requireSuccess();

        assertThat(reader.get("/_async_search/" + privateId).status()).isEqualTo(404);
        assertThat(reader.get("/_async_search/status/" + privateId).status()).isEqualTo(404);
        reader.delete("/_async_search/" + privateId).requireSuccess();

        String logsId = submitter
                .post("/logs-a" + submission)
                .requireSuccess()
                .path("id")
                .asText();
        reader.get("/_async_search/" + logsId).requireSuccess();
        admin.delete("/_security/user/analyst").requireSuccess();
        admin.put("/_security/user/analyst", user).requireSuccess();

        assertThat(reader.get("/_async_search/" + logsId).status()).isEqualTo(404);
    }

    @Test
    void revocationEndsADeletionInTheBackground() throws IOException {
        int documentCount = 100;
        admin.post("/spared/_bulk?refresh=true", "{\"create\": {}}\n{}\n".repeat(documentCount))
                .requireSuccess();
        String taskId;
        try (Closeable _ = faults.stallAtStage("delete_by_query.hits_deleted", "node-1")) {
            taskId = createApiKey(
                            "deleter", "1d", "{\"indices\": [{\"names\": [\"spared\"], \"privileges\": [\"all\"]}]}")
                    .post("/spared/_delete_by_query?scroll_size=1&wait_for_completion=false&q=*:*", "{}")
                    .requireSuccess()
                    .path("task")
                    .asText();

            admin.send("DELETE", "/_security/api_key", "{\"name\": \"deleter\"}")
                    .requireSuccess();
        }

        assertThat(admin.get("/_tasks/" + taskId + "?wait_for_completion=true&timeout=20s")
                        .text())
                .contains("unable to authenticate API key");
    }

    @Test
    void concurrentCreationsStayWithinTheKeyQuota() {
        admin.put("/_security/role/creator", "{\"cluster\": [\"manage_own_api_key\"]}")
                .requireSuccess();
        admin.put("/_security/user/creator", "{\"password\": \"password\", \"roles\": [\"creator\"]}")
                .requireSuccess();
        List<JsonClient> clients = Stream.of("node-1", "node-2", "node-3")
                .map(nodeName -> connectUser(nodeName, "creator:password"))
                .toList();

        List<Integer> statuses = IntStream.range(0, 120)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        12,
                        number -> clients.get(number % 3)
                                .post("/_security/api_key", "{\"name\": \"concurrent\"}")
                                .status()))
                .toList();

        assertThat(statuses).containsOnly(200, 400);
        assertThat(admin.send("DELETE", "/_security/api_key", "{\"username\": \"creator\"}")
                        .requireSuccess()
                        .path("invalidated_api_keys"))
                .hasSize(100);
    }

    @Test
    void readerSeesOnlyItsIndices() {
        admin.put(
                        "/_security/role/log-reader",
                        "{\"indices\": [{\"names\": [\"logs-*\"], \"privileges\": [\"read\"]}]}")
                .requireSuccess();
        admin.put("/_security/user/reader", "{\"password\": \"pässword:1\", \"roles\": [\"log-reader\"]}")
                .requireSuccess();
        JsonClient reader = connectUser("node-1", "reader:pässword:1");

        assertThat(reader.get("/logs-a/_doc/1").status()).isEqualTo(200);
        assertThat(reader.get("/_count").requireSuccess().path("count").asInt()).isEqualTo(1);
        String scrollId = admin.get("/private/_search?scroll=1m")
                .requireSuccess()
                .path("_scroll_id")
                .asText();
        for (String path : List.of(
                "/private/_doc/1",
                "/_search/scroll/" + scrollId,
                "/private/_search",
                "/logs-alias/_doc/1",
                "/private/_operations?shard=0",
                "/_security/user",
                "/_snapshot")) {
            assertThat(reader.get(path).status()).as(path).isEqualTo(403);
        }
        for (JsonResponse response : List.of(
                reader.get("/logs-alias/_search"),
                reader.get("/logs-*/_search"),
                reader.get("/_mapping"),
                reader.get("/_field_caps?fields=*"),
                reader.post("/_mget", "{\"docs\": [{\"_index\": \"private\", \"_id\": \"1\"}]}"),
                reader.post("/_msearch", "{\"index\": \"private\"}\n{}\n"))) {
            assertThat(response.text()).as(response.request()).doesNotContain("confidential");
        }
        assertThat(reader.put("/logs-a/_doc/2", DOCUMENT).status()).isEqualTo(403);
        assertThat(reader.delete("/logs-a").status()).isEqualTo(403);
        assertThat(admin.get("/_security/user").text()).contains("log-reader").doesNotContain("PBKDF2");

        admin.put("/_security/user/reader", "{\"password\": \"password-2\"}").requireSuccess();
        assertThat(reader.get("/").status()).isEqualTo(401);
        assertThat(connectUser("node-1", "reader:password-2")
                        .get("/logs-a/_doc/1")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void apiKeyWritesOnlyItsIndicesUntilItIsDeleted() {
        JsonClient writer = createApiKey(
                "shipper", "1d", "{\"indices\": [{\"names\": [\"shipped-*\"], \"privileges\": [\"write\"]}]}");

        JsonNode items = writer.post("/_bulk", """
                {"index": {"_index": "shipped-a"}}
                {}
                {"delete": {"_index": "private", "_id": "1"}}
                {"index": {"_index": "other"}}
                {}
                """).requireSuccess().path("items");

        assertThat(items.findValuesAsText("status")).containsExactly("201", "403", "403");
        assertThat(admin.get("/other").status()).isEqualTo(404);
        assertThat(writer.get("/shipped-a/_search").status()).isEqualTo(403);
        assertThat(admin.get("/_security/api_key").text()).contains("shipped-*").doesNotContain("secretHash");
        admin.send("DELETE", "/_security/api_key", "{\"name\": \"shipper\"}").requireSuccess();
        assertThat(writer.get("/").status()).isEqualTo(401);
        assertThat(createApiKey("expired", "0s", "{}").get("/").text()).contains("expired at");
    }

    @Test
    void oneKeyLeavesScrollsAndPointsInTimeForOthers() {
        admin.put("/contexts", "{\"settings\": {\"number_of_shards\": 1}}").requireSuccess();
        JsonClient firstKey = createIndexKey("contexts", "read");
        JsonClient secondKey = createIndexKey("contexts", "read");
        Map.of("/contexts/_pit?keep_alive=24h", "/_pit/_all", "/contexts/_search?scroll=24h", "/_search/scroll/_all")
                .forEach((openingPath, clearingPath) -> {
                    JsonResponse refusal = Stream.generate(() -> firstKey.post(openingPath + "&preference=_local"))
                            .limit(30)
                            .filter(response -> !response.isSuccessful())
                            .findFirst()
                            .orElseThrow();
                    assertThat(refusal.status()).as(refusal.text()).isEqualTo(429);
                    secondKey.post(openingPath + "&preference=_local").requireSuccess();

                    for (JsonClient tenant : List.of(firstKey, createIndexKey("contexts", "all"))) {
                        assertThat(tenant.send("DELETE", clearingPath, null).status())
                                .isEqualTo(403);
                    }
                    assertThat(admin.send("DELETE", clearingPath, null)
                                    .requireSuccess()
                                    .path("num_freed")
                                    .asInt())
                            .isGreaterThan(1);
                    firstKey.post(openingPath + "&preference=_local").requireSuccess();
                });
    }

    @Test
    void namesNoIndexBehindAnAliasOfAnotherTenant() {
        JsonClient tenant = createIndexKey("logs-*", "all");
        // The id of a point in time holds index ids, which a client can guess.
        String pointInTimeId = admin.post("/logs-alias/_pit?keep_alive=1m")
                .requireSuccess()
                .required("id")
                .asText();
        String scrollId = admin.get("/logs-alias/_search?scroll=1m")
                .requireSuccess()
                .required("_scroll_id")
                .asText();
        for (JsonResponse response : List.of(
                tenant.post("/_search", Map.of("pit", Map.of("id", pointInTimeId))),
                tenant.post("/_search/scroll", Map.of("scroll_id", scrollId)),
                createIndexKey("*", "write").post("/logs-alias/_delete_by_query", "{\"query\": {\"match_all\": {}}}"),
                tenant.get("/logs-alias/_search"),
                tenant.get("/logs-alias/_doc/1"),
                tenant.get("/logs-alias/_mapping"),
                tenant.get("/logs-alias"),
                tenant.get("/logs-alias/_field_caps?fields=*"),
                tenant.get("/logs-alias/_operations"),
                tenant.get("/_resolve/index/logs-alias"),
                tenant.get("/_cluster/health/logs-alias"),
                tenant.get("/_cat/count/logs-alias"),
                tenant.get("/_data_stream/logs-alias"),
                tenant.get("/logs-alias/_alias"),
                tenant.put("/logs-alias/_doc/1", DOCUMENT),
                tenant.post("/logs-alias/_bulk", "{\"index\": {}}\n{}\n"),
                tenant.post("/logs-alias/_mget", "{\"ids\": [\"1\"]}"),
                tenant.post("/logs-alias/_msearch", "{}\n{}\n"),
                tenant.post("/logs-alias/_delete_by_query", "{\"query\": {\"match_all\": {}}}"),
                tenant.post("/logs-alias/_rollover"),
                tenant.delete("/logs-alias"))) {
            assertThat(response.text())
                    .as(response.request())
                    .contains("security_exception")
                    .doesNotContain("private");
        }
        for (String path :
                List.of("/_alias", "/_alias/logs-alias", "/_resolve/index/*", "/_cluster/health?level=shards")) {
            assertThat(tenant.get(path).text()).as(path).doesNotContain("private");
        }
    }

    @Test
    void rollsOverOnlyToNamesThatTheCreatorMayUse() {
        admin.put(
                        "/_ilm/policy/each",
                        "{\"policy\":{\"phases\":{\"hot\":{\"actions\":{\"rollover\":{\"max_docs\":1}}}}}}")
                .requireSuccess();
        JsonClient tenant = createIndexKey("tenant-1-*", "all");
        // The placeholder is the tenth of the second, so each rollover would most likely name another tenant.
        String path = "/" + URLEncoder.encode("<tenant-{now{S}}-rolled-000001>", UTF_8);
        Map<String, String> settings = Map.of("lifecycle.name", "each", "lifecycle.rollover_alias", "tenant-1-writes");
        admin.put("/_template/rolled", Map.of("index_patterns", "*-rolled-*", "settings", settings))
                .requireSuccess();
        String body = "{\"aliases\": {\"tenant-1-writes\": {\"is_write_index\": true}}}";
        Polling.waitUntil("the name resolves to the tenant's", () -> {
            Polling.sleepMillis(Math.floorMod(100 - System.currentTimeMillis(), 1000));
            return tenant.put(path, body).isSuccessful();
        });

        Polling.waitUntil("the policy has rolled over twice", () -> {
            admin.post("/tenant-1-writes/_doc", DOCUMENT).requireSuccess();
            return admin.get("/*-rolled-*/_alias").requireSuccess().size() > 2;
        });

        assertThat(admin.get("/*-rolled-*/_alias").requireSuccess().fieldNames())
                .toIterable()
                .allMatch(name -> name.startsWith("tenant-1-"));
    }

    @Test
    void refusesRolloverAliasUnlessTheRoleCoversEverySuccessor() {
        JsonClient tenant = createIndexKey("customer-7*", "all");
        Map<String, String> settings =
                Map.of("lifecycle.name", "each", "lifecycle.rollover_alias", "customer-7-writes");

        // The successor would be customer-000008.
        assertThat(tenant.put("/customer-7", Map.of("settings", settings)).status())
                .isEqualTo(403);
        tenant.put("/customer-7", null).requireSuccess();
        assertThat(tenant.put("/customer-7/_settings", settings).status()).isEqualTo(403);
        tenant.put("/customer-7-000001", Map.of("settings", settings)).requireSuccess();
    }

    @Test
    void refusesBodyThatFollowsTheRevocation() throws IOException {
        try (Socket socket = openUserUpdate("node-1", "late")) {
            admin.delete("/_security/user/late").requireSuccess();

            socket.getOutputStream().write(SUPERUSER.getBytes(UTF_8));

            assertThat(readResponseHead(socket)).startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void commitsNothingForUserThatWasDeletedDuringAPause() throws Exception {
        try (Socket socket = openUserUpdate("node-3", "paused")) {
            cluster.pauseNode("node-3");
            try {
                Polling.waitUntil(
                        "the user is deleted",
                        () -> admin.delete("/_security/user/paused").getJson().has("found"));
                socket.getOutputStream().write(SUPERUSER.getBytes(UTF_8));
            } finally {
                cluster.resumeNode("node-3");
            }

            assertThat(readResponseHead(socket)).containsPattern("^HTTP/1.1 (401|503)");
        }
        waitForGreen();
        assertThat(admin.get("/_security/user/paused").status()).isEqualTo(404);
    }

    @Test
    void revealsNoAliasFilterToAShipper() {
        admin.put("/selected", "{\"aliases\": {\"selection\": {\"filter\": {\"term\": {\"a\": \"confidential\"}}}}}")
                .requireSuccess();

        assertThat(createIndexKey("selected", "create_doc").get("/_alias").text())
                .contains("selection")
                .doesNotContain("confidential");
        assertThat(createIndexKey("selected", "view_index_metadata")
                        .get("/_alias")
                        .text())
                .contains("confidential");
    }

    @Test
    void revealsNoForeignIndexThroughARollover() {
        JsonClient owner = createIndexKey("own-*", "admin");
        owner.put("/own-1", "{\"aliases\": {\"own-writes\": {}}}").requireSuccess();

        assertThat(owner.post("/own-writes/_rollover/private?dry_run").status()).isEqualTo(403);
    }

    @Test
    void refusesPasswordsWithFewerThanEightCharacters() {
        for (String password : List.of(Character.toString(0x20000).repeat(4), "\0".repeat(8))) {
            assertThat(admin.put("/_security/user/short", Map.of("password", password))
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void historyNeedsItsOwnPrivilege() {
        admin.put("/history/_doc/1", "{\"erased\": true}").requireSuccess();
        admin.delete("/history/_doc/1?refresh=true").requireSuccess();

        JsonResponse refusal = createIndexKey("history", "read").get("/history/_operations");

        assertThat(refusal.status()).isEqualTo(403);
        assertThat(refusal.text()).contains("read_history").doesNotContain("erased");
        assertThat(createIndexKey("history", "read_history")
                        .get("/history/_operations")
                        .text())
                .contains("erased");
        assertThat(createIndexKey("other", "read_history")
                        .get("/history/_operations")
                        .status())
                .isEqualTo(403);
    }

    @Test
    void createDocOnlyAddsDocuments() {
        JsonClient appender = createIndexKey("appended", "create_doc");

        JsonNode items = appender.post("/appended/_bulk", """
                {"create": {"_id": "1"}}
                {}
                {"index": {}}
                {}
                {"index": {"_id": "1"}}
                {}
                {"update": {"_id": "1"}}
                {"doc": {"a": 1}}
                {"delete": {"_id": "1"}}
                """).requireSuccess().path("items");

        assertThat(items.findValuesAsText("status")).containsExactly("201", "201", "403", "403", "403");
        assertThat(appender.delete("/appended/_doc/1").status()).isEqualTo(403);
        assertThat(appender.post("/appended/_delete_by_query", "{\"query\": {\"match_all\": {}}}")
                        .status())
                .isEqualTo(403);
        assertThat(appender.get("/appended/_doc/1").status()).isEqualTo(403);
        assertThat(admin.get("/appended/_doc/1")
                        .requireSuccess()
                        .path("_version")
                        .asInt())
                .isOne();
    }

    @Test
    void viewIndexMetadataShowsNoDocument() {
        JsonClient viewer = createIndexKey("logs-a", "view_index_metadata");
        for (String path :
                List.of("", "/_mapping", "/_mapping/field/*", "/_settings", "/_alias", "/_field_caps?fields=*")) {
            viewer.get("/logs-a" + path).requireSuccess();
            assertThat(viewer.get("/private" + path).status()).as(path).isEqualTo(403);
        }
        for (String path : List.of("/_search", "/_count", "/_doc/1", "/_operations")) {
            assertThat(viewer.get("/logs-a" + path).status()).as(path).isEqualTo(403);
        }
    }

    @Test
    void indexFilterRevealsNoContentWithoutThePrivilegeToRead() {
        String body = "{\"index_filter\": {\"match\": {\"confidential\": \"guess\"}}}";
        String path = "/private/_field_caps?fields=*";
        assertThat(createIndexKey("private", "read")
                        .post(path, body)
                        .requireSuccess()
                        .path("indices"))
                .isEmpty();
        assertThat(createIndexKey("private", "view_index_metadata")
                        .post(path, body)
                        .requireSuccess()
                        .path("indices"))
                .hasSize(1);
    }

    @Test
    void tasksShowQueriesOnlyToAReaderOfAllIndices() throws IOException {
        String documents = "{\"create\": {}}\n{}\n".repeat(100);
        admin.post("/purged/_bulk?refresh=true", documents).requireSuccess();
        JsonClient monitor = createApiKey("monitor", "1d", "{\"cluster\": [\"monitor\"]}");
        CompletableFuture<JsonResponse> deletion;
        try (Closeable _ = faults.stallAtStage("delete_by_query.hits_deleted", "node-1")) {
            deletion = CompletableFuture.supplyAsync(
                    () -> admin.post("/purged/_delete_by_query?scroll_size=1&q=-name:classified", "{}"),
                    Thread::startVirtualThread);
            String path = "/_tasks?actions=*byquery&detailed";
            Polling.waitUntil("the task is listed", () -> admin.get(path).text().contains("classified"));

            assertThat(monitor.get(path).text()).contains("_delete_by_query").doesNotContain("classified");
            assertThat(createIndexKey("*", "all").get(path).status()).isEqualTo(403);
            assertThat(monitor.post("/_tasks/_cancel?actions=*byquery").status())
                    .isEqualTo(403);
            assertThat(createApiKey("manager", "1d", "{\"cluster\": [\"manage\"]}")
                            .post("/_tasks/_cancel?actions=*byquery")
                            .text())
                    .contains("byquery")
                    .doesNotContain("classified");
        }
        assertThat(deletion.join().requireSuccess().has("canceled")).isTrue();
    }

    @Test
    void taskResultShowsIdsAndValuesOnlyToItsCallerAndAReaderOfAllIndices() {
        admin.put("/sealed/_doc/secret-id?refresh=true", "{\"number\": 1}").requireSuccess();
        admin.put("/sealed/_block/write", "").requireSuccess();
        JsonClient monitor = createApiKey("monitor", "1d", "{\"cluster\": [\"monitor\"]}");
        JsonClient owner = createApiKey("owner", "1d", """
                {"cluster": ["monitor"], "indices": [{"names": ["sealed"], "privileges": ["all"]}]}""");
        for (String query : List.of("{\"match_all\": {}}", "{\"term\": {\"_seq_no\": \"secret-value\"}}")) {
            String taskId = owner.post(
                            "/sealed/_delete_by_query?wait_for_completion=false", "{\"query\": " + query + "}")
                    .requireSuccess()
                    .required("task")
                    .asText();
            String path = "/_tasks/" + taskId + "?wait_for_completion=true&filter_path=response,error";

            assertThat(owner.get(path).text()).contains("secret-");
            assertThat(admin.get(path).text()).contains("secret-");
            assertThat(monitor.get(path).text()).contains("_exception").doesNotContain("secret-");
        }
    }

    @Test
    void refusesRoleDescriptorsThatAreNoObject() {
        admin.put("/_security/role/shipping", "{\"cluster\": [\"manage_own_api_key\"]}")
                .requireSuccess();
        admin.put("/_security/user/shipping", "{\"password\": \"password\", \"roles\": [\"shipping\"]}")
                .requireSuccess();
        JsonClient tenant = connectUser("node-1", "shipping:password");
        for (String descriptors :
                List.of("[{\"role\": {}}]", "[]", "\"{}\"", "1", "false", "{\"role\": []}", "{\"role\": null}")) {
            assertThat(tenant.post(
                                    "/_security/api_key",
                                    "{\"name\": \"key\", \"role_descriptors\": " + descriptors + "}")
                            .status())
                    .as(descriptors)
                    .isEqualTo(400);
        }
        assertThat(tenant.get("/_security/api_key").requireSuccess().required("api_keys"))
                .isEmpty();
    }

    @Test
    void clusterManagerCannotCreateCredentials() {
        JsonClient manager = createApiKey("manager", "1d", "{\"cluster\": [\"manage\"]}");
        assertThat(manager.put("/_index_template/unused", "{\"index_patterns\": [\"unused-*\"]}")
                        .status())
                .isEqualTo(200);
        assertThat(manager.put("/_security/user/other", "{\"password\": \"password\", \"roles\": [\"superuser\"]}")
                        .status())
                .isEqualTo(403);
    }

    @Test
    void restoreRequiresPrivilegeOnAliases() {
        admin.put("/owned", "{\"aliases\": {\"foreign\": {}}}").requireSuccess();
        admin.put("/_snapshot/backups", "{\"type\": \"fs\", \"settings\": {\"location\": \"main\"}}")
                .requireSuccess();
        admin.put("/_snapshot/backups/first?wait_for_completion", "{\"indices\": \"owned\"}")
                .requireSuccess();
        admin.delete("/owned").requireSuccess();
        JsonClient owner = createApiKey(
                "owner",
                "1d",
                "{\"cluster\": [\"manage\"], \"indices\": [{\"names\": [\"owned\"], \"privileges\": [\"all\"]}]}");
        String restorePath = "/_snapshot/backups/first/_restore?wait_for_completion";

        assertThat(owner.post(restorePath, "{}").status()).isEqualTo(403);
        owner.post(restorePath, "{\"include_aliases\": false}").requireSuccess();
        assertThat(admin.get("/_alias/foreign").status()).isEqualTo(404);
    }

    @Test
    void renamedRestoreRequiresPrivilegeOnSuccessors() {
        admin.put("/rolling-000001", Map.of("settings", Map.of("lifecycle.rollover_alias", "client-7-writes")))
                .requireSuccess();
        admin.put("/_snapshot/rolling", Map.of("type", "fs", "settings", Map.of("location", "rolling")))
                .requireSuccess();
        admin.put("/_snapshot/rolling/first?wait_for_completion", Map.of("indices", "rolling-000001"))
                .requireSuccess();
        JsonClient tenant = createApiKey(
                "restorer",
                "1d",
                "{\"cluster\": [\"manage\"], \"indices\": [{\"names\": [\"client-7*\", \"rolling-*\"], \"privileges\": [\"all\"]}]}");
        String restorePath = "/_snapshot/rolling/first/_restore?wait_for_completion";

        // The successor would be client-000008.
        assertThat(tenant.post(restorePath, Map.of("rename_pattern", ".+", "rename_replacement", "client-7"))
                        .status())
                .isEqualTo(403);
        tenant.post(restorePath, Map.of("rename_pattern", ".+", "rename_replacement", "client-7-000001"))
                .requireSuccess();
        admin.delete("/rolling-000001,client-7-000001").requireSuccess();
    }

    @Test
    void refusesRestrictionsThatItCannotEnforce() {
        JsonResponse response = admin.put(
                "/_security/role/filtered",
                "{\"indices\": [{\"names\": [\"*\"], \"privileges\": [\"read\"], \"query\": {}}]}");
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.text()).contains("[query]");
    }

    @Test
    void authorizesTheIndexAndIdThatAPipelineChooses() {
        String pipeline = """
                {"processors": [{"set": {"field": "_index", "copy_from": "index"}},
                                {"set": {"field": "_id", "copy_from": "id", "ignore_empty_value": true}}]}""";
        admin.put("/_ingest/pipeline/chooser", pipeline).requireSuccess();
        JsonClient writer = createIndexKey("logs-*", "create_doc");

        JsonNode response = writer.post("/logs-a/_bulk?pipeline=chooser", """
                        {"index": {}}
                        {"index": "logs-chosen"}
                        {"index": {}}
                        {"index": "private"}
                        {"index": {}}
                        {"index": "logs-alias"}
                        {"index": {}}
                        {"index": "private-chosen"}
                        {"index": {}}
                        {"index": "logs-a", "id": "1"}
                        {"index": {"_index": "private"}}
                        {"index": "logs-chosen"}
                        """).requireSuccess();
        admin.delete("/logs-chosen").requireSuccess();

        assertThat(response.findValuesAsText("status")).containsExactly("201", "403", "403", "403", "403", "403");
        assertThat(response.at("/items/2").toString()).doesNotContain("private");
        assertThat(admin.get("/private-chosen").status()).isEqualTo(404);
        assertThat(writer.put("/_ingest/pipeline/chooser", pipeline).status()).isEqualTo(403);
    }

    @Test
    void transportRefusesForeignCertificate(@TempDir Path foreignDirectory) throws Exception {
        assertThat(runSecurityInit(foreignDirectory, "node-1")).isZero();
        assertThat(runSecurityInit(foreignDirectory, "node-1"))
                .as("an existing key is never replaced")
                .isOne();
        Files.copy(
                securityDirectory.resolve("ca.crt"),
                foreignDirectory.resolve("node-1/ca.crt"),
                StandardCopyOption.REPLACE_EXISTING);

        assertThat(requestMetadataVersion(securityDirectory.resolve("node-2"))).isPositive();
        assertThatThrownBy(() -> requestMetadataVersion(foreignDirectory.resolve("node-1")))
                .isInstanceOf(CompletionException.class);
        assertThatThrownBy(() -> requestMetadataVersion(Path.of(""))).isInstanceOf(CompletionException.class);
    }

    @Test
    void survivesRollingRestartAndDiskReplacementUnderLoad() throws Exception {
        Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
        AtomicBoolean running = new AtomicBoolean(true);
        Thread writer = Thread.ofPlatform().start(() -> {
            for (int number = 0; running.get(); number++) {
                try {
                    if (connectUser("node-" + (number % 3 + 1), adminCredential)
                            .put("/rolling/_doc/" + number, DOCUMENT)
                            .isSuccessful()) {
                        acknowledgedIds.add(Integer.toString(number));
                    }
                } catch (UncheckedIOException e) {
                    Polling.sleepMillis(20);
                }
            }
        });
        try {
            Polling.waitUntil("a write is acknowledged", () -> !acknowledgedIds.isEmpty());
            for (String name : cluster.getDataNodeNames()) {
                cluster.stopNodes(name);
                JsonClient survivor = connectUser(name.equals("node-1") ? "node-2" : "node-1", adminCredential);
                assertThat(Polling.retryUntilSuccess(
                                        "a controller leads",
                                        () -> survivor.put("/_security/role/changed", "{}")
                                                .requireSuccess())
                                .path("unconfirmed_nodes"))
                        .extracting(JsonNode::asText)
                        .containsExactly(name);
                assertThat(Polling.retryUntilSuccess(
                                        "a key is created",
                                        () -> survivor.post(
                                                        "/_security/api_key",
                                                        "{\"name\": \"new\", \"role_descriptors\": {\"role\": {}}}")
                                                .requireSuccess())
                                .path("unconfirmed_nodes"))
                        .extracting(JsonNode::asText)
                        .contains(name);
                if (name.equals("node-3")) {
                    cluster.eraseDisk(name);
                }
                cluster.startNodes(name);
                waitForGreen();
            }
        } finally {
            running.set(false);
            writer.join();
        }

        for (List<String> ids :
                acknowledgedIds.stream().gather(Gatherers.windowFixed(1000)).toList()) {
            JsonNode documents = admin.post("/rolling/_mget?preference=_only_nodes:node-3", Map.of("ids", ids))
                    .requireSuccess();
            assertThat(documents.findValuesAsText("found")).hasSameSizeAs(ids).containsOnly("true");
        }
        assertThat(admin.post("/rolling/_verify")
                        .requireSuccess()
                        .path("consistent")
                        .asBoolean())
                .isTrue();
    }

    /** Creates a superuser, and returns a connection on which its update of itself is authenticated and lacks only the body. */
    private static Socket openUserUpdate(String nodeName, String userName) throws IOException {
        admin.put("/_security/user/" + userName, SUPERUSER).requireSuccess();
        Socket socket = httpClient
                .sslContext()
                .getSocketFactory()
                .createSocket("127.0.0.1", cluster.getNode(nodeName).httpPort());
        socket.setSoTimeout(60_000);
        String head = """
                PUT /_security/user/%s HTTP/1.1
                Authorization: Basic %s
                Content-Type: application/json
                Content-Length: %d
                Expect: 100-continue

                """.formatted(userName, encodeBase64(userName + ":password"), SUPERUSER.length());
        socket.getOutputStream().write(head.replace("\n", "\r\n").getBytes(UTF_8));
        assertThat(readResponseHead(socket)).startsWith("HTTP/1.1 100");
        return socket;
    }

    private static String readResponseHead(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) input.readUnsignedByte());
        }
        return head.toString();
    }

    private static long requestMetadataVersion(Path nodeDirectory) throws IOException {
        int waitForVersionMessage = 120;
        Settings settings = Settings.EMPTY
                .withValue("transport.port", 0)
                .withValue("node.processors", 1)
                .withValue("security.directory", nodeDirectory);
        try (Transport transport = Transport.start(settings, new NodeSecurity(settings).createTransportTls())) {
            Endpoint endpoint =
                    new Endpoint("127.0.0.1", cluster.getNode("node-1").transportPort());
            return transport
                    .request(
                            new NodeAddress("node-1", endpoint),
                            Lane.CONTROL,
                            waitForVersionMessage,
                            new WireWriter().writeVarLong(0),
                            Duration.ofSeconds(30))
                    .join()
                    .readVarLong();
        }
    }

    static int runSecurityInit(Path directory, String... nodes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("seqstore.home") + "/bin/seqstore",
                "security",
                "init",
                "--output-dir",
                directory.toString()));
        command.addAll(List.of(nodes));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        process.getInputStream().transferTo(System.out);
        return process.waitFor();
    }

    private static void waitForGreen() {
        for (String name : cluster.getDataNodeNames()) {
            Polling.retryUntilSuccess(
                    name + " reports green",
                    () -> connectUser(name, adminCredential)
                            .get("/_cluster/health?wait_for_status=green&wait_for_nodes=3&timeout=5s")
                            .requireSuccess());
        }
    }

    private static JsonClient createIndexKey(String indexPattern, String privilege) {
        return createApiKey(
                privilege,
                "1d",
                "{\"indices\": [{\"names\": [\"%s\"], \"privileges\": [\"%s\"]}]}".formatted(indexPattern, privilege));
    }

    private static JsonClient createApiKey(String name, String expiration, String role) {
        JsonNode key = admin.post(
                        "/_security/api_key",
                        "{\"name\": \"%s\", \"expiration\": \"%s\", \"role_descriptors\": {\"role\": %s}}"
                                .formatted(name, expiration, role))
                .requireSuccess();
        return connect("node-1")
                .withHeader("Authorization", "ApiKey " + key.path("encoded").asText());
    }

    private static JsonClient connectUser(String nodeName, String credential) {
        return connect(nodeName).withHeader("Authorization", "Basic " + encodeBase64(credential));
    }

    private static JsonClient connect(String nodeName) {
        return new JsonClient(
                httpClient, "https://127.0.0.1:" + cluster.getNode(nodeName).httpPort());
    }

    private static String encodeBase64(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    }
}
