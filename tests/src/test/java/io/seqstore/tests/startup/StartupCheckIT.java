package io.seqstore.tests.startup;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.ServerProcesses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that could not work in its environment refuses to start, names the cause and changes nothing. */
class StartupCheckIT {
    @TempDir
    Path directory;

    /** A missing directory fails the same load as a noexec mount, which a test cannot create without privileges. */
    @Test
    void refusesToStartIfTheCompressionLibraryCannotBeLoaded() throws Exception {
        assertThat(readRefusal(Map.of(), "-Djava.io.tmpdir=" + directory.resolve("missing")))
                .contains("cannot load the zstd library from java.io.tmpdir=", "noexec");
    }

    @Test
    void refusesToPublishAWildcardAddress() throws Exception {
        for (String wildcard : List.of("0.0.0.0", "::")) {
            assertThat(readRefusal(Map.of("network.host", wildcard, "security.enabled", false)))
                    .contains("network.host=" + wildcard, "set network.publish_host");
        }
        assertThat(readRefusal(Map.of("network.publish_host", "0.0.0.0"))).contains("network.publish_host=0.0.0.0");
    }

    @Test
    void usesG1OnOneProcessorUnlessAnotherCollectorIsNamed() throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 1)) {
            servers.launchNode(1, Map.of(), "-XX:ActiveProcessorCount=1", "-Xlog:gc", "-version")
                    .waitFor();
            assertThat(servers.readLog(1)).contains("Using G1");
            servers.launchNode(1, Map.of(), "-XX:+UseParallelGC", "-Xlog:gc", "-version")
                    .waitFor();
            assertThat(servers.readLog(1)).contains("Using Parallel");
        }
    }

    /** Each safepoint writes these counters, and a write to a mapped file waits for its file system. */
    @Test
    void mapsNoFileForTheCountersOfTheJvm() throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 1)) {
            Path mappings = Path.of("/proc/" + servers.launchNode(1, Map.of()).pid() + "/maps");
            waitUntil(
                    "the node has started",
                    () -> Files.exists(servers.getDataDirectory(1).resolve("node.name")));
            assertThat(Files.readAllLines(mappings))
                    .anyMatch(line -> line.endsWith("libjvm.so"))
                    .noneMatch(line -> line.contains("hsperfdata"));
        }
    }

    @Test
    void securityInitRefusesHostNamesThatTlsRejects() throws Exception {
        Path outputDirectory = directory.resolve("security");
        for (String host : List.of("log_host.example", "-host", "host-.example", "h".repeat(64) + ".example")) {
            assertThat(runSecurityInit(outputDirectory, host).requireStatus(1)).contains("host [" + host + "]");
        }
        assertThat(outputDirectory).doesNotExist();
        runSecurityInit(outputDirectory, "log-host.example,*.logs.example,3com").requireStatus(0);
    }

    private static CommandResult runSecurityInit(Path outputDirectory, String hosts) throws Exception {
        return CommandResult.runSeqstore(
                "security", "init", "--output-dir", outputDirectory.toString(), "node-1=" + hosts);
    }

    private String readRefusal(Map<String, Object> settings, String... jvmOptions) throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 1)) {
            Process process = servers.launchNode(1, settings, jvmOptions);
            assertThat(process.waitFor(60, TimeUnit.SECONDS))
                    .as("the node exits; its log: %s", servers.readLog(1))
                    .isTrue();
            assertThat(process.exitValue()).isOne();
            assertThat(servers.getDataDirectory(1)).doesNotExist();
            return servers.readLog(1);
        }
    }
}
