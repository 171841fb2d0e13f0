package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.http.ConnectionClosedException;
import org.apache.http.HttpClientConnection;
import org.apache.http.HttpException;
import org.apache.http.HttpResponse;
import org.apache.http.MalformedChunkCodingException;
import org.apache.http.impl.DefaultBHttpClientConnection;
import org.apache.http.message.BasicHttpRequest;
import org.apache.http.util.EntityUtils;
import org.junit.jupiter.api.Test;

/** Large responses between two nodes fill the connection's queue. */
class LargePageIT {
    private static final int PAGE_SIZE = 150;
    private static final int CLIENT_COUNT = 10;
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);
    private static final Pattern EVICTION = Pattern.compile(":(\\d+): unread responses exceed their memory");

    /** The coordinator pauses, as in a long collection, while its requests are being answered. */
    @Test
    void servesOrRefusesEveryPageAndAnswersSmallRequests() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2).withHeap("512m").start();
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.getClient()
                    .put(
                            "/large",
                            "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0},\"mappings\":{\"enabled\":false}}")
                    .requireSuccess();
            String coordinator = cluster.findPrimaryNode("large", 0).equals("node-1") ? "node-2" : "node-1";
            JsonClient client = cluster.getClient(coordinator).withTimeout(RESPONSE_TIMEOUT);
            String item = "{\"index\":{}}\n{\"text\":\"" + "x".repeat(100_000) + "\"}\n";
            for (int bulk = 0; bulk < 5; bulk++) {
                client.post("/large/_bulk?refresh=true", item.repeat(PAGE_SIZE / 5))
                        .requireSuccess();
            }

            AtomicInteger servedCount = new AtomicInteger();
            AtomicBoolean isRunning = new AtomicBoolean(true);
            List<Future<List<Integer>>> readers = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                readers.add(clients.submit(() -> fetchPages(URI.create(client.getBaseUrl()), isRunning, servedCount)));
            }
            // The pauses last for 8 s, and then until a page has been served between them.
            long startNanos = System.nanoTime();
            try {
                while (Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()
                        < (servedCount.get() > 0 ? 8 : 120)) {
                    cluster.pauseNode(coordinator);
                    Thread.sleep(400);
                    cluster.resumeNode(coordinator);
                    assertThat(client.get("/large/_count")
                                    .requireSuccess()
                                    .path("count")
                                    .asInt())
                            .isEqualTo(PAGE_SIZE);
                }
            } finally {
                isRunning.set(false);
            }
            List<Integer> closedPorts = new ArrayList<>();
            for (Future<List<Integer>> reader : readers) {
                closedPorts.addAll(reader.get());
            }
            // Two pages exceed the memory of unread responses, and the node's pauses count towards their grace period.
            List<Integer> evictedPorts = EVICTION.matcher(cluster.readLog(coordinator))
                    .results()
                    .map(match -> Integer.valueOf(match.group(1)))
                    .toList();
            assertThat(evictedPorts)
                    .as("client ports of the evictions in the log")
                    .containsAll(closedPorts);
            assertThat(servedCount.get()).isPositive();
        }
    }

    /** Returns the local ports of the connections that ended within the body of a page. Any other failure is thrown. */
    private static List<Integer> fetchPages(URI node, AtomicBoolean isRunning, AtomicInteger servedCount)
            throws IOException, HttpException {
        List<Integer> closedPorts = new ArrayList<>();
        while (isRunning.get()) {
            try (Socket socket = new Socket(node.getHost(), node.getPort());
                    var connection = new DefaultBHttpClientConnection(64 * 1024)) {
                socket.setSoTimeout((int) RESPONSE_TIMEOUT.toMillis());
                connection.bind(socket);
                while (isRunning.get()) {
                    if (!tryFetchPage(connection, servedCount)) {
                        closedPorts.add(socket.getLocalPort());
                        break;
                    }
                }
            }
        }
        return closedPorts;
    }

    /** Returns false if the page is truncated, which the node may do only after the grace period. */
    private static boolean tryFetchPage(HttpClientConnection connection, AtomicInteger servedCount)
            throws IOException, HttpException {
        long startNanos = System.nanoTime();
        connection.sendRequestHeader(new BasicHttpRequest("GET", "/large/_search?size=" + PAGE_SIZE));
        connection.flush();
        HttpResponse response = connection.receiveResponseHeader();
        connection.receiveResponseEntity(response);
        int status = response.getStatusLine().getStatusCode();
        String body;
        try {
            body = EntityUtils.toString(response.getEntity());
        } catch (ConnectionClosedException | MalformedChunkCodingException truncation) {
            assertThat(status).isEqualTo(200);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isBetween(GRACE_PERIOD, RESPONSE_TIMEOUT);
            return false;
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(RESPONSE_TIMEOUT);
        if (status != 429) {
            assertThat(status).as(() -> body).isEqualTo(200);
            assertThat(Json.OUTPUT_MAPPER.readTree(body).at("/hits/hits").size())
                    .isEqualTo(PAGE_SIZE);
            servedCount.incrementAndGet();
        }
        return true;
    }
}
