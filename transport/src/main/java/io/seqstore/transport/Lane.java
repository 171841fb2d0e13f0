package io.seqstore.transport;

/** A class of traffic. Each lane has its own connection to a peer, so one lane never queues behind another. */
public enum Lane {
    /** Heartbeats and metadata, on a dedicated thread. */
    CONTROL,
    /** Live writes and gets. */
    DATA,
    /** Catch-up and file copy. */
    RECOVERY,
    /** Searches and administrative requests. */
    SEARCH
}
