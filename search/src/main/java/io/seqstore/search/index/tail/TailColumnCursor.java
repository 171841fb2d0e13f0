package io.seqstore.search.index.tail;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Iterates the documents that have values in a column. {@link #longValue} is a document's first value. */
final class TailColumnCursor extends NumericDocValues {
    private final TailColumn column;
    private int document = -1;

    // The current document's values are [start, end).
    private int start;
    private int end;
    private int nextIndex;

    TailColumnCursor(TailColumn column) {
        this.column = column;
    }

    SortedNumericDocValues asNumericValues() {
        if (column.isSingleValued()) {
            return DocValues.singleton(this);
        }
        return new FilterSortedNumericDocValues(DocValues.singleton(this)) {
            @Override
            public int docValueCount() {
                return end - start;
            }

            @Override
            public long nextValue() {
                return column.values[nextIndex++];
            }

            @Override
            public void rangeIntoBitSet(
                    int fromDoc, int toDoc, long lower, long upper, FixedBitSet matches, int offset) {
                TailColumnCursor.this.rangeIntoBitSet(fromDoc, toDoc, lower, upper, matches, offset);
            }
        };
    }

    /** The values must be ordinals of {@code terms}. */
    SortedSetDocValues asTermValues(TailTerms terms) {
        TermsEnum lookup = terms.iterator();
        return new SortedSetDocValues() {
            @Override
            public TermsEnum termsEnum() {
                return terms.iterator();
            }

            @Override
            public BytesRef lookupOrd(long ordinal) throws IOException {
                lookup.seekExact(ordinal);
                return lookup.term();
            }

            @Override
            public long getValueCount() {
                return terms.size();
            }

            @Override
            public long nextOrd() {
                return column.values[nextIndex++];
            }

            @Override
            public int docValueCount() {
                return end - start;
            }

            @Override
            public boolean advanceExact(int target) {
                return TailColumnCursor.this.advanceExact(target);
            }

            @Override
            public int advance(int target) {
                return TailColumnCursor.this.advance(target);
            }

            @Override
            public int nextDoc() {
                return advance(document + 1);
            }

            @Override
            public int docID() {
                return document;
            }

            @Override
            public long cost() {
                return column.documentCount;
            }
        };
    }

    @Override
    public long longValue() {
        return column.values[start];
    }

    @Override
    public int docID() {
        return document;
    }

    @Override
    public int nextDoc() {
        return advance(document + 1);
    }

    @Override
    public int advance(int target) {
        int found = column.getDocument(column.findCeilingIndex(end, target));
        advanceExact(found);
        return found;
    }

    @Override
    public boolean advanceExact(int target) {
        start = column.findCeilingIndex(target > document ? end : start, target);
        document = target;
        nextIndex = start;
        end = start;
        if (column.isContiguous()) {
            end += target < column.valueCount ? 1 : 0;
            return end > start;
        }
        while (end < column.valueCount && column.getDocument(end) == target) {
            end++;
        }
        return end > start;
    }

    @Override
    public long cost() {
        return column.documentCount;
    }

    @Override
    public void longValues(int size, int[] docs, int docsOffset, long[] target, int targetOffset, long defaultValue)
            throws IOException {
        if (!column.isContiguous() || size == 0 || docs[docsOffset + size - 1] >= column.valueCount) {
            super.longValues(size, docs, docsOffset, target, targetOffset, defaultValue);
            return;
        }
        long[] values = column.values;
        for (int index = 0; index < size; index++) {
            target[targetOffset + index] = values[docs[docsOffset + index]];
        }
        advanceExact(docs[docsOffset + size - 1]);
    }

    /** Matches a document by any of its values. */
    @Override
    public void rangeIntoBitSet(int fromDoc, int toDoc, long lower, long upper, FixedBitSet matches, int offset) {
        int first = column.findCeilingIndex(0, fromDoc);
        column.matchRange(first, column.findCeilingIndex(first, toDoc), lower, upper, matches, offset);
    }
}
