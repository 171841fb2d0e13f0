package io.seqstore.search.index.format;

import java.io.IOException;
import org.apache.lucene.index.FreqAndNormBuffer;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** Presents an iterator as the postings of a keyword, which has a frequency of 1 and no norm. */
public class IteratorPostings extends PositionPostings {
    private final DocIdSetIterator iterator;
    private final FreqAndNormBuffer impacts = new FreqAndNormBuffer();

    public IteratorPostings(DocIdSetIterator iterator) {
        this.iterator = iterator;
    }

    @Override
    public int docID() {
        return iterator.docID();
    }

    @Override
    public int nextDoc() throws IOException {
        return iterator.nextDoc();
    }

    @Override
    public int advance(int target) throws IOException {
        return iterator.advance(target);
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) throws IOException {
        iterator.intoBitSet(upTo, bitSet, offset);
    }

    @Override
    public long cost() {
        return iterator.cost();
    }

    @Override
    public int freq() {
        return 1;
    }

    @Override
    public int nextPosition() {
        return -1;
    }

    @Override
    public void advanceShallow(int target) {}

    @Override
    public Impacts getImpacts() {
        return new Impacts() {
            @Override
            public int numLevels() {
                return 1;
            }

            @Override
            public int getDocIdUpTo(int level) {
                return NO_MORE_DOCS;
            }

            @Override
            public FreqAndNormBuffer getImpacts(int level) {
                if (impacts.size == 0) {
                    PackedImpacts.unpackImpact(computeImpact(), impacts);
                }
                return impacts;
            }
        };
    }

    /** Returns the score bound of all documents. */
    int computeImpact() {
        return PackedImpacts.packImpact(1);
    }
}
