package io.seqstore.node.shard;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The conditions on a node that slow or refuse writes to the shards of its copies, or explain their lag.
 *
 * @param backlogPercent the indexing backlog as a percentage of its bound
 * @param floodStageReason the error text while the disk is at its flood-stage watermark
 * @param cpuStarved a shard thread spends most of its time waiting for a processor, or the links to several peers are congested
 */
public record NodePressure(int backlogPercent, @Nullable String floodStageReason, boolean cpuStarved) {
    public static final NodePressure NONE = new NodePressure(0, null, false);

    /** Writes are delayed above this backlog. */
    public static final int DELAY_THRESHOLD_PERCENT = 50;

    static NodePressure readFrom(WireReader reader) {
        return reader.readRecord(
                fields -> new NodePressure(fields.readVarInt(), fields.readOptionalString(), fields.readBoolean()));
    }

    WireWriter writeTo(WireWriter writer) {
        return writer.writeRecord(fields -> fields.writeVarInt(backlogPercent)
                .writeOptionalString(floodStageReason)
                .writeBoolean(cpuStarved));
    }

    boolean isElevated() {
        return backlogPercent > DELAY_THRESHOLD_PERCENT || floodStageReason != null || cpuStarved;
    }

    NodePressure combineWith(NodePressure other) {
        return new NodePressure(
                Math.max(backlogPercent, other.backlogPercent),
                floodStageReason != null ? floodStageReason : other.floodStageReason,
                cpuStarved || other.cpuStarved);
    }
}
