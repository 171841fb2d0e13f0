package io.seqstore.search.index.build;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TokenHashWriter;
import io.seqstore.search.index.format.TokenHashes;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The tokens of a collected text field that are written as hashes. They are neither sorted nor inverted. */
final class RareTokens {
    /** Terms that share a counter only stay in the dictionary. */
    private static final int COUNTERS_PER_TERM = 4;

    private static final int SLOT_BITS = 24;

    /** The pool rounds the counters of this many terms up to one for each value of {@link #SLOT_BITS}. */
    private static final int MAX_COUNTED_TERM_COUNT = 3 << (SLOT_BITS - 4);

    private final CollectedField.Text field;
    private final BuildBuffers buffers;
    private final TokenHashWriter writer;

    /** By term id: first its hash, and then the result of {@link TokenHashWriter#admitToken}. */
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
        int maxCount = TokenHashWriter.getMaxOccurrenceCount(segmentDocumentCount);
        if (!TokenHashWriter.isWorthwhile((long) field.terms().idCount() * maxCount, segmentDocumentCount)) {
            return null;
        }
        RareTokens tokens = new RareTokens(field, buffers, segmentDocumentCount);
        tokens.hashTerms();
        tokens.excludeFrequentTerms(counts, maxCount);
        tokens.admitTerms(counts);
        if (TokenHashWriter.isWorthwhile(tokens.occurrenceCount, segmentDocumentCount)) {
            return tokens;
        }
        buffers.ints.releaseArray(tokens.hashes);
        return null;
    }

    /** Returns -1 if the term is hashed, and otherwise 0. */
    int getHashedMask(int id) {
        return ~hashes[id] >> 31;
    }

    int getOccurrenceCount() {
        return Math.toIntExact(occurrenceCount);
    }

    /**
     * Call it once. It releases the arrays of this object.
     *
     * @param entries the document and term id of each occurrence, in document order; it is overwritten
     */
    FieldEntry.HashedTokens writeHashes(SegmentWriter segmentWriter, long[] entries) throws IOException {
        int count = getOccurrenceCount();
        byte[] bytes = field.terms().bytes();
        int[] offsets = field.terms().offsets();
        for (int index = 0; index < count; index++) {
            int id = (int) entries[index];
            int document = (int) (entries[index] >>> Integer.SIZE);
            entries[index] =
                    writer.addOccurrence(bytes, offsets[id], offsets[id + 1] - offsets[id], hashes[id], document);
        }
        long[] scratch = buffers.longs.acquireArray(count);
        FieldEntry.HashedTokens written =
                writer.writeHashes(segmentWriter, entries, count, scratch, /* isInDocumentOrder= */ true);
        buffers.longs.releaseArray(scratch);
        buffers.ints.releaseArray(hashes);
        return written;
    }

    private void hashTerms() {
        byte[] bytes = field.terms().bytes();
        int[] offsets = field.terms().offsets();
        for (int id = 0; id < field.terms().idCount(); id++) {
            hashes[id] = TokenHashes.computeHash(bytes, offsets[id], offsets[id + 1] - offsets[id]);
        }
    }

    /** A term can have several ids, so their counts are summed by hash. */
    private void excludeFrequentTerms(int[] counts, int maxCount) {
        int idCount = field.terms().idCount();
        byte[] counters = buffers.bytes.acquireArray(COUNTERS_PER_TERM * Math.min(idCount, MAX_COUNTED_TERM_COUNT));
        Arrays.fill(counters, (byte) 0);
        for (int id = 0; id < idCount; id++) {
            int slot = getSlot(hashes[id], counters);
            counters[slot] = (byte) Math.min(Byte.MAX_VALUE, (long) counters[slot] + counts[id]);
        }
        for (int id = 0; id < idCount; id++) {
            hashes[id] |= (maxCount - counters[getSlot(hashes[id], counters)]) >> 31;
        }
        buffers.bytes.releaseArray(counters);
    }

    private static int getSlot(int hash, byte[] counters) {
        return (int) (((hash & ((1L << SLOT_BITS) - 1)) * counters.length) >>> SLOT_BITS);
    }

    private void admitTerms(int[] counts) {
        byte[] bytes = field.terms().bytes();
        int[] offsets = field.terms().offsets();
        for (int id = 0; id < field.terms().idCount(); id++) {
            if (hashes[id] != TokenHashWriter.NOT_ADMITTED) {
                hashes[id] = writer.admitToken(bytes, offsets[id], offsets[id + 1] - offsets[id], hashes[id]);
                occurrenceCount += counts[id] & getHashedMask(id);
            }
        }
    }
}
