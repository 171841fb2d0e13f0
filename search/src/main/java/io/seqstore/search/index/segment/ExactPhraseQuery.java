package io.seqstore.search.index.segment;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Gives the hits and scores of a {@link PhraseQuery} without slop, several times faster where its terms are common. */
public final class ExactPhraseQuery extends Query {
    private final PhraseQuery phrase;

    private final LongConsumer budget;

    private ExactPhraseQuery(PhraseQuery phrase, LongConsumer budget) {
        this.phrase = phrase;
        this.budget = budget;
    }

    /** Returns the fastest equivalent of {@code phrase}. {@code budget} receives the size of each buffer before it is allocated. */
    public static Query optimizePhrase(PhraseQuery phrase, LongConsumer budget) {
        return phrase.getSlop() == 0 && phrase.getTerms().length > 1 ? new ExactPhraseQuery(phrase, budget) : phrase;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return new ExactPhraseWeight(this, phrase, searcher, scoreMode, boost, budget);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        phrase.visit(visitor);
    }

    @Override
    public String toString(String field) {
        return phrase.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ExactPhraseQuery query && phrase.equals(query.phrase);
    }

    @Override
    public int hashCode() {
        return classHash() ^ phrase.hashCode();
    }
}
