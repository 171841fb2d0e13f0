package io.seqstore.client.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.seqstore.client.ClientCredentials;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadBalancerTest {
    @Test
    void silentNodeIsUnreachableAndSlowNodeIsNot() throws IOException {
        InetAddress loopback = InetAddress.getByName("127.0.0.1");
        HttpServer slowNode = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        slowNode.createContext("/slow", exchange -> {});
        slowNode.createContext("/_health/ready", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        slowNode.start();
        BenchOptions options = new BenchOptions();
        options.nodeTimeoutSeconds = 2;
        // The first request of the JVM loads classes, which must not count towards the timeout of a health check.
        try (RestClient client = openClient(slowNode.getAddress().getPort())) {
            client.requestSuccess("GET", "/_health/ready", "");
        }
        try (ServerSocket silentNode = new ServerSocket(0, 50, loopback);
                RestClient silentClient = openClient(silentNode.getLocalPort());
                RestClient slowClient = openClient(slowNode.getAddress().getPort());
                LoadBalancer loadBalancer = new LoadBalancer(List.of(silentClient, slowClient), options)) {
            assertThatThrownBy(
                            () -> loadBalancer.selectEndpoint(0).requestSuccess("GET", "/", "", Duration.ofMinutes(1)))
                    .isInstanceOf(LoadBalancer.NodeUnreachableException.class);

            LoadBalancer.Endpoint substitute = loadBalancer.selectEndpoint(0);
            assertThat(substitute.getAddress()).isEqualTo(slowClient.getUrl().getAuthority());
            assertThatThrownBy(() -> substitute.requestSuccess("GET", "/slow", "", Duration.ofMillis(2_500)))
                    .isInstanceOf(SocketTimeoutException.class);
        } finally {
            slowNode.stop(0);
        }
    }

    @Test
    void requestsReachRunningNodesWhileNoNodeIsReady() throws IOException, InterruptedException {
        // A node's second health check starts after the result of its first is recorded.
        CountDownLatch firstChecks = new CountDownLatch(2);
        CountDownLatch secondChecks = new CountDownLatch(2);
        CountDownLatch thirdChecks = new CountDownLatch(2);
        List<HttpServer> nodes =
                List.of(startUnreadyNode(firstChecks), startUnreadyNode(secondChecks), startUnreadyNode(thirdChecks));
        BenchOptions options = new BenchOptions();
        options.nodeTimeoutSeconds = 60;
        try (RestClient first = openClient(nodes.get(0).getAddress().getPort());
                RestClient second = openClient(nodes.get(1).getAddress().getPort());
                RestClient third = openClient(nodes.get(2).getAddress().getPort());
                LoadBalancer loadBalancer = new LoadBalancer(List.of(first, second, third), options)) {
            for (CountDownLatch checks : List.of(firstChecks, secondChecks, thirdChecks)) {
                assertThat(checks.await(1, TimeUnit.MINUTES)).isTrue();
            }
            nodes.getLast().stop(0);

            // A new BenchCluster does not repeat a request that every attempted node refused.
            for (int index = 0; index < 6; index++) {
                assertThat(new BenchCluster(loadBalancer, options).countDocuments("{}"))
                        .isEqualTo(7);
            }
            assertThat(Stream.generate(loadBalancer::selectEndpoint).limit(nodes.size()))
                    .doesNotHaveDuplicates();

            nodes.forEach(node -> node.stop(0));
            assertThatThrownBy(() -> new BenchCluster(loadBalancer, options).countDocuments("{}"))
                    .isInstanceOf(ConnectException.class);
        } finally {
            nodes.forEach(node -> node.stop(0));
        }
    }

    private static HttpServer startUnreadyNode(CountDownLatch healthChecks) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            byte[] body = "{\"count\":7}".getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        node.createContext("/_health/ready", exchange -> {
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
            healthChecks.countDown();
        });
        node.start();
        return node;
    }

    private static RestClient openClient(int port) throws IOException {
        return new RestClient(URI.create("http://127.0.0.1:" + port), new ClientCredentials(null, null));
    }
}
