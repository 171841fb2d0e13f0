package io.seqstore.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionIT {
    @Test
    void unpackedTarballRunsTheDemo(@TempDir Path directory) throws Exception {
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
        assertThat(CommandResult.runCommand(
                                List.of(installation.resolve("bin/seqstore").toString(), "demo"))
                        .requireStatus(0))
                .contains(" 0 file bytes copied", "Demo passed.");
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
