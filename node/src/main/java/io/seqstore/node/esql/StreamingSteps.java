package io.seqstore.node.esql;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.Consumer;

/** The steps that treat each page by itself. */
final class StreamingSteps {
    private StreamingSteps() {}

    static Consumer<Page> createFilter(Step.Filter filter, Consumer<Page> next) {
        return page ->
                next.accept(page.selectRows(filter.condition().evaluate(page).listTrueRows()));
    }

    static Consumer<Page> createExpansion(Step.Expansion expansion, Consumer<Page> next, Collector collector) {
        return page -> {
            CellBlock input = expansion.input().evaluate(page);
            if (!input.hasMultipleValues()) {
                page.setBlock(expansion.output(), input);
                next.accept(page);
                return;
            }
            CellBlock block = expansion.isDistinct()
                    ? CellBlock.ofCells(
                            input.type,
                            page.rowCount,
                            page.evaluation,
                            row -> Cells.listValues(input.getCell(row)).stream()
                                    .distinct()
                                    .toList())
                    : input;
            IntArrayList rows = new IntArrayList();
            IntArrayList valueIndexes = new IntArrayList();
            for (int row = 0; row < page.rowCount && !collector.isComplete(); row++) {
                // A row without values stays, once.
                int outputCount = Math.max(1, block.getValueCount(row));
                for (int position = 0; position < outputCount; position++) {
                    rows.add(row);
                    valueIndexes.add(block.getValueCount(row) == 0 ? -1 : block.getStart(row) + position);
                    if (rows.size() == Page.CAPACITY || (row == page.rowCount - 1 && position == outputCount - 1)) {
                        page.evaluation.runPage(() -> {
                            Page expanded = page.repeatRows(rows.toArray());
                            expanded.setBlock(expansion.output(), block.selectValues(valueIndexes.toArray()));
                            next.accept(expanded);
                        });
                        rows.clear();
                        valueIndexes.clear();
                    }
                }
            }
        };
    }
}
