package io.seqstore.node.indexing;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;

/** Extends a node's catch-up until the other nodes of its host, which share its cores, have finished theirs. */
final class CatchUpDetector {
    private final String localNodeName;
    private boolean catchingUp;

    CatchUpDetector(String localNodeName) {
        this.localNodeName = localNodeName;
    }

    /** Returns whether the catch-up continues. One thread calls it, whenever an argument changes. */
    boolean updateState(ClusterMetadata metadata, boolean localCopiesInSync) {
        catchingUp = !localCopiesInSync || (catchingUp && isColocatedNodeCatchingUp(metadata));
        return catchingUp;
    }

    private boolean isColocatedNodeCatchingUp(ClusterMetadata metadata) {
        NodeMetadata localNode = metadata.findNode(localNodeName);
        return metadata.getNodes().stream()
                .filter(node -> localNode != null
                        && node.descriptor()
                                .hostId()
                                .equals(localNode.descriptor().hostId()))
                .filter(node -> node.isLive() && !node.name().equals(localNodeName))
                .anyMatch(node -> metadata.getShardsOfNode(node.name()).stream()
                        .anyMatch(shard -> !ClusterMetadata.isCopyStarted(shard, node)));
    }
}
