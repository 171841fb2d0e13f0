package io.seqstore.rest.http;

/** What a route requires of its caller. */
public enum Privilege {
    /** No credential: liveness and readiness probes. */
    ANONYMOUS,
    /** Any valid credential: the calls that every client makes when it connects. */
    AUTHENTICATED,
    /** Reads documents or metadata of the indices that the handler authorizes. */
    READ,
    /** Writes documents to the indices that the handler authorizes. */
    WRITE,
    /** Creates, changes or deletes the indices that the handler authorizes. */
    ADMIN,
    /** Reads cluster-wide state, such as statistics and templates. */
    CLUSTER_MONITOR,
    /** Changes cluster-wide state, such as templates, settings and users. */
    CLUSTER_ADMIN
}
