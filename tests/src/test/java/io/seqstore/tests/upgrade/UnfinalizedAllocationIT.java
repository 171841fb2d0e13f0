package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnfinalizedAllocationIT {
    private static final String[] NAMES = {"node-1", "node-2", "node-3"};

    @Test
    void newShardLeavesANodeThatCannotCreateIt() throws Exception {
        String previousRelease = ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION);
        try (TestCluster cluster = TestCluster.builder(3).withHeap("256m").create()) {
            Stream.of(NAMES).forEach(name -> cluster.setClassPath(name, previousRelease));
            cluster.startAllNodes();
            cluster.killNodes(NAMES);
            Stream.of(NAMES).forEach(name -> cluster.setClassPath(name, System.getProperty("java.class.path")));
            cluster.startAllNodes();
            cluster.waitForGreen();
            Path copiesDirectory = cluster.getNode("node-3").directory().resolve("data/copies");
            Files.delete(copiesDirectory);
            Files.createFile(copiesDirectory);
            JsonClient client = cluster.getClient("node-1");

            assertThat(client.put(
                                    "/logs?timeout=25s",
                                    Map.of("settings", Map.of("number_of_shards", 3, "number_of_replicas", 0)))
                            .requireSuccess()
                            .path("shards_acknowledged")
                            .asBoolean())
                    .isTrue();
        }
    }
}
