package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;

/** Collects terms of one field, and finds the documents with any of them in one scan of its column. */
public final class TermSetMatcher {
    private final SegmentData segment;
    private final FieldEntry field;
    private final FixedBitSet ordinals;
    private final DocIdSetBuilder directDocuments;
    private final PostingsBlock block;
    private final int[] documents = new int[PostingsBlock.MAX_DOCUMENTS];
    private long columnMatchCount;

    public TermSetMatcher(SegmentData segment, FieldEntry field, int segmentDocumentCount) {
        this.segment = segment;
        this.field = field;
        ordinals = new FixedBitSet((int) field.values().maximum() + 1);
        directDocuments = new DocIdSetBuilder(segmentDocumentCount);
        block = new PostingsBlock(segment);
    }

    /** Adds the current term of a {@link TermCursor}, or of a filter over one. */
    public void addTerm(TermsEnum term) throws IOException {
        if (field.layout() == FieldLayout.KEYWORD) {
            ordinals.set((int) term.ord());
            columnMatchCount += term.docFreq();
            return;
        }
        TermEntry entry = (TermEntry) term.termState();
        if (entry.hasTemplates) {
            readDocuments(entry.inTemplates, ordinals::set);
            columnMatchCount += entry.documentCount - entry.direct.documentCount;
        }
        if (entry.direct.documentCount > 0) {
            readDocuments(entry.direct, directDocuments.grow(entry.direct.documentCount)::add);
        }
    }

    public DocIdSetIterator createIterator() throws IOException {
        DocIdSetIterator direct = directDocuments.build().iterator();
        OrdinalSet set = OrdinalSet.ofBits(ordinals);
        if (set == null) {
            return direct;
        }
        OrdinalMatches matches = new OrdinalMatches(
                segment, field, set, Math.min(columnMatchCount, field.values().valueCount()));
        return direct.cost() == 0 ? matches : new UnionIterator(matches, direct);
    }

    private void readDocuments(PostingsEntry postings, IntConsumer consumer) {
        block.reset(postings);
        do {
            block.decodeDocuments(documents);
            for (int index = 0; index < block.documentCount; index++) {
                consumer.accept(documents[index]);
            }
        } while (block.readNextBlock());
    }
}
