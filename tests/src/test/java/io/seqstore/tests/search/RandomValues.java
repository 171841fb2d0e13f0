package io.seqstore.tests.search;

import com.fasterxml.jackson.databind.node.TextNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded field values as JSON text. Documents and queries draw from the same small sets, so most queries match something. */
final class RandomValues {
    private static final List<String> WORDS = List.of(
            "error",
            "Error",
            "errors",
            "timeout",
            "connection",
            "refused",
            "disk",
            "full",
            "user",
            "login",
            "the",
            "a",
            "GET",
            "404",
            "3.14",
            "10.0.0.1",
            "don't",
            "foo_bar",
            "re-try",
            "a.b.c",
            "café",
            "Straße",
            "ΣΟΦΙΑ",
            "ошибка",
            "日本語",
            "エラー",
            "😀");
    private static final List<String> KEYWORDS = List.of(
            "INFO", "info", "WARN", "ERROR", "web-1", "web-10", "web-2", "db 1", "", "é", "Ünï", "日本", "～", "😀", "42",
            "a*b");
    /** Around the daylight saving transitions of New York, Berlin and Lord Howe, and a leap day. */
    private static final List<String> ANCHORS = List.of(
            "2024-02-29T12:00:00Z",
            "2024-03-10T07:00:00Z",
            "2024-03-31T01:00:00Z",
            "2024-04-06T15:00:00Z",
            "2023-11-05T06:00:00Z",
            "2024-01-01T00:00:00Z");

    private final Random random;

    RandomValues(long seed) {
        random = new Random(seed);
    }

    static String quoteText(String text) {
        return TextNode.valueOf(text).toString();
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    boolean isOneIn(int count) {
        return random.nextInt(count) == 0;
    }

    String selectOne(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    String selectOne(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Returns a further JSON member with one of {@code values}, or more often nothing. */
    String nextOption(String key, String... values) {
        return isOneIn(3) ? ",\"" + key + "\":" + selectOne(values) : "";
    }

    /** Joins between 1 and {@code maxCount} values. */
    String joinValues(int maxCount, String separator, Supplier<String> generator) {
        return Stream.generate(generator).limit(1 + random.nextInt(maxCount)).collect(Collectors.joining(separator));
    }

    String nextArray(int maxCount, Supplier<String> generator) {
        return "[" + joinValues(maxCount, ",", generator) + "]";
    }

    String nextWord() {
        return WORDS.get(Math.min(nextInt(WORDS.size()), nextInt(WORDS.size() + 10)));
    }

    String nextText(int maxWordCount) {
        return joinValues(maxWordCount, selectOne(" ", " ", ", ", "/"), this::nextWord);
    }

    String nextKeyword() {
        return KEYWORDS.get(nextInt(KEYWORDS.size()));
    }

    String nextLong() {
        return Integer.toString((nextInt(40) - 10) * 7);
    }

    String nextDouble() {
        return Double.toString((nextInt(40) - 10) / 10.0);
    }

    String nextBoolean() {
        return selectOne("true", "false");
    }

    String nextAddress() {
        return isOneIn(4) ? "2001:db8::" + (1 + nextInt(5)) : "10." + nextInt(3) + ".0." + nextInt(10) * 25;
    }

    Instant nextInstant() {
        Instant hour = Instant.parse(ANCHORS.get(nextInt(ANCHORS.size()))).plus(nextInt(12) - 6, ChronoUnit.HOURS);
        return isOneIn(4) ? hour : hour.plusMillis(nextInt(3_600_000));
    }

    String nextTimeZone() {
        return nextOption(
                "time_zone",
                "\"America/New_York\"",
                "\"Europe/Berlin\"",
                "\"Australia/Lord_Howe\"",
                "\"+05:30\"",
                "\"-08:00\"");
    }
}
