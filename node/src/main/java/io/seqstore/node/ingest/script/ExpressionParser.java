package io.seqstore.node.ingest.script;

import static io.seqstore.node.ingest.script.Values.requireBoolean;
import static io.seqstore.node.ingest.script.Values.testOrder;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Compiles expressions to closures. */
final class ExpressionParser {
    /** Binary operators, from the lowest precedence. */
    private static final List<Set<String>> OPERATORS = List.of(
            Set.of("||"),
            Set.of("&&"),
            Set.of("==", "!="),
            Set.of("<", "<=", ">", ">=", "instanceof"),
            Set.of("=~", "==~"),
            Set.of("+", "-"),
            Set.of("*", "/", "%"));

    private static final Set<String> CAST_TYPES =
            Set.of("int", "long", "float", "double", "boolean", "def", "String", "Map", "List", "Number");

    interface Expression {
        @Nullable
        Object evaluate(Execution execution);

        /** As {@link #evaluate}, but an integer that is known to be a {@code long} is a {@code DeclaredLongNode}. */
        default @Nullable Object evaluateWithWidth(Execution execution) {
            return evaluate(execution);
        }

        default StaticType getStaticType() {
            return StaticType.DEF;
        }

        /** Returns the form for a place with a declared type, to which each branch of a conditional is converted by itself. */
        default Expression withTargetType() {
            return this;
        }
    }

    private record Typed(StaticType type, Expression expression) implements Expression {
        @Override
        public @Nullable Object evaluate(Execution execution) {
            return expression.evaluate(execution);
        }

        @Override
        public StaticType getStaticType() {
            return type;
        }
    }

    /** @param expression returns the value with its width */
    private record WithWidth(StaticType type, Expression expression) implements Expression {
        static Expression ofLong(Expression operand) {
            return new WithWidth(StaticType.INTEGER, execution -> Values.declareLong(operand.evaluate(execution)));
        }

        @Override
        public @Nullable Object evaluate(Execution execution) {
            return Values.removeWidth(expression.evaluate(execution));
        }

        @Override
        public @Nullable Object evaluateWithWidth(Execution execution) {
            return expression.evaluate(execution);
        }

        @Override
        public StaticType getStaticType() {
            return type;
        }
    }

    /** @param condition null for the operator {@code ?:} */
    private record Conditional(@Nullable Expression condition, Expression first, Expression second, StaticType type)
            implements Expression {
        @Override
        public @Nullable Object evaluate(Execution execution) {
            Object value = condition == null || requireBoolean(condition.evaluate(execution))
                    ? first.evaluate(execution)
                    : second.evaluate(execution);
            value = condition == null && value == null ? second.evaluate(execution) : value;
            return type == StaticType.DECIMAL ? Values.convertValue("double", value) : value;
        }

        @Override
        public StaticType getStaticType() {
            return type;
        }

        @Override
        public Expression withTargetType() {
            return new Conditional(condition, first.withTargetType(), second.withTargetType(), StaticType.DEF);
        }
    }

    /** @param type as it was declared */
    record Variable(String name, String type, int slot) implements Expression {
        @Override
        public @Nullable Object evaluate(Execution execution) {
            return execution.variables[slot];
        }

        @Override
        public @Nullable Object evaluateWithWidth(Execution execution) {
            return type.equals("long") ? Values.declareLong(evaluate(execution)) : evaluate(execution);
        }

        @Override
        public StaticType getStaticType() {
            return StaticType.ofDeclaration(type);
        }

        @Nullable
        Object assignValue(Execution execution, @Nullable Object value) {
            execution.variables[slot] = Values.convertValue(type, value);
            return execution.variables[slot];
        }
    }

    private record Constant(@Nullable Object value) implements Expression {
        @Override
        public @Nullable Object evaluate(Execution execution) {
            return value;
        }

