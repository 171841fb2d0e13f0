package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TemplateNorms;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Presents a {@link ColumnCursor} as each of Lucene's doc values classes, which share no public base class. */
final class DocValuesAdapters {
    private DocValuesAdapters() {}

    static SortedNumericDocValues createNumericValues(SegmentData data, FieldEntry field, SourceNumbers omittedValues) {
        ColumnCursor cursor = new ColumnCursor(data, field, omittedValues);
        if (field.isSingleValued()) {
            return DocValues.singleton(cursor);
        }
        return new FilterSortedNumericDocValues(DocValues.singleton(cursor)) {
            @Override
            public int docValueCount() {
                return cursor.getValueCount();
            }

            @Override
            public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
                cursor.intoBitSet(upTo, bitSet, offset);
            }

            @Override
            public void rangeIntoBitSet(int fromDoc, int toDoc, long lower, long upper, FixedBitSet matches, int offset)
                    throws IOException {
                cursor.rangeIntoBitSet(fromDoc, toDoc, lower, upper, matches, offset);
            }

            @Override
            public long nextValue() {
                return cursor.readNextValue();
            }
        };
    }

    static NumericDocValues createNorms(SegmentData data, FieldEntry field) {
        ColumnCursor templates = new ColumnCursor(data, field);
        TemplateNorms norms = new TemplateNorms(data, field);
        return new FilterNumericDocValues(templates) {
            @Override
            public long longValue() {
                return norms.getNorm((int) templates.longValue());
            }

            @Override
            public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
                templates.intoBitSet(upTo, bitSet, offset);
            }

            @Override
            public int docIDRunEnd() {
                return templates.docIDRunEnd();
            }

            @Override
            public void longValues(
                    int size, int[] docs, int docsOffset, long[] target, int targetOffset, long defaultValue)
                    throws IOException {
                templates.longValues(size, docs, docsOffset, target, targetOffset, -1);
                for (int index = targetOffset; index < targetOffset + size; index++) {
                    target[index] = target[index] < 0 ? defaultValue : norms.getNorm((int) target[index]);
                }
            }
        };
    }

    static SortedSetDocValues createTermValues(SegmentData data, FieldEntry field) {

        ColumnCursor cursor = new ColumnCursor(data, field);
        TermCursor terms = new TermCursor(data, field);
        return new SortedSetDocValues() {
            @Override
            public long getValueCount() {
                return field.terms().termCount();
            }

            @Override
            public BytesRef lookupOrd(long ordinal) {
                return terms.readTerm(ordinal);
            }

            @Override
            public long lookupTerm(BytesRef term) {
                return terms.findOrdinal(term);
            }

            @Override
            public TermsEnum termsEnum() {
                return new TermCursor(data, field);
            }

            @Override
            public int docValueCount() {
                return cursor.getValueCount();
            }

            @Override
            public long nextOrd() {
                return cursor.readNextValue();
            }

            @Override
            public int docID() {
                return cursor.docID();
            }

            @Override
            public int nextDoc() {
                return cursor.nextDoc();
            }

            @Override
            public int advance(int target) {
                return cursor.advance(target);
            }

            @Override
            public boolean advanceExact(int target) {
                return cursor.advanceExact(target);
            }

            @Override
            public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
                cursor.intoBitSet(upTo, bitSet, offset);
            }

            @Override
            public long cost() {
                return cursor.cost();
            }
        };
    }
}
