package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Weights by which a sum over separate scrapes shows whether it has each shard once. They are nearly equal, and multiples of 2^-48,
 * so that doubles add them exactly. They differ by a hash, so that a shard that is counted twice does not make up for a missing one.
 */
final class ShardCoverage {
    private static final long UNIT_COUNT = 1L << 48;
    private static final long MAX_DEVIATION_UNITS = 1 << 24;

    private ShardCoverage() {}

    /** Returns positive weights whose sum is 1. {@code shardIds} must have the same order on every node. */
    static Map<ShardId, Double> computeWeights(List<ShardId> shardIds) {
        Map<ShardId, Double> weights = new HashMap<>();
        long remainingUnits = UNIT_COUNT;
        for (ShardId shardId : shardIds) {
            long deviation = new SplittableRandom((shardId.indexId() << 20) + shardId.shardNumber())
                    .nextLong(MAX_DEVIATION_UNITS);
            long units = shardId.equals(shardIds.getLast()) ? remainingUnits : UNIT_COUNT / shardIds.size() - deviation;
            remainingUnits -= units;
            weights.put(shardId, (double) units / UNIT_COUNT);
        }
        return weights;
    }
}
