package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** syslog-ng resends a whole bulk after any refusal, so an upload that outlasts its hold must not cause a partial write. */
class SlowUploadIT {
    private static final Duration UPLOAD_TIME = Duration.ofSeconds(8);
    private static final int LINE_COUNT = 10_000;
    private static final String DOCUMENT = "{\"message\":\"" + "payment was authorized ".repeat(8) + "\"}\n";

    @Test
    void bulksAreStoredCompletelyAfterTheirUploadHasUsedUpTheHold() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).start()) {
            JsonClient client = cluster.getClient();
            Map<String, Object> grok = Map.of(
                    "grok",
                    Map.of("field", "message", "patterns", List.of("%{WORD:a} %{DATA:b} %{WORD:c} %{GREEDYDATA:d}")));
            client.put("/_ingest/pipeline/parse", Map.of("processors", Collections.nCopies(12, grok)))
                    .requireSuccess();
            client.put("/parsed", Map.of("settings", Map.of("default_pipeline", "parse")))
                    .requireSuccess();
            client.put("/healthy", null).requireSuccess();
            client.put("/red?wait_for_active_shards=0", Map.of("settings", Map.of("number_of_replicas", 2)))
                    .requireSuccess();
            int port = cluster.getNode("node-1").httpPort();

            try (Socket parsedUpload = startUpload(port, createItem("parsed").repeat(LINE_COUNT));
                    Socket mixedUpload = startUpload(port, createItem("healthy") + createItem("red"))) {
                // The delay is the input of this test.
                Thread.sleep(UPLOAD_TIME);
                parsedUpload.getOutputStream().write('\n');
                assertThat(readResponse(parsedUpload)).startsWith("HTTP/1.1 200");

                mixedUpload.getOutputStream().write('\n');
                waitUntil("the first item is stored", () -> countDocuments(client, "healthy") == 1);
                client.put("/red/_settings", Map.of("number_of_replicas", 0)).requireSuccess();
                assertThat(readResponse(mixedUpload)).startsWith("HTTP/1.1 200");
            }

            assertThat(countDocuments(client, "parsed")).isEqualTo(LINE_COUNT);
            assertThat(countDocuments(client, "red")).isEqualTo(1);
        }
    }

    private static String createItem(String index) {
        return "{\"index\":{\"_index\":\"" + index + "\"}}\n" + DOCUMENT;
    }

    /** Sends all but the last line feed of {@code body}. */
    private static Socket startUpload(int port, String body) throws IOException {
        Socket socket = new Socket("127.0.0.1", port);
        socket.setSoTimeout(60_000);
        String head =
                "POST /_bulk?filter_path=errors HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nUser-Agent: syslog-ng 3.38\r\n"
                        + "Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n";
        socket.getOutputStream().write((head + body.stripTrailing()).getBytes(UTF_8));
        return socket;
    }

    private static String readResponse(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static int countDocuments(JsonClient client, String index) {
        client.post("/" + index + "/_refresh").requireSuccess();
        return client.get("/" + index + "/_count")
                .requireSuccess()
                .path("count")
                .asInt();
    }
}
