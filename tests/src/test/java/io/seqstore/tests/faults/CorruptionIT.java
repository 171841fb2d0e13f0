package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.REGISTERS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static io.seqstore.tests.faults.FaultScenario.selectVariants;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** A flipped byte in a file. The final reads cover every stored operation on every copy. */
class CorruptionIT {
    private static final String LOG_FILE_TYPE = "wal/.wal";
    private static final int LOG_SECTOR_BYTES = 512;

    @Test
    void restartsUnaidedWithAFlippedByteInEachFileType() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            LocalNode node = scenario.cluster.getNode("node-3");
            scenario.compactHistoryPast(0, node.name());
            List<String> fileTypes =
                    retryUntilSuccess("the files are listed", () -> listFiles(node, type -> !type.endsWith(".tmp")))
                            .stream()
                            .map(file -> getFileType(node, file))
                            .distinct()
                            .sorted(Comparator.reverseOrder())
                            .toList();
            assertThat(fileTypes).contains(LOG_FILE_TYPE).hasSizeGreaterThan(6);
            List<String> otherTypes = fileTypes.stream()
                    .filter(type -> !type.equals(LOG_FILE_TYPE))
                    .toList();
            for (String fileType : selectVariants(
                    Stream.concat(Stream.of(LOG_FILE_TYPE), otherTypes.stream()).toList())) {
                waitUntil("a file of type " + fileType + " exists", () -> {
                    scenario.requestCompaction(node.name());
                    return !listFiles(node, fileType::equals).isEmpty();
                });
                scenario.waitForWrites();
                scenario.killNodes(node.name());
                flipByte(scenario, listFiles(node, fileType::equals).getFirst());
                scenario.recoverCluster();
                waitUntilCopiesAgree(scenario);
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void neverReplicatesACorruptSegmentToANewCopy() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                String primary = scenario.cluster.findPrimaryNode(round % 2 == 0 ? LOGS : REGISTERS, 0);
                String target = scenario.getDataNodesExcept(primary)[0];
                scenario.compactHistoryPast(0, primary);
                scenario.killNodes(target);
                scenario.eraseDisk(target);
                scenario.pauseNode(primary);
                for (Path file : listFiles(scenario.cluster.getNode(primary), type -> type.endsWith(".seg"))) {
                    flipByte(scenario, file);
                }
                scenario.resumeNode(primary);
                scenario.recoverCluster();
                waitUntilCopiesAgree(scenario);
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void scrubRebuildsACopyThatNobodyReads() throws Exception {
        TestCluster.Builder builder = TestCluster.builder(3).withSetting("storage.scrub.interval", "1s");
        try (FaultScenario scenario = FaultScenario.start(builder, new WorkloadOptions())) {
            scenario.runWorkload(1_000);
            scenario.compactHistoryPast(0, "node-1");
            scenario.stopWorkload();
            Path file = listFiles(scenario.cluster.getNode("node-1"), type -> type.endsWith(".seg"))
                    .getFirst();
            Supplier<List<JsonNode>> recoveries = () ->
                    scenario.getTableRows("node-2", "recovery", "target_node,translog_ops_recovered,bytes_recovered");
            List<JsonNode> initialRecoveries = recoveries.get();

            flipByte(scenario, file);

            waitUntil("the copy is recovered again", () -> !recoveries.get().equals(initialRecoveries));
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    private static void waitUntilCopiesAgree(FaultScenario scenario) {
        for (String index : List.of(LOGS, REGISTERS)) {
            waitUntil(
                    "the copies of " + index + " agree",
                    () -> scenario.cluster
                            .getClient()
                            .post("/" + index + "/_verify")
                            .requireSuccess()
                            .path("consistent")
                            .asBoolean());
        }
        scenario.cluster.waitForGreen();
    }

    /** Returns the files that are not empty, largest first. */
    private static List<Path> listFiles(LocalNode node, Predicate<String> typeFilter) {
        return FileUtils.listFiles(node.getDataDirectory().toFile(), null, true).stream()
                .map(file -> Map.entry(file.toPath(), file.length()))
                .filter(entry -> entry.getValue() > 0 && typeFilter.test(getFileType(node, entry.getKey())))
                .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the top-level directory and the file name without its generation number. */
    private static String getFileType(LocalNode node, Path file) {
        return node.getDataDirectory().relativize(file).getName(0) + "/"
                + file.getFileName().toString().replaceAll("^_\\w+|(?<=^segments)_.*|[0-9a-f]{8,}|\\d+", "");
    }

    /** Flips a byte halfway through the part of the file that precedes any preallocated zeros. */
    private static void flipByte(FaultScenario scenario, Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int usedLength = bytes.length;
        while (usedLength > 0 && bytes[usedLength - 1] == 0) {
            usedLength--;
        }
        int offset = usedLength / 2;
        if (file.toString().endsWith(".wal")) {
            // Stamps and padding hold no data, so take the sector's first byte of content.
            offset = offset / LOG_SECTOR_BYTES * LOG_SECTOR_BYTES + Long.BYTES;
        }
        scenario.logStep("flip the byte at offset=" + offset + " of " + file);
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.seek(offset);
            output.write(~bytes[offset]);
        }
    }
}
