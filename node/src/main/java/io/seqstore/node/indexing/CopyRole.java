package io.seqstore.node.indexing;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.indexing.SegmentExchange.Peer;
import io.seqstore.node.indexing.plan.Observation.Role;
import java.util.List;
import java.util.Set;

/**
 * What the metadata says of one local copy.
 *
 * @param replicas the copies that may build for this one: none unless it is the primary and no copy is missing
 */
record CopyRole(Role role, boolean fullyReplicated, List<Peer> replicas) {
    static final CopyRole OUT_OF_SYNC = new CopyRole(Role.OUT_OF_SYNC, false, List.of());

    /** An in-sync copy has the history that the metadata names. */
    static CopyRole find(ClusterMetadata metadata, ShardId shardId, String nodeName, boolean sharing) {
        ShardMetadata shard = metadata.findShard(shardId);
        IndexMetadata index = metadata.findIndex(shardId.indexId());
        NodeMetadata node = metadata.findNode(nodeName);
        if (shard == null || index == null || node == null || !shard.isInSync(nodeName, node.incarnation())) {
            return OUT_OF_SYNC;
        }
        boolean fullyReplicated =
                shard.inSyncCopies().size() >= index.settings().getCopyCount();
        boolean primary = nodeName.equals(shard.primaryNode());
        List<String> replicaNodes = shard.inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(name -> sharing
                        && primary
                        && !name.equals(nodeName)
                        && metadata.isCopyStarted(shard, name)
                        && sharesSegments(metadata, name))
                .toList();
        List<Peer> replicas = replicaNodes.stream()
                .filter(_ -> fullyReplicated)
                .map(name -> new Peer(name, shardId, shard.historyId()))
                .toList();
        String primaryNode = shard.primaryNode();
        boolean following = sharing && !primary && primaryNode != null && sharesSegments(metadata, primaryNode);
        return new CopyRole(
                new Role(true, following ? primaryNode : null, shard.historyId(), Set.copyOf(replicaNodes)),
                fullyReplicated,
                replicas);
    }

    /** Release 0.3.0 has another index format, and lacks the request. */
    private static boolean sharesSegments(ClusterMetadata metadata, String nodeName) {
        return FeatureLevels.isSupportedByNode(metadata, nodeName, Release.FEATURE_LEVEL_0_4_0);
    }
}
