package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.Cancellation;
import io.seqstore.search.index.format.TermCursor;
import java.util.Arrays;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.RunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the terms of a pattern that cannot skip many, such as {@code *abc*}. A {@link ShiftAutomaton} decides most terms,
 * and Lucene the others and all seeks.
 */
public final class PatternTermsEnum extends AutomatonTermsEnum {
    /** Building the table costs about as much as this many terms. */
    private static final int MIN_TERM_COUNT = 256;

    private static final int TERMS_PER_CHECK = 256;
    private static final int MAX_ANALYZED_STATE_COUNT = 1024;

    private final RunAutomaton automaton;
    private @Nullable ShiftAutomaton firstStates;
    private long termCount;

    public PatternTermsEnum(TermsEnum terms, CompiledAutomaton compiled) {
        super(terms, compiled);
        automaton = compiled.runAutomaton;
    }

    /** Returns the letters from a to z without which no accepting state is reachable. */
    private int findRequiredLetters() {
        int letters = 0;
        int[] intervalStarts = automaton.getCharIntervals();
        for (int letter = 'a'; letter <= 'z' && automaton.getSize() <= MAX_ANALYZED_STATE_COUNT; letter++) {
            int interval = Arrays.binarySearch(intervalStarts, letter);
            // A letter that shares its interval with other bytes can be replaced by them.
            if (interval >= 0
                    && Arrays.binarySearch(intervalStarts, letter + 1) >= 0
                    && !acceptsWithout(intervalStarts, letter)) {
                letters |= 1 << (letter - 'a');
            }
        }
        return letters;
    }

    private boolean acceptsWithout(int[] intervalStarts, int letter) {
        boolean[] isReached = new boolean[automaton.getSize()];
        IntArrayList pending = IntArrayList.from(0);
        while (!pending.isEmpty()) {
            int state = pending.removeLast();
            if (automaton.isAccept(state)) {
                return true;
            }
            for (int input : intervalStarts) {
                int successor = input == letter || input >= 1 << Byte.SIZE ? -1 : automaton.step(state, input);
                if (successor >= 0 && !isReached[successor]) {
                    isReached[successor] = true;
                    pending.add(successor);
                }
            }
        }
        return false;
    }

    @Override
    protected AcceptStatus accept(BytesRef term) {
        if (++termCount % TERMS_PER_CHECK == 0) {
            Cancellation.recordWork((long) TERMS_PER_CHECK * term.length);
        }
        if (termCount == MIN_TERM_COUNT) {
            firstStates = new ShiftAutomaton(automaton);
            if (tenum instanceof TermCursor cursor && cursor.isText()) {
                cursor.requireLetters(findRequiredLetters());
            }
        }
        return switch (firstStates == null ? ShiftAutomaton.Result.UNKNOWN : firstStates.matchValue(term)) {
            case ACCEPTED -> AcceptStatus.YES;
            case REJECTED -> AcceptStatus.NO;
            case UNKNOWN -> super.accept(term);
        };
    }
}
