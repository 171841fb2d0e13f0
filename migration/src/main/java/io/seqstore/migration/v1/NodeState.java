package io.seqstore.migration.v1;

/** A node's liveness, as committed by the controller. */
public enum NodeState {
    LIVE,
    /** The process is shutting down: it hands off its primaries and leaves its in-sync sets. */
    STOPPING,
    ABSENT
}
