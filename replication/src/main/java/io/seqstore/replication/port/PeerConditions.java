package io.seqstore.replication.port;

import java.util.Map;
import java.util.Set;

/**
 * What a node observes about its replication peers outside the protocol. It affects only which copies count as slow.
 *
 * @param overloaded this node or a peer is starved of CPU time, or has been delaying writes for its indexing backlog
 * @param roundTripsMillis the recent mean round trip to each node whose link is being measured, which includes {@code impairedPeers}
 * @param impairedPeers the nodes whose pings have been slow or failed for seconds
 */
public record PeerConditions(boolean overloaded, Map<String, Long> roundTripsMillis, Set<String> impairedPeers) {
    public static final PeerConditions NORMAL = new PeerConditions(false, Map.of(), Set.of());
}
