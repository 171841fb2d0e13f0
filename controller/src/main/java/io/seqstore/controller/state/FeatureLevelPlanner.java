package io.seqstore.controller.state;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeDescriptor;

/** Orders registrations and changes of the feature level, so that every registered node supports the cluster's level. */
final class FeatureLevelPlanner {
    private FeatureLevelPlanner() {}

    /** Throws unless the node can run at the cluster's level. The first node of a cluster sets that to its highest. */
    static void admitNode(MetadataEditor editor, NodeDescriptor node) {
        if (editor.getMetadata().getNodes().isEmpty()) {
            finalizeLevel(editor, node.release().maxFeatureLevel());
        }
        FeatureLevels.requireSupport(editor.getMetadata(), node.name(), node.release());
    }

    static void finalizeLevel(MetadataEditor editor, int level) {
        ClusterMetadata metadata = editor.getMetadata();
        FeatureLevels.requireFinalizable(metadata, level);
        if (level > FeatureLevels.getClusterLevel(metadata)) {
            editor.putEntry(FeatureLevels.createEntry(level, editor.getNextVersion()));
        }
    }
}
