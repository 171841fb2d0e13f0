package io.seqstore.search.json;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object of a request and records the keys read, so that any other key can be refused by name. */
public final class JsonFields {
    private final String owner;
    private final JsonNode object;
    private final Set<String> readKeys = new HashSet<>();

    /** @param owner names the object in error messages */
    public JsonFields(String owner, JsonNode object) {
        if (!object.isObject()) {
            throw createError("[" + owner + "] must be an object, but is of type [" + object.getNodeType() + "]");
        }
        this.owner = owner;
        this.object = object;
    }

    /** Refuses any key other than {@code supportedKeys} at once. */
    public static JsonFields ofSupportedKeys(String owner, JsonNode object, String... supportedKeys) {
        JsonFields fields = new JsonFields(owner, object);
        fields.ignoreKeys(supportedKeys);
        fields.rejectUnreadKeys();
        return fields;
    }

    public static StoreException createError(String reason) {
        return new StoreException(400, "parsing_exception", reason);
    }

    /** Returns the only key and value of {@code object}. */
    public static Map.Entry<String, JsonNode> getOnlyEntry(String owner, JsonNode object) {
        if (!object.isObject() || object.size() != 1) {
            List<String> keys =
                    object.propertyStream().limit(5).map(Map.Entry::getKey).toList();
            throw createError("[" + owner + "] must be an object with exactly one key, but has keys " + keys);
        }
        return object.properties().iterator().next();
    }

    /** Returns the elements of an array, or any other value as one element. */
    public static List<JsonNode> toElements(@Nullable JsonNode value) {
        if (value == null) {
            return List.of();
        }
        return value.isArray() ? value.valueStream().toList() : List.of(value);
    }

    public static JsonNode requireScalar(String owner, JsonNode value) {
        if (!value.isValueNode() || value.isNull()) {
            throw createError("[" + owner + "] must be a string, number or boolean, but is of type ["
                    + value.getNodeType() + "]");
        }
        return value;
    }

    /** Returns null for an absent key and for JSON null. */
    public @Nullable JsonNode getNode(String key) {
        // An absent key counts as read too, because a caller may then put its default into the object.
        readKeys.add(key);
        JsonNode value = object.get(key);
        return value == null || value.isNull() ? null : value;
    }

    public JsonNode requireNode(String key) {
        JsonNode value = getNode(key);
        if (value == null) {
            throw createError("[" + owner + "] requires [" + key + "]");
        }
        return value;
    }

    public @Nullable JsonNode getScalar(String key) {
        JsonNode value = getNode(key);
        return value == null ? null : requireScalar(key, value);
    }

    public @Nullable String getString(String key) {
        JsonNode value = getScalar(key);
        return value == null ? null : value.asText();
    }

    public String getString(String key, String defaultValue) {
        return getParsed(key, defaultValue, text -> text);
    }

    public String requireString(String key) {
        return requireScalar(key, requireNode(key)).asText();
    }

    /** Accepts one string or an array of strings. */
    public List<String> getStrings(String key) {
        List<String> texts = new ArrayList<>();
        for (JsonNode value : toElements(getNode(key))) {
            texts.add(requireScalar(key, value).asText());
        }
        return texts;
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return getParsed(key, defaultValue, Quantities::parseBoolean);
    }

    public int getInt(String key, int defaultValue, int minimum) {
        int value = getParsed(key, defaultValue, text -> new BigDecimal(text).intValueExact());
        if (value < minimum && value != defaultValue) {
            throw StoreException.ofIllegalArgument(
                    "[" + key + "] must be at least [" + minimum + "], but is [" + value + "]");
        }
        return value;
    }

    public double getDouble(String key, double defaultValue) {
        return getParsed(key, defaultValue, Double::parseDouble);
    }

    public ZoneId getTimeZone() {
        return this.<ZoneId>getParsed("time_zone", ZoneOffset.UTC, ZoneId::of);
    }

    /** Returns one of the lower-case {@code choices}; the first is the default. */
    public String getChoice(String key, String... choices) {
        String value = getString(key, choices[0]).toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(value)) {
            throw createError("[" + owner + "] does not support [" + key + "] value [" + value + "]; expected one of "
                    + List.of(choices));
        }
        return value;
    }

    public <T> T getParsed(String key, T defaultValue, Function<String, T> parser) {
        String text = getString(key);
        try {
            return text == null ? defaultValue : parser.apply(text);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw new StoreException(
                    400, "parsing_exception", "[" + owner + "] has an invalid [" + key + "] value [" + text + "]", e);
        }
    }

    /** Accepts tuning keys that cannot change a result. */
    public void ignoreKeys(String... keys) {
        readKeys.addAll(List.of(keys));
    }

    public List<String> getUnreadKeys() {
        List<String> keys = new ArrayList<>();
        object.fieldNames().forEachRemaining(keys::add);
        keys.removeAll(readKeys);
        return keys;
    }

    public void rejectUnreadKeys() {
        rejectKeys(getUnreadKeys());
    }

    public void rejectKeys(List<String> keys) {
        for (String key : keys) {
            if (object.has(key)) {
                throw createError("[" + owner + "] does not support [" + key + "]");
            }
        }
    }
}
