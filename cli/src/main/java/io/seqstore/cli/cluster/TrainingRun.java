package io.seqstore.cli.cluster;

import io.seqstore.client.RestClient;
import io.seqstore.client.bench.BenchOptions;
import io.seqstore.client.bench.BenchRunner;
import io.seqstore.client.bench.SearchKind;
import io.seqstore.client.generator.DocumentShape;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives one node of a new cluster the work of a restarted production node. The JVM records a profile only for code that is hot, so
 * that node coordinates every request.
 */
final class TrainingRun {
    /** More than one sealed batch or search segment holds. */
    private static final int LARGE_SHARD_DOCUMENT_COUNT = 250_000;

    private static final int MISSED_DOCUMENT_COUNT = 50_000;

    private TrainingRun() {}

    /** Returns the trained node, which is still running. */
    static LocalNode trainNode(LocalCluster cluster) throws IOException, InterruptedException {
        cluster.start();
        LocalNode leader = findLeader(cluster);
        List<LocalNode> followers =
                cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
        LocalNode trainee = followers.getFirst();

        cluster.killNodes(List.of(trainee));
        generateLoad(leader, options -> {
            options.replicaCount = 1;
            options.preloadCount = MISSED_DOCUMENT_COUNT;
            options.durationSeconds = 0.1;
        });
        cluster.startNodes(List.of(trainee));
        try (RestClient client = trainee.openClient()) {
            client.requestSuccess("PUT", "/_all/_settings", "{\"index.number_of_replicas\":2}");
            cluster.waitForGreen(client);
            // The last voter becomes the leader.
            for (LocalNode voter : List.of(followers.getLast(), leader)) {
                client.requestSuccess("DELETE", "/_cluster/controllers/" + voter.name(), "");
            }
        }

        generateLoad(trainee, options -> {
            options.shardCount = 1;
            options.preloadCount = LARGE_SHARD_DOCUMENT_COUNT;
            options.searchesPerSecond = 30;
            options.searchKinds = List.of(SearchKind.values());
        });
        generateLoad(trainee, options -> {
            options.mapping = BenchOptions.MappingType.DYNAMIC;
            options.shape = DocumentShape.MIXED;
            options.bulkSize = 30;
            options.bulkSizeSigma = 1.5;
        });
        generateLoad(trainee, options -> {
            options.mapping = BenchOptions.MappingType.DYNAMIC;
            options.shape = DocumentShape.UNICODE;
            options.clientIds = true;
            options.bulkSize = 100;
            options.gzip = true;
        });
        return trainee;
    }

    private static LocalNode findLeader(LocalCluster cluster) throws IOException {
        try (RestClient client = cluster.getNodes().getFirst().openClient()) {
            cluster.waitForGreen(client);
            return cluster.getNode(client.getJson("/_cat/master?format=json")
                    .requiredAt("/0/node")
                    .asText());
        }
    }

    private static void generateLoad(LocalNode coordinator, Consumer<BenchOptions> customizer)
            throws IOException, InterruptedException {
        BenchOptions options = new BenchOptions();
        options.shardCount = 3;
        options.writerCount = 3;
        options.documentsPerSecond = 10_000;
        options.warmupSeconds = 0;
        options.durationSeconds = 3;
        options.searchesPerSecond = 10;
        options.keepIndices = true;
        options.sharedCluster = true;
        options.allowStaleSearches = true;
        customizer.accept(options);
        BenchRunner.runBenchmark(List.of(coordinator.openClient()), options);
    }
}
