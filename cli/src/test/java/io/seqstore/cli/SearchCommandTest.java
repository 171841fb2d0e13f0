package io.seqstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.seqstore.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SearchCommandTest {
    /** The timestamps that each poll can see. In the second, the view of one shard is older than that of another. */
    private static final List<List<Long>> POLLS =
            List.of(List.of(1_000L), List.of(1_000L, 900_000L), List.of(1_000L, 500_000L, 900_000L));

    @Test
    void followPrintsALineThatAnOlderViewLacked() throws IOException {
        AtomicInteger pollCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            long fromMillis = Json.MAPPER
                    .readTree(exchange.getRequestBody())
                    .findPath("gte")
                    .asLong();
            int pollIndex = exchange.getRequestURI().getQuery() == null ? 0 : pollCount.getAndIncrement();
            boolean isEnded = pollIndex == POLLS.size();
            List<Long> times =
                    isEnded || exchange.getRequestURI().getPath().endsWith("scroll") ? List.of() : POLLS.get(pollIndex);
            var hits = times.stream()
                    .filter(time -> time >= fromMillis)
                    .map(time -> Map.of("_id", time, "sort", List.of(time), "_source", Map.of("message", time)))
                    .toList();
            exchange.sendResponseHeaders(isEnded ? 403 : 200, 0);
            Json.MAPPER.writeValue(
                    exchange.getResponseBody(), Map.of("_scroll_id", "id", "hits", Map.of("hits", hits)));
        });
        server.start();
        PrintStream standardOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            new CommandLine(new SearchCommand())
                    .execute(
                            "--follow",
                            "--url=http://127.0.0.1:" + server.getAddress().getPort());
        } finally {
            System.setOut(standardOutput);
            server.stop(0);
        }

        assertThat(output.toString(UTF_8).lines()).containsExactly("1000", "900000", "500000");
    }
}
