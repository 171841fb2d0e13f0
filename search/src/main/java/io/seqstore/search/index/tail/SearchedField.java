package io.seqstore.search.index.tail;

import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * What searches have derived from one text or keyword field, shared by all versions of a tail. Each method first extends
 * what it needs to the given version, and an earlier version reads a prefix. Single terms are found by scanning, which
 * reads memory in order. The field is inverted only for a search that needs all terms, or after many scans. Thread-safe.
 */
final class SearchedField {
    /** About this many scans cost as much as inverting the field. */
    private static final int MAX_SCANNED_TERM_COUNT = 256;

    private static final int MAX_CACHED_PHRASE_COUNT = 32;

    /** By value: its norm, and the tokens and the values with a token up to it. Later values follow in the arrays. */
    @SuppressWarnings("ArrayRecordComponent")
    record Lengths(long[] norms, int[] tokenTotals, int[] nonEmptyTotals) {}

    private final Map<BytesRef, TermScan> termScans = new HashMap<>();
    private final Map<PhraseQuery, PhraseScan> phraseScans = new HashMap<>();
    private TermFingerprints fingerprints = new TermFingerprints();
    private @Nullable InvertedField inverted;
    private Lengths lengths = new Lengths(new long[0], new int[0], new int[0]);
    private int measuredValueCount;
    private int measuredMaxNormLength;

    synchronized OccurrenceList.Prefix findPostings(FieldTokens version, BytesRef term) {
        TermScan scan = termScans.get(term);
        if (inverted != null || (scan == null && termScans.size() == MAX_SCANNED_TERM_COUNT)) {
            return invertField(version).findList(term).getPrefix(version.getDocumentLimit());
        }
        if (scan == null) {
            BytesRef copy = BytesRef.deepCopyOf(term);
            scan = new TermScan(copy, fingerprints);
            termScans.put(copy, scan);
        }
        return scan.findPostings(version);
    }

    synchronized OccurrenceList.Prefix findMatches(FieldTokens version, PhraseQuery phrase) {
        if (phraseScans.size() == MAX_CACHED_PHRASE_COUNT && !phraseScans.containsKey(phrase)) {
            phraseScans.clear();
        }
        OccurrenceList.Prefix[] terms = Arrays.stream(phrase.getTerms())
                .map(term -> findPostings(version, term.bytes()))
                .toArray(OccurrenceList.Prefix[]::new);
        return phraseScans
                .computeIfAbsent(phrase, _ -> new PhraseScan(phrase.getPositions()))
                .findMatches(terms, version.getDocumentLimit());
    }

    /** Returns the lowest id of each term, in term order. */
    synchronized int[] getSortedIds(FieldTokens version) {
        return invertField(version).getSortedIds(version.terms().idCount());
    }

    /** Returns the lowest id of the term of each id. */
    synchronized int[] getLowestIds(FieldTokens version) {
        return invertField(version).getLowestIds();
    }

    synchronized OccurrenceList.Prefix getPostings(FieldTokens version, int id) {
        return invertField(version).getList(id).getPrefix(version.getDocumentLimit());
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

    private InvertedField invertField(FieldTokens version) {
        if (inverted == null) {
            inverted = new InvertedField(version);
            termScans.clear();
            fingerprints = new TermFingerprints();
        }
        inverted.extendTo(version);
        return inverted;
    }
}
