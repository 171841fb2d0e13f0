package io.seqstore.rest.security;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.node.catalog.EntryType;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes with which a node that reaches no controller renews its {@link CredentialLease}. A cut-off node keeps the set that it
 * last saw, so a replaced set counts until half of it has stopped renewing for older metadata.
 *
 * @param members the data nodes at the last update
 * @param previousMembers the replaced set, or empty
 * @param unleasedNodes may still have metadata below feature level 2, with which they need no lease
 */
record LeaseQuorum(List<String> members, List<String> previousMembers, List<String> unleasedNodes) {
    static final EntryType<LeaseQuorum> ENTRIES = new EntryType<>("credential_lease_quorum", LeaseQuorum.class);
    static final EntryKey KEY = ENTRIES.getKey("cluster");

    static @Nullable LeaseQuorum findQuorum(ClusterMetadata metadata) {
        return ENTRIES.findValue(metadata, KEY.name());
    }

    /** Returns whether each of {@code unconfirmedNodes} learns of an announcement that it missed, or loses its lease. */
    boolean enforcesAnnouncement(Collection<String> unconfirmedNodes) {
        return isHalfConfirmed(members, unconfirmedNodes)
                && isHalfConfirmed(previousMembers, unconfirmedNodes)
                && Collections.disjoint(unleasedNodes, unconfirmedNodes);
    }

    /** Returns the successor, given that all registered nodes but {@code unconfirmedNodes} have confirmed this quorum. */
    LeaseQuorum computeSuccessor(List<String> dataNodes, Collection<String> unconfirmedNodes) {
        List<String> unleased =
                unleasedNodes.stream().filter(unconfirmedNodes::contains).toList();
        return isHalfConfirmed(previousMembers, unconfirmedNodes)
                ? new LeaseQuorum(dataNodes, members.equals(dataNodes) ? List.of() : members, unleased)
                : new LeaseQuorum(members, previousMembers, unleased);
    }

    /** A removed node counts as confirmed, because its removal declares it stopped. */
    private static boolean isHalfConfirmed(List<String> nodes, Collection<String> unconfirmedNodes) {
        return 2 * nodes.stream().filter(unconfirmedNodes::contains).count() <= nodes.size();
    }
}
