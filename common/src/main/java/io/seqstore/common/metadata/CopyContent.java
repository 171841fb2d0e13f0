package io.seqstore.common.metadata;

import io.seqstore.common.RangeSet;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * Which operations a copy holds durably.
 *
 * @param reconciledTerm the last term in which the copy held everything that the primary kept and nothing that it voided,
 *     or 0
 * @param heldSlots the operations above {@code globalCheckpoint}; never modified
 */
public record CopyContent(long reconciledTerm, long maxSeqNo, long globalCheckpoint, RangeSet heldSlots) {
    public static final CopyContent EMPTY = new CopyContent(0, -1, -1, new RangeSet());

    /**
     * Returns whether this copy holds every operation of {@code other} that no later term voided, and would void at least as
     * far at a promotion. A stable slot of {@code other} counts as an operation.
     */
    public boolean covers(CopyContent other) {
        if (reconciledTerm != other.reconciledTerm) {
            return reconciledTerm > other.reconciledTerm;
        }
        RangeSet missingSlots = other.getFilledSlots();
        getFilledSlots().forEachRange(missingSlots::removeRange);
        return missingSlots.isEmpty() && maxSeqNo >= other.maxSeqNo;
    }

    /** Returns a new set of the stable and the held slots. */
    public RangeSet getFilledSlots() {
        RangeSet slots = RangeSet.copyOf(heldSlots);
        slots.addRange(0, globalCheckpoint);
        return slots;
    }

    public static CopyContent readFrom(WireReader reader) {
        return reader.readRecord(fields -> new CopyContent(
                fields.readVarLong(),
                fields.readSignedVarLong(),
                fields.readSignedVarLong(),
                RangeSet.readFrom(fields)));
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(fields -> heldSlots.writeTo(
                fields.writeVarLong(reconciledTerm).writeSignedVarLong(maxSeqNo).writeSignedVarLong(globalCheckpoint)));
    }
}
