package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;

/** The hashed tokens of a merged text field: those of its inputs, and the terms of their dictionaries that are rare in the result. */
final class MergedTokenHashes {
    /** An occurrence takes 16 bytes of heap. Further ones keep their terms. */
    private static final long MAX_ENTRY_COUNT =
            Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 512);

    private final TokenHashWriter writer;
    private final int segmentDocumentCount;

    /** By the number that the merge gives a term. */
    private final BitSet selectedTerms = new BitSet();

    private int selectedOccurrenceCount;
    private long[] entries = new long[0];
    private int entryCount;
    private boolean hasHashedInput;

    MergedTokenHashes(int segmentDocumentCount) {
        this.segmentDocumentCount = segmentDocumentCount;
        writer = new TokenHashWriter(segmentDocumentCount);
    }

    void addInput(MergeInput input) {
        if (input.field().hashedTokens() != null) {
            writer.addInput(input);
            hasHashedInput = true;
        }
    }

    /** Offers a term that is in no template, in the first pass, and returns whether it is selected. */
    boolean offerTerm(int termNumber, BytesRef term, long occurrenceCount) {
        if (occurrenceCount <= TokenHashWriter.getMaxOccurrenceCount(segmentDocumentCount)
                && selectedOccurrenceCount < MAX_ENTRY_COUNT
                && admitTerm(term) != TokenHashWriter.NOT_ADMITTED) {
            selectedTerms.set(termNumber);
            selectedOccurrenceCount += (int) occurrenceCount;
        }
        return selectedTerms.get(termNumber);
    }

    /** Returns whether the field has hashed tokens. Call it after the first pass. */
    boolean isUsed() {
        return hasHashedInput || TokenHashWriter.isWorthwhile(selectedOccurrenceCount, segmentDocumentCount);
    }

    /** Takes the {@link Occurrences} of a term in the second pass, unless it keeps its postings. */
    boolean tryAddTerm(int termNumber, BytesRef term, LongsRef occurrences) {
        if (!selectedTerms.get(termNumber) || !isUsed()) {
            return false;
        }
        entries = ArrayUtil.growNoCopy(entries, selectedOccurrenceCount);
        int code = admitTerm(term);
        for (int index = 0; index < occurrences.length; index++) {
            entries[entryCount++] = writer.addOccurrence(
                    term.bytes, term.offset, term.length, code, Occurrences.getDocument(occurrences.longs[index]));
        }
        return true;
    }

    FieldEntry.HashedTokens writeHashes(SegmentWriter segmentWriter) throws IOException {
        return writer.writeHashes(
                segmentWriter, entries, entryCount, new long[entryCount], /* isInDocumentOrder= */ false);
    }

    private int admitTerm(BytesRef term) {
        return writer.admitToken(
                term.bytes, term.offset, term.length, TokenHashes.computeHash(term.bytes, term.offset, term.length));
    }
}
