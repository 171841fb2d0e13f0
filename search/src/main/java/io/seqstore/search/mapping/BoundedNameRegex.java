package io.seqstore.search.mapping;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Matches a name against a regular expression with bounded backtracking. A name that exceeds the bound does not match.
 * The bound counts characters and not time, so every copy gets the same result, unless the match nearly fills the stack.
 */
final class BoundedNameRegex implements Predicate<String> {
    private static final int MAX_READ_COUNT = 250_000;

    private record Source(String pattern) implements CompiledPattern.Source<Pattern> {
        @Override
        public Pattern compile() {
            return Pattern.compile(pattern);
        }
    }

    private final CompiledPattern<Pattern> pattern;

    /** Throws {@link PatternSyntaxException} if {@code regex} is invalid. */
    BoundedNameRegex(String regex) {
        pattern = new CompiledPattern<>(new Source(regex));
    }

    @Override
    public boolean test(String name) {
        try {
            return pattern.getValue().matcher(new CountingText(name)).matches();
        } catch (ReadLimitException | StackOverflowError | PatternSyntaxException _) {
            // Compiling the pattern again reports a stack overflow as a syntax error.
            return false;
        }
    }

    private static final class ReadLimitException extends RuntimeException {
        ReadLimitException() {
            super(null, null, false, false);
        }
    }

    private static final class CountingText implements CharSequence {
        private final String text;
        private int readCount;

        CountingText(String text) {
            this.text = text;
        }

        @Override
        public char charAt(int index) {
            if (++readCount > MAX_READ_COUNT) {
                throw new ReadLimitException();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
