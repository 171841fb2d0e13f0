package io.seqstore.node.esql;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.time.DateTimeException;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link Call} for all rows of a page. The factories apply the rules for nulls, multiple values and errors: a row
 * for which a function throws an arithmetic, date or argument exception becomes null, with a warning.
 */
interface Kernel {
    String MULTIPLE_VALUES_REASON = "single-value function encountered multi-value";

    CellBlock evaluate(Call call, Page page);

    /** Computes the cell of one row. It must not retain {@code arguments}. */
    interface RowFunction {
        @Nullable
        Object apply(Object[] arguments, Evaluation evaluation);
    }

    /** The result is null if an argument is null or has several values. */
    static Kernel ofValues(Function<Object[], @Nullable Object> function) {
        return ofCostlyValues((arguments, _) -> function.apply(arguments));
    }

    /** As {@link #ofValues}, for a function that reports its own heap and time. */
    static Kernel ofCostlyValues(RowFunction function) {
        return (call, page) -> applyToRows(call, page, call.evaluateArguments(page), (arguments, evaluation) -> {
            for (Object argument : arguments) {
                if (argument == null) {
                    return null;
                }
                if (argument instanceof List) {
                    evaluation.recordFailure(call.location(), MULTIPLE_VALUES_REASON);
                    return null;
                }
            }
            return function.apply(arguments, evaluation);
        });
    }

    /** The function receives cells, which can be null or lists. */
    static Kernel ofCells(Function<Object[], @Nullable Object> function) {
        return ofCostlyCells((cells, _) -> function.apply(cells));
    }

    /** As {@link #ofCells}, for a function that reports its own heap and time. */
    static Kernel ofCostlyCells(RowFunction function) {
        return (call, page) -> applyToRows(call, page, call.evaluateArguments(page), function);
    }

    private static CellBlock applyToRows(Call call, Page page, CellBlock[] blocks, RowFunction function) {
        Object[] cells = new Object[blocks.length];
        IntFunction<@Nullable Object> computeCell = row -> {
            for (int index = 0; index < cells.length; index++) {
                cells[index] = blocks[index].getCell(row);
            }
            try {
                return function.apply(cells, page.evaluation);
            } catch (ArithmeticException | IllegalArgumentException | DateTimeException e) {
                page.evaluation.recordFailure(call.location(), e.getMessage());
                return null;
            }
        };
        CellBlock first = blocks[0];
        if (first.dictionary == null || !call.arguments().stream().skip(1).allMatch(Literal.class::isInstance)) {
            return CellBlock.ofCells(call.type(), page.rowCount, page.evaluation, computeCell);
        }
        LongObjectHashMap<Object> resultsByOrdinal = new LongObjectHashMap<>();
        return CellBlock.ofCells(call.type(), page.rowCount, page.evaluation, row -> {
            if (first.getValueCount(row) != 1) {
                return computeCell.apply(row);
            }
            long ordinal = first.numbers[first.getStart(row)];
            int slot = resultsByOrdinal.indexOf(ordinal);
            if (resultsByOrdinal.indexExists(slot)) {
                return resultsByOrdinal.indexGet(slot);
            }
            Object result = computeCell.apply(row);
            resultsByOrdinal.indexInsert(slot, ordinal, result);
            return result;
        });
    }

    /** As {@link #ofValues}, on the encoded values of one or two arguments, without boxing. One argument is passed twice. */
    static Kernel ofNumbers(LongBinaryOperator function) {
        return (call, page) -> {
            CellBlock[] blocks = call.evaluateArguments(page);
            return applyToNumbers(call, page, blocks[0], blocks[blocks.length - 1], function);
        };
    }

    static CellBlock applyToNumbers(
            Call call, Page page, CellBlock left, CellBlock right, LongBinaryOperator function) {
        long[] results = new long[page.rowCount];
        if (left.isDense() && right.isDense() && tryApplyToAll(function, left.numbers, right.numbers, results)) {
            return CellBlock.ofNumbers(call.type(), page.rowCount, null, results, null);
        }
        int[] offsets = new int[page.rowCount + 1];
        int resultCount = 0;
        for (int row = 0; row < page.rowCount; row++) {
            long combinationCount = (long) left.getValueCount(row) * right.getValueCount(row);
            if (combinationCount == 1) {
                try {
                    results[resultCount] =
                            function.applyAsLong(left.numbers[left.getStart(row)], right.numbers[right.getStart(row)]);
                    resultCount++;
                } catch (ArithmeticException | DateTimeException e) {
                    page.evaluation.recordFailure(call.location(), e.getMessage());
                }
            } else if (combinationCount > 1) {
                page.evaluation.recordFailure(call.location(), MULTIPLE_VALUES_REASON);
            }
            offsets[row + 1] = resultCount;
        }
        return CellBlock.ofNumbers(
                call.type(), page.rowCount, resultCount == page.rowCount ? null : offsets, results, null);
    }

    /** Returns false if a row fails. */
    private static boolean tryApplyToAll(LongBinaryOperator function, long[] left, long[] right, long[] results) {
        try {
            for (int row = 0; row < results.length; row++) {
                results[row] = function.applyAsLong(left[row], right[row]);
            }
            return true;
        } catch (ArithmeticException | DateTimeException _) {
            return false;
        }
    }
}
