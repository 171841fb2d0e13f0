package io.seqstore.node.read;

import io.prometheus.metrics.core.metrics.Counter;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.Futures;
import io.seqstore.node.shard.Peers;
import io.seqstore.node.shard.ShardLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a read on an in-sync copy, and tries others while the failure is status 503. Thread-safe. */
public final class ReadRouter {
    /** Longer than a failover. */
    private static final long RETRY_TIMEOUT_MILLIS = 10_000;

    private static final long MAX_BACKOFF_MILLIS = 100;

    /** A node that has answered no read for this long may have lost power. A busy node still answers some. */
    private static final long SILENCE_TIMEOUT_MILLIS = 100;

    private final Peers peers;
    private final @Nullable Counter hedgeCounter;
    private final Map<String, Long> lastAnswerMillis = new ConcurrentHashMap<>();
    private final Preference localFirst;

    public ReadRouter(Peers peers) {
        this(peers, null);
    }

    /** @param hedgeCounter if not null, a read is repeated while its node is silent, so it must be short and have no effect */
    public ReadRouter(Peers peers, @Nullable Counter hedgeCounter) {
        this.hedgeCounter = hedgeCounter;
        this.peers = peers;
        localFirst = Preference.parse("_local", peers.getLocalNodeName());
    }

    /** Calls {@code read} with a node name. With a restricting {@code preference}, each allowed copy is tried once. */
    public <T> CompletableFuture<T> routeRead(
            ShardId shardId, @Nullable String preference, Function<String, CompletableFuture<T>> read) {
        Preference parsed = Preference.parse(preference, peers.getLocalNodeName());
        return new RoutedRead<>(shardId, parsed.nodePatterns().isEmpty() ? localFirst : parsed, read).startAttempt(0);
    }

    /** Storage fails a copy that it cannot read, which makes that copy unavailable but leaves the others usable. */
    private static StoreException classifyFailure(Throwable failure) {
        StoreException cause = StoreException.from(failure);
        return cause.getStatus() == 500
                ? StoreException.ofUnavailableShard("cannot read the copy: " + cause.getReason())
                : cause;
    }

    private final class RoutedRead<T> {
        private final long deadlineMillis = ShardLoop.getMonotonicMillis() + RETRY_TIMEOUT_MILLIS;
        private final ShardId shardId;
        private final Preference preference;
        private final Function<String, CompletableFuture<T>> read;

        RoutedRead(ShardId shardId, Preference preference, Function<String, CompletableFuture<T>> read) {
            this.shardId = shardId;
            this.preference = preference;
            this.read = read;
        }

        CompletableFuture<T> startAttempt(int attemptNumber) {
            ClusterMetadata metadata = peers.getMetadata();
            ShardMetadata shard = metadata.findShard(shardId);
            if (shard == null) {
                return CompletableFuture.failedFuture(StoreException.ofIndexNotFound(shardId.toString()));
            }
            // The usual first attempt needs no sorted list.
            boolean isLocalFirst = attemptNumber == 0
                    && preference.equals(localFirst)
                    && metadata.isCopyStarted(shard, peers.getLocalNodeName());
            List<String> nodeNames =
                    isLocalFirst ? localFirst.nodePatterns() : preference.listCandidates(metadata, shard);
            CompletableFuture<T> attempt = nodeNames.isEmpty()
                    ? CompletableFuture.failedFuture(new StoreException(
                            503,
                            "no_shard_available_action_exception",
                            "shard " + shardId + " has no in-sync copy on "
                                    + (preference.onlyListedNodes()
                                            ? "nodes " + preference.nodePatterns()
                                            : "a live node")))
                    : readWithHedges(nodeNames, attemptNumber, nodeNames.size() - 1);
            return attempt.exceptionallyCompose(failure -> {
                boolean exhausted = preference.onlyListedNodes()
                        ? attemptNumber + 1 >= nodeNames.size()
                        : ShardLoop.getMonotonicMillis() >= deadlineMillis;
                StoreException cause = classifyFailure(failure);
                return exhausted || cause.getStatus() != 503
                        ? CompletableFuture.failedFuture(cause)
                        : Futures.runDelayed(
                                Math.min(MAX_BACKOFF_MILLIS, 10L * attemptNumber),
                                () -> startAttempt(attemptNumber + 1));
            });
        }

        /** Completes with the first answer, or with the failure of the first node, after which the caller tries the next. */
        private CompletableFuture<T> readWithHedges(List<String> nodeNames, int nodeIndex, int maxHedgeCount) {
            String nodeName = nodeNames.get(nodeIndex % nodeNames.size());
            CompletableFuture<T> response = read.apply(nodeName);
            if (hedgeCounter == null || nodeName.equals(peers.getLocalNodeName())) {
                return response;
            }
            CompletableFuture<T> result = response.thenApply(answer -> {
                lastAnswerMillis.put(nodeName, ShardLoop.getMonotonicMillis());
                return answer;
            });
            if (maxHedgeCount > 0) {
                hedgeIfSilent(nodeName, result, () -> readWithHedges(nodeNames, nodeIndex + 1, maxHedgeCount - 1));
            }
            return result;
        }
    }

    /** Until {@code result} is complete, starts one {@code hedge} at a time whenever the node is silent. */
    private <T> void hedgeIfSilent(String nodeName, CompletableFuture<T> result, Supplier<CompletableFuture<T>> hedge) {
        result.copy().orTimeout(SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).whenComplete((_, _) -> {
            if (result.isDone()) {
                return;
            }
            Long answerMillis = lastAnswerMillis.get(nodeName);
            if (answerMillis != null && ShardLoop.getMonotonicMillis() - answerMillis < SILENCE_TIMEOUT_MILLIS) {
                hedgeIfSilent(nodeName, result, hedge);
                return;
            }
            Objects.requireNonNull(hedgeCounter).inc();
            hedge.get().whenComplete((answer, failure) -> {
                if (failure == null) {
                    result.complete(answer);
                } else {
                    hedgeIfSilent(nodeName, result, hedge);
                }
            });
        });
    }
}
