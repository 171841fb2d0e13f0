package io.seqstore.search.index.format;

import java.util.Arrays;
import org.apache.lucene.index.FreqAndNormBuffer;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.FixedBitSet;

/** Iterates the direct postings of one term. It skips blocks by their headers, and reads frequencies and positions in place. */
final class PostingsCursor extends PositionPostings {
    final TermCursor terms;

    private final PostingsBlock block;

    /** Runs ahead of {@link #block} for {@link #advanceShallow}. */
    private final PostingsBlock impactBlock;

    private final BlockImpacts impacts = new BlockImpacts();
    private final int[] documents = new int[PostingsBlock.MAX_DOCUMENTS];
    private int totalDocumentCount;
    private int document;
    private int decodedCount;
    private int index;
    private boolean impactsExhausted;

    // The occurrences of the document at positionsIndex start at firstOccurrence.
    private int positionsIndex;
    private int firstOccurrence;
    private int nextOccurrence;

    PostingsCursor(TermCursor terms) {
        this.terms = terms;
        block = new PostingsBlock(terms.segment);
        impactBlock = new PostingsBlock(terms.segment);
    }

    PostingsCursor reset() {
        block.reset(terms.entry.direct);
        impactBlock.reset(terms.entry.direct);
        totalDocumentCount = terms.entry.direct.documentCount;
        document = -1;
        decodedCount = 0;
        index = 0;
        impactsExhausted = false;
        return this;
    }

    @Override
    public int docID() {
        return document;
    }

    @Override
    public int nextDoc() {
        return moveToIndex(index + 1);
    }

    @Override
    public int advance(int target) {
        if ((decodedCount == 0 || target > block.lastDocument) && !loadBlock(target)) {
            document = NO_MORE_DOCS;
            return document;
        }
        int next = index;
        while (documents[next] < target) {
            next++;
        }
        index = next;
        document = documents[next];
        return document;
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
        long[] words = bitSet.getBits();
        while (document < upTo) {
            int end = findEndIndex(upTo);
            for (int next = index; next < end; next++) {
                int bit = documents[next] - offset;
                words[bit >> 6] |= 1L << bit;
            }
            moveToIndex(end);
        }
    }

    @Override
    public int intoArray(int upTo, int[] target) {
        int count = 0;
        while (document < upTo && count < target.length) {
            int length = Math.min(findEndIndex(upTo) - index, target.length - count);
            System.arraycopy(documents, index, target, count, length);
            count += length;
            moveToIndex(index + length);
        }
        return count;
    }

    @Override
    public void nextPostings(int upTo, DocAndFloatFeatureBuffer buffer) {
        buffer.size = 0;
        if (document >= upTo) {
            return;
        }
        int length = findEndIndex(upTo) - index;
        buffer.growNoCopy(PostingsBlock.MAX_DOCUMENTS);
        buffer.size = length;
        System.arraycopy(documents, index, buffer.docs, 0, length);
        if (block.occurrenceCount == block.documentCount) {
            Arrays.fill(buffer.features, 0, length, 1);
        } else {
            for (int next = 0; next < length; next++) {
                buffer.features[next] = block.getFrequency(index + next);
            }
        }
        moveToIndex(index + length);
    }

    @Override
    public long cost() {
        return totalDocumentCount;
    }

    @Override
    public int freq() {
        return block.occurrenceCount == block.documentCount ? 1 : block.getFrequency(index);
    }

    @Override
    public int nextPosition() {
        if (block.occurrenceCount == block.documentCount) {
            return block.getPosition(index);
        }
        while (positionsIndex < index) {
            firstOccurrence += block.getFrequency(positionsIndex++);
            nextOccurrence = firstOccurrence;
        }
        return block.getPosition(nextOccurrence++);
    }

    @Override
    public void advanceShallow(int target) {
        impactsExhausted = !impactBlock.skipToDocument(target);
    }

    @Override
    public Impacts getImpacts() {
        if (document > impactBlock.lastDocument) {
            advanceShallow(document);
        }
        return impacts;
    }

    private int moveToIndex(int nextIndex) {
        if (nextIndex >= decodedCount) {
            return advance(decodedCount == 0 ? 0 : block.lastDocument + 1);
        }
        index = nextIndex;
        document = documents[nextIndex];
        return document;
    }

    private int findEndIndex(int upTo) {
        if (upTo > block.lastDocument) {
            return decodedCount;
        }
        int found = Arrays.binarySearch(documents, index, decodedCount, upTo);
        return found >= 0 ? found : -found - 1;
    }

    private boolean loadBlock(int target) {
        if (!block.skipToDocument(target)) {
            return false;
        }
        block.decodeDocuments(documents);
        decodedCount = block.documentCount;
        index = 0;
        positionsIndex = 0;
        firstOccurrence = 0;
        nextOccurrence = 0;
        return true;
    }

    /** Level 0 bounds the current block, and level 1 the whole term. */
    private final class BlockImpacts extends Impacts {
        private final FreqAndNormBuffer buffer = new FreqAndNormBuffer();

        @Override
        public int numLevels() {
            return impactsExhausted ? 1 : 2;
        }

        @Override
        public int getDocIdUpTo(int level) {
            return level == 0 && !impactsExhausted ? impactBlock.lastDocument : NO_MORE_DOCS;
        }

        @Override
        public FreqAndNormBuffer getImpacts(int level) {
            PackedImpacts.unpackImpact(level == 0 ? impactBlock.impact : impactBlock.termImpact, buffer);
            return buffer;
        }
    }
}
