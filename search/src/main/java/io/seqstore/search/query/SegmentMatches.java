package io.seqstore.search.query;

import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.NumericDocValuesRangeQuery;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The live documents of one segment that match a query, without scores. Not thread-safe. */
public final class SegmentMatches {
    /** Cancellation is checked between windows of this many document numbers. */
    private static final int WINDOW_SIZE = 65_536;

    /** Receives a batch, which is valid only during the call. */
    public interface BatchConsumer {
        void accept(DocumentBatch batch) throws IOException;
    }

    private final QueryContext context;
    private final LeafReaderContext segment;
    private final Weight weight;
    private final int maxDocument;
    private int count;
    private @Nullable FixedBitSet matchBits;

    public SegmentMatches(QueryContext context, LeafReaderContext segment, Weight weight) throws IOException {
        this.context = context;
        this.segment = segment;
        this.weight = weight instanceof RangeFilterWeight filter ? filter.selectWeight(segment) : weight;
        this.maxDocument = segment.reader().maxDoc();
        this.count = this.weight.count(segment);
    }

    public static SegmentMatches ofLiveDocuments(QueryContext context, LeafReaderContext segment) throws IOException {
        return new SegmentMatches(
                context, segment, context.createWeight(_ -> Queries.ALL, ScoreMode.COMPLETE_NO_SCORES));
    }

    public LeafReaderContext getSegment() {
        return segment;
    }

    /** Returns the number of matches, or -1 if that is not known without visiting them. */
    public int getKnownCount() {
        return count;
    }

    /** Returns whether every document of the segment is known to be live and to match. */
    public boolean isWholeSegment() {
        return count == maxDocument;
    }

    /** Makes {@link #getKnownCount} exact. */
    public void computeCount() throws IOException {
        if (count < 0) {
            MatchRecorder recorder = new MatchRecorder(null, 0);
            scoreRange(recorder, 0, maxDocument);
            count = recorder.matchCount;
        }
    }

    /** Runs the query once and keeps the result, for callers that need the count and visit the matches. */
    public void materialize() throws IOException {
        if (count != 0 && !isWholeSegment()) {
            FixedBitSet bits = new FixedBitSet(maxDocument);
            if (weight.getQuery() instanceof TermQuery) {
                copyPostings(bits);
            } else if (weight.getQuery() instanceof NumericDocValuesRangeQuery range) {
                DocValues.getSortedNumeric(segment.reader(), range.getField())
                        .rangeIntoBitSet(0, maxDocument, range.lowerValue(), range.upperValue(), bits, 0);
            } else {
                scoreRange(new MatchRecorder(bits, 0), 0, maxDocument);
            }
            Bits liveDocuments = segment.reader().getLiveDocs();
            if (liveDocuments != null) {
                liveDocuments.applyMask(bits, 0);
            }
            count = bits.cardinality();
            matchBits = bits;
        }
    }

    /** A bulk scorer would fill a window of bits, which a collector can read only as an array of documents. */
    private void copyPostings(FixedBitSet bits) throws IOException {
        Scorer scorer = weight.scorer(segment);
        DocIdSetIterator postings = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
        postings.nextDoc();
        while (postings.docID() < maxDocument) {
            context.getTask().checkActive();
            postings.intoBitSet((int) Math.min(maxDocument, (long) postings.docID() + WINDOW_SIZE), bits, 0);
        }
    }

    /** Returns the matches as a set, which the caller must not modify. */
    public FixedBitSet toBitSet() throws IOException {
        if (matchBits == null) {
            materialize();
        }
        if (matchBits == null) {
            matchBits = new FixedBitSet(maxDocument);
            matchBits.set(0, count);
        }
        return matchBits;
    }

    /** Call before visiting several ranges, each of which would otherwise create a scorer. */
    public void prepareRanges() throws IOException {
        if (context.expandsTerms && matchBits == null) {
            materialize();
        }
    }

    /** Returns the number of matches from {@code start} to {@code end}, exclusive. Call {@link #materialize} first. */
    public int countRange(int start, int end) {
        return matchBits != null ? matchBits.cardinality(start, end) : count == 0 ? 0 : end - start;
    }

    public void forEachBatch(BatchConsumer consumer) throws IOException {
        count = forEachBatch(0, maxDocument, consumer);
    }

    /** Visits the matches from {@code start} to {@code end}, exclusive, and returns their number. */
    public int forEachBatch(int start, int end, BatchConsumer consumer) throws IOException {
        if (count == 0) {
            return 0;
        }
        BatchCollector collector = new BatchCollector(consumer);
        if (isWholeSegment()) {
            collector.collectRange(start, end);
        } else if (matchBits != null) {
            collector.collectBits(matchBits, 0, start, end);
        } else {
            scoreRange(collector, start, end);
        }
        collector.flushBatch();
        return collector.flushedCount;
    }

    /** As {@link #forEachBatch}, but the batch with the highest document numbers comes first. */
    public int forEachBatchInReverse(int start, int end, BatchConsumer consumer) throws IOException {
        FixedBitSet bits = matchBits;
        int offset = bits == null ? start : 0;
        if (bits == null && !isWholeSegment()) {
            bits = new FixedBitSet(end - start);
            scoreRange(new MatchRecorder(bits, offset), start, end);
        }
        BatchCollector collector = new BatchCollector(consumer);
        for (int batchEnd = end; batchEnd > start; batchEnd -= DocumentBatch.CAPACITY) {
            int batchStart = Math.max(start, batchEnd - DocumentBatch.CAPACITY);
            if (bits == null) {
                collector.collectRange(batchStart, batchEnd);
            } else {
                collector.collectBits(bits, offset, batchStart, batchEnd);
            }
        }
        return collector.flushedCount;
    }

