package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.2.0 wrote the mapping of a template once per index. The fill uses a larger heap, so that it does not crash. The metadata exceeds a fifth of the later heap, at which 0.2.0 exits. */
class LargeMetadataUpgradeIT {
    @Test
    void deletesAnIndexOfMetadataThatThePreviousReleaseFilled(@TempDir Path directory) throws Exception {
        Path optionsFile = Files.writeString(directory.resolve("options"), "-Xmx1g");
        try (TestCluster cluster = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.2.0"))
                .withJvmOption("-XX:VMOptionsFile=" + optionsFile)
                .start()) {
            JsonClient client = cluster.getClient("node-1");
            client.put(
                            "/_template/large",
                            Map.of(
                                    "index_patterns",
                                    "large-*",
                                    "mappings",
                                    Map.of("_meta", Map.of("text", "x".repeat(900_000)))))
                    .requireSuccess();
            for (int number = 0; number < 60; number++) {
                client.put("/large-" + number, null).requireSuccess();
            }
            cluster.stopNodes("node-1");
            Files.writeString(optionsFile, "-Xmx192m");
            cluster.setClassPath("node-1", System.getProperty("java.class.path"));

            cluster.launchNodes("node-1");
            Polling.waitUntil(
                    "the node has exited or deleted an index",
                    () -> !cluster.isRunning("node-1")
                            || client.delete("/large-0").isSuccessful());

            assertThat(cluster.readLog("node-1")).doesNotContain("OutOfMemoryError");
            for (int number = 1; number < 60; number++) {
                client.delete("/large-" + number).requireSuccess();
            }
        }
    }
}
