package io.seqstore.replication.retry;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * What a coordinator sends along with a write request.
 *
 * @param term the only primary term in which this attempt may execute
 * @param number counts the attempts of one request from 0
 * @param firstUncertainTerm the term of the first earlier attempt that may have executed, or {@link #NO_TERM}
 */
public record WriteAttempt(long term, int number, long firstUncertainTerm) {
    public static final long NO_TERM = 0;

    public static WriteAttempt readFrom(WireReader reader) {
        return reader.readRecord(WriteAttempt::readFields);
    }

    private static WriteAttempt readFields(WireReader reader) {
        return new WriteAttempt(reader.readVarLong(), reader.readVarInt(), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(term).writeVarInt(number).writeVarLong(firstUncertainTerm);
    }

    public boolean followsUncertainAttempt() {
        return firstUncertainTerm != NO_TERM;
    }
}
