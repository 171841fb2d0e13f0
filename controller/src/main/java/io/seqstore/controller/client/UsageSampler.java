package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;

/** Derives write rates from cumulative counters. Not thread-safe. */
public final class UsageSampler {
    private Map<ShardId, Long> previousCounts = Map.of();
    private long previousMillis;

    public Map<ShardId, Double> sampleWriteRates(Map<ShardId, Long> writeCounts, long nowMillis) {
        double elapsedSeconds = Math.max(1, nowMillis - previousMillis) / 1e3;
        Map<ShardId, Double> writeRates = new HashMap<>();
        writeCounts.forEach((shardId, count) -> {
            // The first count of a new primary covers the shard's whole history.
            long increase = count - previousCounts.getOrDefault(shardId, count);
            if (increase > 0) {
                writeRates.put(shardId, increase / elapsedSeconds);
            }
        });
        previousCounts = Map.copyOf(writeCounts);
        previousMillis = nowMillis;
        return writeRates;
    }
}
