package io.seqstore.node.esql;

import io.seqstore.common.Wildcards;
import io.seqstore.node.esql.EsqlParser.AggregateContext;
import io.seqstore.node.esql.EsqlParser.AssignmentContext;
import io.seqstore.node.esql.EsqlParser.AssignmentsContext;
import io.seqstore.node.esql.EsqlParser.CallContext;
import io.seqstore.node.esql.EsqlParser.CommandContext;
import io.seqstore.node.esql.EsqlParser.DissectContext;
import io.seqstore.node.esql.EsqlParser.DropContext;
import io.seqstore.node.esql.EsqlParser.EvalContext;
import io.seqstore.node.esql.EsqlParser.ExpandContext;
import io.seqstore.node.esql.EsqlParser.FromContext;
import io.seqstore.node.esql.EsqlParser.GrokContext;
import io.seqstore.node.esql.EsqlParser.KeepContext;
import io.seqstore.node.esql.EsqlParser.LimitContext;
import io.seqstore.node.esql.EsqlParser.OperandContext;
import io.seqstore.node.esql.EsqlParser.RenameContext;
import io.seqstore.node.esql.EsqlParser.RenamingContext;
import io.seqstore.node.esql.EsqlParser.SortContext;
import io.seqstore.node.esql.EsqlParser.SortKeyContext;
import io.seqstore.node.esql.EsqlParser.StatsContext;
import io.seqstore.node.esql.EsqlParser.WhereContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Turns the commands of one query into steps and columns. Not thread-safe. */
final class CommandAnalyzer implements ExpressionAnalyzer.Scope {
    private static final int DEFAULT_ROW_COUNT = 1000;
    static final int MAX_ROW_COUNT = 10_000;
    static final String TRUNCATION_WARNING = "A result has at most [" + MAX_ROW_COUNT + "] rows";
    private static final int MAX_GROUP_KEY_COUNT = 64;

    /** The last is a {@link Step.Limit}. */
    final List<Step> steps = new ArrayList<>();

    final SequencedMap<String, Expression> columns = new LinkedHashMap<>();

    private final ExpressionAnalyzer expressions;
    private final Evaluation evaluation;

    /** Filters and expansions keep the order, so a sort waits for the next limit. */
    private List<Step.SortKey> sortKeys = List.of();

    private boolean hasDocuments;

    CommandAnalyzer(ParsedQuery query, PlanDefinition definition, Evaluation evaluation) {
        this.evaluation = evaluation;
        expressions = new ExpressionAnalyzer(
                new Invocation.Environment(
                        definition.nowMillis(),
                        definition.originYear(),
                        Locale.forLanguageTag(definition.locale()),
                        evaluation),
                new Parameters(definition.parameters(), query.unnamedParameters()));
        FromContext from = query.tree().from();
        if (from == null) {
            addColumns(query.tree().assignments());
        } else {
            addFields(from, definition.fields());
        }
        query.tree().command().forEach(this::addCommand);
        addFinalLimit();
    }

    private void addFields(FromContext from, List<Field> fields) {
        hasDocuments = true;
        fields.forEach(field -> columns.put(field.name(), Variable.ofField(field)));
        for (TerminalNode name : from.SOURCE()) {
            Field field = Field.findMetadata(name.getText());
            if (field == null) {
                throw Location.createSyntaxError(
                        name.getSymbol(), "metadata field [" + name.getText() + "] is not supported");
            }
            columns.put(field.name(), Variable.ofField(field));
        }
    }

    @Override
    public Expression resolveName(String name, Location location) {
        Expression column = requireColumn(name, location);
        Field field = Variable.findField(column);
        if (field != null && field.type() == DataType.UNSUPPORTED) {
            throw location.createError("cannot use field [" + name + "], because it " + field.problem());
        }
        return column;
    }

    @Override
    public boolean hasDocuments() {
        return hasDocuments;
    }

    private Expression requireColumn(String name, Location location) {
        Expression column = columns.get(name);
        if (column == null) {
            throw location.createError("Unknown column [" + Location.abbreviateText(name) + "]");
        }
        return column;
    }

