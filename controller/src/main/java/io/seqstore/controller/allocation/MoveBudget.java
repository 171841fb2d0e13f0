package io.seqstore.controller.allocation;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Bounds the moves of the whole cluster while it is overloaded. A move costs its target processor time, so an unbounded remedy for
 * one slow node makes the next one slow. The budget is one node's share of the primaries, and refills in a minute. Not thread-safe.
 */
public final class MoveBudget {
    private static final int ROUNDS_PER_REFILL = 60;

    /** The cluster is overloaded once one in this many data nodes is loaded, and at least two. */
    private static final int OVERLOAD_DIVISOR = 4;

    private double usedCount;
    private long remainingCount;

    /** Called once a second, before {@link #admitMoves}. */
    public void beginRound(ClusterMetadata metadata, Predicate<String> isLoaded) {
        List<String> nodeNames = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .toList();
        int capacity = Math.ceilDiv(metadata.getShards().size(), Math.max(1, nodeNames.size()));
        usedCount = Math.clamp(usedCount - (double) capacity / ROUNDS_PER_REFILL, 0, capacity);
        boolean overloaded =
                nodeNames.stream().filter(isLoaded).count() >= Math.max(2, nodeNames.size() / OVERLOAD_DIVISOR);
        remainingCount = overloaded ? (long) (capacity - usedCount) : Long.MAX_VALUE;
    }

    /** Returns the moves that may start now. Those that are mandatory, such as a drain's, are charged but never refused. */
    public List<Move> admitMoves(List<Move> moves, Predicate<Move> isMandatory) {
        List<Move> admitted = new ArrayList<>();
        for (Move move : moves) {
            if (remainingCount > 0 || isMandatory.test(move)) {
                admitted.add(move);
                remainingCount--;
                usedCount++;
            }
        }
        return admitted;
    }
}
