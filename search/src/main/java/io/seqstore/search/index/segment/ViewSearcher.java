package io.seqstore.search.index.segment;

import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;

/**
 * The searcher of a view, whose scores never change. The postings of a hashed token include the deleted documents whose sources
 * existed when some view read them, which depends on compaction and on caches. Its statistics therefore count only live documents.
 */
public final class ViewSearcher extends IndexSearcher {
    public ViewSearcher(IndexReader reader) {
        super(reader);
        setQueryCache(null);
    }

    /** Every weight must get its statistics here. The counts that it passes are the sums over the postings of all leaves. */
    @Override
    public TermStatistics termStatistics(Term term, int documentCount, long occurrenceCount) throws IOException {
        for (LeafReaderContext leaf : leafContexts) {
            if (leaf.reader().hasDeletions() && HashedText.mayReadSources(leaf.reader(), term)) {
                return computeStableStatistics(term);
            }
        }
        return super.termStatistics(term, documentCount, occurrenceCount);
    }

    private TermStatistics computeStableStatistics(Term term) throws IOException {
        long documentCount = 0;
        long occurrenceCount = 0;
        for (LeafReaderContext leaf : leafContexts) {
            TermsEnum terms = Terms.getTerms(leaf.reader(), term.field()).iterator();
            if (terms instanceof HashedTextTermsEnum hashed
                    ? hashed.seekWithoutDeletedHashes(term.bytes())
                    : terms.seekExact(term.bytes())) {
                documentCount += terms.docFreq();
                occurrenceCount += terms.totalTermFreq();
            }
        }
        // Lucene requires positive counts. A term without any has no hit to score.
        return new TermStatistics(term.bytes(), Math.max(1, documentCount), Math.max(1, occurrenceCount));
    }
}
