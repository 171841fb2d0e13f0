package io.seqstore.node.shard;

import io.seqstore.replication.flow.HealthPolicy;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The nodes behind slow or broken links, on which the controller places no new copies. A node that lags is pinged until one
 * answer is fast, once per report, so a healthy cluster sends no pings. Thread-safe.
 */
final class ImpairedPeers {
    private final Function<String, CompletableFuture<?>> pingSender;
    private final Predicate<String> isReachable;
    private final LongSupplier clockMillis;

    /** Each future completes with whether the answer to the latest ping was fast. */
    private final Map<String, CompletableFuture<Boolean>> pingsByNode = new ConcurrentHashMap<>();

    private Set<String> previousReport = Set.of();

    /** The nodes of the last two reports. One slow ping may come from a pause. */
    private volatile Set<String> confirmedNodes = Set.of();

    ImpairedPeers(
            Function<String, CompletableFuture<?>> pingSender,
            Predicate<String> isReachable,
            LongSupplier clockMillis) {
        this.pingSender = pingSender;
        this.isReachable = isReachable;
        this.clockMillis = clockMillis;
    }

    void watchNode(String nodeName) {
        pingsByNode.computeIfAbsent(nodeName, this::sendPing);
    }

    /** Returns the nodes whose latest ping was slow or failed, and pings them again. */
    synchronized Set<String> createReport() {
        pingsByNode
                .entrySet()
                .removeIf(entry ->
                        !isReachable.test(entry.getKey()) || entry.getValue().getNow(false));
        Set<String> nodeNames = pingsByNode.entrySet().stream()
                .filter(entry -> !entry.getValue().getNow(true))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
        nodeNames.forEach(nodeName -> pingsByNode.put(nodeName, sendPing(nodeName)));
        confirmedNodes = nodeNames.stream().filter(previousReport::contains).collect(Collectors.toUnmodifiableSet());
        previousReport = nodeNames;
        return nodeNames;
    }

    boolean isImpaired(String nodeName) {
        CompletableFuture<Boolean> ping = confirmedNodes.contains(nodeName) ? pingsByNode.get(nodeName) : null;
        return ping != null && !ping.getNow(false);
    }

    private CompletableFuture<Boolean> sendPing(String nodeName) {
        long sendMillis = clockMillis.getAsLong();
        return pingSender
                .apply(nodeName)
                .handle((_, failure) ->
                        failure == null && clockMillis.getAsLong() - sendMillis <= HealthPolicy.MIN_TOLERANCE_MILLIS);
    }
}
