package io.seqstore.search.index.document;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.Schema;
import io.seqstore.common.column.TokenKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Indexes ascending rows of one table, with the result of passing every value to the {@link PathResolver} in document order.
 * The first value of each column does go there. If its path then has a plain field, the column is <i>bound</i>: it is
 * converted once, and its further values are appended directly. Consecutive rows of any skeletons form a <i>run</i>, and are
 * appended column by column, if all their values can be appended and each field gets them from one column.
 */
final class TableIndexer {
    /** Fewer values do not repay the conversion of their column. */
    private static final int MIN_BOUND_VALUE_COUNT = 4;

    private enum SkeletonState {
        UNTESTED,
        APPENDED_BY_COLUMN,
        APPENDED_BY_ROW
    }

    private final PathResolver resolver;
    private final ScalarDecoder decoder;
    private final ColumnTable table;
    private final Schema schema;
    private final PathWalker walker;
    private final IntSupplier sourceLength;

    /** For each column, the index of the first value that is not before {@link #nextRow}. */
    private final int[] valueIndices;

    private final @Nullable BoundColumn[] boundColumns;
    private final SkeletonState[] skeletonStates;

    /** The fields of the bound columns, and the columns that were bound to a field of an earlier one. */
    private final Set<String> boundFields = new HashSet<>();

    private final BitSet sharingColumns = new BitSet();
    private final BitSet rowsWithExcludedValues = new BitSet();

    // The columns of the current run, and the number of values that each column has in it.
    private final IntArrayList runColumns = new IntArrayList();
    private final int[] runValueCounts;

    private int @Nullable [][] valueRows;
    private int boundContainerCount = -1;
    private int nextRow;

    /** @param sourceLengths returns the length of the source of a row. It is called only for very large documents. */
    TableIndexer(PathResolver resolver, ScalarDecoder decoder, ColumnTable table, IntUnaryOperator sourceLengths) {
        this.resolver = resolver;
        this.decoder = decoder;
        this.table = table;
        schema = table.getSchema();
        walker = new PathWalker(resolver, decoder, schema);
        sourceLength = () -> sourceLengths.applyAsInt(nextRow);
        valueIndices = new int[schema.getColumnCount()];
        runValueCounts = new int[valueIndices.length];
        boundColumns = new BoundColumn[valueIndices.length];
        skeletonStates = new SkeletonState[schema.getSkeletonCount()];
    }

    /**
     * Indexes {@code row} as the sink's current document, and possibly the next rows as the documents after it. Returns the
     * number of rows, which is from 1 to {@code maxCount}. Only the first can propose a field.
     */
    int indexRows(int row, int maxCount) {
        seekRow(row);
        resolver.startDocument(sourceLength);
        dropOutdatedBindings();
        int count = appendRun(maxCount);
        if (count == 0) {
            indexRow(table.getSkeletonIndex(row));
            count = 1;
        }
        nextRow += count;
        return count;
    }

