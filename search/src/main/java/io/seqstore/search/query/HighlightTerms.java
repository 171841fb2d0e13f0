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
    private record Clause(String field, List<Predicate<BytesRef>> terms, int[] positions) {}

    private final List<Clause> clauses = new ArrayList<>();

    void addTerms(SearchField field, Predicate<BytesRef> matcher) {
        clauses.add(new Clause(field.getName(), List.of(matcher), new int[1]));
    }

    void addPhrase(SearchField field, List<BytesRef> terms, int[] positions) {
        clauses.add(new Clause(
                field.getName(),
                terms.stream().<Predicate<BytesRef>>map(term -> term::equals).toList(),
                positions));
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
                int shift = first.position() - clause.positions[0];
                boolean matches = true;
                for (int index = 0; matches && index < clause.positions.length; index++) {
                    Token token = index == 0 ? first : tokensByPosition.get(shift + clause.positions[index]);
                    matches = token != null && clause.terms.get(index).test(token.term());
                }
                for (int index = 0; matches && index < clause.positions.length; index++) {
                    matchedPositions.set(shift + clause.positions[index]);
                }
            }
        }
        return tokens.stream()
                .filter(token -> matchedPositions.get(token.position()))
                .toList();
    }
}
