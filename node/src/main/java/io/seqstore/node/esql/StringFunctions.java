package io.seqstore.node.esql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.LetterCase;
import io.seqstore.common.Wildcards;
import io.seqstore.node.ingest.BoundedRegex;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** The functions on strings. Positions and lengths count code points, and positions start at 1. */
final class StringFunctions {
    private static final int MAX_RESULT_LENGTH = 1 << 20;
    private static final DataType STRING = DataType.KEYWORD;
    private static final DataType INTEGER = DataType.LONG;

    private StringFunctions() {}

    static void register(Map<String, Functions.Binder> binders) {
        Map.<String, UnaryOperator<String>>of(
                        "trim",
                        String::strip,
                        "ltrim",
                        String::stripLeading,
                        "rtrim",
                        String::stripTrailing,
                        "reverse",
                        StringFunctions::reverseGraphemes,
                        "to_base64",
                        text -> Base64.getEncoder().encodeToString(text.getBytes(UTF_8)),
                        "from_base64",
                        text -> new String(Base64.getDecoder().decode(text), UTF_8))
                .forEach((name, function) -> binders.put(
                        name,
                        invocation -> invocation
                                .castEach(1, STRING)
                                .bindValues(STRING, values -> function.apply((String) values[0]))));
        Map.<String, BiPredicate<String, String>>of(
                        "starts_with",
                        String::startsWith,
                        "ends_with",
                        String::endsWith,
                        "contains",
                        (text, part) -> Wildcards.findPart(text, part, 0) >= 0)
                .forEach((name, test) -> binders.put(
                        name,
                        invocation -> invocation
                                .castEach(2, STRING, STRING)
                                .bindValues(
                                        DataType.BOOLEAN,
                                        values -> test.test((String) values[0], (String) values[1]))));
        binders.put("to_lower", invocation -> bindCaseChange(invocation, /* isUpperCase= */ false));
        binders.put("to_upper", invocation -> bindCaseChange(invocation, /* isUpperCase= */ true));
        binders.put(
                "length",
                invocation -> invocation
                        .castEach(1, STRING)
                        .bindValues(DataType.INTEGER, values -> countCodePoints((String) values[0])));
        binders.put(
                "byte_length",
                invocation -> invocation.castEach(1, STRING).bindValues(DataType.INTEGER, values ->
                        (long) ((String) values[0]).getBytes(UTF_8).length));
        binders.put(
                "concat",
                invocation -> invocation
                        .requireCount(2, Integer.MAX_VALUE)
                        .castAll(STRING)
                        .bindValues(STRING, values -> joinTexts(Arrays.asList(values), "")));
        binders.put(
                "left",
                invocation -> invocation
                        .castEach(2, STRING, INTEGER)
                        .bindValues(STRING, values -> sliceText((String) values[0], 0, Math.max(0, (Long) values[1]))));
        binders.put(
                "right",
                invocation -> invocation
                        .castEach(2, STRING, INTEGER)
                        .bindValues(
                                STRING,
                                values -> (Long) values[1] <= 0
                                        ? ""
                                        : sliceText((String) values[0], -(Long) values[1], Long.MAX_VALUE)));
        binders.put(
                "substring",
                invocation -> invocation.castEach(2, STRING, INTEGER, INTEGER).bindValues(STRING, values -> {
                    long start = (Long) values[1];
                    return sliceText(
                            (String) values[0],
                            start > 0 ? start - 1 : start,
                            values.length > 2 ? (Long) values[2] : Long.MAX_VALUE);
                }));
        binders.put(
                "locate",
                invocation -> invocation
                        .castEach(2, STRING, STRING, INTEGER)
                        .bindValues(
                                DataType.INTEGER,
                                values -> locatePart(
                                        (String) values[0],
                                        (String) values[1],
                                        values.length > 2 ? (Long) values[2] : 1)));
        binders.put(
                "repeat",
                invocation -> invocation.castEach(2, STRING, INTEGER).bindValues(STRING, values -> {
                    checkLength(Math.multiplyExact(((String) values[0]).length(), (long) (Long) values[1]));
                    return ((String) values[0]).repeat(Math.toIntExact((Long) values[1]));
                }));
        binders.put(
                "split",
                invocation -> invocation
                        .castEach(2, STRING, STRING)
                        .bind(
                                STRING,
                                Kernel.ofCostlyValues((values, evaluation) ->
                                        splitText((String) values[0], (String) values[1], evaluation))));
        binders.put("replace", StringFunctions::bindReplacement);
    }

