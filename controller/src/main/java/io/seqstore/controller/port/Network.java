package io.seqstore.controller.port;

import io.seqstore.common.NodeAddress;
import java.util.function.Consumer;

/** A {@link Messenger} with the control of its connections. Thread-safe. */
public interface Network extends Messenger {
    NodeAddress getLocalAddress();

    /** Reports each peer whose connection to this node has closed. */
    void addDisconnectListener(Consumer<NodeAddress> listener);

    /** Tests the open connections to {@code peer}, so that a dead one closes before a request needs it. */
    void probeConnections(NodeAddress peer);

    /** Refuses new connections with the nodes that cannot run at {@code level}. */
    void setFeatureLevel(int level);

    /** Refuses new connections with the nodes of other clusters. */
    void setClusterUuid(String clusterUuid);
}
