package io.seqstore.tests.security;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.transport.MessageTypes.ANNOUNCE_CREDENTIALS;
import static io.seqstore.transport.MessageTypes.COUNT_REACHABLE_NODES;
import static io.seqstore.transport.MessageTypes.KEEP_ALIVE;
import static io.seqstore.transport.MessageTypes.READ_LOG_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.NodeFaultInjector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster is secured, because only such a cluster announces credentials. */
@Tag("external")
class MixedReleaseMessageIT {
    /** The message types of release 0.3.0, as inclusive ranges. A handshake has 0. */
    private static final List<Integer> KNOWN_TYPES = Stream.of(new int[][] {
                {0, 9}, {11, 12}, {18, 20}, {40, 48}, {60, 60}, {90, 98}, {100, 113}, {120, 121}, {130, 131}, {140, 142}
            })
            .flatMap(range -> IntStream.rangeClosed(range[0], range[1]).boxed())
            .toList();

    private static final List<Integer> EXERCISED_TYPES =
            List.of(COUNT_REACHABLE_NODES, READ_LOG_POSITION, KEEP_ALIVE, ANNOUNCE_CREDENTIALS);

    @Test
    void sendsNewMessageTypesOnlyToUpgradedNodes(@TempDir Path directory) throws Exception {
        Path securityDirectory = directory.resolve("security");
        try (TestCluster cluster = TestCluster.builder(3)
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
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
            admin.put("/logs", Map.of("settings", Map.of("number_of_shards", 3)))
                    .requireSuccess();
            admin.post("/logs/_bulk?refresh=true", "{\"index\":{}}\n{\"size\":1}\n".repeat(30))
                    .requireSuccess();
            for (String path : List.of(
                    "/logs/_search?scroll=1m",
                    "/logs/_stats",
                    "/_nodes/stats",
                    "/_cat/shards?format=json",
                    "/_cluster/health")) {
                admin.get(path).requireSuccess();
            }
            waitUntil(
                    "node-3 gets each exercised type",
                    () -> listSentTypes(cluster, "node-3").containsAll(EXERCISED_TYPES));

            assertThat(listSentTypes(cluster, "node-3")).isSubsetOf(KNOWN_TYPES);
            assertThat(cluster.readLog("node-1")).doesNotContain("which node [node-3] does not support");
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
