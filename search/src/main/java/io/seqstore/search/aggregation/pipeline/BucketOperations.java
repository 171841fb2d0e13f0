package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueType;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.apache.lucene.expressions.Expression;
import org.apache.lucene.expressions.js.JavascriptCompiler;
import org.apache.lucene.search.DoubleValues;
import org.apache.lucene.util.BytesRef;

/** {@code bucket_script}, {@code bucket_selector} and {@code bucket_sort}. A script is one arithmetic expression. */
final class BucketOperations {
    /** The compiler recurses, at worst for each character. */
    private static final int MAX_SCRIPT_LENGTH = 512;

    private static final Cache<String, Expression> EXPRESSIONS =
            Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

    private static final Map<String, MethodHandle> FUNCTIONS = listFunctions();

    private BucketOperations() {}

    /** Those of the compiler, and those of {@link Math} over doubles. */
    private static Map<String, MethodHandle> listFunctions() {
        Map<String, MethodHandle> functions = new HashMap<>(JavascriptCompiler.DEFAULT_FUNCTIONS);
        try {
            for (Method method : Math.class.getMethods()) {
                if (Set.copyOf(List.of(method.getParameterTypes())).equals(Set.of(double.class))
                        && (method.getReturnType() == double.class
                                || method.getName().equals("round"))) {
                    MethodHandle handle = MethodHandles.publicLookup().unreflect(method);
                    functions.putIfAbsent(
                            method.getName(), handle.asType(handle.type().changeReturnType(double.class)));
                }
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot access a public method of Math", e);
        }
        return Map.copyOf(functions);
    }

    static Pipeline.Operation parse(String type, JsonFields fields, Function<String, BucketPath> paths) {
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
        JsonFields fields = new JsonFields(
                "script",
                definition.isObject()
                        ? definition
                        : Json.MAPPER.createObjectNode().set("source", definition));
        boolean isPainless = fields.getChoice("lang", "painless", "expression").equals("painless");
        JsonNode constants = Objects.requireNonNullElse(fields.getNode("params"), MissingNode.getInstance());
        String source = fields.requireString("source");
        fields.rejectUnreadKeys();
        if (source.length() > MAX_SCRIPT_LENGTH) {
            throw StoreException.ofIllegalArgument(
                    "[script] exceeds the limit of [" + MAX_SCRIPT_LENGTH + "] characters");
        }
        Expression expression = EXPRESSIONS.get(source, BucketOperations::compileScript);
        if (isPainless
                && !IntegerDivisions.findAll(
                                source.strip().replaceFirst("^return\\b", ""),
                                variable -> !variables.containsKey(getParameterName(variable))
                                        && constants
                                                .path(getParameterName(variable))
                                                .isIntegralNumber())
                        .stream()
                        .allMatch(division -> isConstantInteger(division, variables, constants))) {
            throw StoreException.ofIllegalArgument(
                    "[script] divides two integers in [" + source
                            + "] with a possible remainder, which is not supported; write one of them as a decimal, such as 1.0");
        }
        List<ToDoubleFunction<JsonNode>> arguments = Stream.of(expression.variables)
                .<ToDoubleFunction<JsonNode>>map(variable -> {
                    String name = getParameterName(variable);
                    BucketPath path = variables.get(name);
                    if (path == null && !constants.path(name).isNumber()) {
                        throw StoreException.ofIllegalArgument("[script] uses [" + variable
                                + "], which is neither in [buckets_path] nor a number in [params]");
                    }
                    return path != null
                            ? path::readValueOrNaN
                            : _ -> constants.path(name).asDouble();
                })
                .toList();
        return bucket -> evaluateExpression(
                expression, arguments.stream().mapToDouble(argument -> argument.applyAsDouble(bucket)));
    }

    private static boolean isConstantInteger(String source, Map<String, BucketPath> variables, JsonNode constants) {
        Expression expression = EXPRESSIONS.get(source, BucketOperations::compileScript);
        List<String> names = Stream.of(expression.variables)
                .map(BucketOperations::getParameterName)
                .toList();
        return names.stream().noneMatch(variables::containsKey)
                && evaluateExpression(
                                        expression,
                                        names.stream()
                                                .mapToDouble(name ->
                                                        constants.path(name).asDouble()))
                                % 1
                        == 0;
    }

    private static String getParameterName(String variable) {
        return variable.replaceFirst("^params(?:\\.(.+)|\\['(.+)'])$", "$1$2");
    }

    private static Expression compileScript(String source) {
        try {
            return JavascriptCompiler.compile(
                    source.strip()
                            .replaceAll("^return\\b|;$", "")
                            .replaceAll("\\bMath\\.PI\\b", Double.toString(Math.PI))
                            .replaceAll("\\bMath\\.E\\b", Double.toString(Math.E))
                            .replace("Math.", ""),
                    FUNCTIONS);
        } catch (ParseException | IllegalArgumentException | IllegalStateException e) {
            throw new StoreException(
                    400,
                    "script_exception",
                    "[script] must be one arithmetic expression, but is [" + source + "]: " + e.getMessage(),
                    e);
        }
    }

    private static double evaluateExpression(Expression expression, DoubleStream arguments) {
        try {
            DoubleValues[] values = arguments
                    .mapToObj(argument -> DoubleValues.withDefault(DoubleValues.EMPTY, argument))
                    .toArray(DoubleValues[]::new);
            for (DoubleValues value : values) {
                value.advanceExact(0);
            }
            return expression.evaluate(values);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Pipeline.Operation parseSort(JsonFields fields, Function<String, BucketPath> paths) {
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