        @Override
        public StaticType getStaticType() {
            return value instanceof Long
                    ? StaticType.INTEGER
                    : value instanceof Double ? StaticType.DECIMAL : StaticType.OTHER;
        }
    }

    /** @param isMember whether it follows a dot, where a name can stand for a getter */
    private record Element(Expression container, Expression key, boolean isMember, boolean isNullSafe)
            implements Expression {
        @Override
        public @Nullable Object evaluate(Execution execution) {
            return Values.removeWidth(evaluateWithWidth(execution));
        }

        @Override
        public @Nullable Object evaluateWithWidth(Execution execution) {
            Object object = container.evaluate(execution);
            Object name = key.evaluate(execution);
            return switch (object) {
                case null -> checkNullAccess(isNullSafe, name);
                case Object _
                when !isMember -> Values.getElementWithWidth(execution, object, resolveIndex(object, name));
                case Object _
                when "empty".equals(name) && !(object instanceof ObjectNode map && map.has("empty")) ->
                    Methods.isEmpty(object);
                case ArrayNode array when "length".equals(name) -> (long) array.size();
                case Methods.Entry entry when "key".equals(name) -> entry.key();
                case Methods.Entry entry when "value".equals(name) -> entry.value();
                case RuntimeException failure when "message".equals(name) -> failure.getMessage();
                default -> Values.getElementWithWidth(execution, object, name);
            };
        }

        @Override
        public StaticType getStaticType() {
            return isMember
                            && key.equals(new Constant("length"))
                            && container instanceof Variable variable
                            && variable.type.matches(".*(\\[]|List)")
                    ? StaticType.INTEGER
                    : StaticType.DEF;
        }

        /** Only in brackets does a negative index count from the end. */
        static @Nullable Object resolveIndex(@Nullable Object container, @Nullable Object key) {
            return container instanceof ArrayNode array && key instanceof Long index && index < 0
                    ? (Object) (index + array.size())
                    : key;
        }

        boolean isInSource() {
            return container.equals(SOURCE) || (container instanceof Element parent && parent.isInSource());
        }
    }

    private static final Expression SOURCE = new Typed(StaticType.OTHER, execution -> execution.document.getSource());

    private final Tokens tokens;
    private final StatementParser statements;
    private final JsonNode params;
    private final Set<Object> constants;

    ExpressionParser(Tokens tokens, StatementParser statements, JsonNode params, Set<Object> constants) {
        this.constants = constants;
        this.tokens = tokens;
        this.statements = statements;
        this.params = params;
    }

    Expression parseExpression() {
        Expression left = parseBinary(0);
        if (tokens.skipToken("?:")) {
            return createConditional(null, left, parseExpression());
        }
        if (tokens.skipToken("?")) {
            Expression whenTrue = parseExpression();
            tokens.requireToken(":");
            return createConditional(left, whenTrue, parseExpression());
        }
        if (tokens.peekToken(0).matches("[-+*/%]?=")) {
            String operator = tokens.takeToken();
            boolean hasTargetType = operator.equals("=")
                    && !(left instanceof Element element && element.container.getStaticType() == StaticType.DEF);
            return createAssignment(
                    left,
                    operator,
                    hasTargetType ? parseAssignedValue() : parseExpression(),
                    /* returnsPrevious= */ false);
        }
        return left;
    }

    /** Parses an expression whose value goes to a place with a declared type, even if that is {@code def}. */
    Expression parseAssignedValue() {
        return parseExpression().withTargetType();
    }

    private static Expression createConditional(@Nullable Expression condition, Expression first, Expression second) {
        boolean hasDef = first.getStaticType() == StaticType.DEF || second.getStaticType() == StaticType.DEF;
        return new Conditional(
                condition,
                first,
                second,
                hasDef ? StaticType.DEF : first.getStaticType().promoteWith(second.getStaticType()));
    }

