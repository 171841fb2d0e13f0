package io.seqstore.rest.http;

/** What a route requires of its caller. */
public enum Privilege {
    /** No credential: liveness and readiness probes. */
    ANONYMOUS,
    /** Any valid credential: the calls that every client makes when it connects. */
    AUTHENTICATED,
    /** Reads the mappings, settings and aliases of the indices that the handler authorizes. */
    VIEW_INDEX_METADATA,
    /** Reads documents of the indices that the handler authorizes. */
    READ,
    /** Reads the operations of the indices that the handler authorizes, with deleted and overwritten documents. */
    READ_HISTORY,
    /** Adds new documents to the indices that the handler authorizes. */
    CREATE_DOC,
    /** Also overwrites, updates and deletes their documents. */
    WRITE,
    /** Creates, changes or deletes the indices that the handler authorizes. */
    ADMIN,
    /** Reads cluster-wide state, such as statistics and templates. */
    CLUSTER_MONITOR,
    /** Changes cluster-wide state, such as templates, settings and users. */
    CLUSTER_ADMIN;

    /** Returns whether a role grants this privilege per index. */
    public boolean isIndexPrivilege() {
        return switch (this) {
            case VIEW_INDEX_METADATA, READ, READ_HISTORY, CREATE_DOC, WRITE, ADMIN -> true;
            case ANONYMOUS, AUTHENTICATED, CLUSTER_MONITOR, CLUSTER_ADMIN -> false;
        };
    }
}
