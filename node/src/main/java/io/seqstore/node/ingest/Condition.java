package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the {@code if} of a processor. It has no loops, variables or assignments:
 *
 * <pre>
 * or         = and ("||" and)*
 * and        = comparison ("&amp;&amp;" comparison)*
 * comparison = unary [("==" | "!=" | "&lt;" | "&lt;=" | "&gt;" | "&gt;=") unary | "instanceof" type]
 * unary      = "!" unary | primary (("." | "?.") name ["(" or ")"] | "[" string "]")*
 * primary    = "ctx" | string | number | "true" | "false" | "null" | "(" or ")" | "[" or ("," or)* "]"
 * </pre>
 */
final class Condition {
    private static final int MAX_TOKEN_COUNT = 1000;
    private static final Pattern TOKEN = Pattern.compile(
            "\\G\\s*+('(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|-?\\d++(?:\\.\\d++)?|\\w++|\\?\\.|[=!<>]=|&&|\\|\\||\\S)");

    private static final Map<String, BiFunction<JsonNode, JsonNode, Boolean>> COMPARISONS = Map.of(
            "==", Condition::isEqual,
            "!=", (left, right) -> !isEqual(left, right),
            "<", (left, right) -> toDecimal(left).compareTo(toDecimal(right)) < 0,
            "<=", (left, right) -> toDecimal(left).compareTo(toDecimal(right)) <= 0,
            ">", (left, right) -> toDecimal(left).compareTo(toDecimal(right)) > 0,
            ">=", (left, right) -> toDecimal(left).compareTo(toDecimal(right)) >= 0);

    private static final Map<String, BiFunction<JsonNode, JsonNode, Boolean>> METHODS = Map.of(
            "equals", Condition::isEqual,
            "equalsIgnoreCase", (text, other) -> requireText(text).equalsIgnoreCase(other.textValue()),
            "startsWith", (text, prefix) -> requireText(text).startsWith(requireText(prefix)),
            "endsWith", (text, suffix) -> requireText(text).endsWith(requireText(suffix)),
            "containsKey", (object, key) -> object.has(requireText(key)),
            "contains",
                    (container, value) -> container.isArray()
                            ? container.valueStream().anyMatch(element -> isEqual(element, value))
                            : requireText(container).contains(requireText(value)));

    private static final Map<String, Predicate<JsonNode>> TYPES = Map.of(
            "String", JsonNode::isTextual,
            "Map", JsonNode::isObject,
            "List", JsonNode::isArray,
            "Boolean", JsonNode::isBoolean,
            "Number", IngestDocument::isNumber);

    private interface Expression extends Function<IngestDocument, JsonNode> {}

    private final String text;
    private final Deque<String> tokens = new ArrayDeque<>();

