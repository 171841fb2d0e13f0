package io.seqstore.search.index.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import org.apache.lucene.util.automaton.RunAutomaton;

/** Runs a byte automaton on sets of states, for text of which only the alphabet is known. */
final class AutomatonStates {
    static final byte[] DIGITS = "0123456789".getBytes(US_ASCII);
    static final byte[] LOWER_HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private AutomatonStates() {}

    static BitSet followByte(RunAutomaton automaton, BitSet states, byte input) {
        BitSet successors = new BitSet();
        states.stream()
                .map(state -> automaton.step(state, Byte.toUnsignedInt(input)))
                .filter(successor -> successor >= 0)
                .forEach(successors::set);
        return successors;
    }

    /** Returns the states that one or more bytes of {@code alphabet} lead to. */
    static BitSet followRun(RunAutomaton automaton, BitSet states, byte[] alphabet) {
        BitSet reached = new BitSet();
        IntArrayList pending = IntArrayList.from(states.stream().toArray());
        while (!pending.isEmpty()) {
            int state = pending.removeLast();
            for (byte input : alphabet) {
                int successor = automaton.step(state, Byte.toUnsignedInt(input));
                if (successor >= 0 && !reached.get(successor)) {
                    reached.set(successor);
                    pending.add(successor);
                }
            }
        }
        return reached;
    }
}
