package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;

/** The terms and phrases that a query looks for, by field. */
public final class HighlightTerms {
    /** Bounds the positions that are examined around each term. */
    private static final int MAX_SLOP = 100;

    private record Clause(String field, List<Predicate<BytesRef>> terms, int[] positions, int slop) {}

    private final List<Clause> clauses = new ArrayList<>();

    void addTerms(SearchField field, Predicate<BytesRef> matcher) {
        clauses.add(new Clause(field.getName(), List.of(matcher), new int[1], 0));
    }

    void addPhrase(SearchField field, List<BytesRef> terms, int[] positions, int slop) {
        clauses.add(new Clause(
                field.getName(),
                terms.stream().<Predicate<BytesRef>>map(term -> term::equals).toList(),
                positions,
                Math.min(slop, MAX_SLOP)));
    }

    public HighlightTerms selectField(String field) {
        HighlightTerms selection = new HighlightTerms();
        clauses.stream().filter(clause -> clause.field.equals(field)).forEach(selection.clauses::add);
        return selection;
    }

    public boolean isEmpty() {
        return clauses.isEmpty();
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
        for (int index = 0; highest - lowest <= clause.slop && index < displacements.length; index++) {
            matchedPositions.set(shift + clause.positions[index] + displacements[index]);
        }
    }
}
