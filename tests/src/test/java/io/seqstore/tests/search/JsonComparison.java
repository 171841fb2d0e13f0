package io.seqstore.tests.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares responses. Key order is ignored, and floating-point numbers may differ by rounding. */
final class JsonComparison {
    private JsonComparison() {}

    /** Describes the first difference, or returns null. */
    static String findDifference(String path, JsonNode expected, JsonNode actual) {
        if (expected.isObject() && actual.isObject()) {
            return Stream.concat(expected.propertyStream(), actual.propertyStream())
                    .map(Map.Entry::getKey)
                    .distinct()
                    .map(key -> findDifference(path + "/" + key, expected.path(key), actual.path(key)))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        if (expected.isArray() && actual.isArray()) {
            return IntStream.range(0, Math.max(expected.size(), actual.size()))
                    .mapToObj(index -> findDifference(path + "/" + index, expected.path(index), actual.path(index)))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        // A sum beyond the range of a long depends on the order of its terms.
        double roundingError =
                Math.abs(expected.asDouble()) > Long.MAX_VALUE ? 4 * Math.ulp(expected.asDouble()) : 1e-9;
        double tolerance = path.endsWith("_score") ? 1e-4 : roundingError;
        boolean isEqual = (expected.isDouble() && actual.isDouble())
                ? Math.abs(expected.asDouble() - actual.asDouble()) <= tolerance
                : expected.equals(actual);
        return isEqual ? null : "%s: expected %.200s but was %.200s".formatted(path, expected, actual);
    }
}
