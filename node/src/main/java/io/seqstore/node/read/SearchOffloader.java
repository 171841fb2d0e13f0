package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides which fraction of a slow node's shards this coordinator searches on other copies. It compares the nodes of one search, so
 * neither an expensive query nor an overload of all nodes makes one of them slow. Each moved shard is indexed once more, so the fractions
 * have a budget, fall slowly, and select the same shards on every coordinator. It has no clock. Not thread-safe.
 */
final class SearchOffloader {
    /** A node is slow in a search if it waited for this long, and {@link #SLOW_FACTOR} times as long as the median node, which waited less. */
    private static final long SLOW_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int SLOW_FACTOR = 4;

    /** The wait that moves all shards of a node in one step. */
    private static final long FULL_STEP_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A condition must last this long before each step, so that a single pause moves nothing. */
    private static final long STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time in which all shards return to a node, a few at a time. */
    private static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The part above 1 delays the return. */
    private static final double MAX_LEVEL = 1.5;

    /** What returns in each step while the other nodes are slow too, and need this one's processors. */
    private static final double RETURN_STEP = 0.25;

    /** The fractions add up to at most one node in this many, or one node. */
    private static final int BUDGET_DIVISOR = 8;

    /** Counts whether a condition holds in most searches. */
    private static final class Streak {
        private static final int MAX_SCORE = 3;

        private int score;
        private long stepNanos;

        /** Returns whether a step is due. */
        boolean recordSample(boolean holds, long nowNanos) {
            if (score == 0) {
                stepNanos = nowNanos;
            }
            score = Math.clamp(score + (holds ? 1 : -1), 0, MAX_SCORE);
            if (!holds || nowNanos - stepNanos < STEP_INTERVAL_NANOS) {
                return false;
            }
            stepNanos = nowNanos;
            return true;
        }
    }

    private record Level(double initialValue, long startNanos) {
        double getValue(long nowNanos) {
            return Math.max(0, initialValue - (double) Math.max(0, nowNanos - startNanos) / RETURN_NANOS);
        }
    }

    private final Map<String, Streak> slowStreaks = new HashMap<>();
    private final Streak saturationStreak = new Streak();
    private final Map<String, Level> levels = new HashMap<>();

    /** @param waitNanosByNode what each node of one search waited for, apart from read barriers and the execution */
    void recordSearch(Map<String, Long> waitNanosByNode, int dataNodeCount, long nowNanos) {
        if (waitNanosByNode.size() < 2) {
            return;
        }
        long[] sortedNanos = waitNanosByNode.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        long medianNanos = sortedNanos[(sortedNanos.length - 1) / 2];
        if (saturationStreak.recordSample(medianNanos > SLOW_WAIT_NANOS, nowNanos)) {
            levels.replaceAll((nodeName, level) -> waitNanosByNode.getOrDefault(nodeName, 0L) > medianNanos
                    ? level
                    : new Level(level.getValue(nowNanos) - RETURN_STEP, nowNanos));
        }
        waitNanosByNode.forEach((nodeName, waitNanos) -> {
            boolean isSlow =
                    medianNanos < SLOW_WAIT_NANOS && waitNanos > Math.max(SLOW_WAIT_NANOS, SLOW_FACTOR * medianNanos);
            Streak streak =
                    isSlow ? slowStreaks.computeIfAbsent(nodeName, _ -> new Streak()) : slowStreaks.get(nodeName);
            if (streak != null && streak.recordSample(isSlow, nowNanos)) {
                raiseLevel(nodeName, (double) waitNanos / FULL_STEP_WAIT_NANOS, dataNodeCount, nowNanos);
            }
        });
    }

    private void raiseLevel(String nodeName, double step, int dataNodeCount, long nowNanos) {
        double freeBudget = Math.max(1, (double) dataNodeCount / BUDGET_DIVISOR);
        for (String otherName : levels.keySet()) {
            freeBudget -= otherName.equals(nodeName) ? 0 : Math.min(1, getLevel(otherName, nowNanos));
        }
        double value = Math.min(getLevel(nodeName, nowNanos) + step, freeBudget >= 1 ? MAX_LEVEL : freeBudget);
        levels.put(nodeName, new Level(value, nowNanos));
    }

    private double getLevel(String nodeName, long nowNanos) {
        Level level = levels.get(nodeName);
        return level == null ? 0 : level.getValue(nowNanos);
    }

    /** Returns whether any shard has left the node. */
    boolean isOffloaded(String nodeName, long nowNanos) {
        return getLevel(nodeName, nowNanos) > 0;
    }

    boolean isShardOffloaded(String nodeName, ShardId shardId, long nowNanos) {
        double level = getLevel(nodeName, nowNanos);
        return level > 0 && new SplittableRandom(shardId.hashCode()).nextDouble() < level;
    }

    void removeExpiredEntries(long nowNanos) {
        levels.values().removeIf(level -> level.getValue(nowNanos) == 0);
        slowStreaks.values().removeIf(streak -> streak.score == 0 || nowNanos - streak.stepNanos > RETURN_NANOS);
    }
}
