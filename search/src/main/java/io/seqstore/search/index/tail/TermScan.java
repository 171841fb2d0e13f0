package io.seqstore.search.index.tail;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/** The postings of one term, found by reading the field's terms and tokens in order, each once. Not thread-safe. */
final class TermScan {
    private final BytesRef term;
    private final IntArrayList ids = new IntArrayList(1);
    private final OccurrenceList occurrences = new OccurrenceList();
    private int scannedIdCount;
    private int scannedValueCount;

    TermScan(BytesRef term) {
        this.term = term;
    }

    /** @param hasGaps whether any token skips positions */
    OccurrenceList.Prefix findPostings(FieldTokens field, boolean hasGaps) {
        if (field.getValueCount() > scannedValueCount) {
            scanTerms(field);
            if (!ids.isEmpty()) {
                scanTokens(field, hasGaps);
            }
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

    /** Positions are counted only within the values that have the term. */
    private void scanTokens(FieldTokens field, boolean hasGaps) {
        int[] tokens = field.tokens();
        int end = field.getValueStart(field.getValueCount());
        int valueIndex = scannedValueCount;
        int countedIndex = field.getValueStart(valueIndex);
        int position = 0;
        for (int index = findToken(tokens, countedIndex, end); index < end; index = findToken(tokens, index + 1, end)) {
            while (field.getValueStart(valueIndex + 1) <= index) {
                countedIndex = field.getValueStart(++valueIndex);
                position = 0;
            }
            while (hasGaps && countedIndex < index) {
                position = FieldTokens.advancePosition(position, tokens[countedIndex++]);
            }
            int document = field.documents().getDocument(valueIndex);
            occurrences.addOccurrence(OccurrenceList.encode(document, position + index - countedIndex));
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