    private static Expression bindCaseChange(Invocation invocation, boolean isUpperCase) {
        Locale locale = invocation.environment().locale();
        return invocation
                .castEach(1, STRING)
                .bind(
                        STRING,
                        Kernel.ofCostlyCells((cells, evaluation) -> Cells.listValues(cells[0]).stream()
                                .map(text -> isUpperCase
                                        ? LetterCase.toUpperCase((String) text, locale)
                                        : LetterCase.toLowerCase((String) text, locale, evaluation::checkActive))
                                .toList()));
    }

    private static String reverseGraphemes(String text) {
        BreakIterator boundaries = BreakIterator.getCharacterInstance(Locale.ROOT);
        boundaries.setText(text);
        StringBuilder result = new StringBuilder(text.length());
        for (int end = boundaries.last(), start; (start = boundaries.previous()) != BreakIterator.DONE; end = start) {
            result.append(text, start, end);
        }
        return result.toString();
    }

    static String joinTexts(List<?> texts, String delimiter) {
        StringJoiner result = new StringJoiner(delimiter);
        texts.forEach(text -> checkLength(result.add((String) text).length()));
        return result.toString();
    }

    static void checkLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw new IllegalArgumentException(
                    "the result exceeds the limit of [" + MAX_RESULT_LENGTH + "] characters");
        }
    }

    private static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    /** @param start from 0, or from the end if it is negative */
    private static String sliceText(String text, long start, long length) {
        if (length < 0) {
            throw new IllegalArgumentException("the length must not be negative, but is " + length);
        }
        long count = countCodePoints(text);
        int first = Math.clamp(start < 0 ? count + start : start, 0, (int) count);
        int begin = text.offsetByCodePoints(0, first);
        return text.substring(begin, text.offsetByCodePoints(begin, (int) Math.min(length, count - first)));
    }

    private static long locatePart(String text, String part, long firstPosition) {
        if (firstPosition > countCodePoints(text) + 1) {
            return 0;
        }
        int index = Wildcards.findPart(text, part, text.offsetByCodePoints(0, (int) Math.max(1, firstPosition) - 1));
        return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
    }

    private static List<String> splitText(String text, String delimiter, Evaluation evaluation) {
        if (delimiter.isEmpty()) {
            throw new IllegalArgumentException("the delimiter must not be empty");
        }
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end; (end = Wildcards.findPart(text, delimiter, start)) >= 0; start = end + delimiter.length()) {
            evaluation.reserveTemporaryBytes(Cells.estimateBytes(""));
            parts.add(text.substring(start, end));
        }
        parts.add(text.substring(start));
        return parts;
    }

    private static Expression bindReplacement(Invocation invocation) {
        Invocation typed = invocation.castEach(3, STRING, STRING, STRING);
        String pattern = typed.requireString(1);
        BoundedRegex regex = invocation.location().compileArgument(() -> new BoundedRegex(pattern));
        return typed.bind(STRING, Kernel.ofCostlyValues((values, evaluation) -> {
            String replacement = (String) values[2];
            return evaluation.callWithScratchMemory(scratchReserver -> regex.replaceMatches(
                    (String) values[0],
                    (output, groups) -> appendReplacement(replacement, groups, regex.getGroupCount(), output),
                    scratchReserver));
        }));
    }

    /** {@code $} and as many digits as form the number of a group stand for it, and a backslash makes the next character literal. */
    private static void appendReplacement(
            String replacement, IntFunction<String> groups, int groupCount, StringBuilder result) {
        for (int index = 0; index < replacement.length(); index++) {
            char character = replacement.charAt(index);
            boolean hasNext = index + 1 < replacement.length();
            if (character == '$') {
                int number = hasNext ? Character.digit(replacement.charAt(++index), 10) : -1;
                if (number < 0 || number > groupCount) {
                    throw new IllegalArgumentException("the replacement refers to a group that the pattern lacks");
                }
                for (int digit;
                        index + 1 < replacement.length()
                                && (digit = Character.digit(replacement.charAt(index + 1), 10)) >= 0
                                && 10 * number + digit <= groupCount;
                        index++) {
                    number = 10 * number + digit;
                }
                result.append(groups.apply(number));
            } else {
                result.append(character == '\\' && hasNext ? replacement.charAt(++index) : character);
            }
            checkLength(result.length());
        }
    }
}
