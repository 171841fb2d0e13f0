package io.seqstore.node.shard.health;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.health.NodeLoad;
import org.jspecify.annotations.Nullable;

/**
 * The conditions on a node that slow or refuse writes to the shards of its copies, or explain their lag.
 *
 * @param backlogPercent the indexing backlog as a percentage of its bound
 * @param floodStageReason the error text while the disk is at its flood-stage watermark
 * @param load the result of the last health sample
 * @param waitingThreadPercent the recent mean of the threads that wait for a processor, per 100 processors; 0 before release 0.5.0
 */
public record NodePressure(
        int backlogPercent, @Nullable String floodStageReason, NodeLoad load, int waitingThreadPercent) {
    public static final NodePressure NONE = new NodePressure(0, null, NodeLoad.NONE, 0);

    /** Writes are delayed above this backlog. */
    public static final int DELAY_THRESHOLD_PERCENT = 50;

    public static final int ELEVATED_WAITING_PERCENT = 100;

    private static final int CONGESTED_FLAG = 1;
    private static final int CPU_BOUND_FLAG = 2;
    private static final int PAUSED_FLAG = 4;

    public static NodePressure readFrom(WireReader reader) {
        return reader.readRecord(fields -> {
            int backlogPercent = fields.readVarInt();
            String floodStageReason = fields.readOptionalString();
            // Release 0.3.0 has one field for congestion and CPU starvation, and takes both for overload.
            int oldFlags = fields.readBoolean() ? CONGESTED_FLAG : 0;
            int flags = fields.hasRemaining() ? fields.readByte() : oldFlags;
            return new NodePressure(
                    backlogPercent,
                    floodStageReason,
                    new NodeLoad(
                            backlogPercent,
                            (flags & CONGESTED_FLAG) != 0,
                            (flags & CPU_BOUND_FLAG) != 0,
                            (flags & PAUSED_FLAG) != 0),
                    fields.hasRemaining() ? fields.readVarInt() : 0);
        });
    }

    public WireWriter writeTo(WireWriter writer) {
        return writer.writeRecord(fields -> fields.writeVarInt(backlogPercent)
                .writeOptionalString(floodStageReason)
                .writeBoolean(load.congested() || load.cpuBound())
                .writeByte(getFlags())
                .writeVarInt(waitingThreadPercent));
    }

    private int getFlags() {
        return (load.congested() ? CONGESTED_FLAG : 0)
                | (load.cpuBound() ? CPU_BOUND_FLAG : 0)
                | (load.paused() ? PAUSED_FLAG : 0);
    }

    boolean isElevated() {
        return isLoaded() || floodStageReason != null || load.paused();
    }

    boolean isLoaded() {
        return backlogPercent > DELAY_THRESHOLD_PERCENT
                || waitingThreadPercent >= ELEVATED_WAITING_PERCENT
                || load.cpuBound()
                || load.congested();
    }
}
