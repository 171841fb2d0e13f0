package io.seqstore.node.esql;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The functions that choose one of their arguments. */
final class ConditionalFunctions {
    private ConditionalFunctions() {}

    static void register(Map<String, Functions.Binder> binders) {
        binders.put("case", ConditionalFunctions::bindCase);
        binders.put("coalesce", invocation -> {
            DataType type = invocation.requireCount(1, Integer.MAX_VALUE).findCommonType();
            return invocation
                    .castAll(type)
                    .bind(
                            type,
                            Kernel.ofCells(cells -> Arrays.stream(cells)
                                    .filter(Objects::nonNull)
                                    .findFirst()
                                    .orElse(null)));
        });
        binders.put("greatest", invocation -> bindExtreme(invocation, "mv_max"));
        binders.put("least", invocation -> bindExtreme(invocation, "mv_min"));
    }

    private static Expression bindExtreme(Invocation invocation, String reducerName) {
        DataType type = invocation.requireCount(1, Integer.MAX_VALUE).findCommonType();
        Expression values = invocation
                .castAll(type)
                .bind(
                        type,
                        Kernel.ofCells(cells -> Arrays.asList(cells).contains(null)
                                ? null
                                : Arrays.stream(cells)
                                        .flatMap(cell -> Cells.listValues(cell).stream())
                                        .toList()));
        return Functions.bind(invocation.derive(reducerName, values));
    }

    private static Expression bindCase(Invocation invocation) {
        int count = invocation.requireCount(2, Integer.MAX_VALUE).getCount();
        IntPredicate isResult = index -> index % 2 == 1 || index == count - 1;
        DataType type = invocation
                .withArguments(IntStream.range(0, count)
                        .mapToObj(index ->
                                isResult.test(index) ? invocation.arguments().get(index) : Literal.NULL)
                        .toList())
                .findCommonType();
        return invocation
                .withArguments(IntStream.range(0, count)
                        .mapToObj(
                                index -> invocation.castArgument(index, isResult.test(index) ? type : DataType.BOOLEAN))
                        .toList())
                .bind(type, ConditionalFunctions::evaluateCase);
    }

    /** Evaluates each argument only for the rows that reach it, so that other rows cause no warnings. */
    private static CellBlock evaluateCase(Call call, Page page) {
        Object[] cells = new Object[page.rowCount];
        List<Expression> arguments = call.arguments();
        int[] openRows = IntStream.range(0, page.rowCount).toArray();
        for (int index = 0; index < arguments.size() && openRows.length > 0; index += 2) {
            boolean isDefault = index == arguments.size() - 1;
            int[] rows = openRows;
            int[] chosenRows = isDefault
                    ? rows
                    : Arrays.stream(arguments
                                    .get(index)
                                    .evaluate(page.selectRows(rows))
                                    .listTrueRows())
                            .map(position -> rows[position])
                            .toArray();
            if (chosenRows.length > 0) {
                CellBlock results = arguments.get(isDefault ? index : index + 1).evaluate(page.selectRows(chosenRows));
                for (int position = 0; position < chosenRows.length; position++) {
                    cells[chosenRows[position]] = results.getCell(position);
                }
                openRows = Arrays.stream(rows)
                        .filter(row -> Arrays.binarySearch(chosenRows, row) < 0)
                        .toArray();
            }
        }
        return CellBlock.ofCells(call.type(), page.rowCount, page.evaluation, row -> cells[row]);
    }
}
