package io.seqstore.search.aggregation;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.field.TermPatterns;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The {@code include} or {@code exclude} of a terms aggregation: a regular expression, an array of values or a partition. */
interface KeyFilter {
    Predicate<TypedValue> createPredicate(ValueSource source, ValueFormat format, QueryContext context);

    static @Nullable KeyFilter parse(JsonFields fields, String key) {
        JsonNode definition = fields.getNode(key);
        if (definition == null) {
            return null;
        }
        if (definition.isArray()) {
            List<JsonNode> values = JsonFields.toElements(definition);
            values.forEach(value -> JsonFields.requireScalar(key, value));
            return (source, format, context) -> parseValues(values, source, format, context)::contains;
        }
        if (definition.isObject() && key.equals("include")) {
            return parsePartition(JsonFields.ofSupportedKeys(key, definition, "partition", "num_partitions"));
        }
        String pattern = fields.requireString(key);
        return (_, format, context) -> {
            Automaton automaton = TermPatterns.compileRegexp(pattern, RegExp.ALL, false);
            context.reserveBytes(automaton.ramBytesUsed());
            return value -> Operations.run(automaton, format.formatValue(value));
        };
    }

    private static KeyFilter parsePartition(JsonFields fields) {
        int partition = fields.getInt("partition", -1, 0);
        int partitionCount = fields.getInt("num_partitions", 0, 1);
        if (partition < 0 || partition >= partitionCount) {
            throw StoreException.ofIllegalArgument(
                    "[include] requires a [partition] from 0 to [num_partitions] minus 1, but they are [" + partition
                            + "] and [" + partitionCount + "]");
        }
        // A number has the same partition in every numeric type.
        return (_, _, _) -> value -> partition
                == Math.floorMod(
                        value.type().isBinary()
                                ? Hashing.komihash5_0()
                                        .hashBytesToLong(
                                                value.bytes().bytes, value.bytes().offset, value.bytes().length)
                                : Hashing.komihash5_0().hashLongToLong(Double.doubleToLongBits(value.toDouble())),
                        partitionCount);
    }

    private static Set<TypedValue> parseValues(
            List<JsonNode> values, ValueSource source, ValueFormat format, QueryContext context) {
        Set<TypedValue> keys = new TreeSet<>();
        for (JsonNode value : values) {
            context.reserveBytes(128L + value.asText().length());
            try {
                // An integer type would drop a fraction, and then match the key of another value.
                keys.add(
                        source.hasSeveralTypes() || source.getType().isInteger()
                                ? ValueFormat.parseExactNumber(value)
                                : format.parseUnclampedValue(value, context.getNowMillis()));
            } catch (StoreException _) {
                // The value may fit the type that the field has in another shard.
            }
        }
        return keys;
    }
}
