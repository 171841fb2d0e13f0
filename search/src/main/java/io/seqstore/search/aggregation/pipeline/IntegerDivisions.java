package io.seqstore.search.aggregation.pipeline;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the divisions that Painless truncates, by reducing each operand of a script to its type: I or D. */
final class IntegerDivisions {
    private static final Pattern OPERAND =
            Pattern.compile("(?<number>[\\d.]+(?:[eE][-+]?\\d+)?\\w*)|[A-Za-z_$][\\w.$]*(?:\\['[^']*'])?");
    private static final Pattern INNERMOST_GROUP = Pattern.compile("(?<function>D?)\\((?<body>[^()]*)\\)");

    /** Multiplications associate to the left, so the dividend is an integer only if every earlier factor is one. */
    private static final Pattern DIVISION = Pattern.compile("(?<![*/%])I(?:[*%]I)*/I");

    private IntegerDivisions() {}

    /** @param isIntegerVariable receives names such as {@code params.size} */
    static boolean containsAny(String script, Predicate<String> isIntegerVariable) {
        String types = OPERAND.matcher(script)
                .replaceAll(operand -> (operand.group("number") == null
                                ? isIntegerVariable.test(operand.group())
                                : operand.group().matches("\\d+"))
                        ? "I"
                        : "D")
                .replaceAll("\\s", "")
                .replaceAll("(?<=[*/%])[-+]+", "");
        for (Matcher group = INNERMOST_GROUP.matcher(types); group.find(); group = INNERMOST_GROUP.matcher(types)) {
            if (DIVISION.matcher(group.group("body")).find()) {
                return true;
            }
            String results = group.group("body").replaceAll("[^?:]*\\?", "");
            types = group.replaceFirst(group.group("function").isEmpty() && !results.contains("D") ? "I" : "D");
        }
        return DIVISION.matcher(types).find();
    }
}
