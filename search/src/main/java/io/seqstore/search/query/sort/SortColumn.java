package io.seqstore.search.query.sort;

import io.seqstore.common.StoreException;
import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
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

    private final @Nullable TypedValue missingValue;
    private long missingRank;
    private boolean hasSegmentValues;
    private @Nullable TypedValue bottomValue;
    private long bottomRank;

    /** Whether {@link #bottomRank} belongs to no value of the open segment other than {@link #bottomValue}. */
    private boolean isBottomRankExact;

    SortColumn(SortKey key, QueryContext context) {
        if (context.getView().getCatalog().getMapping().isHiddenByNesting(key.field())) {
            throw StoreException.ofIllegalArgument(
                    "sorting on [" + key.field() + "] requires the [nested] option, which is not supported");
        }
        SortValueFormat format = new SortValueFormat(key, context);
        this.key = key;
        this.type = format.source.getType();
        this.column = new Column(format.source);
        this.missingValue = format.parseMissingOption();
        if (type.isBinary() && format.source.isMapped() && !selectsExtreme()) {
            throw StoreException.ofIllegalArgument("sort [mode] of [" + key.mode() + "] requires a numeric field, but ["
                    + key.field() + "] is not one");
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
        isBottomRankExact = false;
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

    /** Sets this key's value in the last hit so far. */
    void setBottom(@Nullable TypedValue value) throws IOException {
        if (isBottomRankExact && Objects.equals(value, bottomValue)) {
            return;
        }
        bottomValue = value;
        bottomRank = getRank(value, Long.MIN_VALUE);
        isBottomRankExact = value != null
                && bottomRank != Long.MIN_VALUE
                && (!type.isBinary()
                        || (bottomRank < column.getOrdinalCount() - 1
                                && column.lookUpOrdinal(bottomRank).equals(value.bytes())));
    }

    /** Returns 1 if a document of the last batch follows the bottom value, 0 if it equals it, and -1 if it may precede it. */
    int compareToBottom(int position) {
        if (!hasValue[position]) {
            return bottomValue == null && missingValue == null ? 0 : -1;
        }
        return isBottomRankExact ? Long.compare(ranks[position], bottomRank) * (key.descending() ? -1 : 1) : -1;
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
            return key.isMissingHighest() ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        if (value.type() != type || (missingValue != null && missingValue.type() != type)) {
            return unknownRank;
        }
        return type.isBinary() ? column.findCeilingOrdinal(value.bytes()) : value.number();
    }

    void readRanks(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        Arrays.fill(hasValue, 0, batch.count, column.isDense());
        if (column.isDense()) {
            System.arraycopy(column.values, 0, ranks, 0, batch.count);
            return;
        }
        Arrays.fill(ranks, 0, batch.count, missingRank);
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

    private long selectValue(int start, int end) {
        return switch (key.mode()) {
            case "min" -> column.values[start];
            case "max" -> column.values[end - 1];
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
        if (type == ValueType.LONG && ranks[position] == getRank(null, 0)) {
            return null;
        }
        return type.isBinary()
                ? TypedValue.ofBytes(type, BytesRef.deepCopyOf(column.lookUpOrdinal(ranks[position])))
                : TypedValue.ofNumber(type, ranks[position]);
    }
}
