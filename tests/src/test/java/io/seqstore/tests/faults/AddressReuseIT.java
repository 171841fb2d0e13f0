package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ServerProcesses;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes are addressed by host name, and one restarts on the address of another, as pods do. */
class AddressReuseIT {
    private static final List<Integer> NODE_NUMBERS = List.of(1, 2, 3, 4, 5);
    private static final String TEMPLATE = "{\"index_patterns\":[\"%s-*\"]}";

    @TempDir
    Path directory;

    private final Map<Integer, String> addresses = new HashMap<>();

    @Test
    void aControllerOnAnotherControllersAddressCountsOnce() throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, NODE_NUMBERS.size())) {
            NODE_NUMBERS.forEach(number -> addresses.put(number, "127.0.1." + number));
            writeHostsFile();
            for (int number : NODE_NUMBERS) {
                launchNode(servers, number);
            }
            for (int number : NODE_NUMBERS) {
                waitUntilReady(servers, number);
            }
            int leader = retryUntilSuccess(
                    "a controller leads",
                    () -> Integer.parseInt(getClient(servers, 1)
                            .get("/_cat/master?format=json")
                            .requireSuccess()
                            .at("/0/node")
                            .asText()
                            .replace("node-", "")));
            List<Integer> followers = new ArrayList<>(NODE_NUMBERS);
            followers.removeIf(number -> number == leader);
            int moved = followers.get(0);
            int displaced = followers.get(1);

            servers.killNode(moved);
            servers.killNode(displaced);
            addresses.put(moved, addresses.get(displaced));
            writeHostsFile();
            launchNode(servers, moved);
            waitUntilReady(servers, moved);
            JsonClient client = getClient(servers, leader);
            retryUntilSuccess(
                    "four controllers store a template",
                    () -> client.put("/_index_template/quorum", TEMPLATE.formatted("quorum"))
                            .requireSuccess());
            servers.killNode(followers.get(2));
            servers.killNode(followers.get(3));

            assertThat(client.put("/_index_template/minority", TEMPLATE.formatted("minority"))
                            .status())
                    .as("the status of a change that 2 of 5 controllers can store")
                    .isEqualTo(503);
            assertThat(servers.readLog(moved)).contains("it expected node [node-" + displaced + "] at this address");
        }
    }

    private void writeHostsFile() throws Exception {
        Files.write(
                directory.resolve("hosts"),
                NODE_NUMBERS.stream()
                        .map(number -> addresses.get(number) + " node-" + number + ".test")
                        .toList());
    }

    private void launchNode(ServerProcesses servers, int number) throws Exception {
        int port = servers.getTransportPort(1);
        String controllers = NODE_NUMBERS.stream()
                .map(peer -> "node-%d@node-%d.test:%d".formatted(peer, peer, port))
                .collect(Collectors.joining(","));
        servers.launchNode(
                number,
                Map.of(
                        "network.host",
                        addresses.get(number),
                        "network.publish_host",
                        "node-" + number + ".test",
                        "transport.port",
                        port,
                        "cluster.controllers",
                        controllers),
                "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=0");
    }

    private void waitUntilReady(ServerProcesses servers, int number) {
        waitUntil(
                "node-" + number + " is ready",
                () -> getClient(servers, number).get("/_health/ready").isSuccessful());
    }

    private JsonClient getClient(ServerProcesses servers, int number) {
        return new JsonClient(servers.getClient(number).getBaseUrl().replace("127.0.0.1", addresses.get(number)));
    }
}
