package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.TermPatterns;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueType;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The {@code include} or {@code exclude} of a terms aggregation: a regular expression or an array of values. */
interface KeyFilter {
    /** Returns a predicate over keys as {@code format} prints them. */
    Predicate<String> createPredicate(ValueFormat format);

    static @Nullable KeyFilter parse(JsonFields fields, String key) {
        JsonNode definition = fields.getNode(key);
        if (definition == null) {
            return null;
        }
        if (definition.isArray()) {
            Set<String> values = Set.copyOf(fields.getStrings(key));
            return format -> format.getType().isFloatingPoint() || format.getType() == ValueType.IP
                    ? values.stream()
                            .map(value -> normalizeValue(value, format))
                            .collect(Collectors.toSet())::contains
                    : values::contains;
        }
        var automaton =
                new CharacterRunAutomaton(TermPatterns.compileRegexp(fields.requireString(key), RegExp.ALL, false));
        return _ -> automaton::run;
    }

    private static String normalizeValue(String text, ValueFormat format) {
        try {
            return format.formatValue(format.parseValue(TextNode.valueOf(text), 0));
        } catch (StoreException _) {
            // The value may fit the type that the field has in another shard.
            return text;
        }
    }
}