    /** Passes the matches from {@code start} to {@code end}, exclusive, to a Lucene collector. */
    public void scoreRange(LeafCollector collector, int start, int end) throws IOException {
        BulkScorer scorer = weight.bulkScorer(segment);
        int next = start;
        while (scorer != null && next < end) {
            context.getTask().checkActive();
            next = scorer.score(
                    collector, segment.reader().getLiveDocs(), next, (int) Math.min(end, (long) next + WINDOW_SIZE));
        }
    }

    /** Returns the matches, deleted documents included, for lookups in ascending order. */
    public Bits toSequentialBits() throws IOException {
        Scorer scorer = count == 0 ? null : weight.scorer(segment);
        if (scorer == null) {
            return new Bits.MatchNoBits(maxDocument);
        }
        DocIdSetIterator iterator = scorer.iterator();
        return new Bits() {
            @Override
            public boolean get(int document) {
                try {
                    return (iterator.docID() < document ? iterator.advance(document) : iterator.docID()) == document;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public int length() {
                return maxDocument;
            }
        };
    }

    /** Counts matches and, if there is a bit set, sets the bit of each document minus {@code offset}. */
    private final class MatchRecorder implements LeafCollector {
        private final @Nullable FixedBitSet bits;
        private final int offset;
        private int matchCount;

        MatchRecorder(@Nullable FixedBitSet bits, int offset) {
            this.bits = bits;
            this.offset = offset;
        }

        @Override
        public void setScorer(Scorable scorer) {}

        @Override
        public void collect(int document) {
            matchCount++;
            if (bits != null) {
                bits.set(document - offset);
            }
        }

        @Override
        public void collectRange(int start, int end) {
            matchCount += end - start;
            if (bits != null) {
                bits.set(start - offset, end - offset);
            }
        }

        @Override
        public void collect(DocIdStream stream) throws IOException {
            if (bits == null) {
                matchCount += stream.count();
                return;
            }
            int[] documents = context.getScratchBatch().documents;
            for (int length = stream.intoArray(documents); length > 0; length = stream.intoArray(documents)) {
                if (documents[length - 1] - documents[0] == length - 1) {
                    bits.set(documents[0] - offset, documents[0] - offset + length);
                } else {
                    setBits(bits.getBits(), documents, length);
                }
                matchCount += length;
            }
        }

        /** Accumulates each word in a register, because consecutive updates of one word in memory wait for each other. */
        private void setBits(long[] words, int[] documents, int length) {
            int wordIndex = (documents[0] - offset) >>> 6;
            long word = words[wordIndex];
            for (int index = 0; index < length; index++) {
                int bit = documents[index] - offset;
                long sameWordMask = ((bit >>> 6) - wordIndex - 1L) >> 63;
                word = (word & sameWordMask) | (1L << bit);
                wordIndex = bit >>> 6;
                words[wordIndex] = word;
            }
        }
    }

    private final class BatchCollector implements LeafCollector {
        private final DocumentBatch batch = context.getScratchBatch();
        private final BatchConsumer consumer;
        private int flushedCount;

        BatchCollector(BatchConsumer consumer) {
            this.consumer = consumer;
        }

        @Override
        public void setScorer(Scorable scorer) {}

        @Override
        public void collect(int document) throws IOException {
            batch.documents[batch.count++] = document;
            if (batch.count == DocumentBatch.CAPACITY) {
                flushBatch();
            }
        }

        @Override
        public void collectRange(int start, int end) throws IOException {
            for (int first = start; first < end; first += DocumentBatch.CAPACITY) {
                flushBatch();
                batch.count = Math.min(DocumentBatch.CAPACITY, end - first);
                for (int position = 0; position < batch.count; position++) {
                    batch.documents[position] = first + position;
                }
            }
            flushBatch();
        }

        @Override
        public void collect(DocIdStream stream) throws IOException {
            do {
                flushBatch();
                batch.count = stream.intoArray(batch.documents);
            } while (batch.count > 0);
        }

        /** Bit 0 stands for document {@code offset}. */
        void collectBits(FixedBitSet bits, int offset, int start, int end) throws IOException {
            long[] words = bits.getBits();
            int[] documents = batch.documents;
            int lastWordIndex = (end - 1 - offset) >> 6;
            long mask = -1L << (start - offset);
            for (int wordIndex = (start - offset) >> 6; wordIndex <= lastWordIndex && start < end; wordIndex++) {
                long word = words[wordIndex] & mask & (wordIndex == lastWordIndex ? -1L >>> -(end - offset) : -1L);
                mask = -1L;
                if (batch.count + Long.bitCount(word) > DocumentBatch.CAPACITY) {
                    flushBatch();
                }
                batch.count = appendDocuments(word, offset + (wordIndex << 6), documents, batch.count);
            }
            flushBatch();
        }

        /** Returns the new count. {@link FixedBitSet#intoArray} takes about ten times as long for a time range. */
        private static int appendDocuments(long word, int firstDocument, int[] documents, int count) {
            if (word == -1L) {
                for (int bit = 0; bit < Long.SIZE; bit++) {
                    documents[count + bit] = firstDocument + bit;
                }
                return count + Long.SIZE;
            }
            int index = count;
            for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
                documents[index++] = firstDocument + Long.numberOfTrailingZeros(remaining);
            }
            return index;
        }

        void flushBatch() throws IOException {
            if (batch.count > 0) {
                context.getTask().checkActive();
                consumer.accept(batch);
                flushedCount += batch.count;
                batch.count = 0;
            }
        }
    }
}
