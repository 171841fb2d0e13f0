package io.seqstore.node.esql;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The functions that take all values of a cell. */
final class MultivalueFunctions {
    private MultivalueFunctions() {}

    static void register(Map<String, Functions.Binder> binders) {
        Map.<String, BiFunction<DataType, List<?>, Object>>of(
                        "mv_first", (_, values) -> values.getFirst(),
                        "mv_last", (_, values) -> values.getLast(),
                        "mv_min", (type, values) -> Collections.min(values, type::compareValues),
                        "mv_max", (type, values) -> Collections.max(values, type::compareValues),
                        "mv_dedupe", (_, values) -> values.stream().distinct().toList())
                .forEach((name, function) -> binders.put(name, invocation -> {
                    DataType type = invocation.requireCount(1, 1).findCommonType();
                    return bindReduction(invocation, type, values -> function.apply(type, values));
                }));
        binders.put(
                "mv_count",
                invocation ->
                        bindReduction(invocation.requireCount(1, 1), DataType.INTEGER, values -> (long) values.size()));
        binders.put("mv_sum", invocation -> {
            DataType type = invocation
                    .requireCount(1, 1)
                    .requireArgument(0, DataType::isNumber, "a number")
                    .type();
            return bindReduction(invocation, type, values -> Casts.convertNumber(sumValues(values), type));
        });
        binders.put("mv_avg", invocation -> {
            invocation.requireCount(1, 1).requireArgument(0, DataType::isNumber, "a number");
            return bindReduction(
                    invocation,
                    DataType.DOUBLE,
                    values -> Casts.requireFinite(sumValues(values).doubleValue() / values.size()));
        });
        binders.put("mv_concat", invocation -> {
            String delimiter = invocation.requireCount(2, 2).requireString(1);
            return bindReduction(
                    invocation.castAll(DataType.KEYWORD),
                    DataType.KEYWORD,
                    values -> StringFunctions.joinTexts(values, delimiter));
        });
        binders.put("mv_sort", invocation -> {
            DataType type =
                    invocation.requireCount(1, 2).requireComparable(0).type().toResultType();
            Comparator<Object> ascending = type::compareValues;
            Comparator<Object> order =
                    invocation.getCount() == 2 && invocation.isDescending(1) ? ascending.reversed() : ascending;
            return bindReduction(
                    invocation, type, values -> values.stream().sorted(order).toList());
        });
        binders.put("mv_slice", invocation -> {
            DataType type =
                    invocation.requireCount(2, 3).requireComparable(0).type().toResultType();
            return invocation
                    .castEach(2, type, DataType.LONG, DataType.LONG)
                    .bind(
                            type,
                            Kernel.ofCells(cells ->
                                    cells[1] instanceof Long start && cells[cells.length - 1] instanceof Long end
                                            ? sliceValues(Cells.listValues(cells[0]), start, end)
                                            : null));
        });
        binders.put("mv_append", invocation -> {
            DataType type = invocation.requireCount(2, 2).findCommonType();
            return invocation
                    .castAll(type)
                    .bind(
                            type,
                            Kernel.ofCells(cells -> cells[0] == null || cells[1] == null
                                    ? null
                                    : Stream.concat(
                                                    Cells.listValues(cells[0]).stream(),
                                                    Cells.listValues(cells[1]).stream())
                                            .toList()));
        });
        binders.put(
                "mv_contains",
                invocation -> invocation
                        .requireCount(2, 2)
                        .castAll(invocation.findCommonType())
                        .bind(
                                DataType.BOOLEAN,
                                Kernel.ofCells(cells -> new HashSet<Object>(Cells.listValues(cells[0]))
                                        .containsAll(Cells.listValues(cells[1])))));
    }

    /** {@code function} receives the values of the first argument, unless that is null. */
    private static Expression bindReduction(Invocation invocation, DataType type, Function<List<?>, Object> function) {
        return invocation.bind(
                type, Kernel.ofCells(cells -> cells[0] == null ? null : function.apply(Cells.listValues(cells[0]))));
    }

    private static BigDecimal sumValues(List<?> values) {
        return values.stream().map(Casts::toDecimal).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** Both positions are inclusive, and count from the end if they are negative. */
    private static List<?> sliceValues(List<?> values, long start, long end) {
        if (start > end || (start < 0) != (end < 0)) {
            throw new IllegalArgumentException(
                    "start=" + start + " and end=" + end + " must be ascending and have the same sign");
        }
        int size = values.size();
        long origin = start < 0 ? size : 0;
        return values.subList(Math.clamp(origin + start, 0, size), Math.clamp(origin + end, -1, size - 1) + 1);
    }
}
