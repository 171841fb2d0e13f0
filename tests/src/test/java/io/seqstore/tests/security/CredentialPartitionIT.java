package io.seqstore.tests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.tests.injection.ProxyNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Credentials change while the data node {@code node-2} reaches no controller. */
class CredentialPartitionIT {
    private static final Map<String, String> USER = Map.of("password", "password");

    @Test
    void judgesNoChangedCredentialByOldMetadata(@TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        try (TestCluster cluster = createCluster(3, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            List<String> names =
                    cluster.getNodes().stream().map(node -> node.name()).toList();

            cluster.startNodes(names.toArray(String[]::new));
            SecuredClients clients = new SecuredClients(cluster, securityDirectory);
            JsonClient admin = clients.connectAdmin("node-1");
            Function<String, Integer> fetchStatus = name ->
                    clients.connectUser("node-2", name + ":password").get("/").status();
            for (String name : List.of("revoked", "relayed", "unchanged")) {
                Polling.waitUntil(
                        "the user is stored",
                        () -> admin.put("/_security/user/" + name, USER).isSuccessful());
                Polling.waitUntil("node-2 has the user", () -> fetchStatus.apply(name) == 200);
            }

            names.stream()
                    .filter(name -> name.startsWith("controller"))
                    .forEach(name -> network.blockOneWay(name, "node-2"));
            admin.delete("/_security/user/revoked").requireSuccess();
            admin.put("/_security/user/new", USER).requireSuccess();

            assertThat(Stream.of("revoked", "new", "unchanged").gather(Gatherers.mapConcurrent(3, fetchStatus)))
                    .containsExactly(503, 503, 200);

            // Only node-3 can still pass a revocation on.
            network.blockOneWay("node-1", "node-2");
            assertThat(admin.delete("/_security/user/relayed").requireSuccess().path("unconfirmed_nodes"))
                    .extracting(JsonNode::asText)
                    .contains("node-2");
            assertThat(Stream.of("relayed", "unchanged").gather(Gatherers.mapConcurrent(2, fetchStatus)))
                    .containsExactly(503, 200);

            network.blockOneWay("node-3", "node-2");
            admin.delete("/_security/user/unchanged").requireSuccess();
            assertThat(fetchStatus.apply("unchanged")).isEqualTo(503);
            assertThat(clients.connectAdmin("node-2").get("/").status()).isEqualTo(200);
            JsonResponse write =
                    clients.connectUser("node-2", "unchanged:password").post("/logs/_doc?timeout=1s", "{}");
            assertThat(write.status()).isEqualTo(503);
            assertThat(write.text()).contains("cannot check the credential within the [timeout]");

            // Together, node-2 and node-3 could renew their leases.
            network.blockOneWay("node-1", "node-3");
            assertThat(admin.delete("/_security/user/new").text()).contains("the change is stored, but nodes");
            // A repetition and a replacement wait for the same confirmation. A new entry revokes nothing.
            assertThat(admin.delete("/_security/user/new").text()).contains("the change is stored, but nodes");
            admin.put("/_security/role/reduced", Map.of("cluster", List.of("monitor")))
                    .requireSuccess();
            assertThat(admin.put("/_security/role/reduced", "{}").text()).contains("the change is stored, but nodes");
        }
    }

    @Test
    void repeatedDeletionRevokesTheKeysOfAnOwner(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(3, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1", "node-2", "node-3");
            SecuredClients clients = new SecuredClients(cluster, directory.resolve("security"));
            JsonClient admin = clients.connectAdmin("node-1");
            Polling.waitUntil(
                    "all nodes have joined",
                    () -> admin.get("/_cluster/health?wait_for_nodes=6").isSuccessful());
            String encoded = admin.post("/_security/api_key", "{\"name\":\"key\",\"role_descriptors\":{\"role\":{}}}")
                    .requireSuccess()
                    .path("encoded")
                    .asText();
            JsonClient key = clients.connectAnonymously("node-2").withHeader("Authorization", "ApiKey " + encoded);
            Polling.waitUntil("node-2 has the key", () -> key.get("/").isSuccessful());
            List.of("controller-1", "controller-2", "controller-3", "node-1")
                    .forEach(name -> network.blockOneWay(name, "node-2"));
            network.blockOneWay("node-1", "node-3");

            String selector = "{\"username\":\"admin\"}";
            assertThat(admin.send("DELETE", "/_security/api_key", selector).text())
                    .contains("the change is stored, but nodes");
            clients.connectAdmin("node-3")
                    .send("DELETE", "/_security/api_key", selector)
                    .requireSuccess();

            assertThat(key.get("/").status()).isEqualTo(503);
        }
    }

    @Test
    void revokesTheKeysOfAChangedTenant(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(2, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            SecuredClients clients = startWithUser(cluster, directory, "tenant");
            JsonClient admin = clients.connectAdmin("node-1");
            admin.put("/_security/role/tenant", Map.of("cluster", List.of("manage_own_api_key", "read_pipeline")))
                    .requireSuccess();
            admin.put("/_security/user/tenant", Map.of("roles", List.of("tenant")))
                    .requireSuccess();
            String encoded = clients.connectUser("node-1", "tenant:password")
                    .post("/_security/api_key", Map.of("name", "key"))
                    .requireSuccess()
                    .required("encoded")
                    .asText();
            JsonClient key = clients.connectAnonymously("node-2").withHeader("Authorization", "ApiKey " + encoded);
            key.get("/").requireSuccess();
            List.of("controller-1", "controller-2", "controller-3")
                    .forEach(name -> network.blockOneWay(name, "node-2"));

            admin.put("/_security/role/tenant", "{}").requireSuccess();

            assertThat(key.get("/").status()).isEqualTo(503);
        }
    }

    @Test
    void endsTheLeaseOfARemovedNodeThatReachesTheOtherDataNodes(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(2, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            SecuredClients clients = startWithUser(cluster, directory, "revoked");
            JsonClient admin = clients.connectAdmin("node-1");
            JsonClient user = clients.connectUser("node-2", "revoked:password");
            List.of("controller-1", "controller-2", "controller-3").forEach(name -> {
                network.blockOneWay(name, "node-2");
                network.blockOneWay("node-2", name);
            });
            Polling.waitUntil(
                    "node-2 is absent",
                    () -> admin.get("/_cluster/health?wait_for_nodes=4").isSuccessful());
            user.get("/").requireSuccess();

            admin.delete("/_cluster/nodes/node-2").requireSuccess();
            assertThat(admin.delete("/_security/user/revoked").requireSuccess().has("unconfirmed_nodes"))
                    .isFalse();

            assertThat(user.get("/").status()).isEqualTo(503);
        }
    }

    @Test
    void keepsARevocationWhoseRecordIsEvicted(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(2, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            SecuredClients clients = startWithUser(cluster, directory, "revoked");
            JsonClient admin = clients.connectAdmin("node-1");
            JsonClient user = clients.connectUser("node-2", "revoked:password");
            user.get("/").requireSuccess();
            List.of("controller-1", "controller-2", "controller-3")
                    .forEach(name -> network.blockOneWay(name, "node-2"));

            admin.delete("/_security/user/revoked").requireSuccess();
            // The next announcement needs a later version.
            admin.put("/_cluster/drain/node-1", null).requireSuccess();
            String ids =
                    IntStream.range(0, 10_001).mapToObj(id -> "\"" + id + "\"").collect(Collectors.joining(","));
            admin.send("DELETE", "/_security/api_key", "{\"ids\":[" + ids + "]}")
                    .requireSuccess();

            assertThat(user.get("/").status()).isEqualTo(503);
        }
    }

    /** The cut-off node is the only data node that it knows, so it renews its own lease. */
    @Test
    void revokesOnANodeThatWasCutOffBeforeAnotherJoined(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(2, directory);
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-2");
            SecuredClients clients = new SecuredClients(cluster, directory.resolve("security"));
            JsonClient user = clients.connectUser("node-2", "revoked:password");
            Polling.waitUntil(
                    "the user is stored",
                    () -> clients.connectAdmin("node-2")
                            .put("/_security/user/revoked", USER)
                            .isSuccessful());
            Polling.waitUntil(
                    "node-2 has joined",
                    () -> clients.connectAdmin("node-2").get("/_count").isSuccessful());
            // A change of a credential also brings the lease quorum up to date.
            clients.connectAdmin("node-2").put("/_security/user/other", USER).requireSuccess();
            user.get("/").requireSuccess();
            List.of("controller-1", "controller-2", "controller-3", "node-1")
                    .forEach(name -> network.blockOneWay(name, "node-2"));
            cluster.startNodes("node-1");
            JsonClient admin = clients.connectAdmin("node-1");
            Polling.waitUntil("node-1 has joined", () -> admin.get("/_count").isSuccessful());

            JsonResponse deletion = admin.delete("/_security/user/revoked");
            int status = user.get("/").status();

            assertThat(deletion.isSuccessful() && status == 200).isFalse();
            assertThat(deletion.text()).contains("the change is stored, but nodes");

            Polling.waitUntil(
                    "node-2 is removed",
                    () -> admin.delete("/_cluster/nodes/node-2").isSuccessful());
            JsonResponse refusal = admin.delete("/_security/user/other");
            assertThat(clients.connectUser("node-2", "other:password").get("/").status())
                    .isEqualTo(200);
            assertThat(refusal.status()).isEqualTo(503);
            assertThat(refusal.text()).contains("removed nodes [node-2]", "removed_nodes_stopped=true");

            cluster.killNodes("node-2");
            assertThat(admin.delete("/_security/user/other?removed_nodes_stopped=true")
                            .status())
                    .isEqualTo(404);
            admin.put("/_security/user/later", USER).requireSuccess();
            assertThat(admin.delete("/_security/user/later").requireSuccess().has("unconfirmed_nodes"))
                    .isFalse();
        }
    }

