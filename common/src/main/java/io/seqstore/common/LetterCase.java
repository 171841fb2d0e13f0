package io.seqstore.common;

import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/**
 * Changes the case of a text in linear time. {@link String} scans the whole word for each capital sigma, and copies its result for
 * each letter that expands. So a long text is converted in chunks, each between the characters that can affect its letters.
 */
public final class LetterCase {
    private static final int CHUNK_LENGTH = 256;
    private static final int CONTEXT_LENGTH = 32;
    private static final char CAPITAL_SIGMA = 'Σ';

    private LetterCase() {}

    public static String toLowerCase(String text, Locale locale) {
        return toLowerCase(text, locale, Cancellation::recordWork);
    }

    /** @param workListener receives the cost in characters before each expensive step, and may throw */
    public static String toLowerCase(String text, Locale locale, LongConsumer workListener) {
        return convertText(text, chunk -> {
            if (chunk.indexOf(CAPITAL_SIGMA) >= 0) {
                workListener.accept((long) chunk.length() * chunk.length());
            }
            return chunk.toLowerCase(locale);
        });
    }

    public static String toUpperCase(String text, Locale locale) {
        return convertText(text, chunk -> chunk.toUpperCase(locale));
    }

    private static String convertText(String text, UnaryOperator<String> conversion) {
        if (text.length() <= CHUNK_LENGTH) {
            return conversion.apply(text);
        }
        StringBuilder result = new StringBuilder(text.length());
        for (int start = 0, end; start < text.length(); start = end) {
            end = findBoundary(text, start + CHUNK_LENGTH);
            String chunk = text.substring(start, end);
            if (chunk.indexOf(CAPITAL_SIGMA) < 0) {
                result.append(conversion.apply(chunk));
                continue;
            }
            // A sigma becomes one character in every context.
            String prefix = text.substring(Math.min(start, findBoundary(text, start - CONTEXT_LENGTH)), start);
            String suffix = text.substring(end, findBoundary(text, end + CONTEXT_LENGTH));
            String converted = conversion.apply(prefix + chunk + suffix);
            result.append(
                    converted,
                    conversion.apply(prefix).length(),
                    converted.length() - conversion.apply(suffix).length());
        }
        return result.toString();
    }

    /** Returns the first index from {@code index} on that divides no surrogate pair, nor a letter from its first marks. */
    private static int findBoundary(String text, int index) {
        int boundary = Math.clamp(index, 0, text.length());
        while (boundary > 0
                && boundary < Math.min(text.length(), index + CONTEXT_LENGTH)
                && Character.getType(text.charAt(boundary)) == Character.NON_SPACING_MARK) {
            boundary++;
        }
        return boundary > 0
                        && boundary < text.length()
                        && Character.isSurrogatePair(text.charAt(boundary - 1), text.charAt(boundary))
                ? boundary + 1
                : boundary;
    }
}
