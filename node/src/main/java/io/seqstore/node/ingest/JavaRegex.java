package io.seqstore.node.ingest;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A regular expression in Java's syntax that reports its steps, so that a caller can stop it. It backtracks on the thread's stack, and so
 * can throw {@link StackOverflowError}. Thread-safe.
 */
public final class JavaRegex {
    private static final int READS_PER_STEP = 64;

    /** Group 1 is an alternation or a quantifier. The other tokens are those in which these characters have another meaning. */
    private static final Pattern TOKEN =
            Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\[pPNxb]\\{[^}]*+}|\\\\c?.|\\[\\^?]?|]|\\(\\?"
                    + "|(\\||(?:[?*+]|\\{\\d++(?:,\\d*+)?})[?+]?)");

    /** With transparent bounds, this empty lookahead asks for the length of the text. */
    private static final String PROBE = "(?=)";

    private final Pattern pattern;

    /** @throws IllegalArgumentException if {@code expression} is invalid */
    public JavaRegex(String expression) {
        var _ = Pattern.compile(expression);
        pattern = Pattern.compile(insertProbes(expression));
    }

    /** A pattern such as {@code (|){40}$a} backtracks without reading a character, so each choice is followed by a {@link #PROBE}. */
    private static String insertProbes(String expression) {
        StringBuilder output = new StringBuilder();
        Matcher token = TOKEN.matcher(expression);
        int classDepth = 0;
        while (token.find()) {
            if (token.group().startsWith("[")) {
                classDepth++;
            } else if (token.group().equals("]") && classDepth > 0) {
                classDepth--;
            } else if (token.group(1) != null && classDepth == 0) {
                token.appendReplacement(output, "$0" + PROBE);
            }
        }
        return token.appendTail(output).toString();
    }

    /**
     * @param stepListener runs after about 64 reads of {@code text}, and throws to stop the match
     * @param copyListener receives the length of a group before its text is created
     */
    public Matcher createMatcher(String text, Runnable stepListener, IntConsumer copyListener) {
        return pattern.matcher(new CharSequence() {
                    private int readCount;

                    @Override
                    public char charAt(int index) {
                        countRead();
                        return text.charAt(index);
                    }

                    @Override
                    public int length() {
                        countRead();
                        return text.length();
                    }

                    private void countRead() {
                        if (++readCount % READS_PER_STEP == 0) {
                            stepListener.run();
                        }
                    }

                    @Override
                    public CharSequence subSequence(int start, int end) {
                        copyListener.accept(end - start);
                        return text.substring(start, end);
                    }

                    @Override
                    public String toString() {
                        return text;
                    }
                })
                .useTransparentBounds(true);
    }

    /** Passes the parts that {@link Pattern#split(CharSequence, int)} returns for {@code limit}, without holding them all. */
    public void splitText(String text, int limit, Runnable stepListener, Consumer<String> consumer) {
        int partCount = 0;
        int pendingEmptyCount = 0;
        int start = 0;
        Matcher matcher = createMatcher(text, stepListener, _ -> {});
        for (boolean hasMatch = true; hasMatch; ) {
            hasMatch = partCount + 1 != limit && matcher.find();
            if (hasMatch && matcher.end() == 0) {
                continue;
            }
            String part = text.substring(start, hasMatch ? matcher.start() : text.length());
            start = hasMatch ? matcher.end() : start;
            partCount++;
            if (limit == 0 && part.isEmpty() && !text.isEmpty()) {
                pendingEmptyCount++;
                continue;
            }
            for (; pendingEmptyCount > 0; pendingEmptyCount--) {
                consumer.accept("");
            }
            consumer.accept(part);
        }
    }
}