    private Condition(String text) {
        this.text = text;
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            tokens.add(token.group(1));
        }
        if (tokens.size() > MAX_TOKEN_COUNT) {
            throw StoreException.ofIllegalArgument("a condition has more than " + MAX_TOKEN_COUNT + " tokens");
        }
    }

    static Predicate<IngestDocument> parse(String text) {
        Condition parser = new Condition(text);
        parser.skipToken("return");
        Expression expression = parser.parseOr();
        parser.skipToken(";");
        if (!parser.tokens.isEmpty()) {
            throw parser.createSyntaxError(parser.takeToken());
        }
        return document -> requireBoolean(expression.apply(document));
    }

    private Expression parseOr() {
        Expression left = parseAnd();
        if (!skipToken("||")) {
            return left;
        }
        Expression right = parseOr();
        return document ->
                BooleanNode.valueOf(requireBoolean(left.apply(document)) || requireBoolean(right.apply(document)));
    }

    private Expression parseAnd() {
        Expression left = parseComparison();
        if (!skipToken("&&")) {
            return left;
        }
        Expression right = parseAnd();
        return document ->
                BooleanNode.valueOf(requireBoolean(left.apply(document)) && requireBoolean(right.apply(document)));
    }

    private Expression parseComparison() {
        Expression left = parseUnary();
        if (skipToken("instanceof")) {
            Predicate<JsonNode> type = lookUpName(TYPES, takeToken());
            return document -> BooleanNode.valueOf(type.test(left.apply(document)));
        }
        if (tokens.isEmpty() || !COMPARISONS.containsKey(tokens.getFirst())) {
            return left;
        }
        var comparison = lookUpName(COMPARISONS, takeToken());
        Expression right = parseUnary();
        return document -> BooleanNode.valueOf(comparison.apply(left.apply(document), right.apply(document)));
    }

    private Expression parseUnary() {
        if (skipToken("!")) {
            Expression operand = parseUnary();
            return document -> BooleanNode.valueOf(!requireBoolean(operand.apply(document)));
        }
        boolean isRoot = skipToken("ctx");
        Expression result = isRoot ? IngestDocument::getSource : parsePrimary();
        for (; List.of(".", "?.", "[").contains(tokens.isEmpty() ? "" : tokens.getFirst()); isRoot = false) {
            result = parseAccess(result, isRoot);
        }
        return result;
    }

    private Expression parseAccess(Expression target, boolean isRoot) {
        String operator = takeToken();
        String token = takeToken();
        boolean isSubscript = operator.equals("[");
        if (isSubscript ? !(isString(token) && skipToken("]")) : !token.matches("[A-Za-z_]\\w*")) {
            throw createSyntaxError(token);
        }
        String name = isSubscript ? removeQuotes(token) : token;
        Expression argument = _ -> NullNode.instance;
        BinaryOperator<JsonNode> access = (object, _) -> getMember(object, name);
        if (!isSubscript && skipToken("(")) {
            var method = lookUpName(METHODS, name);
            access = (object, value) -> BooleanNode.valueOf(method.apply(object, value));
            argument = parseOr();
            requireToken(")");
        } else if (isRoot && List.of("_index", "_id", "_routing").contains(name)) {
            return document -> getMember(document.getMetadata(), name);
        }
        return createAccess(target, operator.equals("?."), name, access, argument);
    }

    private static Expression createAccess(
            Expression target, boolean isNullSafe, String name, BinaryOperator<JsonNode> access, Expression argument) {
        return document -> {
            JsonNode object = target.apply(document);
            if (object.isNull() && !isNullSafe) {
                throw StoreException.ofIllegalArgument("a condition accesses [" + name + "] of null; use [?.]");
            }
            return object.isNull() ? object : access.apply(object, argument.apply(document));
        };
    }

    private Expression parsePrimary() {
        String token = takeToken();
        if (token.equals("(")) {
            Expression inner = parseOr();
            requireToken(")");
            return inner;
        }
        if (token.equals("[")) {
            List<Expression> elements = new ArrayList<>();
            do {
                elements.add(parseOr());
            } while (skipToken(","));
            requireToken("]");
            return document -> Json.MAPPER
                    .createArrayNode()
                    .addAll(elements.stream()
                            .map(element -> element.apply(document))
                            .toList());
        }
        JsonNode constant = switch (token) {
            case "null" -> NullNode.instance;
            case "true", "false" -> BooleanNode.valueOf(token.equals("true"));
            case String _ when isString(token) -> TextNode.valueOf(removeQuotes(token));
            case String _ when token.matches("-?\\d+(\\.\\d+)?") -> DecimalNode.valueOf(new BigDecimal(token));
            default -> throw createSyntaxError(token);
        };
        return _ -> constant;
    }

    private boolean skipToken(String expected) {
        return expected.equals(tokens.peekFirst()) && tokens.pollFirst() != null;
    }

    private void requireToken(String expected) {
        if (!skipToken(expected)) {
            throw createSyntaxError(takeToken());
        }
    }

    private String takeToken() {
        return tokens.isEmpty() ? "end of input" : tokens.removeFirst();
    }

    private <T> T lookUpName(Map<String, T> values, String name) {
        T value = values.get(name);
        if (value == null) {
            throw createSyntaxError(name);
        }
        return value;
    }

    private StoreException createSyntaxError(String token) {
        return StoreException.ofIllegalArgument("[" + token + "] in condition [" + text
                + "] is not supported; a condition compares fields, and is not a script");
    }

    private static boolean isString(String token) {
        return token.length() > 1 && (token.startsWith("'") || token.startsWith("\""));
    }

    private static String removeQuotes(String token) {
        return token.substring(1, token.length() - 1).replaceAll("\\\\(.)", "$1");
    }

    private static JsonNode getMember(JsonNode object, String name) {
        if (!object.isObject()) {
            throw createTypeError(object, "an object with [" + name + "]");
        }
        return object.has(name) ? object.get(name) : NullNode.instance;
    }

    private static boolean isEqual(JsonNode left, JsonNode right) {
        boolean areNumbers = IngestDocument.isNumber(left) && IngestDocument.isNumber(right);
        return areNumbers ? toDecimal(left).compareTo(toDecimal(right)) == 0 : left.equals(right);
    }

    private static BigDecimal toDecimal(JsonNode value) {
        if (!IngestDocument.isNumber(value)) {
            throw createTypeError(value, "a number");
        }
        return new BigDecimal(IngestDocument.toText(value));
    }

    private static String requireText(JsonNode value) {
        if (!value.isTextual()) {
            throw createTypeError(value, "a string");
        }
        return value.textValue();
    }

    private static boolean requireBoolean(JsonNode value) {
        if (!value.isBoolean()) {
            throw createTypeError(value, "a boolean");
        }
        return value.booleanValue();
    }

    private static StoreException createTypeError(JsonNode value, String expected) {
        return StoreException.ofIllegalArgument("a condition expected " + expected + ", but found "
                + (IngestDocument.isNumber(value) ? "NUMBER" : value.getNodeType()));
    }
}
