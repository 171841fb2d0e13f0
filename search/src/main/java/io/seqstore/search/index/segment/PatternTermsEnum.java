package io.seqstore.search.index.segment;

import io.seqstore.common.Cancellation;
import java.util.Arrays;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.RunAutomaton;

/**
 * Enumerates the terms of a pattern that cannot skip many, such as {@code *abc*}. Lucene's automaton takes two dependent loads
 * per byte. Most terms never leave its first few states, whose transitions fit one word per byte, so that a step is one shift.
 * Lucene decides the other terms, and all seeks.
 */
public final class PatternTermsEnum extends AutomatonTermsEnum {
    /** A state is encoded as the offset of its successor's bits in a transition word. */
    private static final int STATE_BITS = 6;

    private static final int MAX_STATE_COUNT = Long.SIZE / STATE_BITS - 1;

    /** Stands for rejection and for all further states, and is its own successor. */
    private static final long OTHER_STATE = (long) MAX_STATE_COUNT * STATE_BITS;

    private static final int ASCII_COUNT = 128;

    /** Building the table costs about as much as this many terms. */
    private static final int MIN_TERM_COUNT = 256;

    private static final int TERMS_PER_CHECK = 256;

    private final RunAutomaton automaton;
    private long[] transitionsByByte = new long[0];
    private long acceptingStates;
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
        if (termCount <= MIN_TERM_COUNT) {
            if (termCount == MIN_TERM_COUNT) {
                buildTransitions();
            }
            return super.accept(term);
        }
        long[] transitions = transitionsByByte;
        byte[] bytes = term.bytes;
        int end = term.offset + term.length;
        long state = 0;
        for (int index = term.offset; index < end; index++) {
            state = transitions[bytes[index] & 0xFF] >>> state;
        }
        if ((state & (Long.SIZE - 1)) == OTHER_STATE) {
            return super.accept(term);
        }
        return ((acceptingStates >>> state) & 1) != 0 ? AcceptStatus.YES : AcceptStatus.NO;
    }

    /** Takes the states that ASCII reaches, in breadth-first order. */
    private void buildTransitions() {
        transitionsByByte = new long[1 << Byte.SIZE];
        Arrays.fill(transitionsByByte, OTHER_STATE << OTHER_STATE);
        IntArrayList states = IntArrayList.from(0);
        for (int index = 0; index < states.size(); index++) {
            acceptingStates |= (automaton.isAccept(states.get(index)) ? 1L : 0L) << (index * STATE_BITS);
            for (int input = 0; input < transitionsByByte.length; input++) {
                int successor = input < ASCII_COUNT ? automaton.step(states.get(index), input) : -1;
                if (successor >= 0 && states.size() < MAX_STATE_COUNT && !states.contains(successor)) {
                    states.add(successor);
                }
                long successorIndex = states.indexOf(successor);
                transitionsByByte[input] |=
                        (successorIndex < 0 ? OTHER_STATE : successorIndex * STATE_BITS) << (index * STATE_BITS);
            }
        }
    }
}
