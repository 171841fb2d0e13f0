package io.seqstore.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;

/** Runs a scenario on three local nodes, which are removed when this JVM exits. A failure keeps their files. */
public final class TemporaryCluster {
    private static final int NODE_COUNT = 3;

    /** The nodes share one disk, so a watermark would only keep their replicas unassigned. The flood stage still applies. */
    private static final Map<String, String> SETTINGS =
            Map.of("cluster.disk.low_watermark_percent", "100", "cluster.disk.high_watermark_percent", "100");

    /** The steps to run. The cluster is not started yet. */
    public interface Scenario {
        void runSteps(LocalCluster cluster) throws IOException, InterruptedException;
    }

    private TemporaryCluster() {}

    /** {@code jvmOptions} maps the cluster's directory to the JVM options of its nodes. */
    public static void runScenario(String name, Function<Path, List<String>> jvmOptions, Scenario scenario)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("seqstore-" + name + "-");
        AtomicBoolean failed = new AtomicBoolean();
        try (PortReservation ports = PortReservation.reserve(ClusterOptions.getPortCount(NODE_COUNT, false))) {
            LocalCluster cluster = LocalCluster.create(
                    directory,
                    ClusterOptions.of(NODE_COUNT, ports.getBasePort())
                            .withProcessOptions("512m", SETTINGS, jvmOptions.apply(directory), List.of()));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster, failed.get())));
            scenario.runSteps(cluster);
        } catch (IOException | RuntimeException e) {
            failed.set(true);
            System.err.println("The node logs and data stay in " + directory);
            throw e;
        }
    }

    private static void removeCluster(LocalCluster cluster, boolean keepFiles) {
        try {
            cluster.killNodes(cluster.getNodes());
            if (!keepFiles) {
                PathUtils.deleteDirectory(cluster.getDirectory());
            }
        } catch (IOException | InterruptedException e) {
            System.err.println("cannot remove the cluster in " + cluster.getDirectory() + ": " + e);
        }
    }
}
