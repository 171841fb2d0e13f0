package io.seqstore.common.settings;

import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A typed setting.
 *
 * @param parser throws IllegalArgumentException for an invalid value
 */
public record Setting<T>(String key, String defaultValue, Function<String, T> parser) {
    public static Setting<String> ofString(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, Function.identity());
    }

    public static Setting<Boolean> ofBoolean(String key, boolean defaultValue) {
        return new Setting<>(key, String.valueOf(defaultValue), Quantities::parseBoolean);
    }

    public static Setting<Integer> ofInt(String key, int defaultValue, int minimum, int maximum) {
        return new Setting<>(key, String.valueOf(defaultValue), text -> {
            int value = Integer.parseInt(text);
            if (value < minimum || value > maximum) {
                throw new IllegalArgumentException("expected an integer from " + minimum + " to " + maximum);
            }
            return value;
        });
    }

    public static Setting<Duration> ofDuration(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, Quantities::parseDuration);
    }

    public static Setting<Long> ofByteSize(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, Quantities::parseByteSize);
    }

    public static Setting<Long> ofPositiveByteSize(String key, long defaultBytes, long maxBytes) {
        return new Setting<>(key, defaultBytes + "b", text -> {
            long byteCount = Quantities.parseByteSize(text);
            if (byteCount < 1 || byteCount > maxBytes) {
                throw new IllegalArgumentException("expected 1 to " + maxBytes + " bytes");
            }
            return byteCount;
        });
    }

    /** A comma-separated list. */
    public static Setting<List<String>> ofList(String key, String defaultValue) {
        return ofList(key, defaultValue, Function.identity());
    }

    public static <E> Setting<List<E>> ofList(String key, String defaultValue, Function<String, E> elementParser) {
        return new Setting<>(
                key,
                defaultValue,
                text -> Arrays.stream(text.split(","))
                        .map(String::strip)
                        .filter(element -> !element.isEmpty())
                        .map(elementParser)
                        .toList());
    }

    /** Parses {@code text}, or throws a status 400 error that names the key. */
    public T parseValue(String text) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw StoreException.ofIllegalArgument(
                    "invalid value [" + text + "] for setting [" + key + "]: " + e.getMessage());
        }
    }
}
