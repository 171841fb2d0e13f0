package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A pattern of keys and literal delimiters, which splits a text in one pass. Thread-safe. */
public final class Dissect {
    private static final Pattern KEY = Pattern.compile("%\\{([?+*&]?)([^}]*?)(?:/(\\d{1,6}))?(->)?}");

    /** @param delimiter the literal after the key */
    private record Key(String modifier, String name, int order, boolean skipsPadding, String delimiter) {}

    private final String pattern;
    private final String appendSeparator;
    private final String prefix;
    private final List<Key> keys = new ArrayList<>();
    private final List<Integer> outputOrder;

    /** A plain key is appended too if another key of its name is. */
    private final Set<String> appendedNames;

    public Dissect(String pattern, String appendSeparator) {
        this.pattern = pattern;
        this.appendSeparator = appendSeparator;
        String[] literals = KEY.split(pattern, -1);
        prefix = literals[0];
        for (Matcher key = KEY.matcher(pattern); key.find(); ) {
            int order = key.group(3) == null ? 0 : Integer.parseInt(key.group(3));
            keys.add(new Key(key.group(1), key.group(2), order, key.group(4) != null, literals[keys.size() + 1]));
        }
        if (keys.isEmpty() || !listNames("*").equals(listNames("&"))) {
            throw StoreException.ofIllegalArgument(
                    "dissect pattern [" + pattern + "] has no key, or a reference key without its [*] or [&] partner");
        }
        appendedNames = Set.copyOf(listNames("+"));
        outputOrder = IntStream.range(0, keys.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> keys.get(index).order))
                .toList();
    }

    public boolean hasReferenceKeys() {
        return !listNames("*").isEmpty();
    }

    /** Returns the names that {@link #findFields} has, apart from those of reference keys. */
    public List<String> listFieldNames() {
        return keys.stream()
                .filter(key -> !key.name.isEmpty() && (key.modifier.isEmpty() || key.modifier.equals("+")))
                .map(Key::name)
                .distinct()
                .toList();
    }

    void extractFields(String text, IngestDocument document) {
        Map<String, String> fields = findFields(text, document::checkAddedBytes);
        if (fields == null) {
            throw StoreException.ofIllegalArgument(
                    "dissect pattern [" + pattern + "] does not match the field's value");
        }
        fields.forEach((name, value) -> document.setValue(FieldPath.parse(name), TextNode.valueOf(value)));
    }

    /**
     * Returns null if the pattern does not match.
     *
     * @param growthCheck receives the total length of the separators before they are inserted, and throws to refuse them
     */
    public @Nullable Map<String, String> findFields(String text, LongConsumer growthCheck) {
        List<String> values = splitText(text);
        if (values == null) {
            return null;
        }
        Map<String, List<String>> partsByName = new LinkedHashMap<>();
        Map<String, String> referencedNames = new HashMap<>();
        Map<String, String> referencedValues = new LinkedHashMap<>();
        for (int index : outputOrder) {
            Key key = keys.get(index);
            String value = values.get(index);
            switch (key.name.isEmpty() ? "?" : key.modifier) {
                case "?" -> {}
                case "*" -> referencedNames.put(key.name, value);
                case "&" -> referencedValues.put(key.name, value);
                default -> {
                    List<String> parts = partsByName.computeIfAbsent(key.name, _ -> new ArrayList<>(1));
                    if (!appendedNames.contains(key.name)) {
                        parts.clear();
                    }
                    parts.add(value);
                }
            }
        }
        long separatorCount = 0;
        for (List<String> parts : partsByName.values()) {
            separatorCount += parts.size() - 1;
        }
        growthCheck.accept(separatorCount * appendSeparator.length());
        Map<String, String> fields = new LinkedHashMap<>();
        partsByName.forEach((name, parts) ->
                fields.put(name, parts.size() == 1 ? parts.getFirst() : String.join(appendSeparator, parts)));
        referencedValues.forEach(
                (name, value) -> fields.put(FieldPath.SOURCE_PREFIX + referencedNames.get(name), value));
        return fields;
    }

    private @Nullable List<String> splitText(String text) {
        if (!text.startsWith(prefix)) {
            return null;
        }
        List<String> values = new ArrayList<>(keys.size());
        int position = prefix.length();
        for (Key key : keys) {
            int end = key.delimiter.isEmpty() ? text.length() : text.indexOf(key.delimiter, position);
            if (end < position) {
                return null;
            }
            values.add(text.substring(position, end));
            position = end + key.delimiter.length();
            while (key.skipsPadding && !key.delimiter.isEmpty() && text.startsWith(key.delimiter, position)) {
                position += key.delimiter.length();
            }
        }
        return values;
    }

    private List<String> listNames(String modifier) {
        return keys.stream()
                .filter(key -> key.modifier.equals(modifier))
                .map(Key::name)
                .sorted()
                .toList();
    }
}
