package io.seqstore.search.mapping;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes the strings that queries read as numbers. Analysis drops signs and leading points, so text that can share its
 * path with another type also indexes <em>markers</em>, of two disjoint forms:
 *
 * <ul>
 *   <li>A {@linkplain #isPlainNumber plain number}, each time that it is a token of another number, as 7 is of "-7".
 *   <li>Any other number that the text spells out, as "exit -7" does -7.
 * </ul>
 */
public final class NumericStrings {
    private static final Pattern DECIMAL =
            Pattern.compile("[-+]?(\\d{1,100}(\\.\\d{0,100})?|\\.\\d{1,100})([eE][-+]?\\d{1,3})?");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("\\d+(\\.\\d+)?([eE]\\d+)?");
    private static final Pattern EMBEDDED_NUMBER = Pattern.compile(
            "(?<!\\w)[-+]?((?:\\d{1,100}+(?:\\.\\d{1,100}+)?|\\.\\d{1,100}+)(?:[eE][-+]?\\d{1,3}+)?)(?!\\w)");
    private static final Pattern EMPTY_FRACTION = Pattern.compile("\\.(?!\\d)");

    private NumericStrings() {}

    public static boolean isDecimal(String text) {
        return DECIMAL.matcher(text.trim()).matches();
    }

    /** Returns whether {@code text} is a number that analysis keeps whole. */
    public static boolean isPlainNumber(String text) {
        return PLAIN_NUMBER.matcher(text).matches();
    }

    /** Returns whether {@code text} is a number whose tokens can be other numbers. */
    public static boolean hasMisleadingTokens(String text) {
        return isDecimal(text) && !isPlainNumber(text);
    }

    /** Returns whether {@code token}, which is one of {@code decimal}, is another number. */
    public static boolean isMisleadingToken(String token, String decimal) {
        return isPlainNumber(token) && new BigDecimal(token).compareTo(new BigDecimal(decimal.trim())) != 0;
    }

    /** Passes the numbers in {@code text} that are not plain. Among words, a number also counts without its sign. */
    public static void forEachSpelling(String text, Consumer<String> consumer) {
        boolean isNumber = isDecimal(text);
        Matcher matcher = EMBEDDED_NUMBER.matcher(text);
        while (matcher.find()) {
            if (!isPlainNumber(matcher.group())) {
                consumer.accept(normalizeSpelling(matcher.group()));
            }
            if (matcher.start(1) > matcher.start() && !isPlainNumber(matcher.group(1)) && !isNumber) {
                consumer.accept(normalizeSpelling(matcher.group(1)));
            }
        }
    }

    public static String normalizeSpelling(String decimal) {
        return EMPTY_FRACTION.matcher(decimal.trim()).replaceFirst("").toLowerCase(Locale.ROOT);
    }
}
