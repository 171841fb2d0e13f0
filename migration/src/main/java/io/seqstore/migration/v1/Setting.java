package io.seqstore.migration.v1;

import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.function.Function;

/**
 * A typed setting.
 *
 * @param parser throws IllegalArgumentException for an invalid value
 */
public record Setting<T>(String key, String defaultValue, Function<String, T> parser) {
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
