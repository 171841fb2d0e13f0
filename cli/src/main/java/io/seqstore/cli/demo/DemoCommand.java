package io.seqstore.cli.demo;

import io.seqstore.cli.cluster.ClusterOptions;
import io.seqstore.cli.cluster.LocalCluster;
import io.seqstore.cli.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = "Kill and restart a node of a temporary 3-node cluster under load, then verify every copy.")
public final class DemoCommand implements Callable<Integer> {
    private volatile boolean failed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("seqstore-demo-");
        try (PortReservation ports = PortReservation.reserve(ClusterOptions.getPortCount(3, false))) {
            // The run is too short for the optimizing compiler to repay its CPU time.
            LocalCluster cluster = LocalCluster.create(
                    directory,
                    ClusterOptions.of(3, ports.getBasePort())
                            .withProcessOptions("512m", Map.of(), List.of("-XX:TieredStopAtLevel=1"), List.of()));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster)));
            System.out.println("1. Starting 3 nodes in " + directory);
            cluster.start();
            new DemoScenario(cluster).runSteps();
        } catch (IOException | RuntimeException e) {
            failed = true;
            System.err.println("The node logs and data stay in " + directory);
            throw e;
        }
        System.out.println("Demo passed.");
        return 0;
    }

    private void removeCluster(LocalCluster cluster) {
        boolean keepFiles = failed;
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
