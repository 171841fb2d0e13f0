package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.RamUsageEstimator;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a segment that contain a term or phrase. Scores change with the shard's statistics, so it keeps their inputs:
 * each document refers to one of the few distinct impacts, which are pairs of a frequency and a norm. Immutable.
 */
final class TextMatches implements Accountable {
    static final int BYTES_PER_MATCH = 2 * Integer.BYTES;

    /** {@code positions} has one element per term. */
    record Key(List<Term> terms, IntArrayList positions) implements SegmentCache.Key<TextMatches> {
        private static final int TERM_BYTES = 128;

        @Override
        public Class<TextMatches> getValueClass() {
            return TextMatches.class;
        }

        @Override
        public long ramBytesUsed() {
            long byteCount = TERM_BYTES;
            for (Term term : terms) {
                byteCount += TERM_BYTES + term.bytes().length;
            }
            return byteCount;
        }
    }

    /** The segment's statistics of the field and the key's terms, in the layout of {@link TextMatchWeight}. */
    final long[] statistics;

    private final int[] documents;
    private final int[] impactIndices;

    /** The frequency is in the high half, and the norm in the low half. */
    private final long[] impacts;

    /** {@code frequency} returns that of the current document of {@code cursor}. */
    TextMatches(
            long[] statistics, DocIdSetIterator cursor, IOSupplier<Integer> frequency, @Nullable NumericDocValues norms)
            throws IOException {
        this.statistics = statistics;
        IntArrayList documentList = new IntArrayList();
        IntArrayList indexList = new IntArrayList();
        LongArrayList impactList = new LongArrayList();
        LongIntHashMap indicesByImpact = new LongIntHashMap();
        while (cursor.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            Objects.requireNonNull(norms).advanceExact(cursor.docID());
            long impact = (long) frequency.get() << Integer.SIZE | Integer.toUnsignedLong((int) norms.longValue());
            int index = indicesByImpact.getOrDefault(impact, impactList.size());
            if (index == impactList.size()) {
                indicesByImpact.put(impact, index);
                impactList.add(impact);
            }
            documentList.add(cursor.docID());
            indexList.add(index);
        }
        documents = documentList.toArray();
        impactIndices = indexList.toArray();
        impacts = impactList.toArray();
    }

    /** Includes deleted documents. */
    int getCount() {
        return documents.length;
    }

    Scorer createScorer(SimScorer similarity) {
        return new MatchScorer(similarity);
    }

    @Override
    public long ramBytesUsed() {
        return RamUsageEstimator.sizeOf(statistics)
                + RamUsageEstimator.sizeOf(documents)
                + RamUsageEstimator.sizeOf(impactIndices)
                + RamUsageEstimator.sizeOf(impacts);
    }

    private final class MatchScorer extends Scorer {
        private final float[] scores = new float[impacts.length];
        private final MatchIterator iterator = new MatchIterator();
        private float maxScore;
        private float minimumScore;
        private int index = -1;

        MatchScorer(SimScorer similarity) {
            for (int number = 0; number < impacts.length; number++) {
                int frequency = (int) (impacts[number] >>> Integer.SIZE);
                int norm = (int) impacts[number];
                scores[number] = similarity.score(frequency, norm);
                maxScore = Math.max(maxScore, scores[number]);
            }
        }

        @Override
        public int docID() {
            return iterator.docID();
        }

        @Override
        public DocIdSetIterator iterator() {
            return iterator;
        }

        @Override
        public float score() {
            return scores[impactIndices[index]];
        }

        @Override
        public float getMaxScore(int upTo) {
            return maxScore;
        }

        @Override
        public void setMinCompetitiveScore(float score) {
            minimumScore = score;
        }

        private final class MatchIterator extends AbstractDocIdSetIterator {
            private static final int LINEAR_SEARCH_LENGTH = 64;

            @Override
            public int nextDoc() {
                return moveToCompetitiveMatch(index + 1);
            }

            @Override
            public int advance(int target) {
                return moveToCompetitiveMatch(findCeilingIndex(target));
            }

            @Override
            public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
                if (doc < upTo) {
                    int end = findCeilingIndex(upTo);
                    for (int next = index; next < end; next++) {
                        bitSet.set(documents[next] - offset);
                    }
                    moveToCompetitiveMatch(end);
                }
            }

            @Override
            public long cost() {
                return documents.length;
            }

            private int findCeilingIndex(int target) {
                int start = Math.max(index, 0);
                int end = Math.min(documents.length, start + LINEAR_SEARCH_LENGTH);
                if (end == documents.length || documents[end] >= target) {
                    return VectorUtil.findNextGEQ(documents, target, start, end);
                }
                int found = Arrays.binarySearch(documents, end, documents.length, target);
                return found >= 0 ? found : -found - 1;
            }

            private int moveToCompetitiveMatch(int start) {
                int next = minimumScore > maxScore ? documents.length : Math.min(start, documents.length);
                while (next < documents.length && scores[impactIndices[next]] < minimumScore) {
                    next++;
                }
                index = next;
                doc = next < documents.length ? documents[next] : NO_MORE_DOCS;
                return doc;
            }
        }
    }
}
