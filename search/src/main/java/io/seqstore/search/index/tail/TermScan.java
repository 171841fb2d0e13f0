package io.seqstore.search.index.tail;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.cursors.IntCursor;
import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;

/** The postings of one term, found by reading the field's terms and tokens in order, each once. Not thread-safe. */
final class TermScan {
    private final BytesRef term;
    private final byte fingerprint;
    private final TermFingerprints fingerprints;
    private final LongConsumer budget;

    /** Ascending. A frequent term gets another id whenever the builder's cache has evicted it. */
    private final IntArrayList ids = new IntArrayList(1);

    private final OccurrenceList occurrences = new OccurrenceList();
    private final BitSet matchingTexts = new BitSet(0);

    /** The id of the last token that was found. The next one mostly has it too. */
    private int recentId = Integer.MAX_VALUE;

    private int scannedIdCount;
    private int scannedTextCount;
    private int scannedValueCount;

    /**
     * @param fingerprints shared by the scans of one field
     * @param budget receives the bytes of each allocation that is kept, before it is made. If it throws, discard this object.
     */
    TermScan(BytesRef term, TermFingerprints fingerprints, LongConsumer budget) {
        this.budget = budget;
        this.term = term;
        this.fingerprints = fingerprints;
        fingerprint = TermFingerprints.computeFingerprint(term.bytes, term.offset, term.length);
    }

    OccurrenceList.Prefix findPostings(FieldTokens field) {
        if (field.getValueCount() > scannedValueCount) {
            scanTerms(field);
            if (!ids.isEmpty()) {
                scanValues(field, scanTexts(field));
            }
            scannedTextCount = field.getTextCount();
            scannedValueCount = field.getValueCount();
        }
        return occurrences.getPrefix(field.getDocumentLimit());
    }

    private void scanTerms(FieldTokens field) {
        BytesRef candidateTerm = new BytesRef();
        for (IntCursor candidate : fingerprints.findIds(field.terms(), scannedIdCount, fingerprint)) {
            if (field.readTerm(candidate.value, candidateTerm).bytesEquals(term)) {
                budget.accept(2 * Integer.BYTES);
                ids.add(candidate.value);
            }
        }
        scannedIdCount = field.terms().idCount();
    }

    /**
     * Marks the new texts that have the term, and returns its ascending occurrences with texts in place of documents. It returns none
     * if a text skips positions, since an offset then is no position.
     */
    private LongArrayList scanTexts(FieldTokens field) {
        int[] tokens = field.tokens();
        int text = scannedTextCount;
        IntArrayList candidates = fingerprints.findTokens(
                tokens, field.getTextStart(text), field.getTextStart(field.getTextCount()), fingerprint);
        LongArrayList found = new LongArrayList(candidates.size());
        for (int candidate = 0; candidate < candidates.size(); candidate++) {
            int index = candidates.buffer[candidate];
            if (isTerm(tokens[index])) {
                while (field.getTextStart(text + 1) <= index) {
                    text++;
                }
                if (text >= matchingTexts.size()) {
                    // The set at least doubles.
                    budget.accept(Math.max(matchingTexts.size(), text - matchingTexts.size()) / Byte.SIZE);
                }
                matchingTexts.set(text);
                found.add(OccurrenceList.encode(text, index - field.getTextStart(text)));
            }
        }
        if (fingerprints.hasGaps()) {
            found.clear();
        }
        return found;
    }

    private boolean isTerm(int token) {
        if (token != recentId && Arrays.binarySearch(ids.buffer, 0, ids.size(), token) < 0) {
            return false;
        }
        recentId = token;
        return true;
    }

    /** Most values have the next new text, whose occurrences are the next of {@code found}. Any other text is read again. */
    private void scanValues(FieldTokens field, LongArrayList found) {
        int next = 0;
        for (int valueIndex = scannedValueCount; valueIndex < field.getValueCount(); valueIndex++) {
            int text = field.getTextIndex(valueIndex);
            if (!matchingTexts.get(text)) {
                continue;
            }
            int document = field.documents().getDocument(valueIndex);
            while (next < found.size() && OccurrenceList.getDocument(found.buffer[next]) < text) {
                next++;
            }
            int first = next;
            for (; next < found.size() && OccurrenceList.getDocument(found.buffer[next]) == text; next++) {
                occurrences.addOccurrence(OccurrenceList.encode(document, (int) found.buffer[next]), budget);
            }
            if (next == first) {
                scanText(field, text, document);
            }
        }
    }

    private void scanText(FieldTokens field, int text, int document) {
        int[] tokens = field.tokens();
        int end = field.getTextStart(text + 1);
        int position = 0;
        for (int index = field.getTextStart(text); index < end; index++) {
            if (fingerprints.getFingerprint(index) == fingerprint && isTerm(tokens[index])) {
                occurrences.addOccurrence(OccurrenceList.encode(document, position), budget);
            }
            position = FieldTokens.advancePosition(position, tokens[index]);
        }
    }
}
