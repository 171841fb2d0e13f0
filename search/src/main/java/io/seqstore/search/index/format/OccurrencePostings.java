package io.seqstore.search.index.format;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Iterates the postings of one term. */
public final class OccurrencePostings extends PostingsEnum {
    private static final int BATCH_SIZE = 128;

    /** A target is usually near, so this many occurrences are searched before the rest. */
    private static final int NEAR_OCCURRENCE_COUNT = 16;

    private final OccurrenceList.Prefix postings;
    private final long[] occurrences;
    private final int occurrenceCount;
    private int document = -1;

    // The current document's occurrences are [start, end).
    private int start;
    private int end;
    private int nextIndex;

    public OccurrencePostings(OccurrenceList.Prefix postings) {
        occurrences = postings.occurrences();
        occurrenceCount = postings.occurrenceCount();
        this.postings = postings;
    }

    @Override
    public int docID() {
        return document;
    }

    @Override
    public int nextDoc() {
        start = end;
        nextIndex = end;
        document = end < occurrenceCount ? OccurrenceList.getDocument(occurrences[end]) : NO_MORE_DOCS;
        while (end < occurrenceCount && OccurrenceList.getDocument(occurrences[end]) == document) {
            end++;
        }
        return document;
    }

    @Override
    public int advance(int target) {
        long key = OccurrenceList.encode(target, 0);
        int near = end + NEAR_OCCURRENCE_COUNT;
        if (near < occurrenceCount && occurrences[near] < key) {
            end = postings.findCeilingIndex(near, target);
        }
        while (end < occurrenceCount && occurrences[end] < key) {
            end++;
        }
        return nextDoc();
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
        if (document < upTo) {
            long limit = OccurrenceList.encode(upTo, 0);
            for (end = start; end < occurrenceCount && occurrences[end] < limit; end++) {
                bitSet.set(OccurrenceList.getDocument(occurrences[end]) - offset);
            }
            nextDoc();
        }
    }

    @Override
    public void nextPostings(int upTo, DocAndFloatFeatureBuffer buffer) {
        buffer.growNoCopy(BATCH_SIZE);
        int count = 0;
        for (; count < BATCH_SIZE && document < upTo; nextDoc()) {
            buffer.docs[count] = document;
            buffer.features[count++] = end - start;
        }
        buffer.size = count;
    }

    @Override
    public long cost() {
        return postings.documentCount();
    }

    @Override
    public int freq() {
        return end - start;
    }

    @Override
    public int nextPosition() {
        return (int) occurrences[nextIndex++];
    }

    @Override
    public int startOffset() {
        return -1;
    }

    @Override
    public int endOffset() {
        return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
        return null;
    }
}
