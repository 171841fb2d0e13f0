package io.seqstore.node.esql;

import io.seqstore.search.aggregation.DistinctCounter;
import java.util.Comparator;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. They skip nulls, and take every value of a row. */
final class AggregateFunctions {
    private static final Set<String> NAMES = Set.of(
            "count", "count_distinct", "sum", "avg", "min", "max", "median", "percentile", "std_dev", "top", "values");
    private static final int MAX_TOP_COUNT = 10_000;

    private record Signature(DataType type, Supplier<AggregateState> stateFactory) {}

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
                input, condition, Variable.ofStepOutput(signature.type), signature.stateFactory, invocation.location());
    }

    private static Signature resolveSignature(Invocation invocation, boolean hasKeys) {
        String name = invocation.name();
        return switch (name) {
            case "count" -> {
                invocation.requireCount(0, 1);
                yield new Signature(DataType.LONG, AggregateState.Count::new);
            }
            case "count_distinct" -> {
                int threshold = invocation.requireCount(1, 2).getCount() == 1
                        ? DistinctCounter.DEFAULT_THRESHOLD
                        : (int) invocation.requireInteger(1, 0, Integer.MAX_VALUE);
                yield new Signature(DataType.LONG, () -> new AggregateState.DistinctCount(threshold, !hasKeys));
            }
            case "sum", "avg" -> {
                boolean isAverage = name.equals("avg");
                DataType type = requireNumber(invocation.requireCount(1, 1));
                yield type == DataType.INTEGER || type == DataType.LONG
                        ? new Signature(
                                isAverage ? DataType.DOUBLE : DataType.LONG,
                                () -> new AggregateState.IntegerSum(isAverage))
                        : new Signature(DataType.DOUBLE, () -> new AggregateState.DoubleSum(isAverage));
            }
            case "std_dev" -> {
                requireNumber(invocation.requireCount(1, 1));
                yield new Signature(DataType.DOUBLE, AggregateState.Deviation::new);
            }
            case "min", "max" -> {
                DataType type = invocation.requireCount(1, 1).getType(0).toResultType();
                yield type.isEncoded()
                        ? new Signature(type, () -> new AggregateState.ExtremeNumber(type, name.equals("max")))
                        : selectFirstValues(type, 1, name.equals("max"));
            }
            case "top" ->
                selectFirstValues(
                        invocation.requireCount(2, 3).getType(0).toResultType(),
                        (int) invocation.requireInteger(1, 1, MAX_TOP_COUNT),
                        invocation.getCount() == 3 && invocation.isDescending(2));
            case "values" -> {
                DataType type = invocation.requireCount(1, 1).getType(0).toResultType();
                yield new Signature(type, () -> new AggregateState.DistinctValues(type));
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
                () -> new AggregateState.FirstValues(type, isDescending ? ascending.reversed() : ascending, count));
    }

    private static Signature selectPercentile(Invocation invocation, double percent) {
        requireNumber(invocation);
        if (percent < 0 || percent > 100) {
            throw invocation.location().createSyntaxError("the percentile must be from 0 to 100, but is " + percent);
        }
        return new Signature(DataType.DOUBLE, () -> new AggregateState.Percentile(percent / 100));
    }
}
