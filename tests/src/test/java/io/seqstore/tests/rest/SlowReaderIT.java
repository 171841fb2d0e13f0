package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Clients that do not read their large responses leave the node's memory to the requests of others. */
class SlowReaderIT {
    /** Together, their responses need more than each memory limit. */
    private static final int READER_COUNT = 8;

    private static TestCluster cluster;
    private static JsonClient client;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withSetting("http.transfer_timeout", "1h")
                .start();
        client = cluster.getClient();
        client.put("/large", Map.of("mappings", Map.of("enabled", false))).requireSuccess();
        for (int id = 0; id < 6; id++) {
            client.put("/large/_doc/" + id + "?refresh", Map.of("text", "x".repeat(1 << 20)))
                    .requireSuccess();
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void unreadBulkResponsesRefuseNoWrite() {
        String validBulk = ("{\"index\":{}}\n{\"text\":\"" + "x".repeat(1 << 20) + "\"}\n").repeat(8);
        checkReadersAreAdmitted("/invalid/_bulk", "{\"index\":{}}\n[]\n".repeat(200_000));
        Polling.waitUntil(
                "a valid bulk succeeds",
                () -> client.post("/valid/_bulk", validBulk).isSuccessful());
    }

    /** Each bulk is one slice, and its response alone is almost half of the memory of unsent responses. */
    @Test
    void unreadFailuresAreHeldWithoutTheirRequestsOrAnEviction() throws IOException {
        checkReadersAreAdmitted("/a/_bulk", "{\"index\":{}}\n[]\n".repeat(32_500));

        for (Socket socket : sockets) {
            if (!socket.isClosed()) {
                socket.setSoTimeout(120_000);
                assertThat(new Scanner(socket.getInputStream(), UTF_8)
                                .useDelimiter("]}")
                                .tokens()
                                .findFirst())
                        .hasValueSatisfying(items -> assertThat(items.length()).isGreaterThan(6_000_000));
            }
        }
    }

    @Test
    void parameterThatEveryFailureWouldQuoteIsRefused() {
        JsonResponse response = client.post("/" + "n".repeat(8000) + "/_bulk", "{\"index\":{}}\n{}\n");

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.text()).contains("[index] has 8000 characters").hasSizeLessThan(1000);
    }

    @Test
    void unreadDocumentsRefuseNoGet() {
        checkReadersAreAdmittedAndEvicted("/large/_mget", "{\"ids\":[\"0\",\"1\",\"2\",\"3\",\"4\",\"5\"]}");
    }

    @Test
    void unreadHitsRefuseNoSearch() {
        checkReadersAreAdmittedAndEvicted("/large/_search", "{}");
    }

    /** The responses together exceed their own memory limit, so the node must close a connection. */
    private void checkReadersAreAdmittedAndEvicted(String path, String body) {
        long initialEvictionCount = countEvictions();
        checkReadersAreAdmitted(path, body);
        Polling.waitUntil("an unread response is evicted", () -> countEvictions() > initialEvictionCount);
    }

    private void checkReadersAreAdmitted(String path, String body) {
        for (int count = 0; count < READER_COUNT; count++) {
            Polling.waitUntil("reader " + count + " is admitted", () -> startRequest(path, body));
        }
    }

    private static long countEvictions() {
        return assertDoesNotThrow(() -> cluster.readLog("node-1"))
                .lines()
                .filter(line -> line.contains("unread responses exceed their memory"))
                .count();
    }

    /** Reads only the start of the response, and returns whether it is a large one with status 200. */
    private boolean startRequest(String path, String body) {
        URI url = URI.create(client.getBaseUrl());
        Socket socket = new Socket();
        sockets.add(socket);
        try {
            socket.setReceiveBufferSize(4096);
            socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
            socket.getOutputStream()
                    .write(("POST " + path + " HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: "
                                    + body.length() + "\r\n\r\n" + body)
                            .getBytes(UTF_8));
            String head = new String(socket.getInputStream().readNBytes(150), UTF_8);
            boolean isLarge = head.matches("(?s)HTTP/1.1 200.*content-length: ([6-9]\\d{6}|\\d{8,})\r.*");
            if (!isLarge) {
                assertThat(head).containsPattern("HTTP/1.1 (200|429)");
                socket.close();
            }
            return isLarge;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
