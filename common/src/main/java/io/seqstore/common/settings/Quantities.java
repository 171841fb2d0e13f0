package io.seqstore.common.settings;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations, byte sizes and booleans in Elasticsearch's notation. Invalid text throws IllegalArgumentException. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\s*([a-z]*)");
    private static final Map<String, Long> NANOS_BY_UNIT = Map.of(
            "nanos",
            1L,
            "micros",
            1_000L,
            "ms",
            1_000_000L,
            "s",
            1_000_000_000L,
            "m",
            60_000_000_000L,
            "h",
            3_600_000_000_000L,
            "d",
            86_400_000_000_000L);
    private static final Map<String, Long> BYTES_BY_UNIT = Map.of(
            "b", 1L, "k", 1L << 10, "kb", 1L << 10, "m", 1L << 20, "mb", 1L << 20, "g", 1L << 30, "gb", 1L << 30, "t",
            1L << 40, "tb", 1L << 40, "pb", 1L << 50);

    private Quantities() {}

    /** Parses text such as {@code 30s}. {@code -1}, which disables a feature, gives a negative duration. */
    public static Duration parseDuration(String text) {
        if (text.strip().endsWith("M")) {
            throw new IllegalArgumentException(
                    "the unit of [" + text + "] is ambiguous: use m for minutes, or d for days");
        }
        return text.strip().equals("-1") ? Duration.ofMillis(-1) : Duration.ofNanos(parseQuantity(text, NANOS_BY_UNIT));
    }

    /** Parses text such as {@code 512mb}. {@code -1} gives -1. */
    public static long parseByteSize(String text) {
        return text.strip().equals("-1") ? -1 : parseQuantity(text, BYTES_BY_UNIT);
    }

    public static boolean parseBoolean(String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected [true] or [false], found [" + text + "]");
        };
    }

    private static long parseQuantity(String text, Map<String, Long> multipliers) {
        String normalized = text.strip().toLowerCase(Locale.ROOT);
        if (normalized.equals("0")) {
            return 0;
        }
        Matcher matcher = QUANTITY.matcher(normalized);
        Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2)) : null;
        if (multiplier == null) {
            throw new IllegalArgumentException("expected a number followed by one of the units "
                    + new TreeSet<>(multipliers.keySet()) + ", found [" + text + "]");
        }
        BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier));
        if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException("value [" + text + "] is too large");
        }
        return value.longValue();
    }
}