    @Test
    void revocationEndsAHeldBulk(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = createCluster(1, directory);
                ProxyNetwork _ = new ProxyNetwork(cluster.getNodes(), directory)) {
            cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1");
            SecuredClients clients = new SecuredClients(cluster, directory.resolve("security"));
            JsonClient admin = clients.connectAdmin("node-1");
            Polling.waitUntil(
                    "all nodes have joined",
                    () -> admin.get("/_cluster/health?wait_for_nodes=4").isSuccessful());
            admin.put("/_security/user/shipper", Map.of("password", "password", "roles", List.of("superuser")))
                    .requireSuccess();
            admin.put("/_cluster/drain/node-1", null).requireSuccess();
            admin.put("/red?wait_for_active_shards=0", null).requireSuccess();
            JsonClient shipper = clients.connectUser("node-1", "shipper:password")
                    .withHeader("x-elastic-client-meta", "es=8.19.0,jv=25,hl=2,t=8.19.0");

            CompletableFuture<JsonResponse> response =
                    CompletableFuture.supplyAsync(() -> shipper.post("/red/_bulk", "{\"index\":{}}\n{}\n"));
            assertThatThrownBy(() -> response.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            admin.delete("/_security/user/shipper").requireSuccess();

            assertThat(response.get().text()).contains("\"status\":401");
        }
    }