    /** @param operator its first character is {@code =} or an arithmetic operator */
    private Expression createAssignment(
            Expression target, String operator, Expression operand, boolean returnsPrevious) {
        char symbol = operator.charAt(0);
        if (target instanceof Variable variable) {
            return new Typed(variable.getStaticType(), execution -> {
                Object previous = variable.evaluate(execution);
                Object value = operand.evaluate(execution);
                value = variable.assignValue(
                        execution, symbol == '=' ? value : Values.calculate(execution, symbol, previous, value));
                return returnsPrevious ? previous : value;
            });
        }
        if (!(target instanceof Element element) || (statements.isReadOnly && element.isInSource())) {
            throw tokens.createSyntaxError(operator);
        }
        recordAssignedKey(element.container, element.key);
        return execution -> {
            Object container = element.container.evaluate(execution);
            Object key = Element.resolveIndex(container, element.key.evaluate(execution));
            Object previous = symbol == '=' ? null : Values.getElementWithWidth(execution, container, key);
            Object value = operand.evaluateWithWidth(execution);
            value = symbol == '=' ? value : Values.calculateWithWidth(execution, symbol, previous, value);
            Values.setElement(execution, container, key, value);
            return Values.removeWidth(returnsPrevious ? previous : value);
        };
    }

    private void recordAssignedKey(Expression container, Expression key) {
        if (container.equals(SOURCE) && key instanceof Constant(String name)) {
            statements.assignedKeys.add(name);
        }
    }

    private Expression parseBinary(int level) {
        if (level == OPERATORS.size()) {
            return parseUnary();
        }
        Expression result = parseBinary(level + 1);
        while (OPERATORS.get(level).contains(tokens.peekToken(0))) {
            String operator = tokens.takeToken();
            result = operator.equals("instanceof")
                    ? parseTypeTest(result)
                    : createBinary(operator, result, parseBinary(level + 1));
        }
        return result;
    }

    private Expression parseTypeTest(Expression operand) {
        String type = tokens.takeName();
        Predicate<@Nullable Object> test = Values.TYPE_TESTS.get(type);
        if (test == null) {
            throw tokens.createSyntaxError(type);
        }
        return execution -> test.test(operand.evaluateWithWidth(execution));
    }

    private static Expression createBinary(String operator, Expression left, Expression right) {
        return switch (operator) {
            case "||" ->
                execution -> requireBoolean(left.evaluate(execution)) || requireBoolean(right.evaluate(execution));
            case "&&" ->
                execution -> requireBoolean(left.evaluate(execution)) && requireBoolean(right.evaluate(execution));
            case "==" ->
                execution ->
                        Values.isEqualAfterPromotion(execution, left.evaluate(execution), right.evaluate(execution));
            case "!=" ->
                execution ->
                        !Values.isEqualAfterPromotion(execution, left.evaluate(execution), right.evaluate(execution));
            case "<" -> execution -> testOrder(left.evaluate(execution), right.evaluate(execution), order -> order < 0);
            case "<=" ->
                execution -> testOrder(left.evaluate(execution), right.evaluate(execution), order -> order <= 0);
            case ">" -> execution -> testOrder(left.evaluate(execution), right.evaluate(execution), order -> order > 0);
            case ">=" ->
                execution -> testOrder(left.evaluate(execution), right.evaluate(execution), order -> order >= 0);
            case "=~", "==~" ->
                execution -> {
                    String text = Values.requireText(left.evaluate(execution));
                    Matcher matcher = Values.requireType(Regex.class, right.evaluate(execution), "a regular expression")
                            .createMatcher(execution, text);
                    return operator.equals("=~") ? matcher.find() : matcher.matches();
                };
            default ->
                new WithWidth(
                        left.getStaticType().promoteWith(right.getStaticType()),
                        execution -> Values.calculateWithWidth(
                                execution,
                                operator.charAt(0),
                                left.evaluateWithWidth(execution),
                                right.evaluateWithWidth(execution)));
        };
    }

