package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows of a {@link Step.Limit}. It reads the other columns only for rows whose keys can compete. */
final class RowCollector implements Collector {
    /** @param keys the value by which each key sorts, or null */
    private record Row(
            @Nullable Object[] keys,
            long arrivalNumber,
            @Nullable Object[] cells) {
        long estimateBytes() {
            return 32 + Cells.estimateBytes(Arrays.asList(keys)) + Cells.estimateBytes(Arrays.asList(cells));
        }
    }

    private final Step.Limit limit;
    private final List<Variable> variables;
    private final Evaluation evaluation;

    /** The last row is at the head. */
    private final PriorityQueue<Row> rows;

    private long arrivalCount;

    RowCollector(Step.Limit limit, List<Variable> variables, Evaluation evaluation) {
        this.limit = limit;
        this.variables = variables;
        this.evaluation = evaluation;
        rows = new PriorityQueue<>(Collections.reverseOrder(this::compareRows));
    }

    @Override
    public boolean isComplete() {
        return limit.count() == 0 || (limit.keys().isEmpty() && isFull());
    }

    private boolean isFull() {
        return rows.size() == limit.count();
    }

    /** Removes the rows whose first key sorts after that of a full result. */
    Page removeLateRows(Page page) {
        if (!isFull() || isComplete()) {
            return page;
        }
        Step.SortKey key = limit.keys().getFirst();
        CellBlock block = key.expression().evaluate(page);
        Object bottom = rows.element().keys[0];
        long bottomNumber = bottom != null && block.type.isEncoded() ? block.type.encodeValue(bottom) : 0;
        // A block encodes -0.0 below the 0.0 that it equals.
        boolean comparesNumbers = bottom != null
                && block.type.isEncoded()
                && block.isDense()
                && !bottom.equals(0.0)
                && !bottom.equals(-0.0);
        int[] selected = new int[page.rowCount];
        int selectedCount = 0;
        for (int row = 0; row < page.rowCount; row++) {
            int order = comparesNumbers
                    ? Long.compare(block.numbers[row], bottomNumber) * (key.isDescending() ? -1 : 1)
                    : compareKeys(key, selectSortValue(key, block.getCell(row)), bottom);
            selected[selectedCount] = row;
            selectedCount += order < 0 || (order == 0 && limit.keys().size() > 1) ? 1 : 0;
        }
        return page.selectRows(Arrays.copyOf(selected, selectedCount));
    }

    @Override
    public void addPage(Page input) {
        Page page = removeLateRows(input);
        if (page.rowCount == 0) {
            return;
        }
        List<CellBlock> keyBlocks =
                limit.listInputs().stream().map(key -> key.evaluate(page)).toList();
        long firstNumber = arrivalCount;
        List<Row> candidates = new ArrayList<>();
        int rowCount = keyBlocks.isEmpty() ? Math.min(page.rowCount, limit.count() - rows.size()) : page.rowCount;
        for (int row = 0; row < rowCount; row++) {
            @Nullable Object[] keys = new Object[keyBlocks.size()];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = selectSortValue(
                        limit.keys().get(index), keyBlocks.get(index).getCell(row));
            }
            Row candidate = new Row(keys, arrivalCount++, keys);
            if (isCompetitive(candidate)) {
                candidates.add(candidate);
            }
        }
        if (candidates.size() > limit.count()) {
            candidates.sort(this::compareRows);
            candidates.subList(limit.count(), candidates.size()).clear();
            candidates.sort(Comparator.comparingLong(Row::arrivalNumber));
        }
        if (!candidates.isEmpty()) {
            Page selected = page.selectRows(candidates.stream()
                    .mapToInt(row -> (int) (row.arrivalNumber - firstNumber))
                    .toArray());
            List<CellBlock> blocks = variables.stream().map(selected::getBlock).toList();
            for (int row = 0; row < selected.rowCount; row++) {
                @Nullable Object[] cells = new Object[blocks.size()];
                for (int index = 0; index < cells.length; index++) {
                    cells[index] = blocks.get(index).getCell(row);
                }
                offerRow(new Row(candidates.get(row).keys, candidates.get(row).arrivalNumber, cells));
            }
        }
    }

    /** A row with several values sorts by its lowest, or by its highest in descending order. */
    private static @Nullable Object selectSortValue(Step.SortKey key, @Nullable Object cell) {
        return cell instanceof List<?> values
                ? Collections.min(values, (left, right) -> compareKeys(key, left, right))
                : cell;
    }

    private static int compareKeys(Step.SortKey key, @Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null) * (key.hasNullsFirst() ? -1 : 1);
        }
        return key.expression().type().compareValues(left, right) * (key.isDescending() ? -1 : 1);
    }

    private int compareRows(Row left, Row right) {
        for (int index = 0; index < left.keys.length; index++) {
            int order = compareKeys(limit.keys().get(index), left.keys[index], right.keys[index]);
            if (order != 0) {
                return order;
            }
        }
        return Long.compare(left.arrivalNumber, right.arrivalNumber);
    }

    private boolean isCompetitive(Row row) {
        return !isFull() || (!rows.isEmpty() && compareRows(row, rows.element()) < 0);
    }

    private void offerRow(Row row) {
        if (isCompetitive(row)) {
            evaluation.reserveRetainedBytes(
                    row.estimateBytes() - (isFull() ? rows.remove().estimateBytes() : 0));
            rows.add(row);
        }
    }

    private List<Row> sortRows() {
        return rows.stream().sorted(this::compareRows).toList();
    }

    @Override
    public void writeTo(WireWriter writer) {
        writer.writeCollection(sortRows(), (row, output) -> {
            for (int index = 0; index < row.keys.length; index++) {
                limit.keys().get(index).expression().type().writeCell(row.keys[index], output);
            }
            for (int index = 0; index < row.cells.length; index++) {
                variables.get(index).type().writeCell(row.cells[index], output);
            }
        });
    }

    @Override
    public void mergeFrom(WireReader reader) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            Object[] keys = limit.keys().stream()
                    .map(key -> key.expression().type().readCell(reader))
                    .toArray();
            offerRow(new Row(keys, arrivalCount++, readCells(variables, reader)));
        }
    }

    static @Nullable Object[] readCells(List<Variable> variables, WireReader reader) {
        @Nullable Object[] cells = new Object[variables.size()];
        Arrays.setAll(cells, index -> variables.get(index).type().readCell(reader));
        return cells;
    }

    @Override
    public void emitPages(Consumer<Page> consumer) {
        List<Row> sorted = sortRows();
        Page.forEachPage(variables, sorted.size(), row -> sorted.get(row).cells, evaluation, consumer);
    }
}
