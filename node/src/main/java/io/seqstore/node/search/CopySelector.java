package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.read.Preference;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Orders the copies of a shard for searches. Each searched copy renews its views, so all coordinators use the order of {@link
 * Preference#listCandidates}, and one deviates only after another copy has answered first. It has no clock. Thread-safe.
 */
final class CopySelector {
    /** How long the winner of a hedge is asked first. */
    static final long WINNER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Winner(String nodeName, long expiryNanos) {}

    private final Map<ShardId, Winner> winners = new ConcurrentHashMap<>();

    /** Returns the nodes to try, in order, without {@code lateNodes}. */
    List<String> listCandidates(
            ClusterMetadata metadata,
            ShardMetadata shard,
            Preference preference,
            Set<String> lateNodes,
            long nowNanos) {
        List<String> candidates = preference.listCandidates(metadata, shard);
        Winner winner = preference.nodePatterns().isEmpty() ? winners.get(shard.shardId()) : null;
        String winnerName = winner != null && winner.expiryNanos - nowNanos > 0 ? winner.nodeName : null;
        if (winnerName == null && lateNodes.isEmpty()) {
            return candidates;
        }
        return candidates.stream()
                .filter(name -> !lateNodes.contains(name))
                .sorted(Comparator.comparing(
                        name -> !(name.equals(winnerName) && metadata.isCopySearchReady(shard, name))))
                .toList();
    }

    /** Also forgets the winners that have expired. */
    void recordWinner(List<ShardTarget> targets, String nodeName, long nowNanos) {
        winners.values().removeIf(winner -> winner.expiryNanos - nowNanos <= 0);
        targets.forEach(target -> winners.put(target.shardId(), new Winner(nodeName, nowNanos + WINNER_TIMEOUT_NANOS)));
    }
}
