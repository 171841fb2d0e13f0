package io.seqstore.node.ingest.script;

import static io.seqstore.node.ingest.script.Values.createList;
import static io.seqstore.node.ingest.script.Values.fromNode;
import static io.seqstore.node.ingest.script.Values.isEqual;
import static io.seqstore.node.ingest.script.Values.listElements;
import static io.seqstore.node.ingest.script.Values.requireBoolean;
import static io.seqstore.node.ingest.script.Values.requireDouble;
import static io.seqstore.node.ingest.script.Values.requireInt;
import static io.seqstore.node.ingest.script.Values.requireList;
import static io.seqstore.node.ingest.script.Values.requireMap;
import static io.seqstore.node.ingest.script.Values.requireNumber;
import static io.seqstore.node.ingest.script.Values.requireText;
import static io.seqstore.node.ingest.script.Values.requireType;
import static io.seqstore.node.ingest.script.Values.toText;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.LetterCase;
import io.seqstore.common.Wildcards;
import io.seqstore.search.mapping.IpAddresses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The methods, static methods and constructors that a script can call. */
final class Methods {
    /** {@code arguments} start with the receiver, unless the method is static. */
    interface Method {
        @Nullable
        Object invoke(Execution execution, @Nullable Object[] arguments);
    }

    record Lambda(Method body) {}

    record Entry(@Nullable Object key, @Nullable Object value) {}

    /** The keys, values or entries of a map. Removing one removes its entry. */
    record MapView(ObjectNode map, Function<Entry, @Nullable Object> projection) {
        List<@Nullable Object> listElements(Execution execution) {
            execution.recordAllocation(0, map.size());
            List<@Nullable Object> elements = new ArrayList<>();
            map.forEachEntry(
                    (key, value) -> elements.add(projection.apply(new Entry(execution.toKey(key), fromNode(value)))));
            return elements;
        }
    }

    private record Cidr(byte[] address, int prefixBits) {
        static Cidr parseBlock(String text) {
            String[] parts = text.split("/", 2);
            // An IPv4 address is mapped to the end of an IPv6 one.
            int firstBit = parts[0].contains(":") ? 0 : 96;
            return new Cidr(encodeAddress(parts[0]), parts.length == 1 ? 128 : firstBit + Integer.parseInt(parts[1]));
        }

        private static byte[] encodeAddress(String text) {
            return BytesRef.deepCopyOf(IpAddresses.encodeAddress(text)).bytes;
        }

        boolean containsAddress(String text) {
            byte[] other = encodeAddress(text);
            int index = Arrays.mismatch(address, other);
            return index < 0
                    || 8 * index + Integer.numberOfLeadingZeros((address[index] ^ other[index]) & 0xFF) - 24
                            >= prefixBits;
        }
    }

    /** By name and number of arguments, such as {@code substring/2}, {@code Math.max/2} or {@code new HashMap/0}. */
    private static final Map<String, Method> METHODS = new HashMap<>();

    static {
        addTextMethods();
        addCollectionMethods();
        addStreamMethods();
        addMapMethods();
        addOtherMethods();
    }

    private Methods() {}

    static @Nullable Method findMethod(String name, int argumentCount) {
        return METHODS.get(name + "/" + argumentCount);
    }

    private static void addMethod(String signatures, Method method) {
        for (String signature : signatures.split(",", -1)) {
            METHODS.put(signature, method);
        }
    }

    /** The result must be at most about as long as the receiver. */
    private static void addTextMethod(String signatures, BiFunction<String, @Nullable Object[], Object> method) {
        addMethod(signatures, (execution, arguments) -> {
            String text = requireText(arguments[0]);
            execution.countSteps(text.length() / 64);
            Object result = method.apply(text, arguments);
            execution.recordAllocation(result instanceof String created ? created.length() : 0, 0);
            return result instanceof Integer number ? (Object) number.longValue() : result;
        });
    }

