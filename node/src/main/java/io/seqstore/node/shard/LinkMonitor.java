package io.seqstore.node.shard;

import io.seqstore.replication.copy.Timeouts;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Pings each watched node until its link has proven fast, so a healthy cluster sends no pings. Not thread-safe. */
final class LinkMonitor {
    private static final long IMPAIRMENT_MILLIS = 3_000;

    /** A pause of either process delays only one ping. */
    private static final int MIN_SLOW_PING_COUNT = 3;

    private static final class Link {
        long evaluationMillis;

        /** The time that slow pings have taken, each counted from the previous evaluation. */
        long slowMillis;

        int slowPingCount;
        boolean wasLastPingSlow;

        /** Completes with whether the answer was fast. */
        @Nullable
        CompletableFuture<Boolean> ping;

        Link(long startMillis) {
            evaluationMillis = startMillis;
        }
    }

    private final Function<String, CompletableFuture<Long>> pingSender;
    private final LongSupplier clockMillis;
    private final Map<String, Link> linksByNode = new HashMap<>();

    /** The future of {@code pingSender} completes with the round trip in milliseconds. */
    LinkMonitor(Function<String, CompletableFuture<Long>> pingSender, LongSupplier clockMillis) {
        this.pingSender = pingSender;
        this.clockMillis = clockMillis;
    }

    void watchNode(String nodeName) {
        linksByNode.computeIfAbsent(nodeName, _ -> new Link(clockMillis.getAsLong()));
    }

    /** Evaluates the finished pings, and sends the next ones. */
    void pingNodes(Predicate<String> isReachable) {
        linksByNode.keySet().removeIf(isReachable.negate());
        linksByNode.entrySet().removeIf(entry -> !continuePinging(entry.getKey(), entry.getValue()));
    }

    Set<String> getSlowPeers() {
        return findPeers(link -> link.slowPingCount > 0);
    }

    Set<String> getImpairedPeers() {
        return findPeers(link -> link.slowPingCount >= MIN_SLOW_PING_COUNT && link.slowMillis >= IMPAIRMENT_MILLIS);
    }

    /** Returns false once the link has proven fast. */
    private boolean continuePinging(String nodeName, Link link) {
        if (link.ping != null) {
            if (!link.ping.isDone()) {
                return true;
            }
            long nowMillis = clockMillis.getAsLong();
            boolean isSlow = !link.ping.join();
            if (isSlow) {
                link.slowPingCount++;
                link.slowMillis += nowMillis - link.evaluationMillis;
            } else if (!link.wasLastPingSlow) {
                // A link with jitter, or one that delivers in bursts, is slow although single answers are fast.
                return false;
            }
            link.wasLastPingSlow = isSlow;
            link.evaluationMillis = nowMillis;
        }
        link.ping = pingSender
                .apply(nodeName)
                .handle((roundTripMillis, failure) -> failure == null && roundTripMillis <= Timeouts.LAG_MILLIS);
        return true;
    }

    private Set<String> findPeers(Predicate<Link> condition) {
        return linksByNode.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
