package io.seqstore.node.esql;

import io.seqstore.search.aggregation.DistinctCounter;
import java.util.Comparator;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. They skip nulls, and take every value of a row. */
final class AggregateFunctions {
    private static final Set<String> NAMES = Set.of(
            "count", "count_distinct", "sum", "avg", "min", "max", "median", "percentile", "std_dev", "top", "values");
    private static final int MAX_TOP_COUNT = 10_000;

    private static final AggregateState.Kind SKETCH = AggregateState.Percentile::new;

    private record Signature(
            DataType type, AggregateState.Kind kind, Function<AggregateState, @Nullable Object> finisher) {}

    private AggregateFunctions() {}

    static boolean isAggregate(String name) {
        return NAMES.contains(name);
    }

    /** @param condition selects the rows that the aggregate sees */
    static Step.Aggregate bind(Invocation invocation, @Nullable Expression condition, boolean hasKeys) {
        Signature signature = resolveSignature(invocation, hasKeys);
        boolean countsRows = invocation.name().equals("count")
                && (invocation.getCount() == 0
                        || Literal.findValue(invocation.arguments().getFirst()) != null);
        Expression input = !countsRows ? invocation.requireComparable(0) : condition == null ? null : Literal.TRUE;
        return new Step.Aggregate(
                invocation.name(),
                input == null ? null : new Step.Accumulation(input, condition, signature.kind),
                signature.finisher,
                Variable.ofStepOutput(signature.type),
                invocation.location());
    }

    private static Signature resolveSignature(Invocation invocation, boolean hasKeys) {
        String name = invocation.name();
        return switch (name) {
            case "count" -> {
                invocation.requireCount(0, 1);
                yield new Signature(
                        DataType.LONG, AggregateState.Count::new, state -> ((AggregateState.Count) state).getCount());
            }
            case "count_distinct" -> {
                int threshold = invocation.requireCount(1, 2).getCount() == 1
                        ? DistinctCounter.DEFAULT_THRESHOLD
                        : (int) invocation.requireInteger(1, 0, Integer.MAX_VALUE);
                yield new Signature(
                        DataType.LONG,
                        () -> new AggregateState.DistinctCount(threshold, !hasKeys),
                        state -> ((AggregateState.DistinctCount) state).getCardinality());
            }
            case "sum", "avg" -> {
                DataType type = requireNumber(invocation.requireCount(1, 1));
                boolean isInteger = name.equals("sum") && (type == DataType.INTEGER || type == DataType.LONG);
                yield selectSummary(name, type, isInteger ? DataType.LONG : DataType.DOUBLE);
            }
            case "std_dev" -> {
                requireNumber(invocation.requireCount(1, 1));
                yield new Signature(
                        DataType.DOUBLE,
                        AggregateState.Deviation::new,
                        state -> ((AggregateState.Deviation) state).computeDeviation());
            }
            case "min", "max" -> {
                DataType type = invocation.requireCount(1, 1).getType(0).toResultType();
                yield type.isEncoded()
                        ? selectSummary(name, type, type)
                        : selectFirstValues(type, 1, name.equals("max"));
            }
            case "top" ->
                selectFirstValues(
                        invocation.requireCount(2, 3).getType(0).toResultType(),
                        (int) invocation.requireInteger(1, 1, MAX_TOP_COUNT),
                        invocation.getCount() == 3 && invocation.isDescending(2));
            case "values" -> {
                DataType type = invocation.requireCount(1, 1).getType(0).toResultType();
                yield new Signature(
                        type, () -> new AggregateState.DistinctValues(type), AggregateFunctions::sortValues);
            }
            case "median" -> selectPercentile(invocation.requireCount(1, 1), 50);
            default ->
                selectPercentile(
                        invocation.requireCount(2, 2), (Double) invocation.requireConstant(1, DataType.DOUBLE));
        };
    }

    private static DataType requireNumber(Invocation invocation) {
        return invocation.requireArgument(0, DataType::isNumber, "a number").type();
    }

    private static Signature selectFirstValues(DataType type, int count, boolean isDescending) {
        Comparator<Object> ascending = type::compareValues;
        return new Signature(
                type,
                () -> new AggregateState.FirstValues(type, isDescending ? ascending.reversed() : ascending, count),
                AggregateFunctions::sortValues);
    }

    private static Object sortValues(AggregateState state) {
        return ((AggregateState.ValueList) state).sortValues();
    }

    private static Signature selectSummary(String name, DataType inputType, DataType resultType) {
        return new Signature(
                resultType,
                new AggregateState.SummaryKind(inputType),
                state -> ((AggregateState.Summary) state).computeResult(name));
    }

    private static Signature selectPercentile(Invocation invocation, double percent) {
        requireNumber(invocation);
        if (percent < 0 || percent > 100) {
            throw invocation.location().createSyntaxError("the percentile must be from 0 to 100, but is " + percent);
        }
        return new Signature(
                DataType.DOUBLE, SKETCH, state -> ((AggregateState.Percentile) state).computeQuantile(percent / 100));
    }
}
