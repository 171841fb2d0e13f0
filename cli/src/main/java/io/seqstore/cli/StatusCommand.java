package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.PollingClient;
import io.seqstore.cli.console.Terminal;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show health, nodes and running recoveries. Exits 0 if the cluster is green, otherwise 1.")
final class StatusCommand implements Callable<Integer> {
    private static final int MAX_LISTED_LIVE_NODES = 20;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--watch", description = "Redraw each second until the node answers and every copy is in sync.")
    boolean watch;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (PollingClient poller = new PollingClient(connection)) {
            while (true) {
                PollingClient.Poll<JsonNode> poll = client -> client.getJson("/_cluster/overview");
                JsonNode overview = watch ? poller.retryPoll(poll) : poll.fetchResult(poller.getClient());
                System.out.print(watch && Terminal.isInteractive() ? "\033[H\033[2J" : "");
                printOverview(overview);
                boolean green = overview.path("status").asText().equals("green");
                if (!watch || (green && overview.path("recovery_count").asInt() == 0)) {
                    return green ? 0 : 1;
                }
                Thread.sleep(1000);
            }
        }
    }

    private static void printOverview(JsonNode overview) {
        printLine(
                "%s is %s: %,d of %,d copies in sync, %,d documents, %,d writes/s",
                overview.path("cluster_name").asText(),
                overview.path("status").asText(),
                overview.path("in_sync_copies").asLong(),
                overview.path("copies").asLong(),
                overview.path("documents").asLong(),
                overview.path("writes_per_second").asLong());
        JsonNode nodes = overview.path("nodes");
        printReleases(overview);
        List<JsonNode> listedNodes = nodes.valueStream()
                .filter(node -> nodes.size() <= MAX_LISTED_LIVE_NODES
                        || !node.path("state").asText().equals("live"))
                .toList();
        printLine(
                "%-20s %-12s %-11s %7s %10s %10s %11s  %s",
                "NODE", "RACK", "STATE", "COPIES", "WRITES/S", "LAG", "STORE MiB", "RELEASE");
        for (JsonNode node : listedNodes) {
            printLine(
                    "%-20s %-12s %-11s %7d %,10d %,10d %,11d  %s",
                    node.path("name").asText(),
                    node.path("rack").asText(),
                    node.path("state").asText(),
                    node.path("copies").asLong(),
                    node.path("writes_per_second").asLong(),
                    node.path("checkpoint_lag").asLong(),
                    node.path("store_bytes").asLong() >> 20,
                    node.path("release").asText());
        }
        if (listedNodes.size() < nodes.size()) {
            printLine("and %d live nodes", nodes.size() - listedNodes.size());
        }
        printLine("%,d recoveries running", overview.path("recovery_count").asLong());
        for (JsonNode recovery : overview.path("recoveries")) {
            printLine(
                    "%s %s on %s by %s: %,d operations, %,d file bytes",
                    Terminal.formatProgressBar(recovery.path("progress").asDouble()),
                    recovery.path("shard").asText(),
                    recovery.path("node").asText(),
                    recovery.path("mode").asText(),
                    recovery.path("operations").asLong(),
                    recovery.path("file_bytes").asLong());
        }
    }

    private static void printReleases(JsonNode overview) {
        int clusterLevel = overview.path("feature_level").asInt();
        int finalizableLevel = overview.path("finalizable_level").asInt();
        printLine(
                "feature level %d%s",
                clusterLevel,
                finalizableLevel > clusterLevel ? "; level " + finalizableLevel + " can be finalized" : "");
        overview.path("nodes")
                .valueStream()
                .map(node -> "release %s, feature levels %d to %d"
                        .formatted(
                                node.path("release").asText(),
                                node.path("min_feature_level").asInt(),
                                node.path("max_feature_level").asInt()))
                .collect(Collectors.groupingBy(release -> release, TreeMap::new, Collectors.counting()))
                .forEach((release, nodeCount) -> printLine("%,d nodes on %s", nodeCount, release));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this module.
    private static void printLine(String format, Object... arguments) {
        System.out.println(Terminal.escapeText(format.formatted(arguments)));
    }
}
