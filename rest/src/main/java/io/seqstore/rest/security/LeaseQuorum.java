package io.seqstore.rest.security;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.controller.state.RemovedNodes;
import io.seqstore.node.catalog.transaction.EntryType;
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
    static final EntryKey KEY = RemovedNodes.LEASE_QUORUM_KEY;
    static final EntryType<LeaseQuorum> ENTRIES = new EntryType<>(KEY.kind(), LeaseQuorum.class);

    static @Nullable LeaseQuorum findQuorum(ClusterMetadata metadata) {
        return ENTRIES.findValue(metadata, KEY.name());
    }

    /** Returns the stored quorum, or the first one to store. */
    static LeaseQuorum getQuorumOrInitial(ClusterMetadata metadata) {
        LeaseQuorum quorum = findQuorum(metadata);
        return quorum != null
                ? quorum
                : new LeaseQuorum(
                        listEligibleNodes(metadata),
                        List.of(),
                        metadata.getNodes().stream().map(NodeMetadata::name).toList());
    }

    /** Returns the data nodes, except one whose name a removed process may still use. */
    static List<String> listEligibleNodes(ClusterMetadata metadata) {
        List<String> removedNames = RemovedNodes.listNames(metadata);
        return metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole() && !removedNames.contains(node.name()))
                .map(NodeMetadata::name)
                .toList();
    }

    /** Returns a condition that the quorum has not been written since {@code metadata}. */
    static MetadataChange createCondition(ClusterMetadata metadata) {
        return new MetadataChange.RequireEntry(KEY.kind(), KEY.name(), ENTRIES.getVersion(metadata, KEY.name()));
    }

    /** Returns whether each of {@code unconfirmedNodes} learns of an announcement that it missed, or loses its lease. */
    boolean enforcesAnnouncement(Collection<String> unconfirmedNodes) {
        return isHalfConfirmed(members, unconfirmedNodes)
                && isHalfConfirmed(previousMembers, unconfirmedNodes)
                && Collections.disjoint(unleasedNodes, unconfirmedNodes);
    }

    /** Returns the successor, given that all nodes but {@code unconfirmedNodes} have confirmed this quorum. */
    LeaseQuorum computeSuccessor(List<String> dataNodes, Collection<String> unconfirmedNodes) {
        List<String> unleased =
                unleasedNodes.stream().filter(unconfirmedNodes::contains).toList();
        return canRetirePreviousMembers(unconfirmedNodes)
                ? new LeaseQuorum(dataNodes, members.equals(dataNodes) ? List.of() : members, unleased)
                : new LeaseQuorum(members, previousMembers, unleased);
    }

    boolean canRetirePreviousMembers(Collection<String> unconfirmedNodes) {
        return isHalfConfirmed(previousMembers, unconfirmedNodes);
    }

    /** A node that is known to have stopped counts as confirmed. {@code unconfirmedNodes} must include the {@link RemovedNodes}. */
    private static boolean isHalfConfirmed(List<String> nodes, Collection<String> unconfirmedNodes) {
        return 2 * nodes.stream().filter(unconfirmedNodes::contains).count() <= nodes.size();
    }
}
