package io.seqstore.common.metadata;

import io.seqstore.common.RangeSet;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * What a primary records at the controllers because its successor could not learn it from its own files. It is {@link #NONE} below feature level 2.
 *
 * @param voidedSlots slots of history {@code historyId} that hold no operation; never modified. The forced promotion of a stale copy keeps none of them.
 * @param frozenCheckpoint a global checkpoint that covers every acknowledged write, or {@link #UNKNOWN_CHECKPOINT}. It is known only while the shard has eligible copies.
 */
public record HistorySummary(long historyId, RangeSet voidedSlots, long frozenCheckpoint) {
    public static final long UNKNOWN_CHECKPOINT = -2;
    public static final HistorySummary NONE = new HistorySummary(0, new RangeSet(), UNKNOWN_CHECKPOINT);

    public boolean hasFrozenCheckpoint() {
        return frozenCheckpoint != UNKNOWN_CHECKPOINT;
    }

    HistorySummary withoutFrozenCheckpoint() {
        return hasFrozenCheckpoint() ? new HistorySummary(historyId, voidedSlots, UNKNOWN_CHECKPOINT) : this;
    }

    /** The fields are part of the enclosing record. */
    static HistorySummary readFrom(WireReader reader) {
        return new HistorySummary(reader.readVarLong(), RangeSet.readFrom(reader), reader.readSignedVarLong());
    }

    void writeTo(WireWriter writer) {
        voidedSlots.writeTo(writer.writeVarLong(historyId));
        writer.writeSignedVarLong(frozenCheckpoint);
    }
}