    private static void addTextMethods() {
        addTextMethod("length/0", (text, _) -> text.length());
        addTextMethod("toLowerCase/0", (text, _) -> LetterCase.toLowerCase(text, Locale.ROOT));
        addTextMethod("toUpperCase/0", (text, _) -> LetterCase.toUpperCase(text, Locale.ROOT));
        addTextMethod("trim/0", (text, _) -> text.trim());
        addTextMethod("startsWith/1", (text, arguments) -> text.startsWith(requireText(arguments[1])));
        addTextMethod("endsWith/1", (text, arguments) -> text.endsWith(requireText(arguments[1])));
        addTextMethod(
                "equalsIgnoreCase/1",
                (text, arguments) -> arguments[1] instanceof String other && text.equalsIgnoreCase(other));
        addTextMethod("compareTo/1", (text, arguments) -> text.compareTo(requireText(arguments[1])));
        addTextMethod(
                "indexOf/2", (text, arguments) -> text.indexOf(requireText(arguments[1]), requireInt(arguments[2])));
        addTextMethod("lastIndexOf/1", (text, arguments) -> text.lastIndexOf(requireText(arguments[1])));
        addTextMethod("substring/1", (text, arguments) -> text.substring(requireInt(arguments[1])));
        addTextMethod(
                "substring/2", (text, arguments) -> text.substring(requireInt(arguments[1]), requireInt(arguments[2])));
        addMethod("replace/2", (execution, arguments) -> {
            String text = requireText(arguments[0]);
            String target = requireText(arguments[1]);
            String replacement = requireText(arguments[2]);
            long matchCount = target.isEmpty()
                    ? text.length() + 1L
                    : (text.length() - text.replace(target, "").length()) / target.length();
            execution.recordAllocation(text.length() + matchCount * replacement.length(), 1);
            return text.replace(target, replacement);
        });
        addMethod("splitOnToken/1,splitOnToken/2", (execution, arguments) -> {
            String text = requireText(arguments[0]);
            String token = requireText(arguments[1]);
            int maxPartCount = token.isEmpty() ? 1 : arguments.length > 2 ? requireInt(arguments[2]) : -1;
            execution.recordAllocation(text.length(), 0);
            ArrayNode parts = execution.createList();
            int start = 0;
            for (int end;
                    parts.size() + 1 != maxPartCount && (end = Wildcards.findPart(text, token, start)) >= 0;
                    start = end + token.length()) {
                parts.add(execution.toStoredNode(text.substring(start, end)));
            }
            return parts.add(execution.toStoredNode(text.substring(start)));
        });
        addMethod("split/1", (execution, arguments) -> {
            String text = requireText(arguments[1]);
            execution.recordAllocation(text.length(), 0);
            ArrayNode parts = execution.createList();
            requireType(Regex.class, arguments[0], "a regular expression")
                    .pattern()
                    .splitText(text, 0, () -> execution.countSteps(1), part -> parts.add(execution.toStoredNode(part)));
            return parts;
        });
        addMethod(
                "matcher/1",
                (execution, arguments) -> requireType(Regex.class, arguments[0], "a regular expression")
                        .createMatcher(execution, requireText(arguments[1])));
        addMethod("matches/0", (_, arguments) -> requireMatcher(arguments[0]).matches());
        addMethod("find/0", (_, arguments) -> requireMatcher(arguments[0]).find());
        addMethod("group/1", (_, arguments) -> requireMatcher(arguments[0]).group(requireInt(arguments[1])));
        addMethod("namedGroup/1", (_, arguments) -> requireMatcher(arguments[0]).group(requireText(arguments[1])));
        addMethod(
                "new StringTokenizer/2",
                (_, arguments) -> new StringTokenizer(requireText(arguments[0]), requireText(arguments[1])));
        addMethod(
                "hasMoreTokens/0",
                (_, arguments) -> requireType(StringTokenizer.class, arguments[0], "a tokenizer")
                        .hasMoreTokens());
        addMethod("nextToken/0", (execution, arguments) -> {
            String token = requireType(StringTokenizer.class, arguments[0], "a tokenizer")
                    .nextToken();
            execution.recordAllocation(token.length(), 1);
            return token;
        });
        addMethod("String.join/2,join/1", (execution, arguments) -> {
            int separatorIndex = arguments[0] instanceof String ? 0 : 1;
            String separator = requireText(arguments[separatorIndex]);
            List<String> parts = new ArrayList<>();
            for (Object element : listElements(execution, arguments[1 - separatorIndex])) {
                parts.add(toText(execution, element));
                execution.recordAllocation(
                        (long) separator.length() + parts.getLast().length(), 0);
            }
            return String.join(separator, parts);
        });
    }

