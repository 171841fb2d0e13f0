package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;

/** The {@code params} of a request: values, or objects with one named value. They are never parsed as query text. */
final class Parameters {
    private final List<JsonNode> values = new ArrayList<>();
    private final Map<String, JsonNode> valuesByName = new HashMap<>();
    private final List<Token> unnamedTokens;

    Parameters(JsonNode definitions, List<Token> unnamedTokens) {
        this.unnamedTokens = unnamedTokens;
        for (JsonNode definition : JsonFields.toElements(definitions)) {
            if (definition.isObject()) {
                Map.Entry<String, JsonNode> entry = JsonFields.getOnlyEntry("params", definition);
                valuesByName.put(entry.getKey(), entry.getValue());
                values.add(entry.getValue());
            } else {
                values.add(definition);
            }
        }
    }

    /** Resolves {@code ?}, {@code ?1} or {@code ?name}. */
    JsonNode getValue(Token token) {
        String name = token.getText().substring(1);
        int index = name.isEmpty()
                ? Collections.binarySearch(unnamedTokens, token, Comparator.comparingInt(Token::getTokenIndex))
                : name.matches("\\d{1,9}") ? Integer.parseInt(name) - 1 : -1;
        JsonNode value = index >= 0 && index < values.size() ? values.get(index) : valuesByName.get(name);
        if (value == null) {
            throw Location.createSyntaxError(token, "[params] has no value for [" + token.getText() + "]");
        }
        return value;
    }
}