    @Test
    void revocationEndsBackgroundWorkOnANodeWithOldMetadata(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster = createCluster(2, directory, faults.installAgent());
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            SecuredClients clients = startWithUser(cluster, directory, "other");
            JsonClient admin = clients.connectAdmin("node-1");
            admin.put("/_security/user/deleter", Map.of("password", "password", "roles", List.of("superuser")))
                    .requireSuccess();
            admin.post("/spared/_bulk?refresh=true", "{\"create\": {}}\n{}\n".repeat(10))
                    .requireSuccess();
            faults.injectFault(new Fault.StallAtStage("delete_by_query.hits_deleted"), "node-2");
            String taskId = clients.connectUser("node-2", "deleter:password")
                    .post("/spared/_delete_by_query?scroll_size=1&wait_for_completion=false&q=*:*", "{}")
                    .requireSuccess()
                    .required("task")
                    .asText();
            Polling.waitUntil("the first batch is deleted", () -> countDocuments(admin) == 9);
            List.of("controller-1", "controller-2", "controller-3")
                    .forEach(name -> network.blockOneWay(name, "node-2"));

            admin.delete("/_security/user/deleter").requireSuccess();
            faults.injectFault(new Fault.None(), "node-2");

            assertThat(admin.get("/_tasks/" + taskId + "?wait_for_completion=true&timeout=2m")
                            .requireSuccess()
                            .has("error"))
                    .isTrue();
            network.unblockAll();
            assertThat(Polling.retryUntilSuccess("a count", () -> countDocuments(admin)))
                    .isEqualTo(9);
        }
    }

    private static int countDocuments(JsonClient client) {
        client.post("/spared/_refresh").requireSuccess();
        return client.get("/spared/_count").requireSuccess().required("count").asInt();
    }

    /** Starts a cluster of two data nodes. */
    private static SecuredClients startWithUser(TestCluster cluster, Path directory, String userName) throws Exception {
        cluster.startNodes("controller-1", "controller-2", "controller-3", "node-1", "node-2");
        SecuredClients clients = new SecuredClients(cluster, directory.resolve("security"));
        JsonClient admin = clients.connectAdmin("node-1");
        Polling.waitUntil(
                "all nodes have joined",
                () -> admin.get("/_cluster/health?wait_for_nodes=5").isSuccessful());
        admin.put("/_security/user/" + userName, USER).requireSuccess();
        return clients;
    }

    private static TestCluster createCluster(int dataNodeCount, Path directory, String... jvmOptions) throws Exception {
        Path securityDirectory = directory.resolve("security");
        var builder = TestCluster.builder(dataNodeCount);
        Stream.of(jvmOptions).forEach(builder::withJvmOption);
        TestCluster cluster = builder.withDedicatedControllers()
                .withHeap("256m")
                .withSetting("security.directory", securityDirectory + "/{node}")
                .withSetting("network.publish_host", "{node}" + ProxyNetwork.HOST_SUFFIX)
                .withJvmOption("-Djdk.net.hosts.file=" + directory.resolve("{node}.hosts"))
                .create();
        String[] identities = cluster.getNodes().stream()
                .map(node -> node.name() + "=127.0.0.1," + node.name() + ProxyNetwork.HOST_SUFFIX)
                .toArray(String[]::new);
        assertThat(SecuredClusterIT.runSecurityInit(securityDirectory, identities))
                .isZero();
        return cluster;
    }
}
