package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a node concludes from observations outside the protocol. It affects only which copies count as slow.
 *
 * @param overloaded this node or a peer has congested links, or a quarter of them are saturated. That
 *     saturates the weakest node first, so it excuses every peer that answers.
 * @param loaded this node is short of processor time, or has an indexing backlog
 * @param loadedPeers the peers that report the same
 * @param silentPeers the nodes that have answered no ping for longer than the recent delays explain
 * @param isolated most of the nodes that send keep-alives to this node are silent, although they are live
 * @param roundTripsMillis the recent mean round trip to each node whose link is being measured, which includes {@code impairedPeers}
 * @param impairedPeers the nodes whose pings have been slow or failed for seconds
 * @param peerRoundTripsMillis for each peer with a slow link, the round trips that it has recently reported
 * @param networkAtFault neither load nor pauses of a process explain the impaired links
 */
public record HealthVerdict(
        boolean overloaded,
        boolean loaded,
        Set<String> loadedPeers,
        Set<String> silentPeers,
        boolean isolated,
        Map<String, Long> roundTripsMillis,
        Set<String> impairedPeers,
        Map<String, Map<String, Long>> peerRoundTripsMillis,
        boolean networkAtFault) {
    public static final HealthVerdict NORMAL =
            new HealthVerdict(false, false, Set.of(), Set.of(), false, Map.of(), Set.of(), Map.of(), false);

    /** Jitter can put one of two equal links above a limit, but not this far above the other. */
    static final int MIN_DELAY_RATIO = 3;

    public HealthVerdict withOverload() {
        return new HealthVerdict(
                true,
                loaded,
                loadedPeers,
                silentPeers,
                isolated,
                roundTripsMillis,
                impairedPeers,
                peerRoundTripsMillis,
                networkAtFault);
    }

    public HealthVerdict withIsolated(boolean newIsolated) {
        return new HealthVerdict(
                overloaded,
                loaded,
                loadedPeers,
                silentPeers,
                newIsolated,
                roundTripsMillis,
                impairedPeers,
                peerRoundTripsMillis,
                networkAtFault);
    }

    public HealthVerdict withLinks(Map<String, Long> newRoundTripsMillis, Set<String> newImpairedPeers) {
        return withLinks(newRoundTripsMillis, newImpairedPeers, Map.of());
    }

    public HealthVerdict withLinks(
            Map<String, Long> newRoundTripsMillis,
            Set<String> newImpairedPeers,
            Map<String, Map<String, Long>> newPeerRoundTripsMillis) {
        return new HealthVerdict(
                overloaded,
                loaded,
                loadedPeers,
                silentPeers,
                isolated,
                newRoundTripsMillis,
                newImpairedPeers,
                newPeerRoundTripsMillis,
                true);
    }

    /** Returns whether load explains delays on the node of a peer, its slow fsyncs included. */
    public boolean isPeerLoaded(String nodeName) {
        return (overloaded || loadedPeers.contains(nodeName)) && !silentPeers.contains(nodeName);
    }

    /** Returns whether load on either node explains late answers of a peer. */
    public boolean explainsLag(String nodeName) {
        return isPeerLoaded(nodeName) || (loaded && !silentPeers.contains(nodeName));
    }

    /** Returns whether a primary without pending writes may decide differently than under {@code previous}. Load concerns only lag. */
    public boolean changesLinksOf(HealthVerdict previous) {
        return isolated != previous.isolated
                || networkAtFault != previous.networkAtFault
                || !impairedPeers.equals(previous.impairedPeers)
                || (!impairedPeers.isEmpty()
                        && !(roundTripsMillis.equals(previous.roundTripsMillis)
                                && peerRoundTripsMillis.equals(previous.peerRoundTripsMillis)));
    }

    public boolean isLinkImpaired(String nodeName) {
        return impairedPeers.contains(nodeName);
    }

    /** Returns whether the link to one of {@code otherNodes} is measured as fast, and as much faster than that to {@code nodeName}. */
    public boolean hasFasterLink(String nodeName, Collection<String> otherNodes) {
        return otherNodes.stream().anyMatch(otherNode -> isMuchFaster(roundTripsMillis.get(otherNode), nodeName));
    }

    /** Returns whether {@code peerNode} has measured its link to {@code nodeName} as fast, and as much faster than this node's. */
    public boolean hasPeerFasterLink(String peerNode, String nodeName) {
        return isMuchFaster(
                peerRoundTripsMillis.getOrDefault(peerNode, Map.of()).get(nodeName), nodeName);
    }

    /** Returns the impaired peers that this node can blame, because it has a much faster link to another. */
    public Set<String> findOutlierPeers() {
        return impairedPeers.stream()
                .filter(nodeName -> hasFasterLink(nodeName, roundTripsMillis.keySet()))
                .collect(Collectors.toSet());
    }

    private boolean isMuchFaster(@Nullable Long roundTripMillis, String slowNode) {
        return roundTripMillis != null
                && roundTripMillis
                        <= Math.min(Timeouts.LAG_MILLIS, roundTripsMillis.getOrDefault(slowNode, 0L) / MIN_DELAY_RATIO);
    }

    /** Returns whether a shard thread is blocked, so that its primaries cannot resign. The timeouts are those of a replica. */
    public boolean isLoopStalled(long blockedMillis) {
        return blockedMillis > (overloaded || loaded ? Timeouts.MAX_STALL_MILLIS : Timeouts.STALL_MILLIS);
    }
}
