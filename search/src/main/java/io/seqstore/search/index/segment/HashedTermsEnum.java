package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.IteratorPostings;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The terms of a hashed keyword field. An exact seek uses the hashes; any other move restores the field. */
final class HashedTermsEnum extends BaseTermsEnum {
    /** The documents of a term that an exact seek found. */
    private static final class Matches extends TermState {
        private int[] documents;

        Matches(int[] documents) {
            this.documents = documents;
        }

        @Override
        public void copyFrom(TermState other) {
            documents = ((Matches) other).documents;
        }
    }

    private final HashedKeyword keyword;
    private final BytesRefBuilder foundTerm = new BytesRefBuilder();

    /** Null unless the last move was an exact seek. */
    private @Nullable Matches matches;

    private @Nullable TermsEnum restoredTerms;

    HashedTermsEnum(HashedKeyword keyword) {
        this.keyword = keyword;
    }

    @Override
    public boolean seekExact(BytesRef term) {
        int[] documents = keyword.findDocuments(Set.of(term));
        seekExact(term, new Matches(documents));
        return documents.length > 0;
    }

    @Override
    public void seekExact(BytesRef term, TermState state) {
        foundTerm.copyBytes(term);
        matches = (Matches) state;
    }

    @Override
    public TermState termState() throws IOException {
        return matches != null ? matches : new Matches(keyword.findDocuments(Set.of(term())));
    }

    @Override
    public SeekStatus seekCeil(BytesRef term) throws IOException {
        return getRestoredTerms().seekCeil(term);
    }

    @Override
    public void seekExact(long ordinal) throws IOException {
        getRestoredTerms().seekExact(ordinal);
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        return getRestoredTerms().next();
    }

    @Override
    public long ord() throws IOException {
        return getRestoredTerms().ord();
    }

    @Override
    public BytesRef term() throws IOException {
        return matches != null ? foundTerm.get() : getRestoredTerms().term();
    }

    @Override
    public int docFreq() throws IOException {
        return matches != null ? matches.documents.length : getRestoredTerms().docFreq();
    }

    @Override
    public long totalTermFreq() throws IOException {
        return docFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        return impacts(flags);
    }

    @Override
    public ImpactsEnum impacts(int flags) throws IOException {
        return matches != null
                ? new IteratorPostings(keyword.createIterator(matches.documents))
                : getRestoredTerms().impacts(flags);
    }

    /** Returns the restored terms, at the position of this enumeration. */
    private TermsEnum getRestoredTerms() throws IOException {
        if (restoredTerms == null) {
            RestoredKeyword restored = keyword.restoreField();
            restoredTerms =
                    restored.field() == null ? TermsEnum.EMPTY : new TermCursor(restored.data(), restored.field());
        }
        if (matches != null) {
            matches = null;
            restoredTerms.seekCeil(foundTerm.get());
        }
        return restoredTerms;
    }
}
