package io.seqstore.migration.v1;

/** A node's disk usage relative to the allocation watermarks. */
public enum DiskState {
    NORMAL,
    /** The node receives a copy only if no other node can. */
    ABOVE_LOW_WATERMARK,
    /** Copies are moved off the node. */
    ABOVE_HIGH_WATERMARK
}
