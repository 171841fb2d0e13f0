package io.seqstore.search.query.sort;

import io.seqstore.common.StoreException;
import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * One sort key on one shard. Within a segment, each document has a <em>rank</em>: a long that never decreases as its sort
 * value increases, so most documents are rejected without creating an object. Not thread-safe.
 */
final class SortColumn {
    final SortKey key;
    final long[] ranks = new long[DocumentBatch.CAPACITY];
    private final boolean[] hasValue = new boolean[DocumentBatch.CAPACITY];
    private final ValueType type;

    private final Column column;

    /** False for {@code _score} and {@code _index}, whose ranks do not come from a column. */
    private final boolean hasStoredValues;

    private final @Nullable TypedValue missingValue;
    private long missingRank;
    private boolean hasSegmentValues;

    SortColumn(SortKey key, QueryContext context) {
        if (context.getView().getCatalog().getMapping().isHiddenByNesting(key.field())) {
            throw StoreException.ofIllegalArgument(
                    "sorting on [" + key.field() + "] requires the [nested] option, which is not supported");
        }
        SortValueFormat format = new SortValueFormat(key, context);
        this.key = key;
        this.type = format.source.getType();
        this.column = new Column(format.source);
        this.hasStoredValues = !key.isScore() && !key.field().equals("_index");
        this.missingValue = format.parseMissingOption();
        if (type.isBinary() && format.source.isMapped() && !selectsExtreme()) {
            throw StoreException.ofIllegalArgument("sort [mode] of [" + key.mode() + "] requires a numeric field, but ["
                    + key.field() + "] is not one");
        }
        if (format.source.isMapped()) {
            boolean isFloat = type.isFloatingPoint() && format.source.hasFloatFractions();
            context.getFieldErrors().recordValidUse(key.getTypeUse(isFloat ? ValueType.FLOAT : type));
        } else if (missingValue != null) {
            context.getFieldErrors().recordValidUse(key.getAssumedTypeUse());
        }
        if (format.source.isMapped() || key.allowsUnmapped()) {
            context.getFieldErrors().recordValidUse("sort by " + key.field());
        } else if (context.getView().getField(key.field()) == null) {
            context.getFieldErrors()
                    .recordError(
                            "sort by " + key.field(),
                            new StoreException(
                                    400,
                                    "query_shard_exception",
                                    "No mapping found for [" + key.field() + "] in order to sort on"));
        }
    }

    private boolean selectsExtreme() {
        return key.mode().equals("min") || key.mode().equals("max");
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
        missingRank = getRank(missingValue, 0);
        hasSegmentValues = column.hasValues();
    }

    boolean isBinary() {
        return type.isBinary();
    }

    boolean hasSegmentValues() {
        return hasSegmentValues;
    }

    /** Timestamps mostly ascend, so the best documents of a descending sort come last. */
    boolean isVisitedInReverse() {
        return key.descending() && hasSegmentValues && !type.isBinary();
    }

    boolean isComparableByRank(@Nullable TypedValue value) {
        return hasStoredValues && (value == null || value.type() == type);
    }

    /** Returns the rank of a value of this column's type. For a term that the open segment lacks, it is {@code -insertionPoint - 1}. */
    long resolveRank(@Nullable TypedValue value) throws IOException {
        if (value == null) {
            return key.isMissingHighest() ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        return type.isBinary() ? column.findOrdinal(value.bytes()) : value.number();
    }

    /** Compares a document of the last batch with {@code value}, whose {@link #resolveRank rank} is {@code valueRank}. */
    int compareDocument(int position, @Nullable TypedValue value, long valueRank) {
        if (!hasValue[position]) {
            return key.compareValues(missingValue, value);
        }
        int comparison = Long.compare(ranks[position], valueRank);
        if (type.isBinary() && value != null && valueRank < 0) {
            comparison = ranks[position] < ~valueRank ? -1 : 1;
        }
        return key.descending() ? -comparison : comparison;
    }

    /** Returns the bounds of the ranks of documents that have a value, if they are known. */
    @Nullable
    DocValuesSkipper getSkipper() throws IOException {
        return key.mode().equals("sum") ? null : column.getSkipper();
    }

    long getMissingRank() {
        return missingRank;
    }

    /** Returns the rank that {@code value} would have in the open segment, or {@code unknownRank} if its type differs. */
    long getRank(@Nullable TypedValue value, long unknownRank) throws IOException {
        if (value == null) {
            return resolveRank(null);
        }
        if (value.type() != type || (missingValue != null && missingValue.type() != type)) {
            return unknownRank;
        }
        long rank = resolveRank(value);
        return type.isBinary() && rank < 0 ? ~rank : rank;
    }

    void readRanks(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        Arrays.fill(hasValue, 0, batch.count, column.isDense());
        if (column.isDense()) {
            System.arraycopy(column.values, 0, ranks, 0, batch.count);
            return;
        }
        Arrays.fill(ranks, 0, batch.count, missingRank);
        if (selectsExtreme()) {
            readExtremes(valueCount);
            return;
        }
        int start = 0;
        for (int end = 1; end <= valueCount; end++) {
            int position = column.positions[start];
            if (end == valueCount || column.positions[end] != position) {
                hasValue[position] = true;
                ranks[position] = end - start == 1 ? column.values[start] : selectValue(start, end);
                start = end;
            }
        }
    }

    /** A document's values ascend, so the last one that is written is the extreme. */
    private void readExtremes(int valueCount) {
        int[] positions = column.positions;
        long[] values = column.values;
        boolean selectsMinimum = key.mode().equals("min");
        for (int step = 0; step < valueCount; step++) {
            int index = selectsMinimum ? valueCount - 1 - step : step;
            hasValue[positions[index]] = true;
            ranks[positions[index]] = values[index];
        }
    }

    private long selectValue(int start, int end) {
        return switch (key.mode()) {
            case "sum" -> divideSum(start, end, 1);
            case "avg" -> divideSum(start, end, end - start);
            default -> divideSum((start + end - 1) / 2, (start + end) / 2 + 1, 2 - (end - start) % 2);
        };
    }

    private long divideSum(int start, int end, int divisor) {
        double result = Arrays.stream(column.values, start, end)
                        .mapToDouble(value -> type.isFloatingPoint() ? type.toDouble(value) : (double) value)
                        .sum()
                / divisor;
        return type.isFloatingPoint()
                ? NumericUtils.doubleToSortableLong(type == ValueType.FLOAT ? (float) result : result)
                : Math.round(result);
    }

    /** Returns the value of a document of the last batch. */
    @Nullable
    TypedValue getValue(int position) throws IOException {
        if (!hasValue[position]) {
            return missingValue;
        }
        // In search_after, the 64-bit extreme cannot be told from an absent value, so the two must tie.
        if (type == ValueType.LONG && ranks[position] == resolveRank(null)) {
            return null;
        }
        return type.isBinary()
                ? TypedValue.ofBytes(type, BytesRef.deepCopyOf(column.lookUpOrdinal(ranks[position])))
                : TypedValue.ofNumber(type, ranks[position]);
    }
}
