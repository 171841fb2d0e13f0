package io.seqstore.replication.port;

/** What flow control and the health policy exchange with the rest of the node. Called on the host's thread. */
public interface LoadPort {
    /** Returns the node's overdue background work, such as indexing, as a percentage of its limit. It must not block. */
    default int getBacklogPercent() {
        return 0;
    }

    /** Reports that a write waited {@code waitMillis} for credit. */
    default void onWriteDelayed(long waitMillis) {}

    /** Returns whether pings to {@code nodeName}, which queue behind no writes, have been slow for seconds. */
    default boolean isLinkImpaired(String nodeName) {
        return false;
    }

    /** Reports, repeatedly, that a copy on {@code nodeName} lags or does not answer. */
    default void onPeerLagging(String nodeName) {}
}
