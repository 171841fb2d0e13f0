package io.seqstore.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Records the classes and method profiles of a node during a {@link TrainingRun}. */
@Command(
        name = "create-aot-cache",
        description = "Create the JVM's ahead-of-time cache for this release, JDK and processor, unless it is intact."
                + " Nodes then start and catch up with half the CPU time.")
public final class CreateAotCacheCommand implements Callable<Integer> {
    private static final String RECORDING_SUFFIX = ".aotconf";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cacheFile = Objects.requireNonNull(
                ServerCommandLine.findAotCacheFile(), "system property seqstore.aot_cache must name the cache file");
        Path directory = Files.createDirectories(cacheFile.toAbsolutePath().getParent());
        try (FileChannel lockFile =
                FileChannel.open(directory.resolve("aot.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            if (!AotCache.isIntact(cacheFile)) {
                deleteObsoleteCaches(directory);
                TemporaryCluster.runScenario(
                        "training",
                        clusterDirectory -> List.of(
                                "-XX:AOTMode=record",
                                "-XX:AOTConfiguration=" + clusterDirectory.resolve("{node}" + RECORDING_SUFFIX)),
                        cluster -> assembleCache(recordTraining(cluster), cacheFile));
            }
        }
        System.out.println("The ahead-of-time cache is " + cacheFile);
        return 0;
    }

    private static void deleteObsoleteCaches(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "seqstore-*.{aot,aot.tmp,aot.cksum}")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** Returns the recording, which a JVM writes when it exits. */
    private static Path recordTraining(LocalCluster cluster) throws IOException, InterruptedException {
        LocalNode trainee = TrainingRun.trainNode(cluster);
        cluster.stopNodes(List.of(trainee));
        cluster.killNodes(cluster.getNodes());
        return cluster.getDirectory().resolve(trainee.name() + RECORDING_SUFFIX);
    }

    private static void assembleCache(Path recordingFile, Path cacheFile) throws IOException, InterruptedException {
        Path temporaryFile = Path.of(cacheFile + ".tmp");
        Path logFile = recordingFile.resolveSibling("assembly.log");
        List<String> command = ServerCommandLine.buildJavaCommand(
                List.of(
                        "-Xmx1g",
                        "-XX:AOTMode=create",
                        "-XX:AOTConfiguration=" + recordingFile,
                        "-XX:AOTCache=" + temporaryFile),
                ServerCommandLine.CURRENT_CLASS_PATH);
        int exitStatus = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start()
                .waitFor();
        if (exitStatus != 0) {
            throw new IOException("cache assembly exited with status=" + exitStatus + "; see " + logFile);
        }
        try (FileChannel file = FileChannel.open(temporaryFile)) {
            file.force(true);
        }
        Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
        AotCache.writeChecksum(cacheFile);
    }
}
