package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.node.esql.EsqlParser.CallContext;
import io.seqstore.node.esql.EsqlParser.ConjunctionContext;
import io.seqstore.node.esql.EsqlParser.ConstantContext;
import io.seqstore.node.esql.EsqlParser.ExpressionContext;
import io.seqstore.node.esql.EsqlParser.NameContext;
import io.seqstore.node.esql.EsqlParser.NegationContext;
import io.seqstore.node.esql.EsqlParser.OperandContext;
import io.seqstore.node.esql.EsqlParser.PredicateContext;
import io.seqstore.node.esql.EsqlParser.PrimaryContext;
import io.seqstore.node.esql.EsqlParser.SumContext;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of expressions. Not thread-safe. */
final class ExpressionAnalyzer {
    private final Invocation.Environment environment;
    private final Parameters parameters;

    /** What the names and special functions mean at one position in the query. */
    interface Scope {
        Expression resolveName(String name, Location location);

        /** Returns null for an ordinary function. */
        default @Nullable Expression resolveCall(CallContext call) {
            return null;
        }

        /** Returns whether a row still is a document, so that full-text functions can be used. */
        boolean hasDocuments();
    }

    ExpressionAnalyzer(Invocation.Environment environment, Parameters parameters) {
        this.environment = environment;
        this.parameters = parameters;
    }

    static String getFunctionName(CallContext call) {
        return call.name().getText().toLowerCase(Locale.ROOT);
    }

    /** Returns the text of each token of {@code node}, or its value if it is a parameter. Equal lists are equal expressions. */
    List<Object> listResolvedTokens(ParserRuleContext node) {
        List<Object> tokens = new ArrayList<>();
        collectResolvedTokens(node, tokens);
        return tokens;
    }

    private void collectResolvedTokens(ParseTree node, List<Object> tokens) {
        if (node.getPayload() instanceof Token token) {
            tokens.add(token.getType() == EsqlLexer.PARAMETER ? parameters.getValue(token) : token.getText());
        }
        for (int index = 0; index < node.getChildCount(); index++) {
            collectResolvedTokens(node.getChild(index), tokens);
        }
    }

    Invocation createInvocation(String name, ParserRuleContext node, List<Expression> arguments) {
        return new Invocation(name, arguments, new Location(node), environment);
    }

    private Expression bindFunction(String name, ParserRuleContext node, Expression... arguments) {
        return Functions.bind(createInvocation(name, node, List.of(arguments)));
    }

    private Expression bindJunction(String name, ParserRuleContext node, List<Expression> operands) {
        return operands.size() == 1 ? operands.getFirst() : Functions.bind(createInvocation(name, node, operands));
    }

    Expression analyzeCondition(ExpressionContext node, Scope scope) {
        return createInvocation("where", node, List.of(analyzeExpression(node, scope)))
                .castArgument(0, DataType.BOOLEAN);
    }

    /** For an expression that becomes a column or a key. */
    Expression analyzeColumn(ExpressionContext node, Scope scope) {
        return createInvocation("column", node, List.of(analyzeExpression(node, scope)))
                .requireComparable(0);
    }

    Expression analyzeExpression(ExpressionContext node, Scope scope) {
        List<Expression> alternatives = new ArrayList<>();
        for (ConjunctionContext conjunction : node.conjunction()) {
            List<Expression> conditions = new ArrayList<>();
            for (NegationContext negation : conjunction.negation()) {
                Expression condition = analyzePredicate(negation.predicate(), scope);
                for (int count = negation.NOT().size(); count > 0; count--) {
                    condition = bindFunction("not", negation, condition);
                }
                conditions.add(condition);
            }
            alternatives.add(bindJunction("and", conjunction, conditions));
        }
        return bindJunction("or", node, alternatives);
    }

    private Expression analyzePredicate(PredicateContext node, Scope scope) {
        List<Expression> operands = new ArrayList<>();
        for (SumContext sum : node.sum()) {
            operands.add(analyzeSum(sum, scope));
        }
        if (node.getChildCount() == 1) {
            return operands.getFirst();
        }
        TerminalNode operator = (TerminalNode) node.getChild(node.NOT() != null && node.IS() == null ? 2 : 1);
        String name = operator.getText().toLowerCase(Locale.ROOT);
        Expression predicate = switch (operator.getSymbol().getType()) {
            case EsqlLexer.COLON -> FullTextFunctions.bind(createInvocation("match", node, operands), Map.of(), scope);
            case EsqlLexer.IS -> bindFunction("is null", node, operands.getFirst());
            case EsqlLexer.LIKE, EsqlLexer.RLIKE -> {
                Expression text = node.constant().size() == 1
                        ? operands.getFirst()
                        : Variable.cacheExpression(operands.getFirst());
                yield bindJunction(
                        "or",
                        node,
                        node.constant().stream()
                                .map(pattern -> bindFunction(name, node, text, analyzeConstant(pattern)))
                                .toList());
            }
            default -> Functions.bind(createInvocation(name, node, operands));
        };
        return node.NOT() == null ? predicate : bindFunction("not", node, predicate);
    }

    private Expression analyzeSum(SumContext node, Scope scope) {
        return bindOperators(
                node,
                node.product(),
                node.operators,
                product -> bindOperators(
                        product, product.operand(), product.operators, operand -> analyzeOperand(operand, scope)));
    }

    private <T> Expression bindOperators(
            ParserRuleContext node, List<T> operands, List<Token> operators, Function<T, Expression> analyzer) {
        Expression result = analyzer.apply(operands.getFirst());
        for (int index = 0; index < operators.size(); index++) {
            result =
                    bindFunction(operators.get(index).getText(), node, result, analyzer.apply(operands.get(index + 1)));
        }
        return result;
    }

