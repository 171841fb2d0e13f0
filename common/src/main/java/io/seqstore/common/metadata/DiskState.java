package io.seqstore.common.metadata;

/** A node's disk usage relative to the allocation watermarks. */
public enum DiskState {
    NORMAL,
    /** The node receives no relocated or rebuilt copy. */
    ABOVE_LOW_WATERMARK,
    /** Copies are moved off the node. */
    ABOVE_HIGH_WATERMARK
}
