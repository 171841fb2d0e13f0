package io.seqstore.search.index.segment;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.RunAutomaton;

/**
 * The first few states of an automaton. Lucene's takes two dependent loads per byte. With a pattern such as {@code *abc*}, most
 * values never leave these states, whose transitions fit one word per byte, so that a step is one shift.
 */
final class ShiftAutomaton {
    enum Result {
        ACCEPTED,
        REJECTED,
        /** Only the whole automaton can tell. */
        UNKNOWN
    }

    /** A state is encoded as the offset of its successor's bits in a transition word. */
    private static final int STATE_BITS = 6;

    private static final int MAX_STATE_COUNT = Long.SIZE / STATE_BITS - 1;

    /** Stands for rejection and for all further states, and is its own successor. */
    private static final long OTHER_STATE = (long) MAX_STATE_COUNT * STATE_BITS;

    private static final int ASCII_COUNT = 128;

    private final long[] transitionsByByte = new long[1 << Byte.SIZE];
    private long acceptingStates;

    /** Takes the states that ASCII reaches, in breadth-first order. */
    ShiftAutomaton(RunAutomaton automaton) {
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

    Result matchValue(BytesRef value) {
        long[] transitions = transitionsByByte;
        byte[] bytes = value.bytes;
        int end = value.offset + value.length;
        long state = 0;
        for (int index = value.offset; index < end; index++) {
            state = transitions[bytes[index] & 0xFF] >>> state;
        }
        if ((state & (Long.SIZE - 1)) == OTHER_STATE) {
            return Result.UNKNOWN;
        }
        return ((acceptingStates >>> state) & 1) != 0 ? Result.ACCEPTED : Result.REJECTED;
    }
}
