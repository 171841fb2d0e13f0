package io.seqstore.node.ingest.script;

import static io.seqstore.node.ingest.script.Values.requireBoolean;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.script.ExpressionParser.Expression;
import io.seqstore.node.ingest.script.ExpressionParser.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles functions and statements to closures. Each variable has a slot in the frame of its function, which its lambdas share. */
final class StatementParser {
    private static final Set<String> KEYWORDS =
            Set.of("return", "new", "throw", "else", "in", "instanceof", "do", "break", "continue");

    /** The names in a {@code catch}. The interpreter reports type errors, which only {@code Exception} takes, as a StoreException. */
    private static final Map<String, Class<? extends RuntimeException>> EXCEPTION_TYPES = Map.of(
            "Exception", RuntimeException.class,
            "RuntimeException", RuntimeException.class,
            "IllegalArgumentException", IllegalArgumentException.class,
            "NumberFormatException", NumberFormatException.class);

    enum Completion {
        NORMAL,
        BREAK,
        CONTINUE,
        RETURN
    }

    interface Statement {
        Completion execute(Execution execution);
    }

    final boolean isReadOnly;

    /** The keys of {@code ctx} that the script sets by a literal name. */
    final Set<String> assignedKeys = new HashSet<>();

    private final Tokens tokens;
    private final ExpressionParser expressions;
    private final Map<String, Methods.Method> functions = new HashMap<>();
    private final Set<String> calledFunctions = new HashSet<>();
    private final List<Variable> visibleVariables = new ArrayList<>();
    private int variableCount;

    StatementParser(String source, JsonNode params, Set<Object> constants, boolean isReadOnly) {
        this.isReadOnly = isReadOnly;
        tokens = new Tokens(source);
        expressions = new ExpressionParser(tokens, this, params, constants);
    }

    Statement parseScript() {
        while (measureType() > 0 && tokens.peekToken(measureType() + 1).equals("(")) {
            parseFunction();
        }
        Statement body = parseStatements(Tokens.END);
        for (String signature : calledFunctions) {
            if (!functions.containsKey(signature)) {
                throw StoreException.ofIllegalArgument("function [" + signature + "] is not defined in the script");
            }
        }
        return body;
    }

    int getVariableCount() {
        return variableCount;
    }

