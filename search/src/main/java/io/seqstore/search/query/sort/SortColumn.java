package io.seqstore.search.query.sort;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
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

    private final ValueColumn column;

    /** If the column has rounded values, the one that each document's rank stands for; null for a sum or mean. */
    private final @Nullable TypedValue[] exactValues;

    /** False for {@code _score}, {@code _index} and {@code _id}, whose ranks do not come from a column. */
    private final boolean hasStoredValues;

    private final QueryContext context;
    private final @Nullable IdReader ids;

    /** The type of the key in the whole search, as far as this shard knows it. */
    private final ValueType sortType;

    private final SortValueFormat format;
    private final @Nullable TypedValue missingValue;
    private boolean hasParsedValue;
    private long missingRank;
    private boolean hasSegmentValues;

    SortColumn(SortKey key, QueryContext context, Function<long[], List<StoredDocument>> documentLoader) {
        String field = key.getField();
        if (context.getView().getCatalog().getMapping().isHiddenByNesting(field)) {
            throw StoreException.ofIllegalArgument(
                    "sorting on [" + field + "] requires the [nested] option, which is not supported");
        }
        this.key = key;
        this.context = context;
        this.ids = field.equals("_id") ? new IdReader(context, documentLoader) : null;
        ValueSource source =
                ids != null ? ValueSource.ofConstant(context, field, "") : applyNumericType(resolveSource(field));
        this.type = source.getType();
        this.sortType = key.resolveType(context.getFieldTypes());
        this.format = new SortValueFormat(key, source.getFormat().withType(sortType));
        ValueSource checkedSource = source.withAssumption(() -> {
            if (hasParsedValue) {
                assumeSortType();
            }
        });
        this.column =
                key.numericType() == null ? ValueColumn.ofExactValues(checkedSource) : new ValueColumn(checkedSource);
        this.exactValues = new TypedValue[column.hasRoundedValues() ? DocumentBatch.CAPACITY : 0];
        this.hasStoredValues = !key.isScore() && !field.equals("_index") && ids == null;
        this.missingValue =
                key.missingValue() == null ? null : parseValue(() -> format.parseMissingOption(context.getNowMillis()));
        if (type.isBinary() && source.isMapped() && !selectsExtreme()) {
            throw StoreException.ofIllegalArgument(
                    "sort [mode] of [" + key.mode() + "] requires a numeric field, but [" + field + "] is not one");
        }
        if (source.isMapped() || key.unmappedType() != null) {
            context.getFieldErrors().recordValidUse("sort by " + field);
        } else {
            context.getFieldErrors()
                    .recordError(
                            "sort by " + field,
                            new StoreException(
                                    400,
                                    "query_shard_exception",
                                    "No mapping found for [" + field + "] in order to sort on"));
        }
    }

    private ValueSource resolveSource(String field) {
        ValueType unmappedType = key.resolveType(context.getFieldTypes());
        return key.isInternal()
                ? ValueSource.resolveIfSortable(context, field, unmappedType)
                : ValueSource.resolve(context, field, unmappedType);
    }

    /** Converts values only where {@code numeric_type} drops digits, and so makes ties. Others compare by magnitude. */
    private ValueSource applyNumericType(ValueSource source) {
        ValueType target = key.numericType();
        ValueType stored = source.getType();
        if (target == null || !source.isMapped()) {
            return source;
        }
        if (!stored.isSortedAsNumber() && !(stored.isDate() && target.isDate())) {
            throw StoreException.ofIllegalArgument("[numeric_type] of ["
                    + target.name().toLowerCase(Locale.ROOT) + "] cannot convert field [" + key.name() + "]");
        }
        if (stored.isFloatingPoint() && target != ValueType.DOUBLE) {
            return source.withType(ValueType.LONG);
        }
        return stored == ValueType.DATE_NANOS && target == ValueType.DATE ? source.withType(target) : source;
    }

    @Nullable
    TypedValue parseSearchAfter(JsonNode value) {
        return parseValue(() -> format.parseSearchAfter(value, context.getNowMillis()));
    }

    /** An error counts only if the coordinator does not repeat the query phase with another type. */
    private @Nullable TypedValue parseValue(Supplier<@Nullable TypedValue> parser) {
        hasParsedValue = true;
        try {
            TypedValue value = parser.get();
            return value == null ? null : value.castIfExact(type);
        } catch (StoreException error) {
            assumeSortType();
            context.getFieldErrors().recordError("value in the sort by " + key.name(), error);
            return null;
        }
    }

    private void assumeSortType() {
        if (key.numericType() == null) {
            context.getFieldTypes().assumeSortType(key.getField(), sortType);
        }
    }

    private boolean selectsExtreme() {
        return key.mode().equals("min") || key.mode().equals("max");
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
        if (ids != null) {
            ids.openSegment(segment);
        }
        missingRank = getRank(missingValue, 0);
        hasSegmentValues = column.hasValues();
    }

    /** Returns whether values are cheap only if documents are read in order. */
    boolean readsIds() {
        return ids != null;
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
        return hasStoredValues && !column.hasRoundedValues() && (value == null || value.type() == type);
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
        if (value == null) {
            return tiesWithMissing(position) ? 0 : key.missingFirst() ? 1 : -1;
        }
        int comparison = Long.compare(ranks[position], valueRank);
        if (type.isBinary() && valueRank < 0) {
            comparison = ranks[position] < ~valueRank ? -1 : 1;
        }
        return key.descending() ? -comparison : comparison;
    }

    /** In {@code search_after}, the extreme of a 64-bit type cannot be told from an absent value, so the two must tie. */
    private boolean tiesWithMissing(int position) {
        boolean ties = type.isInteger()
                && !key.isInternal()
                && type == sortType
                && ranks[position] == (key.isMissingHighest() ? Long.MAX_VALUE : Long.MIN_VALUE);
        if (ties) {
            assumeSortType();
        }
        return ties;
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
        if (ids != null) {
            ids.startBatch(batch);
        }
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
                if (column.hasRoundedValues()) {
                    exactValues[position] = end - start == 1 ? column.getNumber(start) : null;
                }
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
            if (column.hasRoundedValues()) {
                exactValues[positions[index]] = column.getNumber(index);
            }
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
        if (!type.isFloatingPoint()) {
            // Half rounds up. Doubles would lose the low digits of nanoseconds.
            BigDecimal origin = type.getOrigin();
            BigDecimal sum = Arrays.stream(column.values, start, end)
                    .mapToObj(value -> BigDecimal.valueOf(value).add(origin))
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            return ValueFormat.clampToLong(sum.add(BigDecimal.valueOf(divisor * 5L, 1))
                    .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.FLOOR)
                    .subtract(origin));
        }
        double result = Arrays.stream(column.values, start, end)
                        .mapToDouble(type::toDouble)
                        .sum()
                / divisor;
        return NumericUtils.doubleToSortableLong(type == ValueType.FLOAT ? (float) result : result);
    }

    /** Returns the value of a document of the last batch. */
    @Nullable
    TypedValue getValue(int position) throws IOException {
        if (ids != null) {
            return TypedValue.ofBytes(type, ids.readId(position));
        }
        if (!hasValue[position]) {
            return missingValue;
        }
        TypedValue exactValue = column.hasRoundedValues() ? exactValues[position] : null;
        if (exactValue != null) {
            return exactValue.castIfExact(type);
        }
        if (tiesWithMissing(position)) {
            return null;
        }
        return type.isBinary()
                ? TypedValue.ofBytes(type, BytesRef.deepCopyOf(column.lookUpOrdinal(ranks[position])))
                : TypedValue.ofNumber(type, ranks[position]);
    }
}
