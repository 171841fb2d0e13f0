package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;

/**
 * All that a {@link Plan} depends on. The coordinator sends it to the data nodes.
 *
 * @param nowMillis the value of {@code NOW}
 * @param maxHitCount the result window of the indices
 * @param requiresAllFields whether a shard refuses the plan if it has a matching field that {@code fields} lacks
 * @param originYear the year from which spans of months count. It is 0 below feature level 4, and then not encoded.
 */
record PlanDefinition(
        String query,
        JsonNode parameters,
        String locale,
        long nowMillis,
        List<Field> fields,
        int maxHitCount,
        boolean requiresAllFields,
        int originYear) {
    /** Returns whether a node of release 0.4.0 may derive a plan from this. Its strategy and its rows must then be those of this release. */
    boolean allowsRelease4() {
        return originYear == 0;
    }

    /** Returns a string for the JSON body of a search. */
    String encode() {
        WireWriter writer = new WireWriter()
                .writeString(query)
                .writeString(parameters.toString())
                .writeString(locale)
                .writeLong(nowMillis)
                .writeCollection(fields, Field::writeTo)
                .writeVarInt(maxHitCount)
                .writeBoolean(requiresAllFields);
        if (originYear != 0) {
            writer.writeVarInt(originYear);
        }
        return Base64.getEncoder().encodeToString(writer.toByteArray());
    }

    static PlanDefinition decode(String text) {
        WireReader reader = new WireReader(Base64.getDecoder().decode(text));
        try {
            return new PlanDefinition(
                    reader.readString(),
                    Json.MAPPER.readTree(reader.readString()),
                    reader.readString(),
                    reader.readLong(),
                    reader.readList(Field::readFrom),
                    reader.readVarInt(),
                    reader.readBoolean(),
                    reader.hasRemaining() ? reader.readVarInt() : 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
