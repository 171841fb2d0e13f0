package io.seqstore.tests.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates pipelines and documents from the rules of {@code pipeline-grammar.txt}, which describes its own format. */
final class PipelineGrammar {
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(\\w+)}");
    private static final List<String> LINES = readLines();

    static final List<String> ROWS =
            LINES.stream().filter(line -> line.contains(" ## ")).toList();

    private static final Map<String, List<String>> RULES = LINES.stream()
            .filter(line -> line.contains(" ::= "))
            .map(line -> line.split(" ::= ", 2))
            .collect(Collectors.toMap(parts -> parts[0], parts -> List.of(parts[1].split(" \\| ", -1))));

    private PipelineGrammar() {}

    /** Returns {@code randomCount} random expansions, after some that together have each alternative of each rule that {@code text} names. */
    static List<String> expandAlternatives(String text, int randomCount, Random random) {
        int orderedCount = REFERENCE
                .matcher(text)
                .results()
                .mapToInt(reference -> getAlternatives(reference).size())
                .reduce(1, Math::max);
        return IntStream.range(0, orderedCount + randomCount)
                .mapToObj(round ->
                        expandReferences(text, round < orderedCount ? size -> round % size : random::nextInt, random))
                .distinct()
                .toList();
    }

    static String expandText(String text, Random random) {
        return expandReferences(text, random::nextInt, random);
    }

    private static String expandReferences(String text, IntUnaryOperator selector, Random random) {
        return REFERENCE.matcher(text).replaceAll(reference -> {
            List<String> alternatives = getAlternatives(reference);
            return Matcher.quoteReplacement(
                    expandText(alternatives.get(selector.applyAsInt(alternatives.size())), random));
        });
    }

    private static List<String> getAlternatives(MatchResult reference) {
        return reference.group(1).equals("none") ? List.of("") : RULES.get(reference.group(1));
    }

    private static List<String> readLines() {
        try (InputStream input = PipelineGrammar.class.getResourceAsStream("/pipeline-grammar.txt")) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
