package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.ShardLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a read on an in-sync copy, and tries others while the failure is status 503. Thread-safe. */
public final class ReadRouter {
    /** Longer than a failover. */
    private static final long RETRY_TIMEOUT_MILLIS = 10_000;

    private static final long MAX_BACKOFF_MILLIS = 100;

    private final Peers peers;
    private final CopyChooser chooser;
    private final Preference localFirst;

    public ReadRouter(Peers peers) {
        this.peers = peers;
        chooser = new CopyChooser(peers::isSilent);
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
                    isLocalFirst ? localFirst.nodePatterns() : chooser.listCopies(metadata, shard, preference);
            CompletableFuture<T> attempt = nodeNames.isEmpty()
                    ? CompletableFuture.failedFuture(new StoreException(
                            503,
                            "no_shard_available_action_exception",
                            "shard " + shardId + " has no in-sync copy on "
                                    + (preference.onlyListedNodes()
                                            ? "nodes " + preference.nodePatterns()
                                            : "a live node")))
                    : read.apply(nodeNames.get(attemptNumber % nodeNames.size()));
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
    }
}
