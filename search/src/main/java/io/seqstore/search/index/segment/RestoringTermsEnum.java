package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The terms of a field with hashes. A subclass serves exact seeks; any other move restores the field. */
abstract class RestoringTermsEnum extends BaseTermsEnum {
    private final SourceColumn column;
    private final BytesRefBuilder foundTerm = new BytesRefBuilder();

    /** Whether the last move was an exact seek. */
    private boolean isFound;

    private @Nullable TermsEnum restoredTerms;

    RestoringTermsEnum(SourceColumn column) {
        this.column = column;
    }

    final void markExactSeek(BytesRef term) {
        foundTerm.copyBytes(term);
        isFound = true;
    }

    // These describe the term of the last exact seek.
    abstract TermState getFoundState();

    abstract int countFoundDocuments();

    abstract long countFoundOccurrences();

    abstract ImpactsEnum openFoundPostings(int flags) throws IOException;

    @Override
    public final TermState termState() throws IOException {
        if (!isFound) {
            seekExact(BytesRef.deepCopyOf(term()));
        }
        return getFoundState();
    }

    @Override
    public final SeekStatus seekCeil(BytesRef term) throws IOException {
        return getRestoredTerms().seekCeil(term);
    }

    @Override
    public final void seekExact(long ordinal) throws IOException {
        getRestoredTerms().seekExact(ordinal);
    }

    @Override
    public final @Nullable BytesRef next() throws IOException {
        return getRestoredTerms().next();
    }

    @Override
    public final long ord() throws IOException {
        return getRestoredTerms().ord();
    }

    @Override
    public final BytesRef term() throws IOException {
        return isFound ? foundTerm.get() : getRestoredTerms().term();
    }

    @Override
    public final int docFreq() throws IOException {
        return isFound ? countFoundDocuments() : getRestoredTerms().docFreq();
    }

    @Override
    public final long totalTermFreq() throws IOException {
        return isFound ? countFoundOccurrences() : getRestoredTerms().totalTermFreq();
    }

    @Override
    public final PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        return impacts(flags);
    }

    @Override
    public final ImpactsEnum impacts(int flags) throws IOException {
        return isFound ? openFoundPostings(flags) : getRestoredTerms().impacts(flags);
    }

    /** Returns the restored terms, at the position of this enumeration. */
    private TermsEnum getRestoredTerms() throws IOException {
        if (restoredTerms == null) {
            RestoredField restored = column.restoreField();
            restoredTerms =
                    restored.field() == null ? TermsEnum.EMPTY : new TermCursor(restored.data(), restored.field());
        }
        if (isFound) {
            isFound = false;
            restoredTerms.seekCeil(foundTerm.get());
        }
        return restoredTerms;
    }
}
