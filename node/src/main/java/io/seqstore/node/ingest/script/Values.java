package io.seqstore.node.ingest.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.DeclaredLongNode;
import io.seqstore.node.ingest.IngestDocument;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a script. A value is null, a {@code String}, {@code Boolean}, {@code Long} or {@code Double}, a {@code BigDecimal} for an
 * integer beyond 64 bits, an {@code ObjectNode} for a map, an {@code ArrayNode} for a list or array, or a helper object.
 */
final class Values {
    static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** The operands of {@code instanceof}, which take a value with its width. */
    static final Map<String, Predicate<@Nullable Object>> TYPE_TESTS = Map.ofEntries(
            Map.entry("String", String.class::isInstance),
            Map.entry("Boolean", Boolean.class::isInstance),
            Map.entry("Map", ObjectNode.class::isInstance),
            Map.entry("HashMap", ObjectNode.class::isInstance),
            Map.entry("List", ArrayNode.class::isInstance),
            Map.entry("ArrayList", ArrayNode.class::isInstance),
            Map.entry("Collection", value -> value instanceof ArrayNode || value instanceof Methods.MapView),
            Map.entry("Number", value -> value instanceof Number || value instanceof DeclaredLongNode),
            Map.entry("Integer", value -> value instanceof Long number && number == number.intValue()),
            Map.entry(
                    "Long",
                    value -> value instanceof DeclaredLongNode
                            || (value instanceof Long number && number != number.intValue())),
            Map.entry("Double", Double.class::isInstance));

    private Values() {}

    static @Nullable Object fromNode(@Nullable JsonNode node) {
        if (node == null || node.isContainerNode()) {
            return node;
        }
        if (IngestDocument.isNumber(node)) {
            return IngestDocument.toNumber(node);
        }
        return node.isBoolean() ? (Object) node.booleanValue() : node.textValue();
    }

    /** As {@link #fromNode}, but keeps a {@link DeclaredLongNode}. */
    static @Nullable Object fromNodeWithWidth(@Nullable JsonNode node) {
        return node instanceof DeclaredLongNode ? node : fromNode(node);
    }

    static @Nullable Object declareLong(@Nullable Object value) {
        return value instanceof Long number ? new DeclaredLongNode(number) : value;
    }

    static @Nullable Object removeWidth(@Nullable Object value) {
        return value instanceof DeclaredLongNode node ? (Object) node.longValue() : value;
    }

    /** As {@link #calculate}, for values with their widths. */
    static @Nullable Object calculateWithWidth(
            Execution execution, char operator, @Nullable Object left, @Nullable Object right) {
        Object result = calculate(execution, operator, removeWidth(left), removeWidth(right));
        return left instanceof DeclaredLongNode || right instanceof DeclaredLongNode ? declareLong(result) : result;
    }

    static JsonNode toNode(Execution execution, @Nullable Object value) {
        return switch (value) {
            case null -> NODES.nullNode();
            case JsonNode node -> node;
            case Methods.MapView view -> createList(execution, view.listElements(execution));
            case String text -> NODES.textNode(text);
            case Boolean flag -> NODES.booleanNode(flag);
            case Long number ->
                number == number.intValue() ? NODES.numberNode(number.intValue()) : NODES.numberNode(number);
            case Double number when Double.isFinite(number) -> NODES.numberNode(number);
            case BigDecimal number -> NODES.numberNode(number.toBigInteger());
            default -> throw createTypeError(value, "a JSON value");
        };
    }

    static String toText(Execution execution, @Nullable Object value) {
        JsonNode container = switch (value) {
            case Methods.MapView view -> view.map();
            case Methods.Entry entry -> toNode(execution, entry.value());
            case JsonNode node -> node;
            case null, default -> null;
        };
        if (container != null) {
            execution.recordAllocation(2 * execution.measureValue(container), 0);
        }
        return formatValue(execution, value);
    }

    private static String formatValue(Execution execution, @Nullable Object value) {
        return switch (value) {
            case Methods.Entry entry -> entry.key() + "=" + formatValue(execution, entry.value());
            case ObjectNode map -> "{" + formatElements(execution, new Methods.MapView(map, entry -> entry)) + "}";
            case ArrayNode _, Methods.MapView _ -> "[" + formatElements(execution, value) + "]";
            case null, default -> String.valueOf(value);
        };
    }

    private static String formatElements(Execution execution, @Nullable Object collection) {
        return listElements(execution, collection).stream()
                .map(element -> formatValue(execution, element))
                .collect(Collectors.joining(", "));
    }

    /** Returns a copy, so that the script can change the list meanwhile. */
    static List<@Nullable Object> listElements(Execution execution, @Nullable Object value) {
        if (value instanceof Methods.MapView view) {
            return view.listElements(execution);
        }
        if (value instanceof Stream<?> stream) {
            return new ArrayList<>(stream.toList());
        }
        ArrayNode array = requireList(value);
        execution.recordAllocation(2L * array.size(), 0);
        List<@Nullable Object> elements = new ArrayList<>(array.size());
        array.forEach(element -> elements.add(fromNode(element)));
        return elements;
    }

    static ArrayNode createList(Execution execution, Iterable<? extends @Nullable Object> elements) {
        ArrayNode array = execution.createList();
        elements.forEach(element -> array.add(execution.toStoredNode(element)));
        return array;
    }

    /** Returns null if {@code container} is a map without {@code key}. */
    static @Nullable JsonNode findElement(Execution execution, @Nullable Object container, @Nullable Object key) {
        return container instanceof ArrayNode array
                ? array.get(toListIndex(array, key))
                : execution.selectMap(requireMap(container), key).get(execution.toMemberName(key));
    }

