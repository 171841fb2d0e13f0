package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.KeywordHashes.BYTE_VALUE_COUNT;

import io.seqstore.common.FaultPoints;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes a keyword field as {@link KeywordHashes}, if its values are long and nearly all distinct, as trace ids and whole
 * messages are. Their terms would repeat the sources, and take the most time to sort and merge.
 */
public final class HashedKeywordWriter {
    /** In fewer values, those of any field may be distinct. */
    private static final int MIN_VALUE_COUNT = 8192;

    private static final int MIN_MEAN_LENGTH = 20;
    private static final double MIN_DISTINCT_RATIO = 0.75;

    /** A term query reads the source of each match, so no value may be in more than this fraction of the documents. */
    private static final int MAX_FREQUENCY_DIVISOR = 256;

    private static final int HASH_SHIFT = Long.SIZE - 1 - KeywordHashes.HASH_BITS;

    private final long[] entries;
    private final boolean[] byteSets = new boolean[2 * BYTE_VALUE_COUNT];
    private final boolean hasTextParent;
    private int valueCount;

    /** With a {@linkplain FieldEntry#hasTextParent text parent}, the hashes only decide whether the values are distinct. */
    public HashedKeywordWriter(int valueCount, boolean hasTextParent) {
        this.hasTextParent = hasTextParent;
        entries = new long[valueCount];
    }

    /** Returns whether a single-valued field is worth hashing, given an upper bound on the number of its terms. */
    public static boolean isPromising(long valueCount, long termCount, long termBytes) {
        return FaultPoints.allowsShortcuts()
                && valueCount >= MIN_VALUE_COUNT
                && termCount >= MIN_DISTINCT_RATIO * valueCount
                && termBytes >= MIN_MEAN_LENGTH * termCount;
    }

    /** Returns the hash of a term that the field has. */
    public int addTerm(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            byteSets[BYTE_VALUE_COUNT + Byte.toUnsignedInt(bytes[index])] = true;
        }
        if (length > 0) {
            byteSets[Byte.toUnsignedInt(bytes[offset])] = true;
        }
        return KeywordHashes.computeHash(bytes, offset, length);
    }

    /** The documents of one hash must ascend. */
    public void addHash(int hash, int document) {
        entries[valueCount++] = (long) hash << HASH_SHIFT | document;
    }

    void addByteSets(BitSet sets) {
        sets.stream().forEach(bit -> byteSets[bit] = true);
    }

    /** Returns null, and writes nothing, if the values repeat too often. */
    public @Nullable FieldValues tryWriteValues(SegmentWriter writer, int segmentDocumentCount, int meanLength)
            throws IOException {
        RadixSort.sortEntries(entries, 0, valueCount, new long[valueCount], HASH_SHIFT);
        // The values of merge inputs without a list have no entry, and count as distinct.
        int totalCount = entries.length;
        int hashCount = totalCount - valueCount + Math.min(1, valueCount);
        int hashStart = 0;
        for (int index = 1; index < valueCount; index++) {
            if (entries[index] >>> HASH_SHIFT != entries[hashStart] >>> HASH_SHIFT) {
                hashCount++;
                hashStart = index;
            } else if (index - hashStart >= totalCount / MAX_FREQUENCY_DIVISOR) {
                return null;
            }
        }
        if (hashCount < MIN_DISTINCT_RATIO * totalCount) {
            return null;
        }
        SortedListWriter list = new SortedListWriter(writer.output);
        for (int index = 0; index < valueCount && !hasTextParent; index++) {
            list.addValue((entries[index] >>> HASH_SHIFT) * segmentDocumentCount + (int) entries[index]);
        }
        FieldEntry.Hashes hashes =
                new FieldEntry.Hashes(list.finishList(), writer.output.getOffset(), segmentDocumentCount);
        long[] bits = new long[byteSets.length];
        Arrays.setAll(bits, bit -> byteSets[bit] ? 1 : 0);
        writer.output.writePacked(bits, 0, bits.length, 1);
        // A column of zeros takes no space, and lets every reader iterate the documents of the field.
        for (int index = 0; index < totalCount; index++) {
            writer.getColumnWriter().addValue(0);
        }
        return new FieldValues(
                new FieldEntry.Terms(0, hashCount, totalCount, totalCount, totalCount, (long) meanLength * hashCount),
                FieldEntry.GroupIndex.NONE,
                FieldEntry.Templates.NONE,
                hashes,
                null,
                hasTextParent);
    }
}