    private Expression parseUnary() {
        if (tokens.skipToken("!")) {
            Expression operand = parseUnary();
            return execution -> !requireBoolean(operand.evaluate(execution));
        }
        if (tokens.skipToken("-")) {
            return createBinary("*", new Constant(-1L), parseUnary());
        }
        if (tokens.isNext("++") || tokens.isNext("--")) {
            String operator = tokens.takeToken();
            return createAssignment(parseUnary(), operator, new Constant(1L), /* returnsPrevious= */ false);
        }
        if (tokens.isNext("(")
                && CAST_TYPES.contains(tokens.peekToken(1))
                && tokens.peekToken(2).equals(")")) {
            tokens.requireToken("(");
            String type = tokens.takeToken();
            tokens.requireToken(")");
            Expression operand = parseUnary().withTargetType();
            Expression cast = execution -> Values.convertValue(type, operand.evaluate(execution));
            return type.equals("long") ? WithWidth.ofLong(cast) : new Typed(StaticType.ofDeclaration(type), cast);
        }
        Expression result = parsePrimary();
        while (tokens.isNext(".") || tokens.isNext("?.") || tokens.isNext("[")) {
            result = parseAccess(result);
        }
        return tokens.isNext("++") || tokens.isNext("--")
                ? createAssignment(result, tokens.takeToken(), new Constant(1L), /* returnsPrevious= */ true)
                : result;
    }

    private Expression parseAccess(Expression target) {
        String operator = tokens.takeToken();
        boolean isNullSafe = operator.equals("?.");
        Expression key;
        if (operator.equals("[")) {
            key = parseExpression();
            tokens.requireToken("]");
        } else {
            String name = tokens.takeName();
            if (tokens.isNext("(")) {
                return parseMethodCall(target, name, isNullSafe);
            }
            key = createText(name);
        }
        return new Element(target, key, !operator.equals("["), isNullSafe);
    }

    private Expression createText(String text) {
        constants.add(text);
        return new Constant(text);
    }

    private static @Nullable Object checkNullAccess(boolean isNullSafe, @Nullable Object name) {
        if (!isNullSafe) {
            throw StoreException.ofIllegalArgument(
                    "a script accesses [" + (name instanceof String ? name : "an element") + "] of null; use [?.]");
        }
        return null;
    }

    private Expression parseMethodCall(Expression receiver, String name, boolean isNullSafe) {
        boolean isTyped = receiver.getStaticType() != StaticType.DEF;
        List<Expression> arguments = parseArguments(isTyped);
        Methods.Method method = requireMethod(name, arguments.size());
        if (name.equals("put") || name.equals("putIfAbsent")) {
            recordAssignedKey(receiver, arguments.getFirst());
        }
        return new Typed(isTyped && !isNullSafe ? StaticType.ofMethod(name) : StaticType.DEF, execution -> {
            Object object = receiver.evaluate(execution);
            if (object == null) {
                return checkNullAccess(isNullSafe, name);
            }
            @Nullable Object[] values = evaluateArguments(execution, arguments, 1);
            values[0] = object;
            return method.invoke(execution, values);
        });
    }

    private Expression parseStaticCall(String name) {
        if (!tokens.isNext("(")) {
            throw tokens.createSyntaxError(name);
        }
        List<Expression> arguments = parseArguments(/* hasTargetTypes= */ true);
        Methods.Method method = Tokens.isName(name)
                ? statements.referToFunction(name, arguments.size())
                : requireMethod(name, arguments.size());
        Expression call = execution -> method.invoke(execution, evaluateArguments(execution, arguments, 0));
        return name.equals("Long.parseLong")
                ? WithWidth.ofLong(call)
                : new Typed(Tokens.isName(name) ? statements.findReturnType(name) : StaticType.ofMethod(name), call);
    }

