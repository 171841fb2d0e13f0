package io.seqstore.replication.retry;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** The answer to one {@link WriteAttempt}. */
public sealed interface AttemptResult {
    /** The request is finished; single items may have failed. */
    record Completed(WriteResults results) implements AttemptResult {}

    /** This attempt did not execute and never will. Status 503 is retried; any other status is final. */
    record Rejected(StoreException cause) implements AttemptResult {}

    /** This attempt may have executed, or may still. Coordinators also report a transport failure this way. */
    record Uncertain(StoreException cause) implements AttemptResult {}

    static AttemptResult readFrom(WireReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new Completed(WriteResults.readFrom(reader));
            case 1 -> new Rejected(reader.readException());
            case 2 -> new Uncertain(reader.readException());
            default -> throw new CorruptDataException("attempt result has unknown tag=" + tag);
        };
    }

    default void writeTo(WireWriter writer) {
        switch (this) {
            case Completed completed -> completed.results().writeTo(writer.writeByte(0));
            case Rejected rejected -> writer.writeByte(1).writeException(rejected.cause());
            case Uncertain uncertain -> writer.writeByte(2).writeException(uncertain.cause());
        }
    }
}
