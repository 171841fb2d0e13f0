package io.seqstore.search.index.tail;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.BytesRef;

/** The postings of one term, found by reading the field's terms and tokens in order, each once. Not thread-safe. */
final class TermScan {
    private final BytesRef term;
    private final IntArrayList ids = new IntArrayList(1);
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
        int firstId = ids.get(0);
        int idRange = ids.get(ids.size() - 1) - firstId;
        for (int index = start; index < end; index++) {
            if (Integer.compareUnsigned(tokens[index] - firstId, idRange) <= 0
                    && Arrays.binarySearch(ids.buffer, 0, ids.size(), tokens[index]) >= 0) {
                return index;
            }
        }
        return end;
    }
}
