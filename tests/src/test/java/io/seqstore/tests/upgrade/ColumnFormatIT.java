package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bulks stay rows until the upgrade is finalized, and are columns afterward. */
@Tag("external")
class ColumnFormatIT {
    private static final String CURRENT_BUILD = System.getProperty("java.class.path");
    private static final int BULK_DOCUMENT_COUNT = 2000;

    private final List<String> sources = new ArrayList<>();
    private TestCluster cluster;

    @Test
    void columnsNeedTheFinalization(@TempDir Path repository) throws Exception {
        String previousBuild = ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .withClassPath(previousBuild)
                .start()) {
            cluster = started;
            cluster.getClient()
                    .put("/_snapshot/backup", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                    .requireSuccess();
            restartNode(CURRENT_BUILD);
            long rowBytes = writeBulkAndSnapshot("rows", repository);

            restartNode(previousBuild);
            assertSources("logs");
            assertSources(restoreIndex("rows"));

            restartNode(CURRENT_BUILD);
            cluster.getClient().put("/_cluster/feature_level/3", null).requireSuccess();
            // A stop waits until the level is in the data directory.
            restartNode(CURRENT_BUILD);
            assertThat(writeBulkAndSnapshot("columns", repository)).isLessThan(rowBytes / 3);
            cluster.killNodes("node-1");
            cluster.startNodes("node-1");
            cluster.waitForGreen();
            assertSources("logs");
            assertSources(restoreIndex("columns"));
        }
    }

    /** Returns the bytes that the snapshot adds. */
    private long writeBulkAndSnapshot(String snapshotName, Path repository) throws IOException {
        long earlierBytes = countBytes(repository);
        StringBuilder body = new StringBuilder();
        for (int count = 0; count < BULK_DOCUMENT_COUNT; count++) {
            int number = sources.size();
            sources.add("{\"number\": %d,\"price\":%d.50,\"tags\":[%s],\"text\":\"caf\\u00e9 日本\"}"
                    .formatted(number, 7 * number, number % 3 == 0 ? "" : "\"a\" , null"));
            body.append("{\"create\":{}}\r\n").append(sources.getLast()).append("\r\n");
        }
        JsonClient client = cluster.getClient();
        assertThat(client.post("/logs/_bulk", body.toString())
                        .requireSuccess()
                        .get("errors")
                        .asBoolean())
                .isFalse();
        client.put("/_snapshot/backup/" + snapshotName + "?wait_for_completion=true", Map.of("indices", "logs"))
                .requireSuccess();
        return countBytes(repository) - earlierBytes;
    }

    private static long countBytes(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private String restoreIndex(String snapshotName) {
        cluster.getClient()
                .post(
                        "/_snapshot/backup/" + snapshotName + "/_restore?wait_for_completion=true",
                        Map.of("rename_pattern", "logs", "rename_replacement", snapshotName))
                .requireSuccess();
        return snapshotName;
    }

    private void assertSources(String indexName) {
        JsonClient client = cluster.getClient();
        client.post("/" + indexName + "/_refresh").requireSuccess();
        String response =
                client.get("/" + indexName + "/_search?size=10000&sort=number").text();
        int position = 0;
        for (String source : sources) {
            position = response.indexOf(source, position);
            assertThat(position).as(source).isPositive();
        }
    }

    private void restartNode(String build) throws Exception {
        cluster.stopNodes("node-1");
        cluster.setClassPath("node-1", build);
        cluster.startNodes("node-1");
        cluster.waitForGreen();
    }
}
