package io.seqstore.tests.recovery;

import io.seqstore.tests.harness.TestCluster;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** Lists the files in a node's {@code path.data}. */
final class DataFiles {
    private DataFiles() {}

    /** Returns the files whose path, relative to {@code path.data}, matches {@code pattern}. */
    static List<Path> listFiles(TestCluster cluster, String nodeName, String pattern) {
        Path dataDirectory = cluster.getNode(nodeName).getDataDirectory();
        return FileUtils.listFiles(dataDirectory.toFile(), null, true).stream()
                .map(File::toPath)
                .filter(file -> dataDirectory.relativize(file).toString().matches(pattern))
                .sorted()
                .toList();
    }
}
