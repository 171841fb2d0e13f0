package io.seqstore.rest.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a JSON object in a request. An unknown field or a value of the wrong type gets a 400 that names it. */
public final class JsonFields {
    private final JsonNode object;

    public JsonFields(JsonNode object, String description, String... supportedNames) {
        if (!object.isObject()) {
            throw StoreException.ofIllegalArgument("[" + description + "] must be an object");
        }
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!List.of(supportedNames).contains(field.getKey())) {
                throw StoreException.ofIllegalArgument(
                        "field [" + field.getKey() + "] of [" + description + "] is not supported");
            }
        }
        this.object = object;
    }

    public @Nullable String findString(String name) {
        return object.hasNonNull(name) ? getString(name) : null;
    }

    public String getString(String name) {
        return requireText(object.path(name), name);
    }

    public boolean getBoolean(String name, boolean defaultValue) {
        if (object.has(name) && !object.path(name).isBoolean()) {
            throw StoreException.ofIllegalArgument("field [" + name + "] requires true or false");
        }
        return object.path(name).asBoolean(defaultValue);
    }

    /** Returns the elements of an array, a single value as one element, or nothing for an absent field. */
    public List<JsonNode> getElements(String name) {
        JsonNode value = object.path(name);
        return value.isArray() || value.isMissingNode() ? value.valueStream().toList() : List.of(value);
    }

    public List<String> getStrings(String name) {
        return getElements(name).stream()
                .map(element -> requireText(element, name))
                .toList();
    }

    private static String requireText(JsonNode value, String name) {
        if (!value.isTextual()) {
            throw StoreException.ofIllegalArgument("field [" + name + "] requires a string");
        }
        return value.textValue();
    }
}
