package io.seqstore.search.index.tail;

import io.seqstore.search.index.build.CollectedField;
import io.seqstore.search.index.format.OccurrenceList;
import io.seqstore.search.index.format.OccurrencePostings;
import io.seqstore.search.index.segment.PatternTermsEnum;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The terms of a text or keyword field in one version of a tail. They are sorted only if a caller needs their order. Thread-safe. */
final class TailTerms extends Terms {
    private final FieldTokens field;
    private final SearchedField shared;
    private final int documentCount;

    // Both are computed on first use. A race only repeats that.
    private volatile int @Nullable [] sortedIds;
    private volatile @Nullable TailColumn column;

    /** Null for a keyword field. */
    private final SearchedField.@Nullable Lengths lengths;

    TailTerms(CollectedField collected, SearchedField shared) {
        this.shared = shared;
        field = FieldTokens.of(collected);
        lengths = collected instanceof CollectedField.Text text
                ? shared.measureLengths(field, text.maxNormLength())
                : null;
        documentCount = lengths == null
                ? TailColumn.countDocuments(field.documents())
                : lengths.nonEmptyTotals()[field.getValueCount() - 1];
    }

    /** Returns the norms of a text field, or the ordinals of a keyword field. */
    TailColumn getColumn() {
        TailColumn current = column;
        if (current == null) {
            current = TailColumn.create(field.documents(), lengths == null ? computeOrdinals() : lengths.norms(), true);
            column = current;
        }
        return current;
    }

    PostingsEnum findPhrase(PhraseQuery phrase) {
        return new OccurrencePostings(shared.acquirePostings().findMatches(field, phrase));
    }

    @Override
    public TermsEnum iterator() {
        return new Cursor();
    }

    @Override
    public TermsEnum intersect(CompiledAutomaton compiled, @Nullable BytesRef startTerm) throws IOException {
        return startTerm == null && compiled.runAutomaton != null && !compiled.finite
                ? new PatternTermsEnum(iterator(), compiled)
                : super.intersect(compiled, startTerm);
    }

    @Override
    public long size() {
        return getSortedIds(shared.acquirePostings()).length;
    }

    @Override
    public long getSumTotalTermFreq() {
        if (lengths != null) {
            return lengths.tokenTotals()[field.getValueCount() - 1];
        }
        // Only the column tells how many keywords of a document are distinct.
        return documentCount == field.getValueCount() ? documentCount : getColumn().valueCount;
    }

    /** For text this is an upper bound. It enters no score, and the exact sum would need all postings. */
    @Override
    public long getSumDocFreq() {
        return getSumTotalTermFreq();
    }

    @Override
    public int getDocCount() {
        return documentCount;
    }

    @Override
    public boolean hasFreqs() {
        return hasPositions();
    }

    @Override
    public boolean hasPositions() {
        return lengths != null;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private int[] getSortedIds(FieldPostings derived) {
        int[] ids = sortedIds;
        if (ids == null) {
            ids = derived.getSortedIds(field);
            sortedIds = ids;
        }
        return ids;
    }

    private long[] computeOrdinals() {
        FieldPostings derived = shared.acquirePostings();
        int[] ids = getSortedIds(derived);
        int[] ordinalsById = new int[field.terms().idCount()];
        for (int ordinal = 0; ordinal < ids.length; ordinal++) {
            ordinalsById[ids[ordinal]] = ordinal;
        }
        int[] lowestIds = derived.getLowestIds(field);
        long[] ordinals = new long[field.getValueCount()];
        Arrays.setAll(ordinals, index -> ordinalsById[lowestIds[field.tokens()[index]]]);
        return ordinals;
    }

    private final class Cursor extends BaseTermsEnum {
        private static final int UNKNOWN_ORDINAL = -2;

        private final FieldPostings derived = shared.acquirePostings();
        private final BytesRef listedTerm = new BytesRef();
        private BytesRef term = listedTerm;
        private int ordinal = -1;

        /** Null until it is needed, unless the ordinal is unknown. */
        private OccurrenceList.@Nullable Prefix postings;

        @Override
        public boolean seekExact(BytesRef target) {
            postings = derived.findPostings(field, target);
            term = BytesRef.deepCopyOf(target);
            ordinal = UNKNOWN_ORDINAL;
            return postings.occurrenceCount() > 0;
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            int index = field.searchTerm(getSortedIds(derived), 0, target);
            if (!moveTo(index >= 0 ? index : -index - 1)) {
                return SeekStatus.END;
            }
            return index >= 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }

        @Override
        public void seekExact(long targetOrdinal) {
            moveTo((int) targetOrdinal);
        }

        @Override
        public @Nullable BytesRef next() {
            return moveTo((int) ord() + 1) ? term : null;
        }

        private boolean moveTo(int targetOrdinal) {
            int[] ids = getSortedIds(derived);
            ordinal = targetOrdinal;
            postings = null;
            term = ordinal < ids.length ? field.readTerm(ids[ordinal], listedTerm) : term;
            return ordinal < ids.length;
        }

        @Override
        public BytesRef term() {
            return term;
        }

        @Override
        public long ord() {
            if (ordinal == UNKNOWN_ORDINAL) {
                ordinal = field.searchTerm(getSortedIds(derived), 0, term);
            }
            return ordinal;
        }

        @Override
        public int docFreq() {
            return getPostings().documentCount();
        }

        @Override
        public long totalTermFreq() {
            return getPostings().occurrenceCount();
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new OccurrencePostings(getPostings());
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(postings(null, flags));
        }

        private OccurrenceList.Prefix getPostings() {
            if (postings == null) {
                postings = derived.getPostings(field, getSortedIds(derived)[ordinal]);
            }
            return postings;
        }
    }
}