    private static Matcher requireMatcher(@Nullable Object value) {
        return requireType(Matcher.class, value, "a matcher");
    }

    private static void addCollectionMethods() {
        addMethod("new ArrayList/0", (execution, _) -> execution.createList());
        addMethod(
                "new ArrayList/1,Arrays.asList/1,asList/0,toArray/0",
                (execution, arguments) -> createList(execution, listElements(execution, arguments[0])));
        addMethod("size/0", (_, arguments) -> getSize(arguments[0]));
        addMethod("isEmpty/0", (_, arguments) -> isEmpty(arguments[0]));
        addMethod("indexOf/1", (execution, arguments) -> findIndex(execution, arguments[0], arguments[1]));
        addMethod(
                "contains/1",
                (execution, arguments) -> arguments[0] instanceof Cidr block
                        ? block.containsAddress(requireText(arguments[1]))
                        : findIndex(execution, arguments[0], arguments[1]) >= 0);
        addMethod("add/1", (execution, arguments) -> {
            execution.requireMutable(requireList(arguments[0])).add(execution.toStoredNode(arguments[1]));
            return true;
        });
        addMethod("addAll/1", (execution, arguments) -> {
            ArrayNode added = createList(execution, listElements(execution, arguments[1]));
            execution.requireMutable(requireList(arguments[0])).addAll(added);
            return !added.isEmpty();
        });
        addMethod(
                "removeIf/1",
                (execution, arguments) ->
                        removeElements(execution, arguments[0], toPredicate(execution, arguments[1])));
        addMethod("forEach/1", (execution, arguments) -> {
            if (arguments[0] instanceof ObjectNode map) {
                new MapView(map, entry -> entry)
                        .listElements(execution)
                        .forEach(entry -> callLambda(
                                execution, arguments[1], requireEntry(entry).key, requireEntry(entry).value));
            } else {
                listElements(execution, arguments[0]).forEach(element -> callLambda(execution, arguments[1], element));
            }
            return null;
        });
    }

    private static void addStreamMethods() {
        addMethod("stream/0", (execution, arguments) -> toStream(execution, arguments[0]));
        addMethod(
                "count/0",
                (execution, arguments) -> toStream(execution, arguments[0]).count());
        addMethod(
                "anyMatch/1",
                (execution, arguments) ->
                        toStream(execution, arguments[0]).anyMatch(toPredicate(execution, arguments[1])));
        addMethod(
                "allMatch/1",
                (execution, arguments) ->
                        toStream(execution, arguments[0]).allMatch(toPredicate(execution, arguments[1])));
        addMethod(
                "noneMatch/1",
                (execution, arguments) ->
                        toStream(execution, arguments[0]).noneMatch(toPredicate(execution, arguments[1])));
        addMethod(
                "filter/1",
                (execution, arguments) ->
                        toStream(execution, arguments[0]).filter(toPredicate(execution, arguments[1])));
        addMethod("map/1", Methods::mapElements);
        addMethod("distinct/0", (execution, arguments) -> {
            List<@Nullable Object> seen = new ArrayList<>();
            return toStream(execution, arguments[0])
                    .filter(element ->
                            seen.stream().noneMatch(other -> isEqual(execution, other, element)) && seen.add(element));
        });
        addMethod("Collectors.toList/0", (_, _) -> "toList");
        // That of a collection takes a lambda.
        addMethod(
                "collect/1",
                (execution, arguments) -> createList(
                        execution,
                        listElements(
                                execution,
                                arguments[1] instanceof Lambda ? mapElements(execution, arguments) : arguments[0])));
    }

