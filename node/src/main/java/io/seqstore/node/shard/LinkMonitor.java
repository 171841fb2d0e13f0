package io.seqstore.node.shard;

import io.seqstore.replication.copy.Timeouts;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pings the watched nodes until all their links have proven fast, so a healthy cluster sends no pings, and a slow link is
 * compared with current measurements of the others. Not thread-safe.
 */
final class LinkMonitor {
    private static final long IMPAIRMENT_MILLIS = 3_000;

    /** A pause of either process delays only one ping. */
    private static final int MIN_SLOW_PING_COUNT = 3;

    private static final int MAX_SAMPLE_COUNT = 16;
    private static final long FAILED_PING_MILLIS = 1_500;

    /** With fewer samples, jitter can make one of two equal links appear fast. */
    private static final int MIN_SAMPLE_COUNT = 8;

    private static final class Link {
        final Queue<Long> roundTripsMillis = new ArrayDeque<>();
        long evaluationMillis;

        /** The time that slow pings have taken since the link last proved fast, each counted from the previous evaluation. */
        long slowMillis;

        int slowPingCount;
        boolean wasLastPingSlow;

        /** Completes with the round trip in milliseconds. */
        @Nullable
        CompletableFuture<Long> ping;

        Link(long startMillis) {
            evaluationMillis = startMillis;
        }

        void addSample(long roundTripMillis, long nowMillis) {
            roundTripsMillis.add(roundTripMillis);
            if (roundTripsMillis.size() > MAX_SAMPLE_COUNT) {
                roundTripsMillis.remove();
            }
            boolean isSlow = roundTripMillis > Timeouts.LAG_MILLIS;
            if (isSlow) {
                slowPingCount++;
                slowMillis += nowMillis - evaluationMillis;
            } else if (!wasLastPingSlow) {
                // A link with jitter, or one that delivers in bursts, is slow although single answers are fast.
                slowPingCount = 0;
                slowMillis = 0;
            }
            wasLastPingSlow = isSlow;
            evaluationMillis = nowMillis;
        }

        long getMeanRoundTripMillis() {
            return roundTripsMillis.stream().mapToLong(Long::longValue).sum() / roundTripsMillis.size();
        }

        boolean hasProvenFast() {
            return !roundTripsMillis.isEmpty() && slowPingCount == 0;
        }

        boolean isImpaired() {
            return slowPingCount >= MIN_SLOW_PING_COUNT
                    && slowMillis >= IMPAIRMENT_MILLIS
                    && getMeanRoundTripMillis() > Timeouts.LAG_MILLIS;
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
        for (Link link : linksByNode.values()) {
            if (link.ping != null && link.ping.isDone()) {
                link.addSample(link.ping.join(), clockMillis.getAsLong());
                link.ping = null;
            }
        }
        if (linksByNode.values().stream().allMatch(Link::hasProvenFast)) {
            linksByNode.clear();
        }
        linksByNode.forEach((nodeName, link) -> {
            if (link.ping == null) {
                link.ping = pingSender.apply(nodeName).exceptionally(_ -> FAILED_PING_MILLIS);
            }
        });
    }

    /** Returns the mean round trip of each link that is impaired or has enough samples. */
    Map<String, Long> getRoundTripsMillis() {
        return streamLinks(link -> link.isImpaired() || link.roundTripsMillis.size() >= MIN_SAMPLE_COUNT)
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, entry -> entry.getValue().getMeanRoundTripMillis()));
    }

    Set<String> getImpairedPeers() {
        return streamLinks(Link::isImpaired).map(Map.Entry::getKey).collect(Collectors.toUnmodifiableSet());
    }

    private Stream<Map.Entry<String, Link>> streamLinks(Predicate<Link> condition) {
        return linksByNode.entrySet().stream().filter(entry -> condition.test(entry.getValue()));
    }
}
