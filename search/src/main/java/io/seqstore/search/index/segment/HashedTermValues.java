package io.seqstore.search.index.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterSortedSetDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The doc values of a hashed keyword field. Iterating its documents needs no source; reading a value restores the field. */
final class HashedTermValues extends FilterSortedSetDocValues {
    private final SourceColumn column;
    private @Nullable SortedSetDocValues restoredValues;

    HashedTermValues(SourceColumn column) {
        super(DocValuesAdapters.createTermValues(column.leaf.segment.data, column.field));
        this.column = column;
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) throws IOException {
        in.intoBitSet(upTo, bitSet, offset);
    }

    @Override
    public int docValueCount() {
        try {
            return getRestoredValues().advanceExact(docID()) ? 1 : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long nextOrd() throws IOException {
        getRestoredValues().advanceExact(docID());
        return getRestoredValues().nextOrd();
    }

    @Override
    public long getValueCount() {
        return getRestoredValues().getValueCount();
    }

    @Override
    public BytesRef lookupOrd(long ordinal) throws IOException {
        return getRestoredValues().lookupOrd(ordinal);
    }

    @Override
    public long lookupTerm(BytesRef term) throws IOException {
        return getRestoredValues().lookupTerm(term);
    }

    @Override
    public TermsEnum termsEnum() throws IOException {
        return getRestoredValues().termsEnum();
    }

    @Override
    public TermsEnum intersect(CompiledAutomaton automaton) throws IOException {
        return getRestoredValues().intersect(automaton);
    }

    private SortedSetDocValues getRestoredValues() {
        if (restoredValues == null) {
            RestoredField restored = column.restoreField();
            restoredValues = restored.field() == null
                    ? DocValues.emptySortedSet()
                    : DocValuesAdapters.createTermValues(restored.data(), restored.field());
        }
        return restoredValues;
    }
}
