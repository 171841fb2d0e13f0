package io.seqstore.search.index.tail;

import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * The postings that searches have derived from one text or keyword field, shared by all versions of a tail. Each method first extends
 * what it needs to the given version, and an earlier version reads a prefix. Single terms are found by scanning, which
 * reads memory in order. The field is inverted only for a search that needs all terms, or after many scans. Every instance gives
 * the same results, so {@link PostingsMemory} may drop one. Thread-safe.
 */
final class FieldPostings {
    /** About this many scans cost as much as inverting the field. */
    private static final int MAX_SCANNED_TERM_COUNT = 256;

    private static final int MAX_CACHED_PHRASE_COUNT = 32;

    /** This object, or a scan with its entry in a map, apart from the contents of arrays. */
    private static final int OVERHEAD_BYTES = 768;

    private final Map<BytesRef, TermScan> termScans = new HashMap<>();
    private final Map<PhraseQuery, PhraseScan> phraseScans = new HashMap<>();
    private final ByteCounter termBytes = new ByteCounter();
    private final ByteCounter phraseBytes = new ByteCounter();
    private final ByteCounter invertedBytes = new ByteCounter();
    private TermFingerprints fingerprints = new TermFingerprints(termBytes);
    private @Nullable InvertedField inverted;

    synchronized long getHeapBytes() {
        return OVERHEAD_BYTES + termBytes.byteCount + phraseBytes.byteCount + invertedBytes.byteCount;
    }

    synchronized OccurrenceList.Prefix findPostings(FieldTokens version, BytesRef term) {
        TermScan scan = termScans.get(term);
        if (inverted != null || (scan == null && termScans.size() == MAX_SCANNED_TERM_COUNT)) {
            return invertField(version).findList(term).getPrefix(version.getDocumentLimit());
        }
        if (scan == null) {
            termBytes.accept((long) OVERHEAD_BYTES + term.length);
            BytesRef copy = BytesRef.deepCopyOf(term);
            scan = new TermScan(copy, fingerprints, termBytes);
            termScans.put(copy, scan);
        }
        try {
            return scan.findPostings(version);
        } catch (RuntimeException refusal) {
            discardTermScans();
            throw refusal;
        }
    }

    synchronized OccurrenceList.Prefix findMatches(FieldTokens version, PhraseQuery phrase) {
        if (phraseScans.size() == MAX_CACHED_PHRASE_COUNT && !phraseScans.containsKey(phrase)) {
            discardPhraseScans();
        }
        OccurrenceList.Prefix[] terms = Arrays.stream(phrase.getTerms())
                .map(term -> findPostings(version, term.bytes()))
                .toArray(OccurrenceList.Prefix[]::new);
        PhraseScan scan = phraseScans.computeIfAbsent(phrase, _ -> {
            phraseBytes.accept(OVERHEAD_BYTES + RamUsageEstimator.sizeOf(phrase));
            return new PhraseScan(phrase.getPositions(), phraseBytes);
        });
        try {
            return scan.findMatches(terms, version.getDocumentLimit());
        } catch (RuntimeException refusal) {
            discardPhraseScans();
            throw refusal;
        }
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

    private InvertedField invertField(FieldTokens version) {
        if (inverted == null) {
            inverted = new InvertedField(version, invertedBytes);
            discardTermScans();
        }
        inverted.extendTo(version);
        return inverted;
    }

    private void discardTermScans() {
        termScans.clear();
        fingerprints = new TermFingerprints(termBytes);
        termBytes.byteCount = 0;
    }

    private void discardPhraseScans() {
        phraseScans.clear();
        phraseBytes.byteCount = 0;
    }

    /** Reserves and counts the heap of one part before that allocates it. */
    private final class ByteCounter implements LongConsumer {
        private long byteCount;

        @Override
        public void accept(long addedBytes) {
            if (addedBytes > 0) {
                PostingsMemory.reserveBytes(addedBytes);
                byteCount += addedBytes;
                PostingsMemory.retainPostings(FieldPostings.this);
            }
        }
    }
}
