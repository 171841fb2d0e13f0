package io.seqstore.common.batch;

/** Whether the primary increments the version, or the client supplies one that must exceed (or equal) the current one. */
public enum VersionType {
    INTERNAL,
    EXTERNAL,
    EXTERNAL_GTE
}
