package io.seqstore.client.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.seqstore.client.ClientCredentials;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchClusterTest {
    private static final int NO_RESPONSE = 0;

    @Test
    void repeatsAnAdministrativeRequestAfterANodeFails() throws IOException {
        Iterator<Integer> statuses = List.of(200, NO_RESPONSE, 503, 200).iterator();
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0, "/", exchange -> {
            try (exchange) {
                int status = statuses.next();
                if (status != NO_RESPONSE) {
                    exchange.sendResponseHeaders(status, 0);
                    exchange.getResponseBody().write("{\"count\":7}".getBytes(UTF_8));
                }
            }
        });
        server.start();
        try (RestClient client = new RestClient(
                URI.create("http://localhost:" + server.getAddress().getPort()), ClientCredentials.NONE)) {
            BenchCluster cluster =
                    new BenchCluster(new LoadBalancer(List.of(client), new BenchOptions()), new BenchOptions());
            assertThat(cluster.countDocuments("{}")).isEqualTo(7);
            assertThat(cluster.countDocuments("{}")).isEqualTo(7);
        } finally {
            server.stop(0);
        }
    }
}
