package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.ShapeMatcher;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * An automaton with what is derived from it to skip terms and values. All segments and shards of a search share one instance, and
 * each part is computed on first use. Thread-safe.
 */
final class ValuePattern {
    private static final int MAX_ANALYZED_STATE_COUNT = 1024;

    /** Compares automata by identity. */
    private static final LoadingCache<ByteRunAutomaton, ValuePattern> INSTANCES = Caffeine.newBuilder()
            .weakKeys()
            .weakValues()
            .executor(Runnable::run)
            .build(ValuePattern::new);

    final ByteRunAutomaton automaton;
    final ShapeMatcher shapeMatcher;
    private @Nullable ShiftAutomaton firstStates;
    private @Nullable RequiredText requiredText;
    private boolean isRequiredTextKnown;
    private int requiredLetters = -1;

    private ValuePattern(ByteRunAutomaton automaton) {
        this.automaton = automaton;
        shapeMatcher = new ShapeMatcher(automaton);
    }

    static ValuePattern of(ByteRunAutomaton automaton) {
        return INSTANCES.get(automaton);
    }

    synchronized ShiftAutomaton getFirstStates() {
        if (firstStates == null) {
            firstStates = new ShiftAutomaton(automaton);
        }
        return firstStates;
    }

    synchronized @Nullable RequiredText findRequiredText() {
        if (!isRequiredTextKnown) {
            requiredText = RequiredText.ofPattern(automaton);
            isRequiredTextKnown = true;
        }
        return requiredText;
    }

    /** Returns whether a match can start with any byte, so that no seek can skip a term. */
    boolean hasLeadingWildcard() {
        return automaton.step(0, 0) >= 0;
    }

    /** Returns the letters from a to z without which no accepting state is reachable. */
    synchronized int getRequiredLetters() {
        if (requiredLetters < 0) {
            requiredLetters = findRequiredLetters();
        }
        return requiredLetters;
    }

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

    /** Passes each matching term and the owner of its value to {@code consumer}. It may change {@code values}. */
    void findMatches(ValueList values, FieldLayout layout, ObjIntConsumer<BytesRef> consumer) {
        boolean isText = layout == FieldLayout.TEXT;
        RequiredText required = findRequiredText();
        if (required != null) {
            required.filterValues(values, isText);
        }
        ShiftAutomaton states = getFirstStates();
        if (isText) {
            HashedText.scanTokens(values, (owner, _, token) -> {
                if (matchesTerm(states, token)) {
                    consumer.accept(token, owner);
                }
            });
            return;
        }
        for (int index = 0; index < values.count; index++) {
            BytesRef value = values.getValue(index);
            if (matchesTerm(states, value)) {
                consumer.accept(value, values.owners[index]);
            }
        }
    }

    private boolean matchesTerm(ShiftAutomaton states, BytesRef term) {
        ShiftAutomaton.Result result = states.matchValue(term);
        return result == ShiftAutomaton.Result.ACCEPTED
                || (result == ShiftAutomaton.Result.UNKNOWN && automaton.run(term.bytes, term.offset, term.length));
    }
}
