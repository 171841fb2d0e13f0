package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** The term and index of a log entry. Of two logs, the one with the greater last entry is more advanced. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The end of an empty log. The first entry has index 1. */
    public static final EntryId NONE = new EntryId(0, 0);

    /** A recovery from lost logs starts a new epoch of terms, so that none of those logs is more advanced than its own. */
    private static final long TERMS_PER_EPOCH = 1_000_000;

    /** Returns the first term of the epoch after this entry's. */
    long getNextEpochTerm() {
        return (term / TERMS_PER_EPOCH + 1) * TERMS_PER_EPOCH;
    }

    static EntryId readFrom(WireReader reader) {
        return new EntryId(reader.readVarLong(), reader.readVarLong());
    }

    WireWriter writeTo(WireWriter writer) {
        return writer.writeVarLong(term).writeVarLong(index);
    }

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
