package io.seqstore.search.query.sort;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.value.TypedValue;
import org.jspecify.annotations.Nullable;

/**
 * A matching document.
 *
 * @param shardIndex the index of its shard in the search's list of shards
 * @param document its Lucene document number in the shard's view
 * @param score NaN if scores are not computed
 * @param sortValues one per sort key; null where the document has no value
 */
public record Hit(
        int shardIndex, int document, float score, @Nullable TypedValue[] sortValues) {
    public static Hit readFrom(WireReader reader) {
        return reader.readRecord(Hit::readFields);
    }

    private static Hit readFields(WireReader reader) {
        @Nullable TypedValue[] values = new TypedValue[reader.readVarInt()];
        for (int index = 0; index < values.length; index++) {
            values[index] = TypedValue.readOptional(reader);
        }
        return new Hit(reader.readVarInt(), reader.readVarInt(), Float.intBitsToFloat(reader.readInt()), values);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarInt(sortValues.length);
        for (TypedValue value : sortValues) {
            TypedValue.writeOptional(value, writer);
        }
        writer.writeVarInt(shardIndex).writeVarInt(document).writeInt(Float.floatToRawIntBits(score));
    }

    /** Returns the value by which a search {@link HitOrder#collapses collapses} its hits. */
    public @Nullable TypedValue getGroup() {
        return sortValues[sortValues.length - 1];
    }

    public long estimateHeapBytes() {
        long byteCount = 64;
        for (TypedValue value : sortValues) {
            byteCount += value == null ? 0 : 64 + value.bytes().length;
        }
        return byteCount;
    }
}
