package io.seqstore.search.query.sort;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.TypedValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Merges and encodes sorted lists of hits. Most hits that a coordinator receives lose, so each is encoded as its difference
 * from the previous one, and decoded only while it can still be among the first.
 */
public final class HitList {
    private static final int SHARD_FLAG = 1;
    private static final int SCORE_FLAG = 2;
    /** All sort values are numbers of the same types as those of the previous hit. */
    private static final int DELTA_FLAG = 4;

    private static final Hit ORIGIN = new Hit(0, 0, Float.NaN, new TypedValue[0]);

    private HitList() {}

    /** Returns the first {@code limit} of both sorted inputs, and advances {@code addedHits} no further than that needs. */
    public static List<Hit> mergeHits(List<Hit> hits, Iterator<Hit> addedHits, HitOrder order, int limit) {
        Hit added = addedHits.hasNext() ? addedHits.next() : null;
        if (added == null || (hits.size() == limit && order.compare(added, hits.getLast()) > 0)) {
            return hits;
        }
        List<Hit> merged = new ArrayList<>();
        Set<@Nullable TypedValue> groups = new HashSet<>();
        int index = 0;
        while (merged.size() < limit && (added != null || index < hits.size())) {
            Hit next;
            if (added != null && (index == hits.size() || order.compare(added, hits.get(index)) < 0)) {
                next = added;
                added = addedHits.hasNext() ? addedHits.next() : null;
            } else {
                next = hits.get(index++);
            }
            if (!order.collapses() || groups.add(next.getGroup())) {
                merged.add(next);
            }
        }
        return merged;
    }

    public static void writeHits(List<Hit> hits, WireWriter writer) {
        WireWriter encoded = new WireWriter();
        Hit previous = ORIGIN;
        for (Hit hit : hits) {
            writeHit(hit, previous, encoded);
            previous = hit;
        }
        writer.writeVarInt(encoded.getLength()).writeRawBytes(encoded.getBuffer(), 0, encoded.getLength());
    }

    /** Moves {@code reader} past all hits, and returns an iterator that decodes them on demand. */
    public static Iterator<Hit> readHits(WireReader reader, HitOrder order) {
        int length = reader.readVarInt();
        WireReader encoded = new WireReader(reader.getBuffer(), reader.skipBytes(length), length);
        return new Iterator<>() {
            private Hit previous = ORIGIN;

            @Override
            public boolean hasNext() {
                return encoded.hasRemaining();
            }

            @Override
            public Hit next() {
                previous = readHit(encoded, previous, order.keys().size());
                return previous;
            }
        };
    }

    private static void writeHit(Hit hit, Hit previous, WireWriter writer) {
        boolean hasNewShard = hit.shardIndex() != previous.shardIndex();
        boolean hasNewScore = Float.floatToRawIntBits(hit.score()) != Float.floatToRawIntBits(previous.score());
        boolean usesDeltas = hasSameNumericTypes(hit, previous);
        writer.writeByte(
                (hasNewShard ? SHARD_FLAG : 0) | (hasNewScore ? SCORE_FLAG : 0) | (usesDeltas ? DELTA_FLAG : 0));
        if (hasNewShard) {
            writer.writeVarInt(hit.shardIndex());
        }
        writer.writeSignedVarLong((long) hit.document() - previous.document());
        if (hasNewScore) {
            writer.writeInt(Float.floatToRawIntBits(hit.score()));
        }
        for (int index = 0; index < hit.sortValues().length; index++) {
            if (usesDeltas) {
                writer.writeSignedVarLong(getValue(hit, index).number()
                        - getValue(previous, index).number());
            } else {
                TypedValue.writeOptional(hit.sortValues()[index], writer);
            }
        }
    }

    private static Hit readHit(WireReader reader, Hit previous, int keyCount) {
        int flags = reader.readByte();
        int shardIndex = (flags & SHARD_FLAG) != 0 ? reader.readVarInt() : previous.shardIndex();
        int document = Math.toIntExact(previous.document() + reader.readSignedVarLong());
        float score = (flags & SCORE_FLAG) != 0 ? Float.intBitsToFloat(reader.readInt()) : previous.score();
        @Nullable TypedValue[] values = new TypedValue[keyCount];
        for (int index = 0; index < keyCount; index++) {
            if ((flags & DELTA_FLAG) != 0) {
                TypedValue base = getValue(previous, index);
                values[index] = TypedValue.ofNumber(base.type(), base.number() + reader.readSignedVarLong());
            } else {
                values[index] = TypedValue.readOptional(reader);
            }
        }
        return new Hit(shardIndex, document, score, values);
    }

    private static boolean hasSameNumericTypes(Hit hit, Hit previous) {
        if (hit.sortValues().length != previous.sortValues().length) {
            return false;
        }
        for (int index = 0; index < hit.sortValues().length; index++) {
            TypedValue value = hit.sortValues()[index];
            TypedValue base = previous.sortValues()[index];
            if (value == null
                    || base == null
                    || value.type() != base.type()
                    || value.type().isBinary()) {
                return false;
            }
        }
        return true;
    }

    private static TypedValue getValue(Hit hit, int keyIndex) {
        return Objects.requireNonNull(hit.sortValues()[keyIndex]);
    }
}
