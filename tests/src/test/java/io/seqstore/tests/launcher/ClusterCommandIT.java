package io.seqstore.tests.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.ClusterOptions;
import io.seqstore.cli.cluster.LocalCluster;
import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code seqstore cluster} as a user does, each command in its own process. */
class ClusterCommandIT {
    @TempDir
    Path root;

    private Path directory;

    private PortReservation ports;

    @BeforeEach
    void reservePorts() throws Exception {
        directory = root.resolve("cluster");
        ports = PortReservation.reserve(ClusterOptions.getPortCount(3, false));
    }

    @AfterEach
    void killNodes() throws Exception {
        if (LocalCluster.existsIn(directory)) {
            LocalCluster cluster = LocalCluster.open(directory);
            cluster.killNodes(cluster.getNodes());
        }
        ports.close();
    }

    @Test
    void managesDetachedNodesThroughTheStateFile() throws Exception {
        runCommand(0, "start", "--base-port=" + ports.getBasePort(), "--heap=256m");
        JsonNode node = readNode(1);
        assertThat(node.path("name").asText()).isEqualTo("node-2");
        assertThat(node.path("roles").toString()).isEqualTo("[\"controller\",\"data\"]");
        JsonClient client = new JsonClient(node.path("http_url").asText());
        client.put("/logs/_doc/1", "{}").requireSuccess();

        runCommand(0, "stop-node", "node-2");
        assertThat(runCommand(0, "status")).containsPattern("node-1 .* running").containsPattern("node-2 .* stopped");
        FileUtils.deleteDirectory(new File(node.path("data_directory").asText()));
        runCommand(0, "start-node", "node-2");
        assertThat(readNode(1).path("pid")).isNotEqualTo(node.path("pid"));
        Polling.waitUntil(
                "node-2 is rebuilt",
                () -> client.get("/logs/_doc/1?preference=_only_nodes:node-2").isSuccessful());

        JsonNode runningNode = readNode(0);
        runCommand(0, "stop-node", "node-3");
        assertThat(runCommand(0, "start")).doesNotContain("stopped");
        assertThat(readNode(0)).isEqualTo(runningNode);
        assertThat(runCommand(1, "start", "--nodes=5")).contains("--nodes=5 differs from 3");
        assertThat(runCommand(0, "stop")).doesNotContain("running");
    }

    @Test
    void keepsNoRuntimeRecordInItsDirectoryAndStopsAfterARename() throws Exception {
        runCommand(0, "start", "--nodes=1", "--base-port=" + ports.getBasePort(), "--heap=256m");
        ProcessHandle process =
                ProcessHandle.of(readNode(0).path("pid").asLong()).orElseThrow();
        try {
            // A restored image of the directory would bring back the records that vouch for it.
            assertThat(FileUtils.listFiles(directory.toFile(), null, true))
                    .map(File::getName)
                    .contains("cluster.witness")
                    .noneMatch(name -> name.startsWith("log.position-"));
            directory = Files.move(directory, root.resolve("renamed"));

            runCommand(0, "stop");

            // A process that has exited has no command line, also before its parent collects it.
            assertThat(process.info().commandLine().orElse("")).doesNotContain("io.seqstore.cli.Main");
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void failedStartNamesTheSettingAndLeavesNoCluster() throws Exception {
        assertThat(runCommand(1, "start", "--base-port=" + ports.getBasePort(), "--setting=no.such=1"))
                .contains("no.such");
        assertThat(runCommand(1, "status")).contains("has no cluster.json");
    }

    private JsonNode readNode(int index) throws Exception {
        return Json.MAPPER
                .readTree(directory.resolve("cluster.json").toFile())
                .path("nodes")
                .path(index);
    }

    private String runCommand(int expectedExitCode, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dseqstore.home=" + System.getProperty("seqstore.home"),
                "-cp",
                System.getProperty("java.class.path"),
                "io.seqstore.cli.Main",
                "cluster"));
        command.addAll(List.of(arguments));
        command.add("--data-dir=" + directory);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
