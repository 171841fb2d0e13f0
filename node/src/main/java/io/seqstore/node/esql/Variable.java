package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column, apart from its name. It is <i>computed</i> from its definition, or else <i>stored</i>: read from documents, or
 * produced by a {@link Step}. Instances are equal only to themselves.
 */
final class Variable implements Expression {
    final @Nullable Expression definition;
    final @Nullable Field field;

    /** The column tells whether a document matches this query. */
    final @Nullable JsonNode query;

    private final DataType type;
    private final int depth;

    private Variable(DataType type, @Nullable Expression definition, @Nullable Field field, @Nullable JsonNode query) {
        this.type = type;
        this.definition = definition;
        this.field = field;
        this.query = query;
        depth = definition == null ? 1 : definition.getDepth() + 1;
    }

    /** Returns an expression that a page evaluates at most once. */
    static Expression cacheExpression(Expression definition) {
        return definition instanceof Call ? new Variable(definition.type(), definition, null, null) : definition;
    }

    static Variable ofField(Field field) {
        return new Variable(field.type(), null, field, null);
    }

    static Variable ofQuery(JsonNode query) {
        return new Variable(DataType.BOOLEAN, null, null, query);
    }

    static Variable ofStepOutput(DataType type) {
        return new Variable(type, null, null, null);
    }

    /** Returns the expression that {@code expression} evaluates, without the variables that only name it. */
    static Expression resolveDefinition(Expression expression) {
        return expression instanceof Variable variable && variable.definition != null
                ? variable.definition
                : expression;
    }

    /** Returns the field if {@code expression} is one, and otherwise null. */
    static @Nullable Field findField(Expression expression) {
        return expression instanceof Variable variable ? variable.field : null;
    }

    /** Returns the stored variables that {@code expressions} depend on, in an order that is the same on every node. */
    static List<Variable> listStoredVariables(List<Expression> expressions) {
        Set<Variable> visited = new LinkedHashSet<>();
        expressions.forEach(expression -> collectVariables(expression, visited));
        return visited.stream().filter(variable -> variable.definition == null).toList();
    }

    private static void collectVariables(Expression expression, Set<Variable> visited) {
        if (expression instanceof Call call) {
            call.arguments().forEach(argument -> collectVariables(argument, visited));
        } else if (expression instanceof Variable variable && visited.add(variable) && variable.definition != null) {
            collectVariables(variable.definition, visited);
        }
    }

    @Override
    public DataType type() {
        return type;
    }

    @Override
    public int getDepth() {
        return depth;
    }

    @Override
    public CellBlock evaluate(Page page) {
        return page.getBlock(this);
    }
}
