package io.seqstore.tests.upgrade;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseRefusalIT {
    @Test
    void announcesTheVersionOfTheBuild() throws Exception {
        assertThat(CommandResult.runSeqstore("--version").requireStatus(0).strip())
                .isEqualTo("seqstore " + Release.CURRENT.version());
    }

    @Test
    void aClusterAtAHigherLevelAndANewNodeOfThePreviousReleaseRefuseEachOther(@TempDir Path directory)
            throws Exception {
        String nextBuild = NextRelease.compileBuild(directory);
        String[] members = {"node-1", "node-2", "node-3"};
        try (TestCluster cluster = TestCluster.builder(4).create()) {
            Stream.of(members).forEach(name -> cluster.setClassPath(name, nextBuild));
            cluster.startNodes(members);
            for (String name : members) {
                waitUntil(
                        name + " is ready",
                        () -> cluster.getClient(name).get("/_health/ready").isSuccessful());
            }

            cluster.startNodes("node-4");

            for (String name : new String[] {"node-1", "node-4"}) {
                waitUntil(
                        name + " logs the refusal",
                        () -> readLog(cluster, name)
                                .contains(NextRelease.RELEASE + " cannot run with " + Release.CURRENT
                                        + " at feature level " + NextRelease.FEATURE_LEVEL));
            }
            JsonNode levels = retryUntilSuccess(
                    "the level is read",
                    () -> cluster.getClient("node-1")
                            .get("/_cluster/feature_level")
                            .requireSuccess());
            assertThat(levels.path("feature_level").asInt()).isEqualTo(NextRelease.FEATURE_LEVEL);
            assertThat(levels.findValuesAsText("release")).containsExactly(NextRelease.RELEASE.version());
            assertThat(cluster.getClient("node-4").get("/_health/ready").status())
                    .isEqualTo(503);
            assertThat(cluster.getClient("node-4")
                            .post("/logs/_doc?timeout=200ms", "{}")
                            .text())
                    .contains("has not joined its cluster within 200 ms");
        }
    }

    private static String readLog(TestCluster cluster, String name) {
        try {
            return cluster.readLog(name);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
