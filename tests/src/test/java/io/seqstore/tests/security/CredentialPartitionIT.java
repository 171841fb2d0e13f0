package io.seqstore.tests.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.ProxyNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Credentials change while the data node {@code node-2} reaches no controller. */
class CredentialPartitionIT {
    private static final Map<String, String> USER = Map.of("password", "password");

    @Test
    void judgesNoChangedCredentialByOldMetadata(@TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        try (TestCluster cluster = TestCluster.builder(3)
                        .withDedicatedControllers()
                        .withHeap("256m")
                        .withSetting("security.directory", securityDirectory + "/{node}")
                        .withSetting("network.publish_host", "{node}" + ProxyNetwork.HOST_SUFFIX)
                        .withJvmOption("-Djdk.net.hosts.file=" + directory.resolve("{node}.hosts"))
                        .create();
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            List<String> names =
                    cluster.getNodes().stream().map(node -> node.name()).toList();
            assertThat(SecuredClusterIT.runSecurityInit(
                            securityDirectory,
                            names.stream()
                                    .map(name -> name + "=127.0.0.1," + name + ProxyNetwork.HOST_SUFFIX)
                                    .toArray(String[]::new)))
                    .isZero();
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

            // Together, node-2 and node-3 could renew their leases.
            network.blockOneWay("node-1", "node-3");
            assertThat(admin.delete("/_security/user/new").text()).contains("the change is stored, but nodes");
        }
    }
}
