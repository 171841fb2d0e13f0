package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots and restores across an upgrade from earlier releases. */
@Tag("external")
class SnapshotUpgradeIT {
    private static final String CURRENT_BUILD = System.getProperty("java.class.path");

    private TestCluster cluster;
    private int restoreCount;
    private String lastRestoreResponse = "";

    /** The second mapping version makes a field searchable in later documents only. */
    @Test
    void restoresMappingVersionsBeforeTheFinalization(@TempDir Path repository) throws Exception {
        String previousBuild = ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .withClassPath(ReleaseBuild.getClassPath("0.2.0"))
                .start()) {
            cluster = started;
            putJson("/_snapshot/backup", "{'type':'fs','settings':{'location':'backup'}}");
            putJson("/logs/_doc/1?refresh", "{'message':'ok'}");
            putJson("/logs/_mapping", "{'properties':{'message':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}");
            putJson("/logs/_doc/2?refresh", "{'message':'ok'}");
            putJson("/_snapshot/backup/previous?wait_for_completion=true", "{}");
            assertThat(countMatches("logs")).isOne();

            restartNode(CURRENT_BUILD);
            putJson("/_snapshot/backup/current?wait_for_completion=true", "{}");
            assertThat(cluster.getClient()
                            .put(
                                    "/_slm/policy/daily",
                                    Map.of("schedule", "1d", "name", "daily", "repository", "backup"))
                            .text())
                    .contains("needs feature level 3");
            String restoredName = restoreIndex("current");
            assertThat(countMatches(restoredName)).isOne();

            restartNode(previousBuild);
            assertThat(countMatches(restoredName)).isOne();
            assertThat(countMatches(restoreIndex("current")))
                    .as("a restore by the previous release")
                    .isOne();

            restartNode(CURRENT_BUILD);
            cluster.getClient().put("/_cluster/feature_level/3", null).requireSuccess();
            assertThat(countMatches(restoreIndex("current"))).isOne();
            assertThat(lastRestoreResponse).doesNotContain("warnings");
            assertThat(countMatches(restoreIndex("previous")))
                    .as("matches under the latest mapping")
                    .isEqualTo(2);
            assertThat(lastRestoreResponse).contains("warnings", "only the latest mapping");
        }
    }

    @Test
    void restoresMappingVersionsBesideThePreviousRelease(@TempDir Path repository) throws Exception {
        try (TestCluster started = TestCluster.builder(3)
                .withSetting("path.repo", repository.toString())
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                .start()) {
            cluster = started;
            putJson("/logs/_doc/1?refresh", "{'message':'ok'}");
            putJson("/logs/_mapping", "{'properties':{'message':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}");
            putJson("/logs/_doc/2?refresh", "{'message':'ok'}");
            assertThat(countMatches("logs")).isOne();
            restartNode(CURRENT_BUILD);
            JsonClient client = cluster.getClient("node-1");
            client.put("/_snapshot/backup", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                    .requireSuccess();
            client.put("/_snapshot/backup/current?wait_for_completion=true", null)
                    .requireSuccess();

            client.post(
                            "/_snapshot/backup/current/_restore?wait_for_completion=true",
                            Map.of("rename_pattern", "logs", "rename_replacement", "restored"))
                    .requireSuccess();

            assertThat(countMatches("restored")).isOne();
        }
    }

    @Test
    void repeatsAnInterruptedRestoreBeforeTheFinalization(@TempDir Path repository) throws Exception {
        String previousBuild = ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
        String restorePath = "/_snapshot/backup/second/_restore?wait_for_completion=true";
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .withClassPath(previousBuild)
                .start()) {
            cluster = started;
            putJson("/_snapshot/backup", "{'type':'fs','settings':{'location':'backup'}}");
            putJson("/logs/_doc/1", "{}");
            putJson("/_snapshot/backup/first?wait_for_completion=true", "{}");
            Path increment;
            try (Stream<Path> files = Files.list(repository.resolve("backup/increments"))) {
                increment = files.findAny().orElseThrow();
            }
            putJson("/audit/_doc/1", "{}");
            putJson("/_snapshot/backup/second?wait_for_completion=true", "{}");
            cluster.getClient().delete("/logs,audit").requireSuccess();

            restartNode(CURRENT_BUILD);
            byte[] intactBytes = Files.readAllBytes(increment);
            byte[] corruptBytes = intactBytes.clone();
            corruptBytes[corruptBytes.length - 1] ^= 1;
            Files.write(increment, corruptBytes);
            assertThat(cluster.getClient().post(restorePath, Map.of()).text()).contains("corrupt");
            Files.write(increment, intactBytes);
            Polling.waitUntil(
                    "index [audit] is complete",
                    () -> cluster.getClient().put("/audit/_doc/2", "{}").isSuccessful());

            // The previous release has to start with the progress entry, and keep it.
            restartNode(previousBuild);
            cluster.getClient().delete("/audit/_doc/1").requireSuccess();
            restartNodeWithIncompleteIndex(CURRENT_BUILD);
            JsonResponse response = cluster.getClient().post(restorePath, Map.of());

            assertThat(response.status()).as(response.text()).isEqualTo(200);
            assertThat(cluster.getClient().get("/logs/_doc/1").status()).isEqualTo(200);
            assertThat(cluster.getClient().get("/audit/_doc/1").status()).isEqualTo(404);
            assertThat(cluster.getClient().get("/audit/_doc/2").status()).isEqualTo(200);
            assertThat(cluster.getClient().post(restorePath, Map.of()).text()).contains("already exists");
        }
    }

    @Test
    void previousReleaseFollowsTheWriteIndexThatARestoreKept(@TempDir Path repository) throws Exception {
        String previousBuild = ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
        String definition = "{'aliases':{'app':{}},'settings':{'lifecycle.rollover_alias':'app'}}";
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .withClassPath(previousBuild)
                .start()) {
            cluster = started;
            putJson("/_snapshot/backup", "{'type':'fs','settings':{'location':'backup'}}");
            putJson("/app-3", definition);
            putJson("/_snapshot/backup/first?wait_for_completion=true", "{}");
            cluster.getClient().delete("/app-3").requireSuccess();
            putJson("/app-2", definition);

            restartNode(CURRENT_BUILD);
            cluster.getClient()
                    .post("/_snapshot/backup/first/_restore?wait_for_completion=true")
                    .requireSuccess();
            putJson("/_snapshot/backup/second?wait_for_completion=true", "{}");
            restartNode(previousBuild);

            assertThat(cluster.getClient()
                            .post("/app/_doc", "{}")
                            .requireSuccess()
                            .path("_index")
                            .asText())
                    .isEqualTo("app-2");
            assertThat(cluster.getClient()
                            .get("/_snapshot/backup/*")
                            .requireSuccess()
                            .findValuesAsText("state"))
                    .containsExactly("SUCCESS", "SUCCESS");
        }
    }

    private void restartNode(String build) throws Exception {
        restartNodeWithIncompleteIndex(build);
        cluster.waitForGreen();
    }

    /** The health of an incomplete index is never green. */
    private void restartNodeWithIncompleteIndex(String build) throws Exception {
        cluster.stopNodes("node-1");
        cluster.setClassPath("node-1", build);
        cluster.startNodes("node-1");
        Polling.retryUntilSuccess(
                "all copies have started",
                () -> cluster.getClient("node-1")
                        .get("/_cluster/health?wait_for_active_shards=all&wait_for_status=yellow")
                        .requireSuccess());
    }

    private String restoreIndex(String snapshotName) {
        String name = "restored-" + restoreCount++;
        lastRestoreResponse = cluster.getClient()
                .post(
                        "/_snapshot/backup/" + snapshotName + "/_restore?wait_for_completion=true",
                        Map.of("rename_pattern", "logs", "rename_replacement", name))
                .requireSuccess()
                .toString();
        return name;
    }

    private int countMatches(String index) {
        return Polling.retryUntilSuccess(
                        "a count of " + index,
                        () -> cluster.getClient()
                                .get("/" + index + "/_count?q=message.raw:ok")
                                .requireSuccess())
                .required("count")
                .asInt();
    }

    private void putJson(String path, String body) {
        cluster.getClient().put(path, body.replace('\'', '"')).requireSuccess();
    }
}
