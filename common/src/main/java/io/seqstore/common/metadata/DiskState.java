package io.seqstore.common.metadata;

/** A node's disk usage relative to the allocation watermarks. */
public enum DiskState {
    NORMAL,
    /** The node receives a copy only if no other node can. */
    ABOVE_LOW_WATERMARK,
    /** Copies are moved off the node. */
    ABOVE_HIGH_WATERMARK,
    /** As above the high watermark, and the node's copies leave their in-sync sets where the minimum remains. */
    AT_FLOOD_STAGE,
    /** The disk returns I/O errors or completes no write, so its copies cannot catch up. Needs feature level 2. */
    FAILED;

    public boolean exceedsHighWatermark() {
        return this == ABOVE_HIGH_WATERMARK || this == AT_FLOOD_STAGE;
    }
}
