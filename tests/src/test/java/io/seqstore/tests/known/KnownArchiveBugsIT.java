package io.seqstore.tests.known;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of archives. */
class KnownArchiveBugsIT {
    @Test
    void clonedClusterKeepsTheArchiveOfTheOriginal(@TempDir Path repository) throws Exception {
        TestCluster.Builder builder = TestCluster.builder(1)
                .withSetting("cluster.name", "cloned")
                .withSetting("path.repo", repository.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms");
        try (TestCluster original = builder.start();
                TestCluster clone = builder.create()) {
            String snapshotName = archiveIndex(original.getClient());
            original.stopNodes("node-1");
            FileUtils.copyDirectory(
                    original.getNode("node-1").getDataDirectory().toFile(),
                    clone.getNode("node-1").getDataDirectory().toFile());
            original.startAllNodes();
            clone.startAllNodes();
            retryUntilSuccess(
                    "the original reads its archive",
                    () -> original.getClient().get("/logs/_doc/1").requireSuccess());

            clone.getClient().delete("/logs").requireSuccess();
            JsonResponse deletion = retryUntilSuccess("the archive is not locked", () -> {
                JsonResponse response = clone.getClient().delete("/_snapshot/cold/" + snapshotName);
                if (response.status() != 400) {
                    response.requireSuccess();
                }
                return response;
            });

            expectFailure("operator-6", () -> assertThat(deletion.status()).isEqualTo(400));
        }
    }

    /** Returns the name of the snapshot. */
    private static String archiveIndex(JsonClient client) {
        client.put("/_snapshot/cold", Map.of("type", "fs", "settings", Map.of("location", "cold")))
                .requireSuccess();
        client.put("/_ilm/policy/cold", """
                {"policy":{"phases":{"cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"cold"}}}}}}""").requireSuccess();
        client.put("/logs/_doc/1", "{}").requireSuccess();
        client.put("/logs/_settings", Map.of("index.lifecycle.name", "cold")).requireSuccess();
        waitUntil("logs is archived", () -> client.get("/logs/_settings").text().contains("snapshot_name"));
        return client.get("/logs/_settings")
                .requireSuccess()
                .findPath("snapshot_name")
                .asText();
    }
}
