package io.seqstore.search.index.tail;

import io.seqstore.search.index.build.CollectedField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One version of a text or keyword field. Each value names a text, which is a range of tokens. Each keyword is a text of one token.
 *
 * @param tokens term ids; a negative entry skips that many positions
 * @param text null for keywords
 */
@SuppressWarnings("ArrayRecordComponent")
record FieldTokens(
        CollectedField.Documents documents,
        CollectedField.TermIds terms,
        int[] tokens,
        CollectedField.@Nullable Text text) {
    static FieldTokens of(CollectedField field) {
        return switch (field) {
            case CollectedField.Text text ->
                new FieldTokens(text.documents(), text.terms(), text.texts().tokens(), text);
            case CollectedField.Keyword keyword ->
                new FieldTokens(keyword.documents(), keyword.terms(), keyword.termIds(), null);
            case CollectedField.Numeric _ -> throw new IllegalArgumentException("a numeric field has no terms");
        };
    }

    int getTextCount() {
        return text == null ? getValueCount() : text.texts().textCount();
    }

    int getTextIndex(int valueIndex) {
        return text == null ? valueIndex : text.textIndices()[valueIndex];
    }

    int getValueCount() {
        return documents.valueCount();
    }

    /** Returns the document after the last one that has a value. */
    int getDocumentLimit() {
        return documents.getDocument(getValueCount() - 1) + 1;
    }

    /** Returns the index in {@link #tokens} at which a text begins, or at which the last one ends. */
    int getTextStart(int textIndex) {
        return text == null ? textIndex : text.texts().starts()[textIndex];
    }

    /** Returns the position after {@code token}, which is at {@code position}. */
    static int advancePosition(int position, int token) {
        return token >= 0 ? position + 1 : CollectedField.Text.skipPositions(position, token);
    }

    BytesRef readTerm(int id, BytesRef target) {
        target.bytes = terms.bytes();
        target.offset = terms.offsets()[id];
        target.length = terms.offsets()[id + 1] - target.offset;
        return target;
    }

    /** Returns the index of {@code term} in the sorted {@code ids} from {@code start} on, as a binary search of an array does. */
    int searchTerm(int[] ids, int start, BytesRef term) {
        BytesRef candidate = new BytesRef();
        int low = start;
        int high = ids.length - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = readTerm(ids[middle], candidate).compareTo(term);
            if (order == 0) {
                return middle;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return -low - 1;
    }
}
