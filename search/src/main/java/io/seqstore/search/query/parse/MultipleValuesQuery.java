package io.seqstore.search.query.parse;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryDefinition;
import java.io.IOException;
import java.util.List;
import java.util.function.IntSupplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches the documents with several values of a column. It disappears in the rewrite if no segment has any. */
final class MultipleValuesQuery extends Query {
    private final SearchField field;

    private MultipleValuesQuery(SearchField field) {
        this.field = field;
    }

    /** Parses {@code has_multiple_values}, or {@code has_value}, which unlike {@code exists} ignores the members of an object. */
    static QueryDefinition parseDefinition(String type, JsonFields fields) {
        String name = fields.requireString("field");
        return context -> {
            List<SearchField> variants = context.resolveVariants(name);
            if (variants.isEmpty()) {
                return Queries.NONE;
            }
            SearchField field = variants.getFirst();
            if (variants.size() > 1 || !field.getMapping().isAggregatable()) {
                throw StoreException.ofIllegalArgument(
                        "[" + type + "] requires doc values of one type in field [" + name + "]");
            }
            return type.equals("has_value") ? field.newExistsQuery() : new MultipleValuesQuery(field);
        };
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            if (!isSingleValued(segment.reader())) {
                return this;
            }
        }
        return Queries.NONE;
    }

    /** The statistics of terms need neither the sources of a hashed keyword nor an inverted tail. */
    private boolean isSingleValued(LeafReader reader) throws IOException {
        if (field.getKind().isNumeric()) {
            return DocValues.unwrapSingleton(field.getNumericValues(reader)) != null;
        }
        Terms terms = reader.terms(field.getIndexedName());
        return terms == null || terms.getSumDocFreq() == terms.getDocCount();
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                return isSingleValued(segment.reader())
                        ? null
                        : new DefaultScorerSupplier(
                                new ConstantScoreScorer(score(), scoreMode, createIterator(segment.reader())));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    private TwoPhaseIterator createIterator(LeafReader reader) throws IOException {
        if (field.getKind().isNumeric()) {
            SortedNumericDocValues numbers = field.getNumericValues(reader);
            return filterDocuments(numbers, numbers::docValueCount);
        }
        SortedSetDocValues terms = field.getTermValues(reader);
        return filterDocuments(terms, terms::docValueCount);
    }

    private static TwoPhaseIterator filterDocuments(DocIdSetIterator documents, IntSupplier valueCount) {
        return new TwoPhaseIterator(documents) {
            @Override
            public boolean matches() {
                return valueCount.getAsInt() > 1;
            }

            @Override
            public float matchCost() {
                return 2;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "has_multiple_values(" + field.getName() + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MultipleValuesQuery query && field.getName().equals(query.field.getName());
    }

    @Override
    public int hashCode() {
        return 31 * classHash() + field.getName().hashCode();
    }
}
