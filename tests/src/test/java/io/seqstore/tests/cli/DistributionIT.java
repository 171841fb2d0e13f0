package io.seqstore.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionIT {
    @Test
    void unpackedTarballRunsTheDemo(@TempDir Path directory) throws Exception {
        assertThat(CommandResult.runCommand(List.of(unpackLauncher(directory), "demo"))
                        .requireStatus(0))
                .contains(" 0 file bytes copied", "Demo passed.");
    }

    @Test
    void launcherUsesTheAotCacheOnlyWhileItIsIntactAndCurrent(@TempDir Path directory) throws Exception {
        String launcher = unpackLauncher(directory);
        String output =
                CommandResult.runCommand(List.of(launcher, "create-aot-cache")).requireStatus(0);
        Path cacheFile = Path.of(output.substring(output.indexOf('/')).strip());
        List<String> command = List.of(
                "env", "SEQSTORE_JAVA_OPTS=-Xmx256m -Xlog:class+load", launcher, "server", "--setting=http.prot=1");
        String cachedClassLine = "io.seqstore.rest.Server source: shared objects file";
        assertThat(CommandResult.runCommand(command).requireStatus(1)).contains(cachedClassLine, "unknown setting");

        byte[] intactBytes = Files.readAllBytes(cacheFile);
        for (int offset :
                new int[] {intactBytes.length / 4, intactBytes.length - (1 << 20), intactBytes.length - (1 << 16)}) {
            byte[] corruptBytes = intactBytes.clone();
            corruptBytes[offset] ^= 1;
            Files.delete(cacheFile);
            Files.write(cacheFile, corruptBytes);
            assertThat(CommandResult.runCommand(command).requireStatus(1))
                    .contains("unknown setting")
                    .doesNotContain(cachedClassLine);
        }

        Files.write(cacheFile, intactBytes);
        try (var libraries = Files.list(cacheFile.resolveSibling("../lib"))) {
            Files.setLastModifiedTime(libraries.findAny().orElseThrow(), FileTime.fromMillis(0));
        }
        assertThat(CommandResult.runCommand(command).requireStatus(1))
                .contains("unknown setting")
                .doesNotContain(cachedClassLine, "[warning]");
    }

    @Test
    void launcherDerivesTheInitialHeapFromTheMaximum(@TempDir Path directory) throws Exception {
        String launcher = unpackLauncher(directory);
        Map<String, Integer> initialMebibytesByOptions = Map.of(
                "",
                192,
                "-Xmx4g -Xmx256m",
                192,
                "-Xmx1024M -XX:MaxRAM=8g",
                1024,
                "-Xmx4g -XX:MaxRAM=1g",
                512,
                "-Xms64m -Xmx4g",
                64);
        for (var entry : initialMebibytesByOptions.entrySet()) {
            String variable = "SEQSTORE_JAVA_OPTS=" + entry.getKey() + " -XX:+PrintCommandLineFlags -version";
            assertThat(CommandResult.runCommand(List.of("env", variable, launcher, "server"))
                            .requireStatus(0))
                    .as(variable)
                    .contains("-XX:InitialHeapSize=" + (entry.getValue() << 20) + " ");
        }
    }

    /** Returns the path of {@code bin/seqstore}. */
    private static String unpackLauncher(Path directory) throws Exception {
        Path installation = Files.createDirectory(directory.resolve("with space"));
        try (var tarballs = Files.newDirectoryStream(CommandResult.HOME.resolve("cli/target"), "seqstore-*.tar.gz")) {
            CommandResult.runCommand(List.of(
                            "tar",
                            "-xzf",
                            tarballs.iterator().next().toString(),
                            "--strip-components=1",
                            "-C",
                            installation.toString()))
                    .requireStatus(0);
        }
        return installation.resolve("bin/seqstore").toString();
    }

    @Test
    void unknownOrInvalidSettingStopsStartUp() throws Exception {
        String example = "--config=" + CommandResult.HOME.resolve("config/seqstore.yml");
        assertThat(CommandResult.runSeqstore("server", example, "--setting", "http.prot=1")
                        .requireStatus(1))
                .contains("unknown setting [http.prot]");
        assertThat(CommandResult.runSeqstore("server", example, "--setting", "http.port=x")
                        .requireStatus(1))
                .contains("invalid value [x] for setting [http.port]");
    }
}
