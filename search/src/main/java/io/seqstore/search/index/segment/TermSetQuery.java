package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.index.format.TermSetMatcher;
import java.io.IOException;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Matches the terms of a multi-term query on a keyword field, or on text with templates, as one set of ordinals, with a constant score. Lucene would
 * scan a group of the column once for each term in it.
 */
public final class TermSetQuery extends Query {
    /** Rewrites a range or a pattern to this class. */
    public static final MultiTermQuery.RewriteMethod REWRITE = createRewriteMethod(null);

    private final MultiTermQuery query;
    private final @Nullable Collection<BytesRef> listedTerms;

    private TermSetQuery(MultiTermQuery query, @Nullable Collection<BytesRef> listedTerms) {
        this.query = query;
        this.listedTerms = listedTerms;
    }

    /** @param listedTerms the terms that the query matches, or null if it has an automaton */
    public static MultiTermQuery.RewriteMethod createRewriteMethod(@Nullable Collection<BytesRef> listedTerms) {
        return new MultiTermQuery.RewriteMethod() {
            @Override
            public Query rewrite(IndexSearcher searcher, MultiTermQuery query) {
                return new TermSetQuery(query, listedTerms);
            }
        };
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        Weight luceneWeight = MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE
                .rewrite(searcher, query)
                .createWeight(searcher, scoreMode, boost);
        return new ConstantScoreWeight(this, boost) {
            private @Nullable ValuePattern pattern;

            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
                if (!(context.reader() instanceof SegmentLeaf leaf)) {
                    return luceneWeight.scorerSupplier(context);
                }
                FieldEntry field = leaf.findField(query.getField());
                if (field == null || !field.hasTerms()) {
                    return null;
                }
                if (field.hashedTokens() != null) {
                    return matchHashedText(new HashedText(leaf, field));
                }
                if (field.layout() == FieldLayout.TEXT && !field.templates().hasConstants()) {
                    return luceneWeight.scorerSupplier(context);
                }
                if (field.hashes() != null) {
                    return matchHashedKeyword(new HashedKeyword(leaf, field));
                }
                return listedTerms != null
                        ? createSupplier(leaf, findMatches(leaf, leaf.segment.data, field))
                        : createPatternSupplier(leaf, leaf.segment.data, field);
            }

            private @Nullable ScorerSupplier matchHashedKeyword(HashedKeyword keyword) throws IOException {
                SourceColumn column = keyword.column;
                if (listedTerms != null) {
                    return createSupplier(
                            column.leaf, column.createIterator(keyword.findDocuments(Set.copyOf(listedTerms))));
                }
                return keyword.hashes.mayMatch(getPattern().automaton)
                        ? createScanSupplier(column, () -> {
                            RequiredText required = getPattern().findRequiredText();
                            FixedBitSet candidates = required == null ? null : keyword.findContainers(required);
                            return new SourceScanIterator(
                                    column, getPattern(), new FixedBitSet(column.leaf.maxDoc()), candidates);
                        })
                        : null;
            }

            private ScorerSupplier matchHashedText(HashedText text) {
                SegmentLeaf leaf = text.column.leaf;
                IOSupplier<DocIdSetIterator> postings = () -> findMatches(leaf, leaf.segment.data, text.column.field);
                if (listedTerms != null) {
                    return new DeferredSupplier(
                            () -> {
                                DocIdSetBuilder union = new DocIdSetBuilder(leaf.maxDoc());
                                union.add(postings.get());
                                union.add(text.findDocuments(Set.copyOf(listedTerms)));
                                return createSupplier(leaf, union.build().iterator());
                            },
                            scoreMode);
                }
                FixedBitSet candidates = text.hashes.findCandidates(getPattern().shapeMatcher);
                if (candidates != null && candidates.scanIsEmpty()) {
                    return createPatternSupplier(leaf, leaf.segment.data, text.column.field);
                }
                return createScanSupplier(text.column, () -> {
                    FixedBitSet knownMatches = new FixedBitSet(leaf.maxDoc());
                    knownMatches.or(postings.get());
                    return new SourceScanIterator(text.column, getPattern(), knownMatches, candidates);
                });
            }

            private ScorerSupplier createScanSupplier(SourceColumn column, IOSupplier<SourceScanIterator> scan) {
                SegmentLeaf leaf = column.leaf;
                return new DeferredSupplier(
                        () -> {
                            RestoredField restored =
                                    leaf.segment.restoredFields.isWorthRestoring(column.field, leaf.maxDoc())
                                            ? column.restoreField()
                                            : null;
                            if (restored != null && restored.field() != null) {
                                return createPatternSupplier(leaf, restored.data(), restored.field());
                            }

                            return new DefaultScorerSupplier(new ConstantScoreScorer(score(), scoreMode, scan.get()));
                        },
                        scoreMode);
            }

            private DocIdSetIterator findMatches(SegmentLeaf leaf, SegmentData data, FieldEntry field)
                    throws IOException {
                FixedBitSet blocks =
                        listedTerms == null ? TermBlockFilter.findBlocks(leaf, data, field, getPattern()) : null;
                TermsEnum matchingTerms = query.getTermsEnum(
                        new SegmentTerms(field, () -> new TermCursor(data, field).requireBlocks(blocks)));
                if (matchingTerms.next() == null) {
                    return DocIdSetIterator.empty();
                }
                TermSetMatcher matcher = new TermSetMatcher(data, field, leaf.maxDoc());
                do {
                    matcher.addTerm(matchingTerms);
                } while (matchingTerms.next() != null);
                return matcher.createIterator();
            }

            private ValuePattern getPattern() {
                if (pattern == null) {
                    pattern = ValuePattern.of(createAutomaton());
                }
                return pattern;
            }

            private ScorerSupplier createSupplier(SegmentLeaf leaf, DocIdSetIterator matches) {
                return ConstantScoreScorerSupplier.fromIterator(matches, score(), scoreMode, leaf.maxDoc());
            }

            // A pattern may read every term, so it waits until no other clause has excluded the segment.
            private ScorerSupplier createPatternSupplier(SegmentLeaf leaf, SegmentData data, FieldEntry field) {
                return new ConstantScoreScorerSupplier(score(), scoreMode, leaf.maxDoc()) {
                    @Override
                    public DocIdSetIterator iterator(long leadCost) throws IOException {
                        return findMatches(leaf, data, field);
                    }

                    @Override
                    public long cost() {
                        return leaf.maxDoc();
                    }
                };
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    /** Lucene exposes the automaton of a query only to a visitor, which is not called if it accepts nothing. */
    private ByteRunAutomaton createAutomaton() {
        AtomicReference<Supplier<ByteRunAutomaton>> result =
                new AtomicReference<>(() -> new ByteRunAutomaton(Automata.makeEmpty(), true));
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query visited, Term... terms) {
                result.set(() -> new ByteRunAutomaton(Automata.makeBinary(terms[0].bytes()), true));
            }

            @Override
            public void consumeTermsMatching(Query visited, String field, Supplier<ByteRunAutomaton> automaton) {
                result.set(automaton);
            }
        });
        return Objects.requireNonNull(result.get()).get();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor);
    }

    @Override
    public String toString(String defaultField) {
        return query.toString(defaultField);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TermSetQuery keywords && query.equals(keywords.query);
    }

    @Override
    public int hashCode() {
        return classHash() ^ query.hashCode();
    }
}