    private void addCommand(CommandContext command) {
        evaluation.checkActive(32L * columns.size());
        switch (command) {
            case WhereContext where ->
                steps.add(new Step.Filter(expressions.analyzeCondition(where.expression(), this)));
            case EvalContext eval -> addColumns(eval.assignments());
            case StatsContext stats -> addStats(stats);
            case SortContext sort ->
                sortKeys = sort.sortKey().stream().map(this::analyzeSortKey).toList();
            case LimitContext limit ->
                addLimit((int) expressions
                        .createInvocation(
                                "limit", limit, List.of(expressions.analyzeExpression(limit.expression(), this)))
                        .requireInteger(0, 0, Integer.MAX_VALUE));
            case KeepContext keep -> keepColumns(keep);
            case DropContext drop ->
                drop.PATTERN().stream()
                        .flatMap(pattern -> matchColumns(pattern).stream())
                        .toList()
                        .forEach(columns::remove);
            case RenameContext rename -> rename.renaming().forEach(this::renameColumn);
            case DissectContext dissect ->
                Extractions.analyzeDissect(dissect, createTextInvocation("dissect", dissect, dissect.operand()))
                        .forEach(columns::putLast);
            case GrokContext grok ->
                Extractions.analyzeGrok(grok, createTextInvocation("grok", grok, grok.operand()))
                        .forEach(columns::putLast);
            case ExpandContext expand -> {
                String name = ParsedQuery.unquoteName(expand.name().getText());
                columns.put(name, addExpansion(resolveName(name, new Location(expand.name()))));
            }
            default -> throw new IllegalStateException("the grammar has an unknown command: " + command.start);
        }
    }

    private Invocation createTextInvocation(String name, CommandContext command, OperandContext text) {
        return expressions
                .createInvocation(name, command, List.of(expressions.analyzeOperand(text, this)))
                .castAll(DataType.KEYWORD);
    }

    private void addColumns(AssignmentsContext assignments) {
        for (AssignmentContext assignment : assignments.assignment()) {
            columns.putLast(
                    getColumnName(assignment),
                    Variable.cacheExpression(expressions.analyzeColumn(assignment.expression(), this)));
        }
    }

    /** Without a name, a column has the text of its expression. */
    private static String getColumnName(AssignmentContext assignment) {
        boolean isReference = assignment.start.equals(assignment.stop) && assignment.start.getType() == EsqlLexer.NAME;
        return assignment.name() != null || isReference
                ? ParsedQuery.unquoteName(assignment.start.getText())
                : new Location(assignment).getText();
    }

    private Variable addExpansion(Expression input) {
        Variable output = Variable.ofStepOutput(input.type());
        steps.add(new Step.Expansion(input, output, /* isDistinct= */ false));
        return output;
    }

    /** Null is higher than any value. */
    private Step.SortKey analyzeSortKey(SortKeyContext key) {
        boolean isDescending = key.DESC() != null;
        return new Step.SortKey(
                expressions.analyzeColumn(key.expression(), this),
                isDescending,
                key.NULLS() == null ? isDescending : key.FIRST() != null);
    }

    private void addLimit(int count) {
        if (sortKeys.isEmpty() && !steps.isEmpty() && steps.getLast() instanceof Step.Limit previous) {
            steps.set(steps.size() - 1, new Step.Limit(previous.keys(), Math.min(count, previous.count())));
        } else {
            steps.add(new Step.Limit(sortKeys, count));
        }
        sortKeys = List.of();
    }

    private void addFinalLimit() {
        if (steps.stream().noneMatch(Step.Limit.class::isInstance)) {
            evaluation.addWarning("No limit defined, adding default limit of [" + DEFAULT_ROW_COUNT + "]");
            addLimit(DEFAULT_ROW_COUNT);
            return;
        }
        if (!(steps.getLast() instanceof Step.Limit limit)) {
            // The extra row tells the coordinator, which alone runs this step, that the result is cut.
            addLimit(MAX_ROW_COUNT + 1);
            return;
        }
        if (limit.count() > MAX_ROW_COUNT) {
            evaluation.addWarning(TRUNCATION_WARNING);
        }
        addLimit(MAX_ROW_COUNT);
    }

    private static boolean hasWildcard(String pattern) {
        String[] parts = pattern.split("`");
        return IntStream.range(0, parts.length).anyMatch(index -> index % 2 == 0 && Wildcards.isPattern(parts[index]));
    }

    private List<String> matchColumns(TerminalNode pattern) {
        String name = ParsedQuery.unquoteName(pattern.getText());
        List<String> names = hasWildcard(pattern.getText())
                ? columns.keySet().stream()
                        .filter(column -> Wildcards.matches(name, column))
                        .toList()
                : columns.containsKey(name) ? List.of(name) : List.of();
        if (names.isEmpty() && !name.equals("*")) {
            throw new Location(pattern.getSymbol(), pattern.getSymbol())
                    .createError("Unknown column [" + Location.abbreviateText(name) + "]");
        }
        return names;
    }

    /** A column has the position of its last match among the most specific: names, then patterns, then {@code *}. */
    private void keepColumns(KeepContext keep) {
        SequencedMap<String, Expression> kept = new LinkedHashMap<>();
        Map<String, Integer> priorities = new HashMap<>();
        for (TerminalNode pattern : keep.PATTERN()) {
            int priority = pattern.getText().equals("*") ? 0 : hasWildcard(pattern.getText()) ? 1 : 2;
            for (String name : matchColumns(pattern)) {
                if (priorities.merge(name, priority, Math::max) == priority) {
                    kept.putLast(name, columns.get(name));
                }
            }
        }
        replaceColumns(kept);
    }

