package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ServerProcesses;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only copy of a shard ends after its controller, and returns after a reboot at another address, as a container does. */
class AddressChangeIT {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soleCopyIsPromotedOnlyAfterAnOrderlyStop(boolean isOrderly) throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 3)) {
            Process controller = launchNode(servers, 1, "controller", servers.getTransportPort(1));
            Process dataNode = launchNode(servers, 2, "data", servers.getTransportPort(2));
            JsonClient client = servers.getClient(2);
            waitUntilReady(client);
            client.put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            retryUntilSuccess(
                    "a document is stored",
                    () -> client.put("/logs/_doc/1", "{}").requireSuccess());

            controller.destroyForcibly().waitFor();
            if (isOrderly) {
                dataNode.destroy();
            } else {
                dataNode.destroyForcibly();
            }
            dataNode.waitFor();
            FileUtils.deleteDirectory(directory.resolve("runtime-2").toFile());
            launchNode(servers, 1, "controller", servers.getTransportPort(1));
            launchNode(servers, 2, "data", servers.getTransportPort(3));
            waitUntilReady(client);

            if (isOrderly) {
                retryUntilSuccess(
                        "the shard answers", () -> client.get("/logs/_doc/1").requireSuccess());
            } else {
                waitUntil(
                        "the shard awaits an operator",
                        () -> client.get("/_cluster/allocation/explain").text().contains("promote-stale"));
                assertThat(client.get("/_cluster/health").text()).contains("\"red\"");
            }
        }
    }

    private static Process launchNode(ServerProcesses servers, int number, String role, int transportPort)
            throws IOException {
        return servers.launchNode(
                number,
                Map.of(
                        "node.roles",
                        role,
                        "transport.port",
                        transportPort,
                        "cluster.controllers",
                        "node-1@127.0.0.1:" + servers.getTransportPort(1)));
    }

    private static void waitUntilReady(JsonClient client) {
        waitUntil("the data node is ready", () -> client.get("/_health/ready").isSuccessful());
    }
}
