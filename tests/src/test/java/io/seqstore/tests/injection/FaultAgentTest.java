package io.seqstore.tests.injection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM ignores a failed transformation, after which every disk fault test would pass without a fault. */
class FaultAgentTest {
    @TempDir
    Path directory;

    static final class FileWriterProcess {
        private FileWriterProcess() {}

        public static void main(String[] arguments) throws IOException {
            try (FileChannel file =
                    FileChannel.open(Path.of(arguments[0]), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                file.write(UTF_8.encode("synced"));
                file.force(false);
                file.write(UTF_8.encode(" appended"));
                file.write(UTF_8.encode("SYN"), 0);
                file.force(false);
            }
        }
    }

    @Test
    void keepsAllWritesWithoutAFault() throws Exception {
        runWriter(new Fault.None());
        assertThat(directory.resolve("data")).hasContent("SYNced appended");
    }

    @Test
    void powerLossUndoesUnsyncedOverwrites() throws Exception {
        assertThat(runWriter(new Fault.PowerLossAtFsync(".*data", 1))).contains(Fault.TRIGGERED_MESSAGE);
        assertThat(directory.resolve("data")).content().isIn("synced", "synced appended", "synced" + "\0".repeat(9));
    }

    @Test
    void failedFsyncDiscardsAllUnsyncedWrites() throws Exception {
        assertThat(runWriter(new Fault.FailedFsync(".*data"))).contains("IOException: Input/output error");
        assertThat(directory.resolve("data")).isEmptyFile();
    }

    @Test
    void fullDiskRefusesToGrowAFile() throws Exception {
        assertThat(runWriter(new Fault.FullDisk())).contains("IOException: No space left on device");
        assertThat(directory.resolve("data")).isEmptyFile();
    }

    private String runWriter(Fault fault) throws Exception {
        FaultAgent.writeJar(directory.resolve("agent.jar"));
        FaultAgent.writeFault(directory.resolve("fault"), fault);
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-javaagent:" + directory.resolve("agent.jar") + "=" + directory.resolve("fault"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FileWriterProcess.class.getName(),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }
}