    private static Stream<?> toStream(Execution execution, @Nullable Object value) {
        execution.recordAllocation(0, 2);
        return value instanceof Stream<?> stream ? stream : listElements(execution, value).stream();
    }

    private static Stream<?> mapElements(Execution execution, @Nullable Object[] arguments) {
        return toStream(execution, arguments[0]).map(element -> callLambda(execution, arguments[1], element));
    }

    private static Predicate<@Nullable Object> toPredicate(Execution execution, @Nullable Object lambda) {
        return element -> requireBoolean(callLambda(execution, lambda, element));
    }

    static boolean isEmpty(@Nullable Object value) {
        return value instanceof String text ? text.isEmpty() : getSize(value) == 0;
    }

    private static long getSize(@Nullable Object value) {
        return (value instanceof MapView view ? view.map : requireType(JsonNode.class, value, "a map or list")).size();
    }

    private static long findIndex(Execution execution, @Nullable Object container, @Nullable Object value) {
        if (container instanceof String text) {
            execution.countSteps(text.length() / 64);
            return text.indexOf(requireText(value));
        }
        List<@Nullable Object> viewed = container instanceof MapView view ? view.listElements(execution) : null;
        for (int index = 0; index < getSize(container); index++) {
            if (isEqual(
                    execution,
                    viewed != null
                            ? viewed.get(index)
                            : fromNode(requireList(container).get(index)),
                    value)) {
                return index;
            }
        }
        return -1;
    }

    private static @Nullable Object callLambda(
            Execution execution, @Nullable Object lambda, @Nullable Object... arguments) {
        return requireType(Lambda.class, lambda, "a lambda").body.invoke(execution, arguments);
    }

    private static boolean removeElements(
            Execution execution, @Nullable Object collection, Predicate<@Nullable Object> test) {
        JsonNode container =
                execution.requireMutable(collection instanceof MapView view ? view.map : requireList(collection));
        var results = listElements(execution, collection).stream()
                .map(test::test)
                .toList()
                .iterator();
        int initialSize = container.size();
        if (container instanceof ObjectNode map) {
            map.properties().removeIf(_ -> results.next());
        } else {
            List<JsonNode> remaining =
                    container.valueStream().filter(_ -> !results.next()).toList();
            requireList(container).removeAll().addAll(remaining);
        }
        return container.size() < initialSize;
    }

    private static void addMapMethods() {
        addMethod("new HashMap/0,new LinkedHashMap/0", (execution, _) -> execution.createMap());
        addMethod(
                "new HashMap/1", (execution, arguments) -> putEntries(execution, execution.createMap(), arguments[0]));
        addMethod("putAll/1", (execution, arguments) -> putEntries(execution, requireMap(arguments[0]), arguments[1]));
        addMethod("get/1", (execution, arguments) -> Values.getElement(execution, arguments[0], arguments[1]));
        addMethod("containsKey/1", (execution, arguments) -> hasKey(execution, arguments));
        addMethod(
                "getOrDefault/2",
                (execution, arguments) -> hasKey(execution, arguments)
                        ? Values.getElement(execution, arguments[0], arguments[1])
                        : arguments[2]);
        addMethod("put/2,set/2", (execution, arguments) -> {
            Object previous = Values.getElement(execution, arguments[0], arguments[1]);
            Values.setElement(execution, arguments[0], arguments[1], arguments[2]);
            return previous;
        });
        addMethod("putIfAbsent/2", (execution, arguments) -> {
            Object previous = Values.getElement(execution, arguments[0], arguments[1]);
            if (previous == null) {
                Values.setElement(execution, arguments[0], arguments[1], arguments[2]);
            }
            return previous;
        });
        addMethod("remove/1", (execution, arguments) -> {
            if (!(arguments[0] instanceof MapView view)) {
                return Values.removeElement(execution, arguments[0], arguments[1]);
            }
            long removedIndex = findIndex(execution, view, arguments[1]);
            var indices = LongStream.iterate(0, index -> index + 1).iterator();
            return removeElements(execution, view, _ -> indices.nextLong() == removedIndex);
        });
        addMethod("keySet/0", (_, arguments) -> new MapView(requireMap(arguments[0]), Entry::key));
        addMethod("values/0", (_, arguments) -> new MapView(requireMap(arguments[0]), Entry::value));
        addMethod("entrySet/0", (_, arguments) -> new MapView(requireMap(arguments[0]), entry -> entry));
        addMethod("getKey/0", (_, arguments) -> requireEntry(arguments[0]).key);
        addMethod("getValue/0", (_, arguments) -> requireEntry(arguments[0]).value);
    }

