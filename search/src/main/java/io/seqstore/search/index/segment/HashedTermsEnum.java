package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.IteratorPostings;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/** The terms of a hashed keyword field. An exact seek uses the hashes; any other move restores the field. */
final class HashedTermsEnum extends RestoringTermsEnum {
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
    private int[] documents = IntsRef.EMPTY_INTS;

    HashedTermsEnum(HashedKeyword keyword) {
        super(keyword.column);
        this.keyword = keyword;
    }

    @Override
    public boolean seekExact(BytesRef term) throws IOException {
        markExactSeek(term);
        documents = keyword.findDocuments(Set.of(term));
        return documents.length > 0;
    }

    @Override
    public void seekExact(BytesRef term, TermState state) {
        markExactSeek(term);
        documents = ((Matches) state).documents;
    }

    @Override
    TermState getFoundState() {
        return new Matches(documents);
    }

    @Override
    int countFoundDocuments() {
        return documents.length;
    }

    @Override
    long countFoundOccurrences() {
        return documents.length;
    }

    @Override
    ImpactsEnum openFoundPostings(int flags) throws IOException {
        return new IteratorPostings(keyword.column.createIterator(documents));
    }
}
