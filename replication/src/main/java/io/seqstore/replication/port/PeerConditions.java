package io.seqstore.replication.port;

import java.util.Set;

/**
 * What a node observes about its replication peers outside the protocol. It affects only which copies count as slow.
 *
 * @param overloaded this node or a peer is starved of CPU time, or has been delaying writes for its indexing backlog
 * @param slowPeers the nodes for which one of the latest two pings was slow or failed
 * @param impairedPeers the subset of {@code slowPeers} whose pings have been slow or failed for seconds
 */
public record PeerConditions(boolean overloaded, Set<String> slowPeers, Set<String> impairedPeers) {
    public static final PeerConditions NORMAL = new PeerConditions(false, Set.of(), Set.of());
}