    private void renameColumn(RenamingContext renaming) {
        Location location = new Location(renaming);
        if (hasWildcard(renaming.oldName.getText()) || hasWildcard(renaming.newName.getText())) {
            throw location.createSyntaxError("RENAME does not support wildcards");
        }
        String oldName = ParsedQuery.unquoteName(renaming.oldName.getText());
        String newName = ParsedQuery.unquoteName(renaming.newName.getText());
        requireColumn(oldName, location);
        evaluation.checkActive(32L * columns.size());
        SequencedMap<String, Expression> renamed = new LinkedHashMap<>();
        columns.forEach((name, column) -> {
            if (name.equals(oldName) || !name.equals(newName)) {
                renamed.put(name.equals(oldName) ? newName : name, column);
            }
        });
        replaceColumns(renamed);
    }

    private void replaceColumns(Map<String, Expression> newColumns) {
        columns.clear();
        columns.putAll(newColumns);
    }

    private void addStats(StatsContext stats) {
        List<AssignmentContext> keyNodes =
                stats.assignments() == null ? List.of() : stats.assignments().assignment();
        if ((keyNodes.isEmpty() && stats.aggregate().isEmpty()) || keyNodes.size() > MAX_GROUP_KEY_COUNT) {
            throw new Location(stats)
                    .createSyntaxError("STATS requires an aggregate or a key, and takes at most [" + MAX_GROUP_KEY_COUNT
                            + "] keys");
        }
        SequencedMap<String, Variable> keys = new LinkedHashMap<>();
        Map<List<Object>, Variable> keysByTokens = new HashMap<>();
        SequencedMap<String, Step.Expansion> expansions = new LinkedHashMap<>();
        for (AssignmentContext node : keyNodes) {
            Expression input = Variable.cacheExpression(expressions.analyzeColumn(node.expression(), this));
            Variable key = Variable.ofStepOutput(input.type());
            // A later key replaces one of its name, which must then not multiply the rows.
            expansions.putLast(getColumnName(node), new Step.Expansion(input, key, /* isDistinct= */ true));
            columns.put(getColumnName(node), input);
            keys.putLast(getColumnName(node), key);
            keysByTokens.put(expressions.listResolvedTokens(node.expression()), key);
        }
        steps.addAll(expansions.values());
        List<Step.Aggregate> aggregates = new ArrayList<>();
        SequencedMap<String, Expression> results = new LinkedHashMap<>();
        for (AggregateContext node : stats.aggregate()) {
            Expression condition = node.expression() == null
                    ? null
                    : Variable.cacheExpression(expressions.analyzeCondition(node.expression(), this));
            Expression result = expressions.analyzeColumn(
                    node.assignment().expression(), new GroupScope(keys, keysByTokens, condition, aggregates));
            results.putLast(
                    node.assignment().name() == null && condition != null
                            ? new Location(node).getText()
                            : getColumnName(node.assignment()),
                    Variable.cacheExpression(result));
        }
        keys.forEach(results::putLast);
        steps.add(new Step.Stats(List.copyOf(keys.values()), aggregates));
        replaceColumns(results);
        sortKeys = List.of();
        hasDocuments = false;
    }

    /** Outside the arguments of aggregate functions, an expression sees only the keys of its group. */
    private final class GroupScope implements ExpressionAnalyzer.Scope {
        private final Map<String, Variable> keys;
        private final Map<List<Object>, Variable> keysByTokens;
        private final @Nullable Expression condition;
        private final List<Step.Aggregate> aggregates;

        GroupScope(
                Map<String, Variable> keys,
                Map<List<Object>, Variable> keysByTokens,
                @Nullable Expression condition,
                List<Step.Aggregate> aggregates) {
            this.keys = keys;
            this.keysByTokens = keysByTokens;
            this.condition = condition;
            this.aggregates = aggregates;
        }

        @Override
        public Expression resolveName(String name, Location location) {
            Variable key = keys.get(name);
            if (key == null) {
                throw location.createSyntaxError(
                        "column [" + name + "] must be a key after BY, or be inside an aggregate function");
            }
            return key;
        }

        @Override
        public @Nullable Expression resolveCall(CallContext call) {
            if (!AggregateFunctions.isAggregate(ExpressionAnalyzer.getFunctionName(call))) {
                Variable key = keysByTokens.get(expressions.listResolvedTokens(call));
                return key != null && keys.containsValue(key) ? key : null;
            }
            aggregates.add(AggregateFunctions.bind(
                    expressions.analyzeArguments(call, CommandAnalyzer.this), condition, !keys.isEmpty()));
            return aggregates.getLast().output();
        }

        @Override
        public boolean hasDocuments() {
            return false;
        }
    }
}
