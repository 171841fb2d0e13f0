package io.seqstore.tests.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Short descriptions of how two large results differ. Null means that they are equal. */
final class Differences {
    private static final int MAX_EXAMPLE_COUNT = 2;

    private Differences() {}

    static @Nullable String compareLists(List<?> expected, List<?> actual) {
        return compareMaps(indexByPosition(expected), indexByPosition(actual));
    }

    static @Nullable String compareMaps(Map<String, ?> expected, Map<String, ?> actual) {
        List<String> keys = Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
                .toList();
        return keys.isEmpty()
                ? null
                : keys.stream()
                        .limit(MAX_EXAMPLE_COUNT)
                        .map(key -> key + ": expected=" + expected.get(key) + ", actual=" + actual.get(key))
                        .collect(Collectors.joining("; ", keys.size() + " differences, such as ", ""));
    }

    static Map<String, Object> indexByPosition(List<?> items) {
        Map<String, Object> itemsByPosition = new LinkedHashMap<>();
        items.forEach(item -> itemsByPosition.put("position " + itemsByPosition.size(), item));
        return itemsByPosition;
    }
}
