package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.TermPatterns;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The {@code include} or {@code exclude} of a terms aggregation: a regular expression or an array of values. */
interface KeyFilter {
    Predicate<TypedValue> createPredicate(ValueFormat format, QueryContext context);

    static @Nullable KeyFilter parse(JsonFields fields, String key) {
        JsonNode definition = fields.getNode(key);
        if (definition == null) {
            return null;
        }
        if (definition.isArray()) {
            List<JsonNode> values = JsonFields.toElements(definition);
            values.forEach(value -> JsonFields.requireScalar(key, value));
            return (format, context) -> parseValues(values, format, context)::contains;
        }
        String pattern = fields.requireString(key);
        return (format, context) -> {
            Automaton automaton = TermPatterns.compileRegexp(pattern, RegExp.ALL, false);
            context.reserveBytes(automaton.ramBytesUsed());
            return value -> Operations.run(automaton, format.formatValue(value));
        };
    }

    private static Set<TypedValue> parseValues(List<JsonNode> values, ValueFormat format, QueryContext context) {
        Set<TypedValue> keys = new TreeSet<>();
        for (JsonNode value : values) {
            context.reserveBytes(128L + value.asText().length());
            try {
                keys.add(format.parseValue(value, context.getNowMillis()));
            } catch (StoreException _) {
                // The value may fit the type that the field has in another shard.
            }
        }
        return keys;
    }
}
