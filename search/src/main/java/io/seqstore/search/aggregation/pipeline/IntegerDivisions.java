package io.seqstore.search.aggregation.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the divisions that Painless truncates, by reducing each operand of a script to its type: I or D. Padding keeps its offset. */
final class IntegerDivisions {
    private static final Pattern OPERAND =
            Pattern.compile("(?<number>[\\d.]+(?:[eE][-+]?\\d+)?\\w*)|[A-Za-z_$][\\w.$]*(?:\\['[^']*'])?");
    private static final Pattern INNERMOST_GROUP = Pattern.compile("(?<function>[ID]\\s*)?\\((?<body>[^()]*)\\)");
    private static final Pattern SIGNED_FACTOR = Pattern.compile("(?<=[*/%])[-+\\s]+");

    /** Multiplications associate to the left, so a dividend is an integer only if every earlier factor is one. */
    private static final Pattern PRODUCT =
            Pattern.compile("(?:(?<integers>I\\s*(?:[*/%]\\s*I\\s*)*)|D\\s*)(?:[*/%]\\s*[ID]\\s*)*");

    private static final Pattern DIVISOR = Pattern.compile("/\\s*I\\s*");

    private IntegerDivisions() {}

    /**
     * Returns the source of each division of two integers.
     *
     * @param isIntegerVariable receives names such as {@code params.size}
     */
    static List<String> findAll(String script, Predicate<String> isIntegerVariable) {
        String types = OPERAND.matcher(script)
                .replaceAll(operand -> padType(
                        operand,
                        operand.group("number") == null
                                ? operand.group().equals("Math.round") || isIntegerVariable.test(operand.group())
                                : operand.group().matches("\\d+")));
        types = SIGNED_FACTOR
                .matcher(types)
                .replaceAll(signs -> " ".repeat(signs.group().length()));
        List<String> divisions = new ArrayList<>();
        for (Matcher group = INNERMOST_GROUP.matcher(types); group.find(); group = INNERMOST_GROUP.matcher(types)) {
            collectDivisions(group.group("body"), script.substring(group.start("body")), divisions);
            String results = group.group("body").replaceAll("[^?:]*\\?", "");
            types = group.replaceFirst(padType(
                    group,
                    !Objects.requireNonNullElse(group.group("function"), results)
                            .contains("D")));
        }
        collectDivisions(types, script, divisions);
        return divisions;
    }

    private static String padType(MatchResult operand, boolean isInteger) {
        return (isInteger ? "I" : "D") + " ".repeat(operand.group().length() - 1);
    }

    private static void collectDivisions(String types, String source, List<String> divisions) {
        PRODUCT.matcher(types)
                .results()
                .filter(product -> product.group("integers") != null)
                .forEach(product -> DIVISOR.matcher(types)
                        .region(product.start(), product.end("integers"))
                        .results()
                        .forEach(divisor -> divisions.add(source.substring(product.start(), divisor.end()))));
    }
}
