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
    /** Sends writes to the indices that the handler authorizes. Each item also needs the privilege of its action. */
    WRITE,
    /** Adds new documents, and creates their index or data stream. */
    CREATE_DOC,
    OVERWRITE_DOC,
    UPDATE_DOC,
    DELETE_DOC,
    REFRESH,
    /** Flushes and merges the indices that the handler authorizes. */
    MAINTENANCE,
    CREATE_INDEX,
    CREATE_DATA_STREAM,
    /** Deletes indices and data streams. */
    DELETE_INDEX,
    /** Takes the lifecycle policy from an index. */
    MANAGE_ILM,
    /** Creates, changes or deletes the indices that the handler authorizes. */
    ADMIN,
    /** Reads the statistics of the indices that the handler authorizes. A role grants it per index or on all. */
    MONITOR,
    /** Reads cluster-wide state, such as statistics and templates. */
    CLUSTER_MONITOR,
    CLUSTER_READ_PIPELINE,
    CLUSTER_MANAGE_PIPELINE,
    CLUSTER_MANAGE_ILM,
    CLUSTER_MANAGE_INDEX_TEMPLATES,
    CLUSTER_MANAGE_OWN_API_KEY,
    /** Manages all users, roles and API keys, and can therefore get any other privilege. */
    CLUSTER_MANAGE_SECURITY,
    /** Changes cluster-wide state, such as allocation and snapshots. */
    CLUSTER_ADMIN;

    public boolean isClusterPrivilege() {
        return name().startsWith("CLUSTER_");
    }

    /** Returns whether a role grants this privilege only per index. */
    public boolean isIndexPrivilege() {
        return !isClusterPrivilege() && this != ANONYMOUS && this != AUTHENTICATED && this != MONITOR;
    }
}
