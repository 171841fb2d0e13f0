package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.controller.protocol.NodeUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Derives a node's {@link NodeUsage} from its disk and from cumulative write counters. Not thread-safe. */
public final class UsageSampler {
    private final Path dataDirectory;
    private Map<ShardId, Long> previousCounts = Map.of();
    private long previousNanos = System.nanoTime();

    public UsageSampler(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    public NodeUsage sampleUsage(Map<ShardId, Long> writeCounts, Set<String> impairedPeers) throws IOException {
        long nowNanos = System.nanoTime();
        double elapsedSeconds = (nowNanos - previousNanos) / 1e9;
        Map<ShardId, Double> writeRates = new HashMap<>();
        writeCounts.forEach((shardId, count) -> {
            // The first count of a new primary covers the shard's whole history.
            long increase = count - previousCounts.getOrDefault(shardId, count);
            if (increase > 0) {
                writeRates.put(shardId, increase / elapsedSeconds);
            }
        });
        previousCounts = Map.copyOf(writeCounts);
        previousNanos = nowNanos;
        var fileStore = Files.getFileStore(dataDirectory);
        return new NodeUsage(
                1 - (double) fileStore.getUsableSpace() / Math.max(1, fileStore.getTotalSpace()),
                writeRates,
                impairedPeers);
    }
}
