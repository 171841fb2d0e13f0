package io.seqstore.search.index;

import static io.seqstore.search.mapping.KeyedFields.PREFIX_BYTES;

import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;

/** The range of terms that one path and kind have in the {@link KeyedFields}. */
final class KeyedTerms {
    private final String indexedName;
    private final BytesRef prefix;
    private final BytesRef nextPrefix;

    KeyedTerms(FieldMapping field) {
        indexedName = KeyedFields.getSegmentField(field).getIndexedName();
        prefix = new BytesRef(KeyedFields.computePrefix(field));
        nextPrefix = BytesRef.deepCopyOf(prefix);
        nextPrefix.bytes[PREFIX_BYTES - 1]++;
    }

    String getIndexedName() {
        return indexedName;
    }

    BytesRef addPrefix(BytesRef value) {
        BytesRefBuilder term = new BytesRefBuilder();
        term.append(prefix);
        term.append(value);
        return term.get();
    }

    Automaton addPrefix(Automaton automaton) {
        return Operations.determinize(
                Operations.concatenate(List.of(Automata.makeString(prefix.utf8ToString()), automaton)),
                Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    }

    static BytesRef encodeNumber(long value) {
        byte[] bytes = new byte[Long.BYTES];
        NumericUtils.longToSortableBytes(value, bytes, 0);
        return new BytesRef(bytes);
    }

    /** A null bound is open. */
    MultiTermQuery newRangeQuery(
            @Nullable BytesRef lower, @Nullable BytesRef upper, boolean includeLower, boolean includeUpper) {
        return new TermIntervalQuery(
                indexedName,
                lower == null ? prefix : addPrefix(lower),
                upper == null ? nextPrefix : addPrefix(upper),
                lower == null || includeLower,
                upper != null && includeUpper);
    }

    /** Returns the values without their prefix, with ordinals that start at 0. */
    SortedSetDocValues getValues(LeafReader leaf) throws IOException {
        SortedSetDocValues all = DocValues.getSortedSet(leaf, indexedName);
        long start = findCeilingOrdinal(all, prefix);
        long end = findCeilingOrdinal(all, nextPrefix);
        return start == end ? DocValues.emptySortedSet() : new OrdinalRange(all, start, end);
    }

    private static long findCeilingOrdinal(SortedSetDocValues values, BytesRef term) throws IOException {
        long ordinal = values.lookupTerm(term);
        return ordinal < 0 ? ~ordinal : ordinal;
    }

    private final class OrdinalRange extends SortedSetDocValues {
        private final SortedSetDocValues all;
        private final long start;
        private final long end;
        private long[] ordinals = new long[1];
        private int ordinalCount;
        private int nextIndex;

        OrdinalRange(SortedSetDocValues all, long start, long end) {
            this.all = all;
            this.start = start;
            this.end = end;
        }

        /** Returns whether the current document has a value in the range. */
        private boolean readOrdinals() throws IOException {
            ordinalCount = 0;
            nextIndex = 0;
            for (int remaining = all.docValueCount(); remaining > 0; remaining--) {
                long ordinal = all.nextOrd();
                if (ordinal >= end) {
                    break;
                }
                if (ordinal >= start) {
                    ordinals = ArrayUtil.grow(ordinals, ordinalCount + 1);
                    ordinals[ordinalCount++] = ordinal - start;
                }
            }
            return ordinalCount > 0;
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return all.advanceExact(target) && readOrdinals();
        }

        @Override
        public int advance(int target) throws IOException {
            int document = all.advance(target);
            while (document != NO_MORE_DOCS && !readOrdinals()) {
                document = all.nextDoc();
            }
            return document;
        }

        @Override
        public int nextDoc() throws IOException {
            return advance(docID() + 1);
        }

        @Override
        public int docID() {
            return all.docID();
        }

        @Override
        public long cost() {
            return all.cost();
        }

        @Override
        public int docValueCount() {
            return ordinalCount;
        }

        @Override
        public long nextOrd() {
            return ordinals[nextIndex++];
        }

        @Override
        public long getValueCount() {
            return end - start;
        }

        @Override
        public BytesRef lookupOrd(long ordinal) throws IOException {
            BytesRef term = all.lookupOrd(start + ordinal);
            return new BytesRef(term.bytes, term.offset + PREFIX_BYTES, term.length - PREFIX_BYTES);
        }

        @Override
        public long lookupTerm(BytesRef value) throws IOException {
            long ordinal = all.lookupTerm(addPrefix(value));
            return ordinal < 0 ? ordinal + start : ordinal - start;
        }
    }
}
