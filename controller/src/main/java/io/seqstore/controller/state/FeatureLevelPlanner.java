package io.seqstore.controller.state;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import java.util.List;

/** Orders registrations and changes of the feature level, so that every registered node supports the cluster's level. */
final class FeatureLevelPlanner {
    private FeatureLevelPlanner() {}

    /**
     * Throws unless the node can run at the cluster's level. The first node of a cluster sets that to its highest. A leader
     * whose release needs a higher level was elected after a stop of the older nodes, which it refuses. It raises the level to
     * its minimum, although their registrations remain.
     */
    static void admitNode(MetadataEditor editor, NodeDescriptor node) {
        if (editor.getMetadata().getNodes().isEmpty()) {
            raiseLevel(editor, node.release().maxFeatureLevel());
        } else if (node.release().equals(Release.CURRENT)) {
            raiseLevel(editor, Release.CURRENT.minFeatureLevel());
        }
        FeatureLevels.requireSupport(editor.getMetadata(), node.name(), node.release());
    }

    static void finalizeLevel(MetadataEditor editor, int level) {
        FeatureLevels.requireFinalizable(editor.getMetadata(), level);
        raiseLevel(editor, level);
    }

    private static void raiseLevel(MetadataEditor editor, int level) {
        ClusterMetadata metadata = editor.getMetadata();
        if (level > FeatureLevels.getClusterLevel(metadata)) {
            editor.applyEdit(new MetadataDelta(
                    metadata.getVersion(),
                    editor.getNextVersion(),
                    metadata.getClusterUuid(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(FeatureLevels.createEntry(level, editor.getNextVersion())),
                    List.of()));
        }
    }
}
