package io.seqstore.controller.state;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The outcome of one command. {@code value} is 0 unless the command defines it. A failed command changes nothing. */
public record CommandResult(long value, @Nullable StoreException failure) {
    public static CommandResult readFrom(WireReader reader) {
        return reader.readRecord(CommandResult::readFields);
    }

    private static CommandResult readFields(WireReader reader) {
        return new CommandResult(reader.readVarLong(), reader.readBoolean() ? reader.readException() : null);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(value).writeBoolean(failure != null);
        if (failure != null) {
            writer.writeException(failure);
        }
    }
}
