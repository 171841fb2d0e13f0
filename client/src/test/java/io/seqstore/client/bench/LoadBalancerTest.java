package io.seqstore.client.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.seqstore.client.ClientCredentials;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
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

    private static RestClient openClient(int port) throws IOException {
        return new RestClient(URI.create("http://127.0.0.1:" + port), new ClientCredentials(null, null));
    }
}
