package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.KnownBug;
import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots of an index whose second mapping version makes a field searchable in later documents only. */
@Tag("external")
class SnapshotUpgradeIT {
    private static final String CURRENT_BUILD = System.getProperty("java.class.path");

    private TestCluster cluster;
    private int restoreCount;

    @Test
    void restoresMappingVersionsBeforeTheFinalization(@TempDir Path repository) throws Exception {
        String previousBuild = SearchUpgradeIT.getPreviousBuild();
        try (TestCluster started = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .withClassPath(previousBuild)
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
            String restoredName = restoreIndex("current");
            assertThat(countMatches(restoredName)).isOne();

            restartNode(previousBuild);
            assertThat(countMatches(restoredName)).isOne();
            assertThat(countMatches(restoreIndex("current")))
                    .as("a restore by release 0.2.0, which uses the latest mapping")
                    .isEqualTo(2);

            restartNode(CURRENT_BUILD);
            cluster.getClient().put("/_cluster/feature_level/2", null).requireSuccess();
            assertThat(countMatches(restoreIndex("current"))).isOne();
            int matchCount = countMatches(restoreIndex("previous"));
            KnownBug.expectFailure("known-27", () -> assertThat(matchCount).isOne());
        }
    }

    private void restartNode(String build) throws Exception {
        cluster.stopNodes("node-1");
        cluster.setClassPath("node-1", build);
        cluster.startNodes("node-1");
        cluster.waitForGreen();
    }

    private String restoreIndex(String snapshotName) {
        String name = "restored-" + restoreCount++;
        cluster.getClient()
                .post(
                        "/_snapshot/backup/" + snapshotName + "/_restore?wait_for_completion=true",
                        Map.of("rename_pattern", "logs", "rename_replacement", name))
                .requireSuccess();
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
