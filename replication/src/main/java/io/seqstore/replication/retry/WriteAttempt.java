package io.seqstore.replication.retry;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * What a coordinator sends along with a write request.
 *
 * @param term the only primary term in which this attempt may execute
 * @param number counts the attempts of one request from 0
 * @param firstUncertainTerm the term of the first earlier attempt that may have executed, or {@link #NO_TERM}
 * @param precedingOperation one that was acknowledged before the first attempt; {@link OperationId#NONE} from release 0.2.0
 */
public record WriteAttempt(long term, int number, long firstUncertainTerm, OperationId precedingOperation) {
    public static final long NO_TERM = 0;

    public static WriteAttempt readFrom(WireReader reader) {
        return reader.readRecord(WriteAttempt::readFields);
    }

    private static WriteAttempt readFields(WireReader reader) {
        return new WriteAttempt(
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.hasRemaining()
                        ? new OperationId(reader.readVarLong(), reader.readSignedVarLong())
                        : OperationId.NONE);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(term).writeVarInt(number).writeVarLong(firstUncertainTerm);
        writer.writeVarLong(precedingOperation.term()).writeSignedVarLong(precedingOperation.seqNo());
    }

    public boolean followsUncertainAttempt() {
        return firstUncertainTerm != NO_TERM;
    }
}
