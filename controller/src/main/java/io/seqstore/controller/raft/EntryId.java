package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** The term and index of a log entry. Of two logs, the one with the greater last entry is more advanced. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The end of an empty log. The first entry has index 1. */
    public static final EntryId NONE = new EntryId(0, 0);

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
