package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive whose search index has the format of another release gives a right answer or an error with the remedy. */
class ArchiveFormatIT {
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path directory;

    @Test
    void refusesSearchesUntilAMountRebuildsTheSearchIndex() throws Exception {
        String otherBuild = NextRelease.compileSearchFormatChange(Files.createDirectory(directory.resolve("classes")));
        try (TestCluster cluster = TestCluster.builder(1)
                .withClassPath(otherBuild)
                .withSetting("path.repo", directory.resolve("repositories").toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start()) {
            JsonClient client = cluster.getClient();
            client.put("/_snapshot/cold", """
                    {"type": "fs", "settings": {"location": "cold"}}""").requireSuccess();
            client.put("/_ilm/policy/archive", """
                    {"policy": {"phases": {"frozen": {"actions": {"searchable_snapshot": {"snapshot_repository": "cold"}}}}}}""").requireSuccess();
            for (String index : List.of("logs-old", "logs-new")) {
                client.put("/" + index + "/_doc/1?refresh=true", """
                        {"@timestamp": "2027-01-01", "message": "disk full"}""").requireSuccess();
            }
            client.put("/logs-old/_settings", Map.of("index.lifecycle.name", "archive"))
                    .requireSuccess();
            String snapshot = waitForArchive(client, "logs-old");

            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();

            for (String target : List.of("logs-old", "logs-*")) {
                assertThat(sendSearches(client, target)).allSatisfy(response -> {
                    assertThat(response.status()).as(response.toString()).isEqualTo(400);
                    assertThat(response.text()).contains("[logs-old]", "format of another release", "mount");
                });
            }
            assertThat(client.get("/logs-*/_search?allow_partial_search_results=true")
                            .requireSuccess()
                            .at("/_shards/failed")
                            .asInt())
                    .isOne();
            assertThat(client.get("/logs-old/_doc/1").text()).contains("disk full");

            client.delete("/logs-old").requireSuccess();
            client.post("/_snapshot/cold/" + snapshot + "/_mount" + WAIT, Map.of("index", "logs-old"))
                    .requireSuccess();
            assertThat(waitForArchive(client, "logs-old")).isNotEqualTo(snapshot);
            assertThat(sendSearches(client, "logs-old")).allMatch(JsonResponse::isSuccessful);
            assertThat(client.get("/logs-*/_count?q=message:disk")
                            .requireSuccess()
                            .required("count")
                            .asInt())
                    .isEqualTo(2);
        }
    }

    private static List<JsonResponse> sendSearches(JsonClient client, String target) {
        return List.of(
                client.get("/" + target + "/_search?q=message:disk"),
                client.get("/" + target + "/_search?scroll=1m"),
                client.get("/" + target + "/_count"),
                client.post("/" + target + "/_tail", "{}"),
                client.post("/" + target + "/_terms_enum", Map.of("field", "message.keyword")),
                client.post("/_query", Map.of("query", "FROM " + target + " | STATS COUNT(*)")));
    }

    /** Returns the name of the snapshot. */
    private static String waitForArchive(JsonClient client, String index) {
        Polling.waitUntil(
                index + " is archived", () -> !readSnapshotName(client, index).isEmpty());
        return readSnapshotName(client, index);
    }

    private static String readSnapshotName(JsonClient client, String index) {
        return client.get("/" + index + "/_settings")
                .requireSuccess()
                .at("/" + index + "/settings/index/store/snapshot/snapshot_name")
                .asText();
    }
}
