package io.seqstore.search.aggregation;

import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads the keys of one source of a composite aggregation. Within a batch, positions must not decrease. */
final class CompositeSourceReader {
    private static final long MAX_CACHED_TERM_BYTES = 2 << 20;

    private final CompositeSource source;
    private final AggregationContext context;
    private final ValueType type;
    private final ValueColumn column;
    private final List<@Nullable TypedValue> documentKeys = new ArrayList<>();
    private int keysPosition;

    /** -1 until the batch is read. */
    private int valueCount;

    private int nextIndex;
    private @Nullable TypedValue[] termsByOrdinal = new TypedValue[0];
    private long termBytes;

    // The numbers from runStart to runEnd, inclusive, have the key runKey. Timestamps mostly stay in one run.
    private @Nullable TypedValue runKey;
    private long runStart;
    private long runEnd;

    // The column values of the open segment that can still belong to a result.
    private long minimumValue;
    private long maximumValue;
    private boolean isMissingCompetitive;

    CompositeSourceReader(CompositeSource source, ValueSource values, AggregationContext context) {
        this.source = source;
        this.context = context;
        this.type = values.getType();
        this.column = source.scale() == null ? ValueColumn.ofExactValues(values) : new ValueColumn(values);
        this.isMissingCompetitive = source.includesMissing();
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
        reserveTermBytes((long) Long.BYTES * column.getOrdinalCount() - termBytes);
        termsByOrdinal = new TypedValue[column.getOrdinalCount()];
        minimumValue = Long.MIN_VALUE;
        maximumValue = Long.MAX_VALUE;
    }

    void startBatch() {
        valueCount = -1;
        keysPosition = -1;
        nextIndex = 0;
    }

    /** Returns the first position from {@code start} whose document may have a key that is not excluded, or the batch's count. */
    int findCompetitivePosition(DocumentBatch batch, int start) throws IOException {
        if (isMissingCompetitive) {
            return start;
        }
        skipToPosition(batch, start);
        long[] values = column.values;
        int index = minimumValue <= maximumValue ? nextIndex : valueCount;
        while (index < valueCount
                && Long.compareUnsigned(values[index] - minimumValue, maximumValue - minimumValue) > 0) {
            index++;
        }
        nextIndex = index;
        return index < valueCount ? column.positions[index] : batch.count;
    }

    /**
     * Records that no result has {@code key}, a key of the last document, nor any that is further out in the order. Where keys
     * do not decrease as column values increase, this narrows the range of values.
     *
     * @param precedesResults whether the key is before the results, and not after them
     */
    void excludeKey(@Nullable TypedValue key, boolean precedesResults) {
        if (key == null) {
            isMissingCompetitive = false;
        } else if (documentKeys.size() == 1 && !column.hasRoundedValues()) {
            long value = column.values[nextIndex - 1];
            HistogramScale scale = source.scale();
            if (scale != null && !scale.isMonotonicAt(type, value)) {
                return;
            }
            if (precedesResults != source.descending()) {
                minimumValue = Math.max(minimumValue, value + 1);
            } else {
                maximumValue = Math.min(maximumValue, value - 1);
            }
        }
    }

    /** Returns the distinct keys of a document. The list is valid until another document is read. */
    List<@Nullable TypedValue> readKeys(DocumentBatch batch, int position) throws IOException {
        if (position == keysPosition) {
            return documentKeys;
        }
        keysPosition = position;
        skipToPosition(batch, position);
        documentKeys.clear();
        while (nextIndex < valueCount && column.positions[nextIndex] == position) {
            TypedValue key = readKey(nextIndex++);
            int keyCount = documentKeys.size();
            // A day can resume after the next one has begun.
            boolean isRepeated = (keyCount > 0 && source.compareValues(key, documentKeys.getLast()) == 0)
                    || (keyCount > 1 && key.equals(documentKeys.get(keyCount - 2)));
            if (!isRepeated) {
                documentKeys.add(key);
            }
        }
        if (documentKeys.isEmpty() && source.includesMissing()) {
            documentKeys.add(null);
        }
        return documentKeys;
    }

    private void skipToPosition(DocumentBatch batch, int position) throws IOException {
        if (valueCount < 0) {
            valueCount = column.readValues(batch);
        }
        if (column.isDense()) {
            nextIndex = position;
        }
        while (nextIndex < valueCount && column.positions[nextIndex] < position) {
            nextIndex++;
        }
    }

    private TypedValue readKey(int valueIndex) throws IOException {
        if (column.hasRoundedValues()) {
            return column.getNumber(valueIndex);
        }
        long value = column.values[valueIndex];
        return type.isBinary() ? lookUpTerm((int) value) : computeKey(value);
    }

    private TypedValue computeKey(long value) {
        if (runKey == null || value < runStart || value > runEnd) {
            TypedValue key = source.toKey(type, value);
            HistogramScale scale = source.scale();
            if (!key.equals(runKey)) {
                runKey = key;
                runStart = value;
                runEnd = value;
            }
            runStart = Math.min(runStart, value);
            runEnd = Math.max(runEnd, scale == null ? value : scale.getRunEnd(type, value));
        }
        return Objects.requireNonNull(runKey);
    }

    private TypedValue lookUpTerm(int ordinal) throws IOException {
        TypedValue term = termsByOrdinal[ordinal];
        if (term == null) {
            term = TypedValue.ofBytes(type, BytesRef.deepCopyOf(column.lookUpOrdinal(ordinal)));
            if (termBytes < (long) Long.BYTES * termsByOrdinal.length + MAX_CACHED_TERM_BYTES) {
                reserveTermBytes(80L + term.bytes().length);
                termsByOrdinal[ordinal] = term;
            }
        }
        return term;
    }

    private void reserveTermBytes(long byteCount) {
        context.reserveBytes(byteCount);
        termBytes += byteCount;
    }
}
