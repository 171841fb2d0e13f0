package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** Kubernetes sets the group and mode of every file each time it mounts a volume. */
class DirectoryOwnershipIT {
    @Test
    void startsAfterARebootThatChangedTheGroupAndModeOfAllFiles() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            cluster.getClient().put("/logs/_doc/1", Map.of("value", "kept")).requireSuccess();
            cluster.waitForGreen();
            cluster.stopNodes("node-1", "node-2", "node-3");
            for (LocalNode node : cluster.getNodes()) {
                FileUtils.deleteDirectory(node.directory().resolve("runtime").toFile());
                try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
                    for (Path path : paths.toList()) {
                        Files.setAttribute(path, "unix:gid", Files.getAttribute(path, "unix:gid"));
                        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
                        permissions.add(PosixFilePermission.GROUP_WRITE);
                        Files.setPosixFilePermissions(path, permissions);
                    }
                }
            }
            cluster.startAllNodes();
            cluster.waitForGreen();
            assertThat(cluster.getClient()
                            .get("/logs/_doc/1")
                            .requireSuccess()
                            .at("/_source/value")
                            .asText())
                    .isEqualTo("kept");
        }
    }
}
