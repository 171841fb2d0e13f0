package io.seqstore.search.index.format;

import java.io.IOException;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** The documents of either of two iterators. Each of them is on the current document or on its next one. */
public final class UnionIterator extends AbstractDocIdSetIterator {
    private final DocIdSetIterator left;
    private final DocIdSetIterator right;

    public UnionIterator(DocIdSetIterator left, DocIdSetIterator right) {
        this.left = left;
        this.right = right;
    }

    @Override
    public int nextDoc() throws IOException {
        doc = Math.min(
                left.docID() == doc ? left.nextDoc() : left.docID(),
                right.docID() == doc ? right.nextDoc() : right.docID());
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        doc = Math.min(
                left.docID() < target ? left.advance(target) : left.docID(),
                right.docID() < target ? right.advance(target) : right.docID());
        return doc;
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) throws IOException {
        left.intoBitSet(upTo, bitSet, offset);
        right.intoBitSet(upTo, bitSet, offset);
        doc = Math.min(left.docID(), right.docID());
    }

    @Override
    public long cost() {
        return left.cost() + right.cost();
    }
}
