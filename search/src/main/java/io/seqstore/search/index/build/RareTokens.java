package io.seqstore.search.index.build;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TokenHashWriter;
import io.seqstore.search.index.format.TokenHashes;
import io.seqstore.search.index.format.TokenShapes;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The tokens of a collected text field that are written as hashes. They are neither sorted nor inverted. */
final class RareTokens {
    private static final int NO_HASH = -1;

    /** Terms that share a counter only stay in the dictionary. */
    private static final int COUNTERS_PER_TERM = 4;

    private final CollectedField.Text field;
    private final BuildBuffers buffers;
    private final TokenHashWriter writer;

    /** By term id. */
    private final int[] hashes;

    private long occurrenceCount;

    private RareTokens(CollectedField.Text field, BuildBuffers buffers, int segmentDocumentCount) {
        this.field = field;
        this.buffers = buffers;
        writer = new TokenHashWriter(segmentDocumentCount);
        hashes = buffers.ints.acquireArray(field.terms().idCount());
    }

    /** Returns null if too few tokens would be hashed. {@code counts} has the occurrences of each term id. */
    static @Nullable RareTokens selectTokens(
            CollectedField.Text field, int[] counts, BuildBuffers buffers, int segmentDocumentCount) {
        if (!TokenHashWriter.isWorthwhile(
                (long) field.terms().idCount() * TokenHashWriter.MAX_OCCURRENCE_COUNT, segmentDocumentCount)) {
            return null;
        }
        RareTokens tokens = new RareTokens(field, buffers, segmentDocumentCount);
        tokens.hashTerms();
        tokens.selectRareTerms(counts);
        if (TokenHashWriter.isWorthwhile(tokens.occurrenceCount, segmentDocumentCount)) {
            return tokens;
        }
        buffers.ints.releaseArray(tokens.hashes);
        return null;
    }

    boolean isHashed(int id) {
        return hashes[id] != NO_HASH;
    }

    /** Call it once. It releases the arrays of this object. */
    FieldEntry.HashedTokens writeHashes(SegmentWriter segmentWriter) throws IOException {
        int[] tokens = field.texts().tokens();
        int[] starts = field.texts().starts();
        // Every token is stored, and only the hashed ones are counted, since a branch would be unpredictable.
        long[] entries = buffers.longs.acquireArray(Math.toIntExact(occurrenceCount + 1));
        int count = 0;
        for (int value = 0; value < field.documents().valueCount(); value++) {
            int text = field.textIndices()[value];
            int document = field.documents().getDocument(value);
            for (int index = starts[text]; index < starts[text + 1]; index++) {
                entries[count] = (long) document << Integer.SIZE | Integer.toUnsignedLong(tokens[index]);
                count += tokens[index] < 0 ? 0 : ~hashes[tokens[index]] >>> 31;
            }
        }
        int[] offsets = field.terms().offsets();
        for (int index = 0; index < count; index++) {
            int id = (int) entries[index];
            int document = (int) (entries[index] >>> Integer.SIZE);
            entries[index] = writer.addOccurrence(
                    field.terms().bytes(), offsets[id], offsets[id + 1] - offsets[id], hashes[id], document);
        }
        long[] scratch = buffers.longs.acquireArray(count);
        FieldEntry.HashedTokens written = writer.writeHashes(segmentWriter, entries, count, scratch);
        buffers.longs.releaseArray(scratch);
        buffers.longs.releaseArray(entries);
        buffers.ints.releaseArray(hashes);
        return written;
    }

    private void hashTerms() {
        byte[] bytes = field.terms().bytes();
        int[] offsets = field.terms().offsets();
        for (int id = 0; id < field.terms().idCount(); id++) {
            int length = offsets[id + 1] - offsets[id];
            hashes[id] = TokenShapes.hasDigit(bytes, offsets[id], length)
                    ? TokenHashes.computeHash(bytes, offsets[id], length)
                    : NO_HASH;
        }
    }

    /** A term can have several ids, so their counts are summed by hash. */
    private void selectRareTerms(int[] counts) {
        int idCount = field.terms().idCount();
        int mask = (int) Math.min(1 << 24, Long.highestOneBit(2L * COUNTERS_PER_TERM * idCount)) - 1;
        byte[] counters = buffers.bytes.acquireArray(mask + 1);
        Arrays.fill(counters, 0, mask + 1, (byte) 0);
        for (int id = 0; id < idCount; id++) {
            int slot = hashes[id] & mask;
            counters[slot] = (byte) Math.min(Byte.MAX_VALUE, (long) counters[slot] + counts[id]);
        }
        for (int id = 0; id < idCount; id++) {
            hashes[id] |= (TokenHashWriter.MAX_OCCURRENCE_COUNT - counters[hashes[id] & mask]) >> 31;
        }
        buffers.bytes.releaseArray(counters);
        byte[] bytes = field.terms().bytes();
        int[] offsets = field.terms().offsets();
        for (int id = 0; id < idCount; id++) {
            if (isHashed(id) && writer.admitToken(bytes, offsets[id], offsets[id + 1] - offsets[id])) {
                occurrenceCount += counts[id];
            } else {
                hashes[id] = NO_HASH;
            }
        }
    }
}
