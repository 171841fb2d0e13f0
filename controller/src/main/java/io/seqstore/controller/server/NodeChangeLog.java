package io.seqstore.controller.server;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the node state changes that the leader commits. */
public final class NodeChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(NodeChangeLog.class);

    private NodeChangeLog() {}

    public static void logChanges(ClusterMetadata previous, MetadataDelta delta) {
        for (NodeMetadata node : delta.changedNodes()) {
            NodeMetadata before = previous.findNode(node.name());
            if (before != null && before.oldestTrustedIncarnation() != node.oldestTrustedIncarnation()) {
                LOG.warn(
                        "node [{}] returned with an empty or old disk: its copies cannot be promoted until they have caught up",
                        node.name());
            }
            LOG.info(
                    "node [{}] is {}: incarnation={} draining={} disk={} metadataVersion={}",
                    node.name(),
                    node.state(),
                    node.incarnation(),
                    node.draining(),
                    node.diskState(),
                    delta.version());
        }
        delta.deletedNodes().forEach(nodeName -> LOG.info("node [{}] was removed from the cluster", nodeName));
    }
}