    Expression analyzeOperand(OperandContext node, Scope scope) {
        Expression result = analyzePrimary(node.primary(), scope);
        for (TerminalNode typeName : node.NAME()) {
            DataType type = Casts.findTarget(typeName.getText().toLowerCase(Locale.ROOT));
            if (type == null) {
                throw Location.createSyntaxError(
                        typeName.getSymbol(), "type [" + typeName.getText() + "] is not supported");
            }
            result = Casts.convertArgument(createInvocation("cast", node, List.of(result)), type);
        }
        for (TerminalNode sign : node.SIGN()) {
            result = sign.getText().equals("-") ? bindFunction("unary -", node, result) : result;
        }
        return result;
    }

    private Expression analyzePrimary(PrimaryContext node, Scope scope) {
        Location location = new Location(node);
        if (node.unit != null) {
            long count = createInvocation("time span", node, List.of(analyzeConstant(node.constant())))
                    .requireInteger(0, Long.MIN_VALUE, Long.MAX_VALUE);
            return location.compileArgument(() -> Casts.createInterval(count, node.unit.getText()));
        }
        return switch (node.getChild(0)) {
            case ConstantContext constant -> analyzeConstant(constant);
            case CallContext call -> analyzeCall(call, scope);
            case NameContext name -> scope.resolveName(ParsedQuery.unquoteName(name.getText()), location);
            default ->
                node.expression() != null
                        ? analyzeExpression(node.expression(), scope)
                        : createList(
                                node,
                                node.operand().stream()
                                        .map(operand -> analyzeOperand(operand, scope))
                                        .toList());
        };
    }

    private Literal createList(ParserRuleContext node, List<Expression> elements) {
        Invocation invocation = createInvocation("list", node, elements);
        DataType type = invocation.findCommonType();
        return new Literal(
                type,
                Cells.ofValues(IntStream.range(0, elements.size())
                        .mapToObj(index -> invocation.requireConstant(index, type))
                        .toList()));
    }

    private Literal analyzeConstant(ConstantContext node) {
        String text = node.getText();
        Location location = new Location(node);
        return switch (node.start.getType()) {
            case EsqlLexer.NULL -> Literal.NULL;
            case EsqlLexer.BOOLEAN -> new Literal(DataType.BOOLEAN, Boolean.parseBoolean(text));
            case EsqlLexer.INTEGER ->
                location.compileArgument(
                        () -> Literal.ofInteger(Casts.parseNumber(text).toBigInteger()));
            case EsqlLexer.DECIMAL ->
                location.compileArgument(
                        () -> Literal.ofDouble(Casts.parseNumber(text).doubleValue()));
            case EsqlLexer.STRING -> new Literal(DataType.KEYWORD, ParsedQuery.unquoteString(text));
            default -> convertParameter(parameters.getValue(node.start), node);
        };
    }

    private Literal convertParameter(JsonNode value, ConstantContext node) {
        Location location = new Location(node);
        environment
                .evaluation()
                .reserveRetainedBytes(Cells.estimateBytes(value.isTextual() ? value.asText() : null) + 8);
        return switch (value.getNodeType()) {
            case NULL -> Literal.NULL;
            case BOOLEAN -> new Literal(DataType.BOOLEAN, value.asBoolean());
            case NUMBER ->
                location.compileArgument(() -> value.isIntegralNumber()
                        ? Literal.ofInteger(value.bigIntegerValue())
                        : Literal.ofDouble(value.asDouble()));
            case STRING -> new Literal(DataType.KEYWORD, value.asText());
            case ARRAY ->
                createList(
                        node,
                        value.valueStream()
                                .<Expression>map(
                                        element -> convertParameter(JsonFields.requireScalar("params", element), node))
                                .toList());
            default ->
                throw location.createSyntaxError("parameter [" + node.getText()
                        + "] must be a value or an array; identifiers and patterns are not supported");
        };
    }

    private Expression analyzeCall(CallContext node, Scope scope) {
        Expression special = scope.resolveCall(node);
        if (special != null) {
            return special;
        }
        String name = getFunctionName(node);
        Location location = new Location(node);
        if (AggregateFunctions.isAggregate(name)) {
            throw location.createSyntaxError("aggregate function [" + name
                    + "] is allowed only in STATS, before BY and outside other aggregates");
        }
        Invocation invocation = analyzeArguments(node, scope);
        if (FullTextFunctions.isFullText(name)) {
            Map<String, Expression> options = new LinkedHashMap<>();
            node.option()
                    .forEach(option -> options.put(
                            ParsedQuery.unquoteString(option.STRING().getText()),
                            analyzeOperand(option.operand(), scope)));
            return FullTextFunctions.bind(invocation, options, scope);
        }
        return Functions.bind(invocation);
    }

    Invocation analyzeArguments(CallContext node, Scope scope) {
        String name = getFunctionName(node);
        if ((node.STAR() != null && !name.equals("count"))
                || (node.OPEN_BRACE() != null && !FullTextFunctions.isFullText(name))) {
            throw new Location(node)
                    .createSyntaxError(
                            "function [" + name + "] does not support " + (node.STAR() != null ? "[*]" : "options"));
        }
        List<Expression> arguments = new ArrayList<>();
        for (ExpressionContext argument : node.expression()) {
            arguments.add(analyzeExpression(argument, scope));
        }
        return createInvocation(name, node, arguments);
    }
}
