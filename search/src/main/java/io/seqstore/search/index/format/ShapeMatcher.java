package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.TokenShapes.DECIMAL_RUN;
import static io.seqstore.search.index.format.TokenShapes.GRAM_LENGTH;
import static io.seqstore.search.index.format.TokenShapes.HEX_RUN;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.RunAutomaton;
import org.jspecify.annotations.Nullable;

/** Decides from their {@link TokenShapes} which hashed tokens a pattern can match. It serves many segments. Thread-safe. */
public final class ShapeMatcher {
    /** A pattern that needs more grams, or a longer search for them, scans the sources. */
    private static final int MAX_GRAM_COUNT = 16;

    private static final int MAX_PREFIX_COUNT = 20_000;

    private final RunAutomaton automaton;
    private final Map<BytesRef, Optional<Set<String>>> gramsByShape = new ConcurrentHashMap<>();

    /** A position in a shape. {@code letters} are those that end the current hexadecimal run, up to one less than a gram. */
    private record Position(int shapeIndex, int state, String letters) {}

    /** {@code gram} is the last one on the way to the position, or empty. */
    private record Prefix(Position position, String gram) {}

    public ShapeMatcher(RunAutomaton automaton) {
        this.automaton = automaton;
    }

    /** Returns grams of which each matching token of the shape has one. It has none if no token matches, and is null if there are no such grams. */
    @Nullable
    Set<String> findRequiredGrams(BytesRef shape) {
        return gramsByShape
                .computeIfAbsent(shape, _ -> Optional.ofNullable(mayMatch(shape) ? collectGrams(shape) : Set.of()))
                .orElse(null);
    }

    private boolean mayMatch(BytesRef shape) {
        BitSet states = new BitSet();
        states.set(0);
        for (int index = shape.offset; index < shape.offset + shape.length && !states.isEmpty(); index++) {
            byte symbol = shape.bytes[index];
            states = isRun(symbol)
                    ? AutomatonStates.followRun(automaton, states, getAlphabet(symbol))
                    : AutomatonStates.followByte(automaton, states, symbol);
        }
        return states.stream().anyMatch(automaton::isAccept);
    }

    /** Adds a gram of a matching token, until no token matches without them. */
    private @Nullable Set<String> collectGrams(BytesRef shape) {
        Set<String> grams = new HashSet<>();
        for (String gram; (gram = findMatch(shape, grams)) != null; grams.add(gram)) {
            if (gram.isEmpty() || grams.size() == MAX_GRAM_COUNT) {
                return null;
            }
        }
        return grams;
    }

    /** Returns a gram of a shortest matching token without {@code excluded}, an empty string if that has none or is unknown, or null. */
    private @Nullable String findMatch(BytesRef shape, Set<String> excluded) {
        List<Prefix> prefixes = new ArrayList<>(List.of(new Prefix(new Position(0, 0, ""), "")));
        Set<Position> reached = new HashSet<>();
        for (int index = 0; index < prefixes.size() && index < MAX_PREFIX_COUNT; index++) {
            Prefix prefix = prefixes.get(index);
            Position from = prefix.position;
            if (from.shapeIndex == shape.length) {
                if (automaton.isAccept(from.state)) {
                    return prefix.gram;
                }
                continue;
            }
            byte symbol = shape.bytes[shape.offset + from.shapeIndex];
            for (byte input : getAlphabet(symbol)) {
                int state = automaton.step(from.state, Byte.toUnsignedInt(input));
                String letters = symbol == HEX_RUN && input > '9' ? from.letters + (char) input : "";
                if (state < 0 || excluded.contains(letters)) {
                    continue;
                }
                boolean isGram = letters.length() == GRAM_LENGTH;
                Position after = new Position(from.shapeIndex + 1, state, "");
                Position within = new Position(from.shapeIndex, state, isGram ? letters.substring(1) : letters);
                for (Position next : isRun(symbol) ? List.of(after, within) : List.of(after)) {
                    if (reached.add(next)) {
                        prefixes.add(new Prefix(next, isGram ? letters : prefix.gram));
                    }
                }
            }
        }
        return prefixes.size() > MAX_PREFIX_COUNT ? "" : null;
    }

    private static boolean isRun(byte symbol) {
        return symbol == DECIMAL_RUN || symbol == HEX_RUN;
    }

    private static byte[] getAlphabet(byte symbol) {
        return switch (symbol) {
            case DECIMAL_RUN -> AutomatonStates.DIGITS;
            case HEX_RUN -> AutomatonStates.LOWER_HEX_DIGITS;
            default -> new byte[] {symbol};
        };
    }
}
