package io.seqstore.tests.known;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs of the salvage procedure. */
class KnownSalvageBugsIT {
    @Test
    void keepsAnEstimatedTimestamp() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            Map<String, Object> definition =
                    Map.of("mappings", Map.of("properties", Map.of("@timestamp", Map.of("type", "date"))));
            client.put("/logs", definition).requireSuccess();
            client.put("/logs/_doc/1?refresh", Map.of("@timestamp", "noon")).requireSuccess();
            long expectedMillis = fetchTimestamp(client, "logs");
            cluster.stopNodes("node-1");
            Path copyDirectory = cluster.getNode("node-1").getDataDirectory().resolve("copies/1-0");
            Path outputDirectory = cluster.getDirectory().resolve("salvaged");
            runSeqstore("salvage", copyDirectory.toString(), "--output-dir=" + outputDirectory)
                    .requireStatus(0);
            cluster.startNodes("node-1");
            client.put("/copy", definition).requireSuccess();
            client.post("/copy/_bulk?refresh", Files.readString(outputDirectory.resolve("00000000.ndjson")))
                    .requireSuccess();

            long actualMillis = fetchTimestamp(client, "copy");

            expectFailure("salvage-estimate", () -> assertThat(actualMillis).isEqualTo(expectedMillis));
        }
    }

    private static long fetchTimestamp(JsonClient client, String index) {
        return client.get("/" + index + "/_search?sort=@timestamp")
                .requireSuccess()
                .requiredAt("/hits/hits/0/sort/0")
                .asLong();
    }
}
