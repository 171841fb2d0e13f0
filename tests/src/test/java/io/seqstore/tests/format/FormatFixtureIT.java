package io.seqstore.tests.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every release must open the data directories of earlier ones. To add a fixture, copy {@code target/format-fixture.zip} to
 * {@code src/test/resources/format-fixtures/VERSION.zip}. Never replace the fixture of a published release.
 */
class FormatFixtureIT {
    private static final Path MODULE_DIRECTORY = Path.of(System.getProperty("seqstore.home"), "tests");
    private static final int DOCUMENT_COUNT = 300;

    @Test
    void opensDataDirectoryOfThisBuild() throws Exception {
        Path archive = MODULE_DIRECTORY.resolve("target/format-fixture.zip");
        try (TestCluster cluster = TestCluster.start(1)) {
            writeContent(cluster.getClient());
            ColumnFixture.writeStoredBulks(cluster.getClient());
            cluster.stopNodes("node-1");
            cluster.startAllNodes();
            cluster.getClient()
                    .put("/logs/_doc/unflushed", Map.of("message", "only in the write-ahead log"))
                    .requireSuccess();
            ColumnFixture.writeLastBulk(cluster.getClient());
            cluster.killNodes("node-1");
            Files.deleteIfExists(archive);
            try (var zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
                copyFiles(cluster.getNode("node-1").getDataDirectory(), zip.getPath("/"));
            }
        }
        verifyArchive(archive, /* hasColumns= */ true);
    }

    @ParameterizedTest
    @CsvSource({"0.1.0,false", "0.2.0,false", "0.3.0,false", "0.4.0,true"})
    void opensDataDirectoryOfRelease(String version, boolean hasColumns) throws Exception {
        verifyArchive(MODULE_DIRECTORY.resolve("src/test/resources/format-fixtures/" + version + ".zip"), hasColumns);
    }

    private static void writeContent(JsonClient client) {
        client.put("/logs", """
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "aliases": {"current": {}},
                 "mappings": {"properties": {"number": {"type": "long"}, "message": {"type": "text"}}}}""").requireSuccess();
        client.put("/logs/_doc/overwritten", Map.of("message", "old")).requireSuccess();
        client.put("/logs/_doc/overwritten", Map.of("message", "new")).requireSuccess();
        client.put("/logs/_doc/deleted", Map.of("message", "old")).requireSuccess();
        client.delete("/logs/_doc/deleted").requireSuccess();
        client.post(
                        "/logs/_bulk?refresh=true",
                        IntStream.range(0, DOCUMENT_COUNT)
                                .mapToObj(number ->
                                        "{\"index\": {}}\n{\"number\": %d, \"message\": \"request %d was served\", \"dynamic\": \"é\"}\n"
                                                .formatted(number, number))
                                .collect(Collectors.joining()))
                .requireSuccess();
        Polling.waitUntil(
                "history is compacted",
                () -> client.post("/logs/_forcemerge").isSuccessful()
                        && client.get("/logs/_operations?shard=0&from_seq_no=0").status() == 410);
    }

    private static void verifyArchive(Path archive, boolean hasColumns) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).create();
                var zip = FileSystems.newFileSystem(archive)) {
            copyFiles(zip.getPath("/"), cluster.getNode("node-1").getDataDirectory());
            cluster.startAllNodes();
            cluster.waitForGreen();
            JsonClient client = cluster.getClient();

            assertThat(client.get("/logs/_doc/unflushed").status()).isEqualTo(200);
            assertThat(client.get("/logs/_doc/deleted").status()).isEqualTo(404);
            assertThat(client.put("/logs/_doc/overwritten?refresh=true", "{}")
                            .requireSuccess()
                            .path("_version")
                            .asInt())
                    .isEqualTo(3);
            assertThat(client.get("/current/_count")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(DOCUMENT_COUNT + 2);
            JsonNode hit = client.post("/logs/_search", """
                    {"query": {"bool": {"filter": [{"match_phrase": {"message": "request 42"}}, {"term": {"dynamic.keyword": "é"}}]}}}""").requireSuccess().at("/hits/hits/0");
            assertThat(client.get("/logs/_doc/" + hit.path("_id").asText())
                            .requireSuccess()
                            .at("/_source/number")
                            .asInt())
                    .isEqualTo(42);
            verifyConversion(client);
            if (hasColumns) {
                ColumnFixture.verifyIndex(client);
            }
        }
    }

    /** Sealing changes no stored operation. */
    private static void verifyConversion(JsonClient client) {
        String searchPath = "/logs/_search?sort=number&seq_no_primary_term=true&size=" + (DOCUMENT_COUNT + 2);
        JsonNode expectedHits = client.get(searchPath).requireSuccess().at("/hits/hits");
        client.put("/_cluster/feature_level/" + Release.CURRENT.maxFeatureLevel(), "")
                .requireSuccess();
        Polling.waitUntil("the documents are sealed", () -> {
            client.post("/logs/_forcemerge").requireSuccess();
            return !client.get("/metrics").text().contains("seqstore_sealing_encoded_operations_total 0");
        });
        assertThat(client.get(searchPath).requireSuccess().at("/hits/hits"))
                .hasSize(DOCUMENT_COUNT + 2)
                .containsExactlyInAnyOrderElementsOf(expectedHits);
    }

    static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(sourceDirectory)) {
            for (Path source : paths.filter(Files::isRegularFile).toList()) {
                Path target = targetDirectory.resolve(
                        sourceDirectory.relativize(source).toString());
                Files.createDirectories(target.getParent());
                Files.copy(source, target);
            }
        }
    }
}
