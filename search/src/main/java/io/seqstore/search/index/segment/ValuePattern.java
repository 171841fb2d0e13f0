package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldLayout;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** Matches an automaton on values from the sources: on a whole keyword, or on each token of a text. Not thread-safe. */
final class ValuePattern {
    private final ByteRunAutomaton automaton;
    final @Nullable RequiredText requiredText;
    private final ShiftAutomaton firstStates;

    ValuePattern(ByteRunAutomaton automaton) {
        this.automaton = automaton;
        firstStates = new ShiftAutomaton(automaton);
        requiredText = RequiredText.ofPattern(automaton);
    }

    /** Passes each matching term and the owner of its value to {@code consumer}. It may change {@code values}. */
    void findMatches(ValueList values, FieldLayout layout, ObjIntConsumer<BytesRef> consumer) {
        boolean isText = layout == FieldLayout.TEXT;
        if (requiredText != null) {
            requiredText.filterValues(values, isText);
        }
        if (isText) {
            HashedText.scanTokens(values, (owner, _, token) -> {
                if (matchesTerm(token)) {
                    consumer.accept(token, owner);
                }
            });
            return;
        }
        for (int index = 0; index < values.count; index++) {
            BytesRef value = values.getValue(index);
            if (matchesTerm(value)) {
                consumer.accept(value, values.owners[index]);
            }
        }
    }

    private boolean matchesTerm(BytesRef term) {
        ShiftAutomaton.Result result = firstStates.matchValue(term);
        return result == ShiftAutomaton.Result.ACCEPTED
                || (result == ShiftAutomaton.Result.UNKNOWN && automaton.run(term.bytes, term.offset, term.length));
    }
}
