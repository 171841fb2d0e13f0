package io.seqstore.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The exit status and the combined output of a finished process. */
public record CommandResult(int exitStatus, String output) {
    public static final Path HOME = Path.of(System.getProperty("seqstore.home"));

    /** Runs the built command directly, because the launcher might rebuild jars that other tests are using. */
    public static List<String> createSeqstoreCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + HOME.resolve("config/jvm-tool.options"),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                HOME + "/cli/target/lib/*",
                "io.seqstore.cli.Main"));
        command.addAll(List.of(arguments));
        return command;
    }

    public static CommandResult runSeqstore(String... arguments) throws IOException, InterruptedException {
        return runCommand(createSeqstoreCommand(arguments));
    }

    public static CommandResult runCommand(List<String> command) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("seqstore-command-", ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            boolean exited = process.waitFor(10, TimeUnit.MINUTES);
            assertThat(exited)
                    .as("%s exits; output: %s", command, Files.readString(outputFile))
                    .isTrue();
            return new CommandResult(process.exitValue(), Files.readString(outputFile));
        } finally {
            process.destroy();
            Files.delete(outputFile);
        }
    }

    public String requireStatus(int expectedStatus) {
        assertThat(exitStatus).as(output).isEqualTo(expectedStatus);
        return output;
    }
}
