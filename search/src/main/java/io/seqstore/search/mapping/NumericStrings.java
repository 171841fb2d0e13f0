package io.seqstore.search.mapping;

import java.util.regex.Pattern;

/** Recognizes the strings that queries read as numbers. */
public final class NumericStrings {
    private static final Pattern DECIMAL =
            Pattern.compile("[-+]?(\\d{1,100}(\\.\\d{0,100})?|\\.\\d{1,100})([eE][-+]?\\d{1,3})?");
    private static final Pattern SINGLE_TOKEN = Pattern.compile("\\d+(\\.\\d+)?([eE]\\d+)?");

    private NumericStrings() {}

    public static boolean isDecimal(String text) {
        return DECIMAL.matcher(text.trim()).matches();
    }

    /** Returns whether {@code text} is a number whose tokens can be other numbers, as "-7" has the token 7. */
    public static boolean hasMisleadingTokens(String text) {
        return isDecimal(text) && !SINGLE_TOKEN.matcher(text).matches();
    }
}
