package io.seqstore.search.mapping;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A variant that a value needs and its index lacks, with the assumptions under which it was derived.
 *
 * @param type the first variant of the path, which is {@code field} for a new path
 * @param container the innermost dynamic container above the path
 * @param timestampMillis when the value was written. Of conflicting proposals, the earliest is accepted.
 */
public record FieldProposal(
        FieldMapping field, FieldMapping type, @Nullable FieldMapping container, long timestampMillis) {
    public static FieldProposal readFrom(WireReader input) {
        return input.readRecord(reader -> {
            FieldMapping field = FieldMapping.readFrom(reader);
            return new FieldProposal(
                    field,
                    reader.readBoolean() ? field : FieldMapping.readFrom(reader),
                    reader.readBoolean() ? FieldMapping.readFrom(reader) : null,
                    reader.readLong());
        });
    }

    public void writeTo(WireWriter output) {
        output.writeRecord(writer -> {
            field.writeTo(writer);
            writer.writeBoolean(isNewPath());
            if (!isNewPath()) {
                type.writeTo(writer);
            }
            writer.writeBoolean(container != null);
            if (container != null) {
                container.writeTo(writer);
            }
            writer.writeLong(timestampMillis);
        });
    }

    public boolean isNewPath() {
        return field.equals(type);
    }
}
