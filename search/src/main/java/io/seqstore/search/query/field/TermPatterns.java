package io.seqstore.search.query.field;

import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Compiles prefix, wildcard and regular expression patterns to deterministic automata over code points. */
public final class TermPatterns {
    public static final int MAX_PATTERN_LENGTH = 1000;

    private static final int MAX_FUZZY_LENGTH = 255;
    private static final int MAX_STATE_COUNT = 10_000;

    private TermPatterns() {}

    /** Escapes the characters that {@link #compileWildcard} interprets. */
    public static String escapeWildcard(String text) {
        return text.replaceAll("[*?\\\\]", "\\\\$0");
    }

    public static Automaton compilePrefix(String prefix, boolean ignoreAsciiCase) {
        return compileWildcard(escapeWildcard(prefix) + "*", ignoreAsciiCase);
    }

    public static Automaton compileWildcard(String pattern, boolean ignoreAsciiCase) {
        return compile(pattern, () -> {
            List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
            int[] codePoints = pattern.codePoints().toArray();
            for (int index = 0; index < codePoints.length; index++) {
                boolean isEscape = codePoints[index] == '\\' && index + 1 < codePoints.length;
                parts.add(
                        switch (codePoints[index]) {
                            case '*' -> Automata.makeAnyString();
                            case '?' -> Automata.makeAnyChar();
                            default -> matchCharacter(codePoints[isEscape ? ++index : index], ignoreAsciiCase);
                        });
            }
            return Operations.concatenate(parts);
        });
    }

    private static Automaton matchCharacter(int codePoint, boolean ignoreAsciiCase) {
        return ignoreAsciiCase && codePoint < 128 && Character.isLetter(codePoint)
                ? Automata.makeCharSet(new int[] {Character.toUpperCase(codePoint), Character.toLowerCase(codePoint)})
                : Automata.makeChar(codePoint);
    }

    @SuppressWarnings("deprecation") // The complement operator is part of Elasticsearch 8's syntax.
    public static int parseRegexpFlags(String names) {
        int flags = 0;
        for (String name : names.toUpperCase(Locale.ROOT).split("\\|")) {
            flags |= switch (name) {
                case "ALL", "" -> RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT;
                case "COMPLEMENT" -> RegExp.DEPRECATED_COMPLEMENT;
                case "INTERSECTION" -> RegExp.INTERSECTION;
                case "EMPTY" -> RegExp.EMPTY;
                case "ANYSTRING" -> RegExp.ANYSTRING;
                case "INTERVAL" -> RegExp.INTERVAL;
                case "NONE" -> RegExp.NONE;
                default -> throw new IllegalArgumentException("unknown flag " + name);
            };
        }
        return flags;
    }

    public static Automaton compileRegexp(String pattern, int syntaxFlags, boolean ignoreCase) {
        return compile(pattern, () -> {
            RegExp expression = new RegExp(pattern, syntaxFlags, ignoreCase ? RegExp.CASE_INSENSITIVE : 0);
            if (estimateStateCount(expression) > MAX_STATE_COUNT) {
                throw new IllegalArgumentException("its repetitions need more than " + MAX_STATE_COUNT + " states");
            }
            return expression.toAutomaton();
        });
    }

    /** Lucene expands counted repetitions without a limit. */
    private static double estimateStateCount(@Nullable RegExp expression) {
        if (expression == null) {
            return 0;
        }
        boolean isCounted =
                expression.kind == RegExp.Kind.REGEXP_REPEAT_MIN || expression.kind == RegExp.Kind.REGEXP_REPEAT_MINMAX;
        double stateCount = (expression.s == null ? 1 : expression.s.length() + 1)
                + (expression.from == null ? 0 : expression.from.length / 8.0)
                + estimateStateCount(expression.exp1)
                + estimateStateCount(expression.exp2);
        return isCounted ? stateCount * Math.max(1, Math.max(expression.min, expression.max)) : stateCount;
    }

    /** Matches the terms within {@code editCount} edits of {@code term} that share its first {@code prefixLength} characters. */
    public static Automaton compileFuzzy(String term, int editCount, int prefixLength, boolean transpositions) {
        checkLength(term, MAX_FUZZY_LENGTH);
        int prefixEnd = term.offsetByCodePoints(0, Math.min(prefixLength, term.codePointCount(0, term.length())));
        return compile(
                term,
                () -> new LevenshteinAutomata(term.substring(prefixEnd), transpositions)
                        .toAutomaton(editCount, term.substring(0, prefixEnd)));
    }

    private static void checkLength(String pattern, int maxLength) {
        if (pattern.length() > maxLength) {
            throw StoreException.ofIllegalArgument("a pattern has [" + pattern.length()
                    + "] characters, which exceeds the limit of [" + maxLength + "]");
        }
    }

    private static Automaton compile(String pattern, Supplier<Automaton> builder) {
        checkLength(pattern, MAX_PATTERN_LENGTH);
        try {
            return Operations.determinize(builder.get(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw new StoreException(
                    400, "query_shard_exception", "cannot compile pattern [" + pattern + "]: " + e.getMessage(), e);
        }
    }
}
