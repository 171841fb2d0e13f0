package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.OccurrenceList;
import io.seqstore.search.index.format.OccurrencePostings;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of a text field with hashed tokens. An exact seek uses the dictionary and the hashes; any other move restores the field. */
final class HashedTextTermsEnum extends RestoringTermsEnum {
    /** All occurrences of a term that has hashed ones. */
    static final class Matches extends TermState {
        private OccurrenceList.Prefix list;

        private Matches(OccurrenceList.Prefix list) {
            this.list = list;
        }

        @Override
        public void copyFrom(TermState other) {
            list = ((Matches) other).list;
        }
    }

    private final HashedText text;
    private final TermCursor dictionary;

    /** Null if the dictionary has all occurrences of the term that an exact seek found. */
    private @Nullable Matches matches;

    HashedTextTermsEnum(HashedText text) {
        super(text.column);
        this.text = text;
        dictionary = new TermCursor(text.column.leaf.segment.data, text.column.field);
    }

    /** Returns the cursor of the dictionary, if that has all occurrences of the term that an exact seek found, and otherwise this. */
    TermsEnum simplifyCursor() {
        return matches == null ? dictionary : this;
    }

    @Override
    public boolean seekExact(BytesRef term) throws IOException {
        return seekOccurrences(term, text.findOccurrences(term));
    }

    /** As {@link #seekExact(BytesRef)}, with results that are valid only for the deletions of this leaf, and so must not be cached. */
    boolean seekWithoutDeletedHashes(BytesRef term) throws IOException {
        return seekOccurrences(term, text.findLiveOccurrences(term));
    }

    private boolean seekOccurrences(BytesRef term, OccurrenceList.@Nullable Prefix hashed) throws IOException {
        markExactSeek(term);
        boolean hasPostings = dictionary.seekExact(term);
        OccurrenceList.Prefix all = hashed != null && hasPostings ? addPostings(hashed) : hashed;
        matches = all == null ? null : new Matches(all);
        return hasPostings || matches != null;
    }

    /** Returns null if the postings have all of {@code found}, as after a collision of hashes. */
    private OccurrenceList.@Nullable Prefix addPostings(OccurrenceList.Prefix found) throws IOException {
        PostingsEnum postings = dictionary.postings(null, PostingsEnum.FREQS);
        PostingsEnum additions = new OccurrencePostings(found);
        boolean isContained = true;
        while (isContained && additions.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            int document = additions.docID();
            isContained = (postings.docID() < document ? postings.advance(document) : postings.docID()) == document
                    && postings.freq() == additions.freq();
        }
        if (isContained) {
            return null;
        }
        postings = dictionary.postings(null, PostingsEnum.POSITIONS);
        additions = new OccurrencePostings(found);
        postings.nextDoc();
        additions.nextDoc();
        OccurrenceList union = new OccurrenceList();
        for (int document;
                (document = Math.min(postings.docID(), additions.docID())) != DocIdSetIterator.NO_MORE_DOCS; ) {
            // The source has every occurrence in its document.
            PostingsEnum complete = additions.docID() == document ? additions : postings;
            for (int remaining = complete.freq(); remaining > 0; remaining--) {
                union.addOccurrence(OccurrenceList.encode(document, complete.nextPosition()));
            }
            if (postings.docID() == document) {
                postings.nextDoc();
            }
            if (additions.docID() == document) {
                additions.nextDoc();
            }
        }
        return union.getPrefix(Integer.MAX_VALUE);
    }

    @Override
    public void seekExact(BytesRef term, TermState state) {
        markExactSeek(term);
        matches = state instanceof Matches found ? found : null;
        if (matches == null) {
            dictionary.seekExact(term, state);
        }
    }

    @Override
    TermState getFoundState() {
        return matches == null ? dictionary.termState() : new Matches(matches.list);
    }

    @Override
    int countFoundDocuments() {
        return matches == null ? dictionary.docFreq() : matches.list.documentCount();
    }

    @Override
    long countFoundOccurrences() {
        return matches == null ? dictionary.totalTermFreq() : matches.list.occurrenceCount();
    }

    @Override
    ImpactsEnum openFoundPostings(int flags) {
        return matches == null ? dictionary.impacts(flags) : new SlowImpactsEnum(new OccurrencePostings(matches.list));
    }
}
