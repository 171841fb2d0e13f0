package io.seqstore.search.index.segment;

import io.seqstore.common.Cancellation;
import io.seqstore.search.index.format.TermCursor;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the terms of a pattern that cannot skip many, such as {@code *abc*}. A {@link ShiftAutomaton} decides most terms,
 * and Lucene the others and all seeks.
 */
public final class PatternTermsEnum extends AutomatonTermsEnum {
    /** Building the table, which the first segment does, costs about as much as this many terms. */
    private static final int MIN_TERM_COUNT = 256;

    private static final int TERMS_PER_CHECK = 256;

    private final ByteRunAutomaton automaton;
    private @Nullable ShiftAutomaton firstStates;
    private long termCount;

    public PatternTermsEnum(TermsEnum terms, CompiledAutomaton compiled) {
        super(terms, compiled);
        automaton = compiled.runAutomaton;
    }

    @Override
    protected AcceptStatus accept(BytesRef term) {
        if (++termCount % TERMS_PER_CHECK == 0) {
            Cancellation.recordWork((long) TERMS_PER_CHECK * term.length);
        }
        if (termCount == MIN_TERM_COUNT) {
            ValuePattern pattern = ValuePattern.of(automaton);
            firstStates = pattern.getFirstStates();
            if (tenum instanceof TermCursor cursor && cursor.isText()) {
                cursor.requireLetters(pattern.getRequiredLetters());
            }
        }
        return switch (firstStates == null ? ShiftAutomaton.Result.UNKNOWN : firstStates.matchValue(term)) {
            case ACCEPTED -> AcceptStatus.YES;
            case REJECTED -> AcceptStatus.NO;
            case UNKNOWN -> super.accept(term);
        };
    }
}