    static @Nullable Object getElement(Execution execution, @Nullable Object container, @Nullable Object key) {
        return fromNode(findElement(execution, container, key));
    }

    static @Nullable Object getElementWithWidth(Execution execution, @Nullable Object container, @Nullable Object key) {
        return fromNodeWithWidth(findElement(execution, container, key));
    }

    static void setElement(
            Execution execution, @Nullable Object container, @Nullable Object key, @Nullable Object value) {
        if (container instanceof ArrayNode array) {
            execution.requireMutable(array).set(toListIndex(array, key), execution.toStoredNode(value));
        } else {
            String name = execution.toMemberName(key);
            execution
                    .requireMutable(execution.selectMap(requireMap(container), key))
                    .set(name, execution.toStoredNode(value, name.length()));
        }
    }

    static @Nullable Object removeElement(Execution execution, @Nullable Object container, @Nullable Object key) {
        return fromNode(
                container instanceof ArrayNode array
                        ? execution.requireMutable(array).remove(toListIndex(array, key))
                        : execution
                                .requireMutable(execution.selectMap(requireMap(container), key))
                                .remove(execution.toMemberName(key)));
    }

    private static int toListIndex(ArrayNode array, @Nullable Object key) {
        return Objects.checkIndex(requireInt(key), array.size());
    }

    /** The operator {@code ==}. */
    static boolean isEqualAfterPromotion(Execution execution, @Nullable Object left, @Nullable Object right) {
        return (left instanceof Number && right instanceof Number)
                ? testOrder(left, right, order -> order == 0)
                : isEqual(execution, left, right);
    }

    /** The method {@code equals}, for which an integer equals no decimal. */
    static boolean isEqual(Execution execution, @Nullable Object left, @Nullable Object right) {
        execution.countSteps(left instanceof String text ? 1L + (text.length() / 64) : 1);
        if (left instanceof JsonNode first && right instanceof JsonNode second) {
            execution.measureValue(first);
            return IngestDocument.isEqual(first, second);
        }
        return Objects.equals(left, right);
    }

    /** Returns false if a number is NaN. */
    static boolean testOrder(@Nullable Object left, @Nullable Object right, IntPredicate test) {
        return !Double.isNaN(requireDouble(left))
                && !Double.isNaN(requireDouble(right))
                && test.test(compareNumbers(left, right));
    }

    private static int compareNumbers(@Nullable Object left, @Nullable Object right) {
        if (left instanceof Long first && right instanceof Long second) {
            return Long.compare(first, second);
        }
        // The addition turns -0.0 into 0.0.
        return (left instanceof Double || right instanceof Double)
                ? Double.compare(requireDouble(left) + 0.0, requireDouble(right) + 0.0)
                : new BigDecimal(requireNumber(left).toString())
                        .compareTo(new BigDecimal(requireNumber(right).toString()));
    }

    /** @param operator one of {@code + - * / %} */
    static Object calculate(Execution execution, char operator, @Nullable Object left, @Nullable Object right) {
        if (operator == '+' && (left instanceof String || right instanceof String)) {
            String prefix = toText(execution, left);
            String suffix = toText(execution, right);
            execution.recordAllocation((long) prefix.length() + suffix.length(), 1);
            return prefix + suffix;
        }
        if (left instanceof Long first && right instanceof Long second) {
            return switch (operator) {
                case '+' -> first + second;
                case '-' -> first - second;
                case '*' -> first * second;
                case '/' -> first / second;
                default -> first % second;
            };
        }
        double first = requireDouble(left);
        double second = requireDouble(right);
        return switch (operator) {
            case '+' -> first + second;
            case '-' -> first - second;
            case '*' -> first * second;
            case '/' -> first / second;
            default -> first % second;
        };
    }

    /** Applies a cast, or the type of a variable. Only those of numbers change a value. */
    static @Nullable Object convertValue(String type, @Nullable Object value) {
        return switch (type) {
            case "int" -> (long) requireNumber(value).intValue();
            case "long" -> requireNumber(value).longValue();
            case "float", "double" -> requireDouble(value);
            default -> value;
        };
    }

    static boolean requireBoolean(@Nullable Object value) {
        return requireType(Boolean.class, value, "a boolean");
    }

    static String requireText(@Nullable Object value) {
        return requireType(String.class, value, "a string");
    }

    static Number requireNumber(@Nullable Object value) {
        return requireType(Number.class, value, "a number");
    }

    static double requireDouble(@Nullable Object value) {
        return requireNumber(value).doubleValue();
    }

    static int requireInt(@Nullable Object value) {
        return Math.toIntExact(requireType(Long.class, value, "an integer"));
    }

    static ObjectNode requireMap(@Nullable Object value) {
        return requireType(ObjectNode.class, value, "a map");
    }

    static ArrayNode requireList(@Nullable Object value) {
        return requireType(ArrayNode.class, value, "a list");
    }

    static <T> T requireType(Class<T> type, @Nullable Object value, String description) {
        if (value == null || !type.isInstance(value)) {
            throw createTypeError(value, description);
        }
        return type.cast(value);
    }

    static StoreException createTypeError(@Nullable Object value, String expected) {
        String found = switch (value) {
            case null -> "null";
            case ObjectNode _ -> "Map";
            case ArrayNode _ -> "List";
            default -> value.getClass().getSimpleName();
        };
        return StoreException.ofIllegalArgument("a script expected " + expected + ", but found " + found);
    }
}