    private void seekRow(int row) {
        if (row < nextRow) {
            Arrays.fill(valueIndices, 0);
            nextRow = 0;
        }
        for (; nextRow < row; nextRow++) {
            int skeleton = table.getSkeletonIndex(nextRow);
            for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
                valueIndices[schema.getColumnIndex(skeleton, slot)]++;
            }
        }
    }

    private void dropOutdatedBindings() {
        if (boundContainerCount != resolver.getContainerCount()) {
            boundContainerCount = resolver.getContainerCount();
            Arrays.fill(boundColumns, null);
            Arrays.fill(skeletonStates, SkeletonState.UNTESTED);
            boundFields.clear();
            sharingColumns.clear();
            rowsWithExcludedValues.clear();
        }
    }

    private int[] getValueRows(int column) {
        if (valueRows == null) {
            valueRows = table.computeValueRows();
        }
        return valueRows[column];
    }

    /** Appends the run at {@link #nextRow}, and returns its length, which can be 0. */
    private int appendRun(int maxCount) {
        int excludedRow = rowsWithExcludedValues.nextSetBit(nextRow);
        int endRow = excludedRow < 0 ? nextRow + maxCount : Math.min(excludedRow, nextRow + maxCount);
        int row = nextRow;
        int shapeCount = 0;
        for (; row < endRow && isAppendedByColumn(table.getSkeletonIndex(row)); shapeCount++) {
            int skeleton = table.getSkeletonIndex(row);
            int firstRow = row;
            while (row < endRow && table.getSkeletonIndex(row) == skeleton) {
                row++;
            }
            countRunValues(skeleton, row - firstRow);
        }
        for (int index = 0; index < runColumns.size(); index++) {
            int column = runColumns.get(index);
            int count = runValueCounts[column];
            boolean isDense = shapeCount == 1 && count == row - nextRow;
            Objects.requireNonNull(boundColumns[column])
                    .appendValues(valueIndices[column], count, isDense ? null : getValueRows(column), nextRow);
            valueIndices[column] += count;
            runValueCounts[column] = 0;
        }
        runColumns.clear();
        return row - nextRow;
    }

    private void countRunValues(int skeleton, int rowCount) {
        for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
            int column = schema.getColumnIndex(skeleton, slot);
            if (runValueCounts[column] == 0) {
                runColumns.add(column);
            }
            runValueCounts[column] += rowCount;
        }
    }

    private boolean isAppendedByColumn(int skeleton) {
        if (skeletonStates[skeleton] == SkeletonState.UNTESTED) {
            skeletonStates[skeleton] = testSkeleton(skeleton);
        }
        return skeletonStates[skeleton] == SkeletonState.APPENDED_BY_COLUMN;
    }

    /** Two columns of one field would lose their order, and a run does not count towards the limit of a document. */
    private SkeletonState testSkeleton(int skeleton) {
        int maxFieldCount = 0;
        int slotCount = schema.getSlotCount(skeleton);
        for (int slot = 0; slot < slotCount; slot++) {
            int column = schema.getColumnIndex(skeleton, slot);
            BoundColumn bound = boundColumns[column];
            if (bound == null || sharingColumns.get(column)) {
                return bound == null ? SkeletonState.UNTESTED : SkeletonState.APPENDED_BY_ROW;
            }
            maxFieldCount = Math.max(maxFieldCount, bound.appenders().length);
        }
        return ValueIndexer.isWithinAnyLimit(maxFieldCount, slotCount, table.getMaxSourceLength())
                ? SkeletonState.APPENDED_BY_COLUMN
                : SkeletonState.APPENDED_BY_ROW;
    }

    private void indexRow(int skeleton) {
        walker.startDocument();
        for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
            int column = schema.getColumnIndex(skeleton, slot);
            int valueIndex = valueIndices[column]++;
            BoundColumn bound = boundColumns[column];
            if (bound != null
                    && schema.getKind(column).hasText()
                    && !bound.excludedValues().get(valueIndex)
                    && resolver.values.tryReserveValues(
                            bound.appenders().length, bound.valueLengths().applyAsInt(valueIndex))) {
                bound.appendValues(valueIndex, 1, null, nextRow);
            } else {
                indexSlot(column, valueIndex);
            }
        }
        resolver.finishDocument();
    }

    private void indexSlot(int column, int valueIndex) {
        TokenKind kind = schema.getKind(column);
        PathNode node = walker.enterValue(schema.getPathIndex(column));
        if (node != null && !node.equals(resolver.root)) {
            resolver.resolveRole(node);
            if (kind == TokenKind.EMPTY_OBJECT) {
                walker.enterObject(node);
            } else if (kind == TokenKind.NULL) {
                resolver.indexScalar(node, decoder.decodeNull());
            } else if (kind.hasText() && node.role != PathNode.Role.SKIPPED) {
                resolver.indexScalar(node, decoder.decodeValue(kind, table.getColumn(column), valueIndex));
            }
        }
        if (boundContainerCount != resolver.getContainerCount()) {
            dropOutdatedBindings();
        } else if (boundColumns[column] == null && resolver.isCaching()) {
            boundColumns[column] = bindColumn(column, valueIndex, node);
        }
    }

    private @Nullable BoundColumn bindColumn(int column, int valueIndex, @Nullable PathNode node) {
        TokenKind kind = schema.getKind(column);
        // Each row with an object as its timestamp needs an estimate of its own.
        if (walker.isWithinTimestamp() && (node == null || !node.isTimestamp || kind == TokenKind.EMPTY_OBJECT)) {
            return null;
        }
        if (walker.isSkipping() || (node != null && hasNoEffect(kind, node))) {
            return BoundColumn.SKIPPED;
        }
        List<ValueEncoder> encoders = node == null || !kind.hasText() ? null : node.listPlainEncoders();
        if (encoders == null || table.getColumn(column).getValueCount() - valueIndex <= MIN_BOUND_VALUE_COUNT) {
            return null;
        }
        BoundColumn bound =
                BoundColumn.bindColumn(kind, table.getColumn(column), encoders, resolver::hasConstant, decoder);
        for (ValueEncoder encoder : encoders) {
            if (!boundFields.add(encoder.indexedName)) {
                sharingColumns.set(column);
            }
        }
        bound.excludedValues().stream().forEach(index -> rowsWithExcludedValues.set(getValueRows(column)[index]));
        return bound;
    }

    /** Returns whether further tokens of {@code kind}, after one that {@code node} has had, change nothing. */
    private boolean hasNoEffect(TokenKind kind, PathNode node) {
        return node.undecidedContainer == null
                && switch (kind) {
                    case EMPTY_ARRAY -> true;
                    case EMPTY_OBJECT -> node.acceptsObjects();
                    case NULL -> resolver.values.ignoresNull(node);
                    case STRING, NUMBER, BOOLEAN -> false;
                };
    }
}
