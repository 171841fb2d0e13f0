package io.seqstore.search.index.tail;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.BytesRef;

/** The postings of one term, found by reading the field's terms and tokens in order, each once. Not thread-safe. */
final class TermScan {
    private static final int FILTER_WORD_COUNT = 64;

    private final BytesRef term;

    /** Ascending. A frequent term gets another id whenever the builder's cache has evicted it. */
    private final IntArrayList ids = new IntArrayList(1);

    /** Has a bit for the low bits of each of {@link #ids}, so that few other tokens reach the binary search. */
    private final long[] idFilter = new long[FILTER_WORD_COUNT];

    private final OccurrenceList occurrences = new OccurrenceList();
    private final BitSet matchingTexts = new BitSet(0);
    private int scannedIdCount;
    private int scannedTextCount;
    private int scannedValueCount;

    TermScan(BytesRef term) {
        this.term = term;
    }

    OccurrenceList.Prefix findPostings(FieldTokens field) {
        if (field.getValueCount() > scannedValueCount) {
            scanTerms(field);
            if (!ids.isEmpty()) {
                scanTexts(field);
                scanValues(field);
            }
            scannedTextCount = field.getTextCount();
            scannedValueCount = field.getValueCount();
        }
        return occurrences.getPrefix(field.getDocumentLimit());
    }

    private void scanTerms(FieldTokens field) {
        int[] offsets = field.terms().offsets();
        byte[] bytes = field.terms().bytes();
        int idCount = field.terms().idCount();
        for (int id = scannedIdCount; id < idCount; id++) {
            if (offsets[id + 1] - offsets[id] == term.length
                    && Arrays.equals(
                            bytes, offsets[id], offsets[id + 1], term.bytes, term.offset, term.offset + term.length)) {
                ids.add(id);
                idFilter[getFilterWordIndex(id)] |= 1L << id;
            }
        }
        scannedIdCount = idCount;
    }

    private void scanTexts(FieldTokens field) {
        int text = scannedTextCount;
        int end = field.getTextStart(field.getTextCount());
        for (int index = findToken(field.tokens(), field.getTextStart(text), end);
                index < end;
                index = findToken(field.tokens(), field.getTextStart(++text), end)) {
            while (field.getTextStart(text + 1) <= index) {
                text++;
            }
            matchingTexts.set(text);
        }
    }

    /** Positions are counted only within the values that have the term. */
    private void scanValues(FieldTokens field) {
        int[] tokens = field.tokens();
        for (int valueIndex = scannedValueCount; valueIndex < field.getValueCount(); valueIndex++) {
            int text = field.getTextIndex(valueIndex);
            if (!matchingTexts.get(text)) {
                continue;
            }
            int document = field.documents().getDocument(valueIndex);
            int end = field.getTextStart(text + 1);
            int countedIndex = field.getTextStart(text);
            int position = 0;
            for (int index = findToken(tokens, countedIndex, end);
                    index < end;
                    index = findToken(tokens, index + 1, end)) {
                while (countedIndex < index) {
                    position = FieldTokens.advancePosition(position, tokens[countedIndex++]);
                }
                occurrences.addOccurrence(OccurrenceList.encode(document, position));
            }
        }
    }

    /** Returns the next index of the term, or {@code end}. */
    private int findToken(int[] tokens, int start, int end) {
        int index = findCandidate(tokens, start, end);
        while (index < end && Arrays.binarySearch(ids.buffer, 0, ids.size(), tokens[index]) < 0) {
            index = findCandidate(tokens, index + 1, end);
        }
        return index;
    }

    /** Returns the next index of a token that passes {@link #idFilter}, or {@code end}. */
    private int findCandidate(int[] tokens, int start, int end) {
        for (int index = start; index < end; index++) {
            int token = tokens[index];
            if ((idFilter[getFilterWordIndex(token)] & (1L << token)) != 0) {
                return index;
            }
        }
        return end;
    }

    private static int getFilterWordIndex(int id) {
        return (id >>> 6) & (FILTER_WORD_COUNT - 1);
    }
}