    @Nullable
    Variable findVariable(String name) {
        return visibleVariables.reversed().stream()
                .filter(variable -> variable.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** The function may be defined later. */
    Methods.Method referToFunction(String name, int argumentCount) {
        String signature = name + "/" + argumentCount;
        calledFunctions.add(signature);
        return (execution, arguments) ->
                requireNonNull(functions.get(signature)).invoke(execution, arguments);
    }

    StaticType findReturnType(String functionName) {
        return StaticType.ofDeclaration(tokens.findTokenBeforeCall(functionName, StatementParser::isIdentifier, "def"));
    }

    /** Returns the number of tokens of the type that is next, if a name follows it, and otherwise 0. */
    private int measureType() {
        int length = tokens.peekToken(1).equals("[") && tokens.peekToken(2).equals("]") ? 3 : 1;
        if (tokens.isNext("Map") && tokens.peekToken(1).equals(".")) {
            length = 3;
        }
        return isIdentifier(tokens.peekToken(0)) && isIdentifier(tokens.peekToken(length)) ? length : 0;
    }

    private static boolean isIdentifier(String token) {
        return Tokens.isName(token) && !KEYWORDS.contains(token);
    }

    /** Returns {@code def} if no type is next. */
    private String parseType() {
        StringBuilder type = new StringBuilder();
        for (int remainingCount = measureType(); remainingCount > 0; remainingCount--) {
            type.append(tokens.takeToken());
        }
        return type.isEmpty() ? "def" : type.toString();
    }

    private Variable parseVariable(String type) {
        visibleVariables.add(new Variable(tokens.takeName(), type, variableCount++));
        return visibleVariables.getLast();
    }

    private <T> T parseInScope(Supplier<T> parser) {
        int outerCount = visibleVariables.size();
        T result = parser.get();
        visibleVariables.subList(outerCount, visibleVariables.size()).clear();
        return result;
    }

    private List<Variable> parseParameters() {
        List<Variable> parameters = new ArrayList<>();
        tokens.requireToken("(");
        while (!tokens.skipToken(")")) {
            if (!parameters.isEmpty()) {
                tokens.requireToken(",");
            }
            parameters.add(parseVariable(parseType()));
        }
        return parameters;
    }

    private void parseFunction() {
        String type = parseType();
        String name = tokens.takeName();
        List<Variable> parameters = parseParameters();
        Statement body = parseBlock();
        int frameSize = variableCount;
        functions.put(
                name + "/" + parameters.size(),
                (execution, arguments) -> Values.convertValue(
                        type, runCall(execution, new Object[frameSize], parameters, arguments, body)));
        visibleVariables.clear();
        variableCount = 0;
    }

    /** A lambda can only be the argument of a method. It runs in the frame that created it, which a stream can outlive. */
    Expression parseLambda() {
        return parseInScope(() -> {
            List<Variable> parameters = tokens.isNext("(") ? parseParameters() : List.of(parseVariable("def"));
            tokens.requireToken("->");
            Statement body = tokens.isNext("{") ? parseBlock() : createStatement(expressions.parseAssignedValue());
            return creator -> {
                @Nullable Object[] frame = creator.variables;
                return new Methods.Lambda(
                        (execution, arguments) -> runCall(execution, frame, parameters, arguments, body));
            };
        });
    }

    private static @Nullable Object runCall(
            Execution execution,
            @Nullable Object[] frame,
            List<Variable> parameters,
            @Nullable Object[] arguments,
            Statement body) {
        if (parameters.size() != arguments.length) {
            throw StoreException.ofIllegalArgument("a lambda must have " + arguments.length + " parameters");
        }
        execution.enterCall();
        @Nullable Object[] callerFrame = execution.variables;
        execution.variables = frame;
        try {
            for (int index = 0; index < arguments.length; index++) {
                parameters.get(index).assignValue(execution, arguments[index]);
            }
            execution.returnValue = null;
            body.execute(execution);
            return execution.returnValue;
        } finally {
            execution.variables = callerFrame;
            execution.leaveCall();
        }
    }

    private Statement parseBlock() {
        tokens.requireToken("{");
        Statement block = parseInScope(() -> parseStatements("}"));
        tokens.requireToken("}");
        return block;
    }

    private Statement parseStatements(String endToken) {
        List<Statement> statements = new ArrayList<>();
        while (!tokens.isNext(endToken)) {
            statements.add(parseStatement());
        }
        return createSequence(statements);
    }

    private static Statement createSequence(List<Statement> statements) {
        return statements.size() == 1
                ? statements.getFirst()
                : execution -> {
                    for (Statement statement : statements) {
                        Completion completion = statement.execute(execution);
                        if (completion != Completion.NORMAL) {
                            return completion;
                        }
                    }
                    return Completion.NORMAL;
                };
    }

    private Statement parseStatement() {
        if (tokens.isNext("{")) {
            return parseBlock();
        } else if (tokens.skipToken(";")) {
            return _ -> Completion.NORMAL;
        } else if (tokens.skipToken("if")) {
            Expression condition = parseCondition();
            Statement whenTrue = parseInScope(this::parseStatement);
            Statement whenFalse =
                    tokens.skipToken("else") ? parseInScope(this::parseStatement) : _ -> Completion.NORMAL;
            return execution ->
                    (requireBoolean(condition.evaluate(execution)) ? whenTrue : whenFalse).execute(execution);
        } else if (tokens.skipToken("while")) {
            return createLoop(parseCondition(), _ -> null, parseInScope(this::parseStatement));
        } else if (tokens.skipToken("for")) {
            return parseInScope(this::parseFor);
        } else if (tokens.skipToken("try")) {
            return parseTry();
        }
        Statement statement = parseSimpleStatement();
        if (!tokens.isNext("}") && !tokens.isNext(Tokens.END)) {
            tokens.requireToken(";");
        }
        return statement;
    }

    private Expression parseCondition() {
        tokens.requireToken("(");
        Expression condition = expressions.parseExpression();
        tokens.requireToken(")");
        return condition;
    }

    private Statement parseSimpleStatement() {
        if (tokens.skipToken("break")) {
            return _ -> Completion.BREAK;
        } else if (tokens.skipToken("continue")) {
            return _ -> Completion.CONTINUE;
        } else if (tokens.skipToken("return")) {
            boolean hasValue = !Set.of(";", "}", Tokens.END).contains(tokens.peekToken(0));
            Statement result = createStatement(hasValue ? expressions.parseAssignedValue() : _ -> null);
            return execution -> {
                result.execute(execution);
                return Completion.RETURN;
            };
        } else if (tokens.skipToken("throw")) {
            Expression exception = expressions.parseExpression();
            return execution -> {
                throw Values.requireType(RuntimeException.class, exception.evaluate(execution), "an exception");
            };
        }
        return measureType() > 0 ? parseDeclarations() : createStatement(expressions.parseAssignedValue());
    }

    /** The value of the last expression is that of its script or function. */
    private static Statement createStatement(Expression expression) {
        return execution -> {
            execution.returnValue = expression.evaluate(execution);
            return Completion.NORMAL;
        };
    }

    private Statement parseDeclarations() {
        String type = parseType();
        Object defaultValue = switch (type) {
            case "int", "long", "float", "double" -> 0L;
            case "boolean" -> false;
            default -> null;
        };
        List<Statement> assignments = new ArrayList<>();
        do {
            Variable variable = parseVariable(type);
            Expression value = tokens.skipToken("=") ? expressions.parseAssignedValue() : _ -> defaultValue;
            assignments.add(createStatement(execution -> variable.assignValue(execution, value.evaluate(execution))));
        } while (tokens.skipToken(","));
        return createSequence(assignments);
    }

    private Statement parseFor() {
        tokens.requireToken("(");
        if (Set.of(":", "in").contains(tokens.peekToken(measureType() + 1))) {
            return parseForEach();
        }
        Statement initializer = parseStatement();
        Expression condition = tokens.isNext(";") ? _ -> true : expressions.parseExpression();
        tokens.requireToken(";");
        Expression update = tokens.isNext(")") ? _ -> null : expressions.parseExpression();
        tokens.requireToken(")");
        return createSequence(List.of(initializer, createLoop(condition, update, parseStatement())));
    }

    private static Statement createLoop(Expression condition, Expression update, Statement body) {
        return execution -> {
            while (requireBoolean(condition.evaluate(execution))) {
                execution.countSteps(1);
                Completion completion = body.execute(execution);
                if (completion == Completion.BREAK || completion == Completion.RETURN) {
                    return completion == Completion.BREAK ? Completion.NORMAL : completion;
                }
                update.evaluate(execution);
            }
            return Completion.NORMAL;
        };
    }

    private Statement parseForEach() {
        Variable variable = parseVariable(parseType());
        tokens.takeToken();
        Expression collection = expressions.parseExpression();
        tokens.requireToken(")");
        Statement body = parseStatement();
        return execution -> {
            var elements = Values.listElements(execution, collection.evaluate(execution))
                    .iterator();
            Statement assignment = createStatement(_ -> variable.assignValue(execution, elements.next()));
            return createLoop(_ -> elements.hasNext(), _ -> null, createSequence(List.of(assignment, body)))
                    .execute(execution);
        };
    }

    private Statement parseTry() {
        record Handler(Class<? extends RuntimeException> type, Variable variable, Statement body) {}
        Statement body = parseBlock();
        List<Handler> handlers = new ArrayList<>();
        tokens.requireToken("catch");
        do {
            handlers.add(parseInScope(() -> {
                Class<? extends RuntimeException> type = EXCEPTION_TYPES.get(tokens.peekToken(1));
                if (type == null) {
                    throw tokens.createSyntaxError(tokens.peekToken(1));
                }
                return new Handler(type, parseParameters().getFirst(), parseBlock());
            }));
        } while (tokens.skipToken("catch"));
        return execution -> {
            try {
                return body.execute(execution);
            } catch (RuntimeException failure) {
                boolean isLimit = failure instanceof Execution.LimitException
                        || (failure instanceof StoreException error && error.getStatus() != 400);
                for (Handler handler : handlers) {
                    if (!isLimit && handler.type.isInstance(failure)) {
                        handler.variable.assignValue(execution, failure);
                        return handler.body.execute(execution);
                    }
                }
                throw failure;
            }
        };
    }
}
