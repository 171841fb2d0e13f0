package io.seqstore.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code seqstore cluster} command. */
@Command(
        name = "cluster",
        description = "Run a cluster of separate processes on this machine.",
        mixinStandardHelpOptions = true,
        subcommands = StartCommand.class)
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIR",
                description = "Directory for cluster.json and each node's data and log.")
        Path path = Path.of("");
    }

    @Command(name = "stop", description = "Stop every node. Data stays.", mixinStandardHelpOptions = true)
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory.path);
        stopNodes(cluster, cluster.getNodes());
    }

    @Command(name = "status", description = "List the nodes and their processes.", mixinStandardHelpOptions = true)
    void printStatus(@Mixin DirectoryOption directory) throws IOException {
        LocalCluster cluster = LocalCluster.open(directory.path);
        printNodes(cluster, cluster.getNodes());
    }

    @Command(
            name = "start-node",
            description = "Start one node and wait until it listens for HTTP.",
            mixinStandardHelpOptions = true)
    void startNode(
            @Parameters(paramLabel = "NAME", description = "Such as node-1.") String name,
            @Mixin DirectoryOption directory)
            throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory.path);
        List<LocalNode> targets = List.of(cluster.getNode(name));
        cluster.startNodes(targets);
        printNodes(cluster, targets);
    }

    @Command(name = "stop-node", description = "Stop one node gracefully.", mixinStandardHelpOptions = true)
    void stopNode(
            @Parameters(paramLabel = "NAME", description = "Such as node-1.") String name,
            @Mixin DirectoryOption directory)
            throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory.path);
        stopNodes(cluster, List.of(cluster.getNode(name)));
    }

    private static void stopNodes(LocalCluster cluster, List<LocalNode> targets)
            throws IOException, InterruptedException {
        for (LocalNode node : cluster.stopNodes(targets)) {
            System.err.println(node.name() + " did not exit after SIGTERM and was sent SIGKILL");
        }
        printNodes(cluster, targets);
    }

    static void printNodes(LocalCluster cluster, List<LocalNode> nodes) {
        printRow("NAME", "ROLES", "RACK", "URL", "STATE");
        for (LocalNode node : nodes) {
            String state = cluster.findProcess(node)
                    .map(process -> "running, pid " + process.pid())
                    .orElse("stopped");
            printRow(node.name(), String.join(",", node.roles()), node.rack(), node.getHttpUrl(), state);
        }
    }

    private static void printRow(String name, String roles, String rack, String url, String state) {
        System.out.printf("%-13s %-16s %-9s %-23s %s%n", name, roles, rack, url, state);
    }
}
