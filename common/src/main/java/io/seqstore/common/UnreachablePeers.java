package io.seqstore.common;

import java.util.Set;

/**
 * The live nodes that one node reaches neither directly nor through a relay.
 *
 * @param cutOff there is such a node, and no other data node answers either, so the fault is probably local
 */
public record UnreachablePeers(Set<String> nodeNames, boolean cutOff) {
    public static final UnreachablePeers NONE = new UnreachablePeers(Set.of(), false);

    /** Returns the nodes to report to the controllers as unreachable. */
    public Set<String> getReportedNames() {
        return cutOff ? Set.of() : nodeNames;
    }
}
