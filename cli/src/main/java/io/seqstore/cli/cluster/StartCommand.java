package io.seqstore.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = {
            "Start one detached process per node and wait until the cluster is ready.",
            "On an existing DIR, start the nodes that are not running; the other options are remembered."
        },
        mixinStandardHelpOptions = true,
        sortOptions = false)
final class StartCommand implements Callable<Integer> {
    @Mixin
    ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

    @Option(names = "--nodes", paramLabel = "N", description = "Data nodes (default: 3).")
    @Nullable
    Integer nodeCount;

    @Option(names = "--racks", paramLabel = "N", description = "Racks (default: one per node).")
    @Nullable
    Integer rackCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "HTTP port of node-1 (default: 9200). The cluster uses 2 ports per process, upward from this one.")
    @Nullable
    Integer basePort;

    @Option(names = "--dedicated-controllers", description = "Add three controller-only processes.")
    @Nullable
    Boolean dedicatedControllers;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "Maximum heap per process, such as 1g (default: equal shares of half the memory).")
    @Nullable
    String heap;

    @Option(
            names = "--setting",
            paramLabel = "KEY=VALUE",
            description = "Setting of every node. {node} in VALUE stands for the node's name.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "JVM option of every node. {node} stands for the node's name.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            split = "/",
            splitSynopsisLabel = "/",
            description = "CPU list of each process, assigned round-robin, such as 0-3/4-7/8-11. Requires taskset.")
    List<String> cpuLists = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster existingCluster = LocalCluster.existsIn(directory.path) ? LocalCluster.open(directory.path) : null;
        ClusterOptions layout = existingCluster == null ? createLayout() : existingCluster.getOptions();
        requireUnchanged("--nodes", nodeCount, layout.nodeCount());
        requireUnchanged("--racks", rackCount, layout.rackCount());
        requireUnchanged("--base-port", basePort, layout.basePort());
        requireUnchanged("--dedicated-controllers", dedicatedControllers, layout.dedicatedControllers());
        LocalCluster cluster =
                LocalCluster.create(directory.path, layout.withProcessOptions(heap, settings, jvmOptions, cpuLists));
        List<LocalNode> stoppedNodes = cluster.getNodes().stream()
                .filter(node -> cluster.findProcess(node).isEmpty())
                .toList();
        try {
            cluster.start();
        } catch (IOException exception) {
            // A failed start leaves neither processes nor a mistyped setting behind.
            cluster.killNodes(stoppedNodes);
            if (existingCluster == null) {
                cluster.deleteState();
            } else {
                existingCluster.launchNodes(List.of());
            }
            throw exception;
        }
        ClusterCommand.printNodes(cluster, cluster.getNodes());
        return 0;
    }

    private ClusterOptions createLayout() {
        int dataNodeCount = requireNonNullElse(nodeCount, 3);
        return new ClusterOptions(
                dataNodeCount,
                requireNonNullElse(rackCount, dataNodeCount),
                requireNonNullElse(basePort, 9200),
                requireNonNullElse(dedicatedControllers, false),
                null,
                Map.of(),
                List.of(),
                List.of());
    }

    private void requireUnchanged(String option, @Nullable Object requestedValue, Object storedValue) {
        if (requestedValue != null && !requestedValue.equals(storedValue)) {
            throw new IllegalArgumentException(option + "=" + requestedValue + " differs from " + storedValue
                    + ", with which the cluster in --data-dir=" + directory.path + " was created");
        }
    }
}
