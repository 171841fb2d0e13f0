package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.TermIntervalQuery;
import io.seqstore.search.query.field.UntypedPathsQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** The terms and phrases that a query looks for, by field. */
public final class HighlightTerms {
    /** Bounds the positions that are examined around each term. */
    private static final int MAX_SLOP = 100;

    private record Clause(String field, List<Predicate<BytesRef>> terms, int[] positions, int slop) {}

    private final List<Clause> clauses = new ArrayList<>();

    private final List<UntypedPathsQuery> untypedQueries = new ArrayList<>();

    /** Omits prohibited clauses. */
    public static HighlightTerms ofQuery(Query root) {
        HighlightTerms result = new HighlightTerms();
        root.visit(result.new ClauseVisitor());
        return result;
    }

    private final class ClauseVisitor extends QueryVisitor {
        @Override
        public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
            if (parent instanceof MultiPhraseQuery phrase) {
                clauses.add(new Clause(
                        phrase.getTermArrays()[0][0].field(),
                        Stream.of(phrase.getTermArrays())
                                .<Predicate<BytesRef>>map(terms ->
                                        Stream.of(terms).map(Term::bytes).collect(Collectors.toSet())::contains)
                                .toList(),
                        phrase.getPositions(),
                        Math.min(phrase.getSlop(), MAX_SLOP)));
                return EMPTY_VISITOR;
            }
            return super.getSubVisitor(occur, parent);
        }

        @Override
        public void visitLeaf(Query query) {
            if (query instanceof UntypedPathsQuery untypedQuery) {
                untypedQueries.add(untypedQuery);
            }
        }

        @Override
        public void consumeTerms(Query query, Term... terms) {
            List<Predicate<BytesRef>> matchers = Stream.of(terms)
                    .<Predicate<BytesRef>>map(term -> term.bytes()::equals)
                    .toList();
            clauses.add(
                    query instanceof PhraseQuery phrase
                            ? new Clause(
                                    phrase.getField(),
                                    matchers,
                                    phrase.getPositions(),
                                    Math.min(phrase.getSlop(), MAX_SLOP))
                            : new Clause(terms[0].field(), matchers, new int[1], 0));
        }

        @Override
        public void consumeTermsMatching(Query query, String field, Supplier<ByteRunAutomaton> automaton) {
            // The automaton of a long list of terms is far larger than the list.
            Predicate<BytesRef> matcher = switch (query) {
                case TermInSetQuery set -> readTerms(set.getBytesRefIterator())::contains;
                case TermIntervalQuery interval -> interval::containsTerm;
                default -> term -> automaton.get().run(term.bytes, term.offset, term.length);
            };
            clauses.add(new Clause(field, List.of(matcher), new int[1], 0));
        }
    }

    private static Set<BytesRef> readTerms(BytesRefIterator iterator) {
        Set<BytesRef> terms = new HashSet<>();
        try {
            for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
                terms.add(BytesRef.deepCopyOf(term));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return terms;
    }

    public HighlightTerms selectField(SearchField field, boolean requiresFieldMatch) {
        HighlightTerms selection = new HighlightTerms();
        HighlightTerms pathTerms = new HighlightTerms();
        if (field.isUntyped()) {
            untypedQueries.forEach(query -> query.visitField(field, pathTerms.new ClauseVisitor()));
        }
        for (Clause clause :
                Stream.concat(clauses.stream(), pathTerms.clauses.stream()).toList()) {
            if (field.getIndexedName().equals(clause.field)) {
                List<Predicate<BytesRef>> matchers = clause.terms.stream()
                        .<Predicate<BytesRef>>map(matcher -> term -> matcher.test(field.toIndexedTerm(term)))
                        .toList();
                selection.clauses.add(new Clause(clause.field, matchers, clause.positions, clause.slop));
            } else if (!requiresFieldMatch) {
                selection.clauses.add(clause);
            }
        }
        return selection;
    }

    public boolean isEmpty() {
        return clauses.isEmpty() && untypedQueries.isEmpty();
    }

    /** Returns whether {@code term} can be part of a match. */
    public boolean containsTerm(BytesRef term) {
        for (Clause clause : clauses) {
            for (Predicate<BytesRef> matcher : clause.terms) {
                if (matcher.test(term)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the matching tokens, in order. */
    public List<Token> selectMatches(List<Token> tokens) {
        Map<Integer, Token> tokensByPosition = new HashMap<>();
        tokens.forEach(token -> tokensByPosition.put(token.position(), token));
        BitSet matchedPositions = new BitSet();
        for (Clause clause : clauses) {
            for (Token first : tokens) {
                if (clause.terms.getFirst().test(first.term())) {
                    markPhrase(clause, first.position(), tokensByPosition, matchedPositions);
                }
            }
        }
        return tokens.stream()
                .filter(token -> matchedPositions.get(token.position()))
                .toList();
    }

    /** Looks for each further term at increasing distances from where the exact phrase would have it. */
    private static void markPhrase(
            Clause clause, int firstPosition, Map<Integer, Token> tokensByPosition, BitSet matchedPositions) {
        int shift = firstPosition - clause.positions[0];
        int[] displacements = new int[clause.positions.length];
        int lowest = 0;
        int highest = 0;
        for (int index = 1; index < displacements.length; index++) {
            int displacement = 0;
            Token token = tokensByPosition.get(shift + clause.positions[index]);
            while (token == null || !clause.terms.get(index).test(token.term())) {
                displacement = displacement > 0 ? -displacement : 1 - displacement;
                if (displacement > clause.slop) {
                    return;
                }
                token = tokensByPosition.get(shift + clause.positions[index] + displacement);
            }
            displacements[index] = displacement;
            lowest = Math.min(lowest, displacement);
            highest = Math.max(highest, displacement);
        }
        if (highest - lowest > clause.slop && !fitWindow(clause, shift, tokensByPosition, displacements)) {
            return;
        }
        for (int index = 0; index < displacements.length; index++) {
            matchedPositions.set(shift + clause.positions[index] + displacements[index]);
        }
    }

    /** Looks for {@code displacements} that differ by at most the slop, where the nearest occurrences do not. */
    private static boolean fitWindow(
            Clause clause, int shift, Map<Integer, Token> tokensByPosition, int[] displacements) {
        Arrays.fill(displacements, 1, displacements.length, -clause.slop);
        int highest = 0;
        int index = 1;
        while (index < displacements.length && highest <= clause.slop) {
            Token token = tokensByPosition.get(shift + clause.positions[index] + displacements[index]);
            if (displacements[index] >= highest - clause.slop
                    && token != null
                    && clause.terms.get(index).test(token.term())) {
                index++;
            } else if (++displacements[index] > highest) {
                highest = displacements[index];
                index = 1;
            }
        }
        return highest <= clause.slop;
    }
}
