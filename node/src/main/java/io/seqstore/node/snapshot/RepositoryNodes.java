package io.seqstore.node.snapshot;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;

/** Selects the node that resumes restores, runs snapshot policies and archives indices. */
public final class RepositoryNodes {
    private RepositoryNodes() {}

    /** Returns whether {@code nodeName} does the periodic work on repositories. Only data nodes are known to have the mounts. */
    public static boolean isLowestDataNode(ClusterMetadata metadata, String nodeName) {
        return metadata.getNodes().stream()
                .filter(other ->
                        other.isLive() && other.descriptor().hasDataRole() && isSupportedByRelease(metadata, other))
                .limit(1)
                .anyMatch(lowest -> lowest.name().equals(nodeName));
    }

    public static boolean isSupportedByRelease(ClusterMetadata metadata, NodeMetadata node) {
        return FeatureLevels.isSupportedByNode(metadata, node.name(), Release.FEATURE_LEVEL_0_4_0);
    }
}
