package io.seqstore.search.index.build;

import org.jspecify.annotations.Nullable;

/**
 * The values that a builder had collected for one field when they were captured. The arrays are the builder's own: it
 * appends to them later, but never changes the captured elements, so any thread may read those until
 * {@link SegmentBuilder#releaseArrays}.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface CollectedField {
    /**
     * The ascending document of each value.
     *
     * @param documents null if each value's index equals its document
     */
    record Documents(int valueCount, int @Nullable [] documents) {
        public int getDocument(int valueIndex) {
            return documents == null ? valueIndex : documents[valueIndex];
        }
    }

    /** The terms by id, in no order. A term can have several ids. Term {@code id} ends at {@code offsets[id + 1]}. */
    record TermIds(int idCount, byte[] bytes, int[] offsets) {}

    /** The values of one document are in no order. */
    record Numeric(Documents documents, long[] values) implements CollectedField {}

    /** The term ids of one document are in no order, and can repeat. */
    record Keyword(Documents documents, TermIds terms, int[] termIds) implements CollectedField {}

    /**
     * Analyzed texts. Text {@code i} has the tokens from {@code starts[i]} to {@code starts[i + 1]}.
     *
     * @param tokens term ids; a negative entry skips that many positions
     */
    record Texts(int textCount, int[] tokens, int[] starts) {}

    /**
     * One value per document that has the field. Values can share a text, and a text can be unused.
     *
     * @param textIndices the text of each value
     * @param maxNormLength the limit on the token count that a norm encodes
     */
    record Text(Documents documents, TermIds terms, Texts texts, int[] textIndices, int maxNormLength)
            implements CollectedField {
        private static final int MAX_POSITION_AFTER_GAP = 1 << 30;

        /** Returns the position that follows the negative entry {@code token} at {@code position}. */
        public static int skipPositions(int position, int token) {
            return position < MAX_POSITION_AFTER_GAP ? position - token : position;
        }
    }

    Documents documents();
}