    private Methods.Method requireMethod(String name, int argumentCount) {
        Methods.Method method = Methods.findMethod(name, argumentCount);
        if (method == null) {
            throw tokens.createSyntaxError(name);
        }
        return method;
    }

    private static @Nullable Object[] evaluateArguments(
            Execution execution, List<Expression> arguments, int firstIndex) {
        @Nullable Object[] values = new Object[firstIndex + arguments.size()];
        for (int index = 0; index < arguments.size(); index++) {
            values[firstIndex + index] = arguments.get(index).evaluate(execution);
        }
        return values;
    }

    private List<Expression> parseArguments(boolean hasTargetTypes) {
        List<Expression> arguments = new ArrayList<>();
        tokens.requireToken("(");
        while (!tokens.skipToken(")")) {
            if (!arguments.isEmpty()) {
                tokens.requireToken(",");
            }
            arguments.add(
                    isLambdaNext()
                            ? statements.parseLambda()
                            : hasTargetTypes ? parseAssignedValue() : parseExpression());
        }
        return arguments;
    }

    private boolean isLambdaNext() {
        int distance = 1;
        if (tokens.isNext("(")) {
            while (Tokens.isName(tokens.peekToken(distance))
                    || tokens.peekToken(distance).equals(",")) {
                distance++;
            }
            distance++;
        }
        return tokens.peekToken(distance).equals("->");
    }

    private Expression parsePrimary() {
        String token = tokens.takeToken();
        Variable variable = statements.findVariable(token);
        return switch (token) {
            case String _ when variable != null -> variable;
            case "ctx" -> SOURCE;
            case "params" -> new Constant(params);
            case "null" -> new Constant(null);
            case "true", "false" -> new Constant(token.equals("true"));
            case "new" -> parseStaticCall("new " + tokens.takeName());
            case "[" -> new Typed(StaticType.OTHER, parseCollection());
            case "(" -> {
                Expression inner = parseExpression();
                tokens.requireToken(")");
                yield inner;
            }
            case String _ when Tokens.isString(token) -> createText(Tokens.removeQuotes(token));
            case String _
            when token.matches("(0|[1-9]\\d*)[lL]?") -> new Constant(Long.parseLong(token.replaceAll("[lL]", "")));
            case String _
            when token.matches("0[xX]\\p{XDigit}+[lL]?") -> new Constant(Long.decode(token.replaceAll("[lL]", "")));
            case String _
            when token.matches("\\d.*") && !token.matches("\\d+") -> new Constant(Double.parseDouble(token));
            case String _ when token.length() > 2 && token.startsWith("/") -> new Constant(Regex.parseLiteral(token));
            case String _
            when Tokens.isName(token) ->
                parseStaticCall(tokens.skipToken(".") ? token + "." + tokens.takeName() : token);
            default -> throw tokens.createSyntaxError(token);
        };
    }

    /** Parses a list, or a map such as {@code ['a': 1]} or {@code [:]}, after its opening bracket. */
    private Expression parseCollection() {
        List<Expression> elements = new ArrayList<>();
        boolean isMap = tokens.skipToken(":");
        while (!tokens.skipToken("]")) {
            if (!elements.isEmpty()) {
                tokens.requireToken(",");
            }
            elements.add(parseAssignedValue());
            isMap |= elements.size() == 1 && tokens.isNext(":");
            if (isMap) {
                tokens.requireToken(":");
                elements.add(parseAssignedValue());
            }
        }
        if (!isMap) {
            return execution -> {
                ArrayNode list = execution.createList();
                elements.forEach(element -> list.add(execution.toStoredNode(element.evaluate(execution))));
                return list;
            };
        }
        return execution -> {
            ObjectNode map = execution.createMap();
            for (int index = 0; index < elements.size(); index += 2) {
                Values.setElement(
                        execution,
                        map,
                        elements.get(index).evaluate(execution),
                        elements.get(index + 1).evaluate(execution));
            }
            return map;
        };
    }
}
