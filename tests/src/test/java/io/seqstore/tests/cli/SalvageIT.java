package io.seqstore.tests.cli;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Follows the documented procedure for a corrupt last copy. */
class SalvageIT {
    private static final int DOCUMENT_COUNT = 2_000;

    /** A block holds at most 90 documents with a value of this many UUIDs. */
    private static final int VALUE_REPEAT_COUNT = 10;

    @Test
    void recoversEveryDocumentOutsideTheCorruptBlock() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            Map<String, String> expectedValues = new HashMap<>();
            StringBuilder bulk = new StringBuilder();
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                String value = UUID.randomUUID().toString().repeat(VALUE_REPEAT_COUNT);
                expectedValues.put("key-" + index, value);
                bulk.append("{\"index\":{\"_id\":\"key-%d\"}}\n{\"value\":\"%s\"}\n".formatted(index, value));
            }
            client.post("/logs/_bulk", bulk.toString()).requireSuccess();
            // After a flush, sealing would replace the segment in the background.
            client.post("/logs/_forcemerge").requireSuccess();
            // These operations are only in the write-ahead log.
            client.put("/logs/_doc/key-0?routing=a", "{\n\"value\": \"second version\"\n}")
                    .requireSuccess();
            expectedValues.put("key-0", "second version");
            client.delete("/logs/_doc/key-1").requireSuccess();
            expectedValues.remove("key-1");

            Path copyDirectory = listFiles(
                            cluster.getNode("node-1").getDataDirectory().resolve("copies"))
                    .getFirst();
            Path outputDirectory = cluster.getDirectory().resolve("salvaged");
            String[] salvageArguments = {"salvage", copyDirectory.toString(), "--output-dir=" + outputDirectory};
            assertThat(runSeqstore(salvageArguments).requireStatus(1)).contains("in use");
            Path segmentFile = listFiles(copyDirectory).stream()
                    .filter(file -> file.toString().endsWith(".seg"))
                    .findFirst()
                    .orElseThrow();
            byte[] segment = Files.readAllBytes(segmentFile);
            // A salvage would repair a single byte.
            segment[segment.length * 3 / 4] ^= 1;
            segment[segment.length * 3 / 4 + 1] ^= 1;
            Files.write(segmentFile, segment);
            waitUntil("the corruption is detected", () -> {
                client.post("/logs/_verify");
                return Files.exists(copyDirectory.resolve("corrupt"));
            });

            cluster.stopNodes("node-1");
            List<String> lostIds = Pattern.compile("lost _id=([^,]+)")
                    .matcher(runSeqstore(salvageArguments).requireStatus(0))
                    .results()
                    .map(match -> match.group(1))
                    .toList();
            assertThat(lostIds).hasSizeBetween(1, 90);
            lostIds.forEach(expectedValues::remove);
            cluster.launchNodes("node-1");
            waitUntil("the node has joined", () -> client.get("/_health/ready").status() == 200);
            List<String> promotion = new ArrayList<>(List.of(
                    "promote-stale",
                    "--url=" + client.getBaseUrl(),
                    "--index=logs",
                    "--shard=0",
                    "--node=node-1",
                    "--accept-data-loss"));
            assertThat(runSeqstore(promotion.toArray(String[]::new)).requireStatus(1))
                    .contains("no readable copy", "--empty");
            promotion.add("--empty");
            runSeqstore(promotion.toArray(String[]::new)).requireStatus(0);
            for (Path file : listFiles(outputDirectory)) {
                JsonNode response = client.post("/logs/_bulk?refresh", Files.readAllBytes(file))
                        .requireSuccess();
                assertThat(response.get("errors").asBoolean()).isFalse();
            }

            Map<String, String> actualValues = new HashMap<>();
            for (JsonNode hit : client.get("/logs/_search?size=" + DOCUMENT_COUNT)
                    .requireSuccess()
                    .at("/hits/hits")) {
                actualValues.put(
                        hit.get("_id").asText(), hit.at("/_source/value").asText());
            }
            assertThat(actualValues).isEqualTo(expectedValues);
            assertThat(client.get("/logs/_doc/key-0?routing=a")
                            .requireSuccess()
                            .get("_routing")
                            .asText())
                    .isEqualTo("a");
        }
    }

    @Test
    void documentThatUpdatesGrewUpToTheSizeLimitCanBeLoaded() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("http.max_document_size", "100kb")
                .start()) {
            JsonClient client = cluster.getClient();
            String value = "x".repeat(60_000);
            client.put("/logs/_doc/1", Map.of("first", value)).requireSuccess();
            assertThat(client.post("/logs/_update/1", Map.of("doc", Map.of("second", value)))
                            .text())
                    .contains("\"status\":400", "http.max_document_size=102400");
            client.post("/logs/_update/1", Map.of("doc", Map.of("second", "x".repeat(42_300))))
                    .requireSuccess();
            cluster.stopNodes("node-1");
            Path copyDirectory = listFiles(
                            cluster.getNode("node-1").getDataDirectory().resolve("copies"))
                    .getFirst();
            Path outputDirectory = cluster.getDirectory().resolve("salvaged");
            runSeqstore("salvage", copyDirectory.toString(), "--output-dir=" + outputDirectory)
                    .requireStatus(0);
            cluster.startNodes("node-1");
            String body = Files.readString(listFiles(outputDirectory).getFirst());
            assertThat(body).contains("second");

            boolean hasErrors = client.post("/copy/_bulk", body)
                    .requireSuccess()
                    .required("errors")
                    .asBoolean();

            assertThat(hasErrors).isFalse();
        }
    }

    @Test
    void documentedLoopRunsNoPipeline() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            client.put("/_ingest/pipeline/scale", "{\"processors\":[{\"script\":{\"source\":\"ctx.value *= 10\"}}]}")
                    .requireSuccess();
            Map<String, Object> definition =
                    Map.of("settings", Map.of("default_pipeline", "scale", "final_pipeline", "scale"));
            client.put("/logs", definition).requireSuccess();
            client.put("/copy", definition).requireSuccess();
            client.put("/logs/_doc/1", Map.of("value", 1)).requireSuccess();
            cluster.stopNodes("node-1");
            Path outputDirectory = cluster.getDirectory().resolve("salvaged");
            Path copyDirectory = listFiles(
                            cluster.getNode("node-1").getDataDirectory().resolve("copies"))
                    .getFirst();
            runSeqstore("salvage", copyDirectory.toString(), "--output-dir=" + outputDirectory)
                    .requireStatus(0);
            cluster.startNodes("node-1");
            client.get("/_cluster/health?wait_for_status=yellow").requireSuccess();

            assertThat(runDocumentedLoop(client, outputDirectory, "copy")).contains("final pipeline");
            assertThat(client.get("/copy/_doc/1").status()).isEqualTo(404);
            assertThat(runDocumentedLoop(client, outputDirectory, "missing")).contains("final pipeline");

            client.put("/copy/_settings", Map.of("final_pipeline", "_none")).requireSuccess();
            assertThat(runDocumentedLoop(client, outputDirectory, "copy")).isEmpty();
            client.put("/plain", Map.of()).requireSuccess();
            assertThat(runDocumentedLoop(client, outputDirectory, "plain")).isEmpty();
            for (String index : List.of("logs", "copy", "plain")) {
                JsonNode document = client.get("/" + index + "/_doc/1").requireSuccess();
                assertThat(document.at("/_source/value").asInt()).as(index).isEqualTo(100);
            }
        }
    }

    @Test
    void readsASegmentThatExceedsTheHeap() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            client.put("/logs", Map.of("mappings", Map.of("dynamic", false))).requireSuccess();
            Random random = new Random(1);
            byte[] value = new byte[10_000];
            for (int bulkIndex = 0; bulkIndex < 80; bulkIndex++) {
                StringBuilder bulk = new StringBuilder();
                for (int index = 0; index < 100; index++) {
                    random.nextBytes(value);
                    bulk.append("{\"create\":{}}\n{\"value\":\"%s\"}\n"
                            .formatted(Base64.getEncoder().encodeToString(value)));
                }
                client.post("/logs/_bulk", bulk.toString()).requireSuccess();
            }
            client.post("/logs/_forcemerge").requireSuccess();
            cluster.stopNodes("node-1");
            Path copyDirectory = listFiles(
                            cluster.getNode("node-1").getDataDirectory().resolve("copies"))
                    .getFirst();
            assertThat(listFiles(copyDirectory))
                    .anyMatch(file ->
                            file.toString().endsWith(".seg") && file.toFile().length() > 64 << 20);
            List<String> command = CommandResult.createSeqstoreCommand(
                    "salvage",
                    copyDirectory.toString(),
                    "--output-dir=" + cluster.getDirectory().resolve("salvaged"));
            command.add(command.indexOf("-cp"), "-Xmx64m");

            assertThat(CommandResult.runCommand(command).requireStatus(0))
                    .contains("wrote 8000 operations", "reported 0 damaged parts");
        }
    }

    /** Returns the output of the shell loop of docs/operations.md, which runs without TLS and credentials. */
    private static String runDocumentedLoop(JsonClient client, Path exportDirectory, String index) throws Exception {
        String manual = Files.readString(CommandResult.HOME.resolve("docs/operations.md"));
        int start = manual.indexOf("for file in DIR/");
        String loop = manual.substring(start, manual.indexOf("```", start))
                .replace("--cacert \"$SEQSTORE_CA_CERTIFICATE\" -u \"$SEQSTORE_USER\"", "--max-time 60")
                .replace("$SEQSTORE_URL/INDEX", client.getBaseUrl() + "/" + index)
                .replace("DIR/", exportDirectory + "/");
        return CommandResult.runCommand(List.of("sh", "-c", loop)).requireStatus(0);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