    private static boolean hasKey(Execution execution, @Nullable Object[] arguments) {
        return Values.findElement(execution, requireMap(arguments[0]), arguments[1]) != null;
    }

    private static Entry requireEntry(@Nullable Object value) {
        return requireType(Entry.class, value, "an entry of a map");
    }

    private static ObjectNode putEntries(Execution execution, ObjectNode target, @Nullable Object source) {
        requireMap(source)
                .forEachEntry((key, value) -> Values.setElement(execution, target, execution.toKey(key), value));
        return target;
    }

    private static void addOtherMethods() {
        addMethod(
                "equals/1,Objects.equals/2", (execution, arguments) -> isEqual(execution, arguments[0], arguments[1]));
        addMethod(
                "toString/0,String.valueOf/1,Integer.toString/1,Long.toString/1",
                (execution, arguments) -> toText(execution, arguments[0]));
        addMethod("intValue/0", (_, arguments) -> Values.convertValue("int", arguments[0]));
        addMethod("longValue/0", (_, arguments) -> requireNumber(arguments[0]).longValue());
        addMethod("doubleValue/0,floatValue/0", (_, arguments) -> requireDouble(arguments[0]));
        addMethod("Integer.parseInt/1,Integer.parseInt/2", (_, arguments) ->
                (long) Integer.parseInt(requireText(arguments[0]), getRadix(arguments)));
        addMethod(
                "Long.parseLong/1,Long.parseLong/2",
                (_, arguments) -> Long.parseLong(requireText(arguments[0]), getRadix(arguments)));
        addMethod(
                "Double.parseDouble/1,Float.parseFloat/1",
                (_, arguments) -> Double.parseDouble(requireText(arguments[0])));
        addMethod(
                "Boolean.parseBoolean/1",
                (_, arguments) -> arguments[0] != null && Boolean.parseBoolean(requireText(arguments[0])));
        addMethod("Math.round/1", (_, arguments) -> Math.round(requireDouble(arguments[0])));
        addMethod("Math.floor/1", (_, arguments) -> Math.floor(requireDouble(arguments[0])));
        addMethod("Math.ceil/1", (_, arguments) -> Math.ceil(requireDouble(arguments[0])));
        // Painless has these only for doubles.
        addMethod("Math.abs/1", (_, arguments) -> Math.abs(requireDouble(arguments[0])));
        addMethod("Math.min/2", (_, arguments) -> Math.min(requireDouble(arguments[0]), requireDouble(arguments[1])));
        addMethod("Math.max/2", (_, arguments) -> Math.max(requireDouble(arguments[0]), requireDouble(arguments[1])));
        addMethod("Math.pow/2", (_, arguments) -> Math.pow(requireDouble(arguments[0]), requireDouble(arguments[1])));
        addMethod("new CIDR/1", (_, arguments) -> Cidr.parseBlock(requireText(arguments[0])));
        addMethod(
                "new Exception/1,new RuntimeException/1,new IllegalArgumentException/1",
                (execution, arguments) -> new IllegalArgumentException(toText(execution, arguments[0])));
        addMethod(
                "getMessage/0",
                (_, arguments) -> requireType(RuntimeException.class, arguments[0], "an exception")
                        .getMessage());
    }

    private static int getRadix(@Nullable Object[] arguments) {
        return arguments.length > 1 ? requireInt(arguments[1]) : 10;
    }
}
