package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortKey;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;

/** {@code bucket_script}, {@code bucket_selector} and {@code bucket_sort}. */
final class BucketOperations {
    private BucketOperations() {}

    static PipelineAggregation.Operation parse(String type, JsonFields fields, Function<String, BucketPath> paths) {
        if (type.equals("bucket_sort")) {
            return parseSort(fields, paths);
        }
        JsonNode definitions = fields.requireNode("buckets_path");
        Map<String, BucketPath> variables = new HashMap<>();
        if (definitions.isObject()) {
            definitions.forEachEntry((name, path) -> variables.put(name, paths.apply(path.asText())));
        } else {
            fields.getStrings("buckets_path")
                    .forEach(path -> variables.put(
                            "_value" + (definitions.isArray() ? variables.size() : ""), paths.apply(path)));
        }
        ToDoubleFunction<JsonNode> script = parseScript(fields.requireNode("script"), variables);
        if (type.equals("bucket_selector")) {
            return (buckets, _) -> buckets.removeIf(bucket -> script.applyAsDouble(bucket) == 0);
        }
        return (buckets, output) -> buckets.stream()
                .filter(bucket -> variables.values().stream()
                        .noneMatch(
                                path -> path.gapPolicy().equals("skip") && Double.isNaN(path.readValueOrNaN(bucket))))
                .forEach(bucket -> output.addValue(bucket, script.applyAsDouble(bucket)));
    }

    private static ToDoubleFunction<JsonNode> parseScript(JsonNode definition, Map<String, BucketPath> variables) {
        List<Map.Entry<String, BucketPath>> inputs = List.copyOf(variables.entrySet());
        ArithmeticScript script = ArithmeticScript.parse(
                definition, inputs.stream().map(Map.Entry::getKey).toList());
        Set<String> usedNames =
                variables.keySet().stream().filter(script::usesInput).collect(Collectors.toSet());
        return bucket -> script.createEvaluator(inputs.stream()
                        .mapToDouble(input -> usedNames.contains(input.getKey())
                                ? input.getValue().readValueOrNaN(bucket)
                                : 0)
                        .toArray())
                .getAsDouble();
    }

    private static PipelineAggregation.Operation parseSort(JsonFields fields, Function<String, BucketPath> paths) {
        List<SortKey> keys = fields.getNode("sort") == null
                ? List.of()
                : HitOrder.parse(fields.getNode("sort")).keys();
        List<BucketPath> metrics = new ArrayList<>();
        Comparator<JsonNode> order = (_, _) -> 0;
        for (SortKey key : keys) {
            if (key.name().equals("_key")) {
                Comparator<JsonNode> ascending = Comparator.comparing(bucket -> toComparableKey(bucket.path("key")));
                order = order.thenComparing(key.descending() ? ascending.reversed() : ascending);
            } else {
                BucketPath path = paths.apply(key.name());
                metrics.add(path);
                order = order.thenComparingDouble(
                        bucket -> (key.descending() ? -1 : 1) * path.readValueOrNaN(bucket) + 0.0);
            }
        }
        int from = fields.getInt("from", 0, 0);
        int size = fields.getInt("size", Integer.MAX_VALUE, 1);
        Comparator<JsonNode> completeOrder = order;
        return (buckets, _) -> {
            List<ObjectNode> selected = buckets.stream()

                    // As in Elasticsearch, only a bucket that has none of the sort values is a gap.
                    .filter(bucket -> metrics.isEmpty()
                            || metrics.size() < keys.size()
                            || !metrics.stream()
                                    .allMatch(path -> path.gapPolicy().equals("skip")
                                            && Double.isNaN(path.readValueOrNaN(bucket))))
                    .sorted(completeOrder)
                    .skip(from)
                    .limit(size)
                    .toList();
            buckets.clear();
            buckets.addAll(selected);
        };
    }

    private static TypedValue toComparableKey(JsonNode key) {
        if (key.isContainerNode()) {
            throw StoreException.ofIllegalArgument("[bucket_sort] cannot sort by the compound [_key] " + key);
        }
        return key.isNumber()
                ? TypedValue.ofJsonNumber(key)
                : TypedValue.ofBytes(ValueType.STRING, new BytesRef(key.asText()));
    }
}
