package io.seqstore.search.index.tail;

import java.lang.ref.WeakReference;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** What searches have derived from one text or keyword field, shared by all versions of a tail. Thread-safe. */
final class SearchedField {
    /** By value: its norm, and the tokens and the values with a token up to it. Later values follow in the arrays. */
    @SuppressWarnings("ArrayRecordComponent")
    record Lengths(long[] norms, int[] tokenTotals, int[] nonEmptyTotals) {}

    /** Only {@link PostingsMemory} and running searches keep them. */
    private WeakReference<@Nullable FieldPostings> postings = new WeakReference<>(null);

    private Lengths lengths = new Lengths(new long[0], new int[0], new int[0]);
    private int measuredValueCount;
    private int measuredMaxNormLength;

    /** The caller keeps the result while it reads terms, since a search that lost it would invert the field again. */
    FieldPostings acquirePostings() {
        FieldPostings current;
        synchronized (this) {
            current = postings.get();
            if (current == null) {
                current = new FieldPostings();
                postings = new WeakReference<>(current);
            }
        }
        PostingsMemory.retainPostings(current);
        return current;
    }

    synchronized void releasePostings() {
        FieldPostings current = postings.get();
        if (current != null) {
            PostingsMemory.releasePostings(current);
        }
    }

    /** {@code maxNormLength} differs between versions if a later mapping turned norms off. */
    synchronized Lengths measureLengths(FieldTokens version, int maxNormLength) {
        if (maxNormLength != measuredMaxNormLength) {
            lengths = new Lengths(new long[0], new int[0], new int[0]);
            measuredValueCount = 0;
            measuredMaxNormLength = maxNormLength;
        }
        int valueCount = version.getValueCount();
        lengths = new Lengths(
                ArrayUtil.grow(lengths.norms, valueCount),
                ArrayUtil.grow(lengths.tokenTotals, valueCount),
                ArrayUtil.grow(lengths.nonEmptyTotals, valueCount));
        int[] tokens = version.tokens();
        for (int value = measuredValueCount; value < valueCount; value++) {
            int length = 0;
            int text = version.getTextIndex(value);
            int end = version.getTextStart(text + 1);
            for (int index = version.getTextStart(text); index < end; index++) {
                length += ~tokens[index] >>> (Integer.SIZE - 1);
            }
            lengths.norms[value] = Byte.toUnsignedLong(SmallFloat.intToByte4(Math.min(length, maxNormLength)));
            lengths.tokenTotals[value] = length + (value == 0 ? 0 : lengths.tokenTotals[value - 1]);
            lengths.nonEmptyTotals[value] =
                    Integer.signum(length) + (value == 0 ? 0 : lengths.nonEmptyTotals[value - 1]);
        }
        measuredValueCount = Math.max(measuredValueCount, valueCount);
        return lengths;
    }
}
