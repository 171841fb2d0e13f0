package io.seqstore.tests.security;

import static io.seqstore.controller.protocol.MessageTypes.COUNT_REACHABLE_NODES;
import static io.seqstore.controller.protocol.MessageTypes.KNOWN_LOG_POSITION;
import static io.seqstore.controller.protocol.MessageTypes.READ_LOG_POSITION;
import static io.seqstore.node.shard.MessageTypes.ANNOUNCE_CREDENTIALS;
import static io.seqstore.node.shard.MessageTypes.KEEP_ALIVE;
import static io.seqstore.node.shard.MessageTypes.READ_CREDENTIAL_VERSIONS;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.NodeFaultInjector;
import io.seqstore.tests.upgrade.SearchUpgradeIT;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster is secured, because only such a cluster announces credentials. */
@Tag("external")
class MixedReleaseMessageIT {
    private static final List<Integer> NEW_TYPES =
            List.of(COUNT_REACHABLE_NODES, READ_LOG_POSITION, KEEP_ALIVE, ANNOUNCE_CREDENTIALS);

    @Test
    void sendsNewMessageTypesOnlyToUpgradedNodes(@TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        try (TestCluster cluster = TestCluster.builder(3)
                .withClassPath(SearchUpgradeIT.getPreviousBuild())
                .withSetting("security.directory", securityDirectory + "/{node}")
                .withJvmOption("-D" + NodeFaultInjector.LOG_ROUTES_PROPERTY + "=true")
                .create()) {
            assertThat(SecuredClusterIT.runSecurityInit(
                            securityDirectory, "node-1=127.0.0.1", "node-2=127.0.0.1", "node-3=127.0.0.1"))
                    .isZero();
            SecuredClients clients = new SecuredClients(cluster, securityDirectory);
            startNodes(cluster, clients, "node-1", "node-2", "node-3");
            for (String name : List.of("node-2", "node-1")) {
                cluster.stopNodes(name);
                cluster.setClassPath(name, System.getProperty("java.class.path"));
                startNodes(cluster, clients, name);
            }

            JsonClient admin = clients.connectAdmin("node-1");
            waitUntil(
                    "the voters of both releases keep the quorum",
                    () -> admin.get("/_cluster/safe_to_stop?nodes=node-1")
                            .text()
                            .contains("\"safe\":true"));
            waitUntil(
                    "the upgraded voters keep the quorum",
                    () -> admin.get("/_cluster/safe_to_stop?nodes=node-3")
                            .text()
                            .contains("\"safe\":true"));
            admin.put("/_security/user/reader", "{\"password\": \"password\"}").requireSuccess();
            waitUntil(
                    "node-2 gets each new type",
                    () -> listSentTypes(cluster, "node-2").containsAll(NEW_TYPES));

            assertThat(listSentTypes(cluster, "node-3"))
                    .isNotEmpty()
                    .doesNotContainAnyElementsOf(NEW_TYPES)
                    .doesNotContain(KNOWN_LOG_POSITION, READ_CREDENTIAL_VERSIONS);
        }
    }

    private static void startNodes(TestCluster cluster, SecuredClients clients, String... names) throws Exception {
        cluster.startNodes(names);
        for (String name : names) {
            JsonClient client = clients.connectAdmin(name);
            waitUntil(name + " is ready", () -> client.get("/_health/ready").isSuccessful());
        }
    }

    private static List<Integer> listSentTypes(TestCluster cluster, String destination) {
        try {
            return Pattern.compile("sent messageType=(\\d+) to " + destination)
                    .matcher(cluster.readLog("node-1"))
                    .results()
                    .map(match -> Integer.valueOf(match.group(1)))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
