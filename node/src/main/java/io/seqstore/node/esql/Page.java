package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.value.DocumentBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Up to {@link #CAPACITY} rows. A column is read or computed on first use, and only for the rows that remain by then. Not thread-safe. */
final class Page {
    static final int CAPACITY = DocumentBatch.CAPACITY;

    /** @param numbers the ascending documents of the reader's open segment */
    record Documents(DocumentReader reader, int[] numbers) {}

    final Evaluation evaluation;
    final int rowCount;
    private final Map<Variable, CellBlock> blocks = new HashMap<>();
    private final @Nullable Documents documents;
    private final @Nullable Page parent;
    private final int[] parentRows;

    private Page(
            Evaluation evaluation,
            int rowCount,
            @Nullable Documents documents,
            @Nullable Page parent,
            int[] parentRows) {
        this.evaluation = evaluation;
        this.rowCount = rowCount;
        this.documents = documents;
        this.parent = parent;
        this.parentRows = parentRows;
    }

    /** Creates a page whose stored columns the caller sets. */
    Page(Evaluation evaluation, int rowCount) {
        this(evaluation, rowCount, null, null, new int[0]);
    }

    Page(Evaluation evaluation, Documents documents) {
        this(evaluation, documents.numbers.length, documents, null, new int[0]);
    }

    /** Passes {@code rowCount} rows in pages. Each row has one cell per variable. */
    static void forEachPage(
            List<Variable> variables,
            int rowCount,
            IntFunction<@Nullable Object[]> rows,
            Evaluation evaluation,
            Consumer<Page> consumer) {
        for (int start = 0; start < rowCount; start += CAPACITY) {
            List<@Nullable Object[]> pageRows = IntStream.range(start, Math.min(rowCount, start + CAPACITY))
                    .mapToObj(rows)
                    .toList();
            evaluation.runPage(() -> {
                Page page = new Page(evaluation, pageRows.size());
                for (int index = 0; index < variables.size(); index++) {
                    int column = index;
                    page.setBlock(
                            variables.get(column),
                            CellBlock.ofCells(
                                    variables.get(column).type(),
                                    page.rowCount,
                                    evaluation,
                                    row -> pageRows.get(row)[column]));
                }
                consumer.accept(page);
            });
        }
    }

    void setBlock(Variable variable, CellBlock block) {
        evaluation.reserveTemporaryBytes(block.estimateBytes());
        blocks.put(variable, block);
    }

    CellBlock getBlock(Variable variable) {
        CellBlock block = blocks.get(variable);
        if (block == null) {
            block = createBlock(variable);
            setBlock(variable, block);
        }
        return block;
    }

    private CellBlock createBlock(Variable variable) {
        if (!hasBlock(variable)) {
            if (variable.definition != null) {
                return variable.definition.evaluate(this);
            }
            if (documents != null) {
                return documents.reader.readBlock(variable, documents.numbers, this);
            }
        }
        return requireNonNull(parent).getBlock(variable).selectRows(parentRows, evaluation);
    }

    private boolean hasBlock(Variable variable) {
        return blocks.containsKey(variable) || (parent != null && parent.hasBlock(variable));
    }

    /** {@code rows} are strictly ascending. */
    Page selectRows(int[] rows) {
        if (rows.length == rowCount) {
            return this;
        }
        if (documents == null) {
            return repeatRows(rows);
        }
        int[] numbers = new int[rows.length];
        Arrays.setAll(numbers, row -> documents.numbers[rows[row]]);
        return new Page(evaluation, rows.length, new Documents(documents.reader, numbers), this, rows);
    }

    /** {@code rows} can contain a row several times. */
    Page repeatRows(int[] rows) {
        return new Page(evaluation, rows.length, null, this, rows);
    }
}
