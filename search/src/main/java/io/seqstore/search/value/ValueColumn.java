package io.seqstore.search.value;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.segment.SparseBatchReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Reads the values of batches of documents: encoded numbers, or the segment's ordinals of strings. Not thread-safe. */
public final class ValueColumn {
    private static final int[] IDENTITY =
            IntStream.range(0, DocumentBatch.CAPACITY).toArray();

    /** The output of {@link #readValues}, in document order and ascending within a document. */
    public long[] values = new long[DocumentBatch.CAPACITY];
    /** For each value, the position of its document in the batch. */
    public int[] positions = IDENTITY;

    private final ValueSource source;

    /** One column per variant, if their values must be converted or merged. */
    private final ValueColumn[] variantColumns;

    /** As a column of {@link #variantColumns}: what its parent applies to its values first. */
    private final PreviousReleaseValues.@Nullable Conversion conversion;

    /** As a column of {@link #variantColumns}: the values that were read for the batch, and those already merged. */
    private int readCount;

    private int mergedCount;
    private SortedNumericDocValues numbers = DocValues.emptySortedNumeric();
    private int[] sparsePositions = new int[0];
    private SortedSetDocValues terms = DocValues.emptySortedSet();
    private @Nullable LeafReader reader;
    private @Nullable NumericDocValues denseValues;
    private @Nullable SparseBatchReader sparseReader;
    private int lastDocument;

    /** The unrounded {@link #values}, if {@link #hasRoundedValues}. */
    private @Nullable List<TypedValue> exactValues;

    public ValueColumn(ValueSource source) {
        this.source = source;
        conversion = null;
        boolean needsMerge = source.variants.size() > 1
                || source.variants.stream()
                        .anyMatch(field ->
                                needsConversion(FieldFormat.ofField(field).type())
                                        || ValueSource.findConversion(source.context, field) != null);
        this.variantColumns = needsMerge
                ? source.variants.stream()
                        .map(variant -> new ValueColumn(source, variant))
                        .toArray(ValueColumn[]::new)
                : new ValueColumn[0];
        source.context.reserveBytes(12L * DocumentBatch.CAPACITY * variantColumns.length);
    }

    private ValueColumn(ValueSource parent, SearchField variant) {
        source = parent.selectVariant(variant);
        conversion = ValueSource.findConversion(parent.context, variant);
        variantColumns = new ValueColumn[0];
    }

    /** Returns a column whose {@link #getNumber} and {@link #isRepeatedValue} are exact for a field with several numeric types. */
    public static ValueColumn ofExactValues(ValueSource source) {
        ValueColumn column = new ValueColumn(source);
        column.exactValues = source.hasSeveralTypes() ? new ArrayList<>() : null;
        return column;
    }

    /** Returns whether different results of {@link #getNumber} can have equal {@link #values}. */
    public boolean hasRoundedValues() {
        return exactValues != null;
    }

    /** Returns the number that {@code values[index]} stands for. */
    public TypedValue getNumber(int index) {
        return exactValues != null ? exactValues.get(index) : TypedValue.ofNumber(source.getType(), values[index]);
    }

    public void openSegment(LeafReaderContext segment) throws IOException {
        source.assumption.run();
        reader = segment.reader();
        openIterators(reader);
        for (ValueColumn column : variantColumns) {
            column.openSegment(segment);
        }
    }

    private void openIterators(LeafReader leaf) throws IOException {
        lastDocument = -1;
        if (!isReadAsStored()) {
            return;
        }
        SearchField field = source.variants.getFirst();
        sparseReader = source.missingValue == null ? field.getSparseReader(leaf) : null;
        if (source.getType().isBinary()) {
            terms = field.getTermValues(leaf);
            denseValues = field.getDenseOrdinals(leaf);
        } else {
            numbers = field.getNumericValues(leaf);
            DocValuesSkipper skipper = field.getSkipper(leaf);
            denseValues =
                    skipper != null && skipper.docCount() == leaf.maxDoc() ? DocValues.unwrapSingleton(numbers) : null;
        }
    }

    private boolean isReadAsStored() {
        return source.variants.size() == 1 && variantColumns.length == 0;
    }

    /** Returns the value ranges of the open segment and of its blocks, if they are known. */
    public @Nullable DocValuesSkipper getSkipper() throws IOException {
        return reader != null && isReadAsStored() ? source.variants.getFirst().getSkipper(reader) : null;
    }

    /** Returns the open segment's terms in ordinal order with their document frequencies, if the field has terms. */
    public @Nullable TermsEnum getTermCounts() throws IOException {
        return terms.getValueCount() == 0 ? null : source.variants.getFirst().getTermCounts(requireNonNull(reader));
    }

    /** Returns whether {@link #readValues} can find a value in the open segment. */
    public boolean hasValues() {
        return isDense()
                || source.missingValue != null
                || terms.cost() > 0
                || numbers.cost() > 0
                || Arrays.stream(variantColumns).anyMatch(ValueColumn::hasValues);
    }

    /** Returns whether every document of the open segment has exactly one value. */
    public boolean isDense() {
        return denseValues != null;
    }

    /** Returns the segment field that is read. Call it only if {@link #isDense}. */
    public String getIndexedName() {
        return source.variants.getFirst().getMapping().getIndexedName();
    }

    /** Fills {@link #values} and {@link #positions} and returns their length. Batches may come in any order. */
    public int readValues(DocumentBatch batch) throws IOException {
        if (batch.documents[0] <= lastDocument) {
            openIterators(requireNonNull(reader));
        }
        lastDocument = batch.documents[batch.count - 1];
        if (denseValues != null && !batch.hasDuplicates) {
            denseValues.longValues(batch.count, batch.documents, values, 0);
            positions = IDENTITY;
            return batch.count;
        }
        int capacity = sparseReader == null || batch.hasDuplicates
                ? -1
                : sparseReader.locateValues(batch.documents, batch.count);
        if (sparseReader == null || capacity < 0) {
            return readEachDocument(batch);
        }
        ensureCapacity(capacity);
        positions = sparsePositions;
        return sparseReader.readValues(batch.documents, batch.count, values, positions);
    }

    private int readEachDocument(DocumentBatch batch) throws IOException {
        int valueCount = 0;
        if (exactValues != null) {
            exactValues.clear();
        }
        for (ValueColumn column : variantColumns) {
            column.readCount = column.hasValues() ? column.readValues(batch) : 0;
            column.mergedCount = 0;
        }
        boolean isBinary = source.getType().isBinary();
        for (int position = 0; position < batch.count; position++) {
            int start = valueCount;
            int document = batch.documents[position];
            valueCount = variantColumns.length > 0
                    ? mergeVariants(position, start)
                    : isBinary ? readOrdinals(document, start) : readNumbers(document, start);
            if (valueCount == start && source.missingValue != null) {
                ensureCapacity(start + 1);
                values[valueCount++] = readMissingValue(source.missingValue);
            }
            for (int index = start; index < valueCount; index++) {
                sparsePositions[index] = position;
            }
        }
        positions = sparsePositions;
        return valueCount;
    }

    private long readMissingValue(TypedValue value) {
        if (exactValues != null) {
            exactValues.add(value);
        }
        if (source.getType().isBinary()) {
            return terms.getValueCount();
        }
        return source.hasSeveralTypes() ? convertValue(value.type(), value.number()) : value.number();
    }

    private int readOrdinals(int document, int start) throws IOException {
        int end = terms.advanceExact(document) ? start + terms.docValueCount() : start;
        ensureCapacity(end);
        for (int index = start; index < end; index++) {
            values[index] = terms.nextOrd();
        }
        return end;
    }

    private int readNumbers(int document, int start) throws IOException {
        int end = numbers.advanceExact(document) ? start + numbers.docValueCount() : start;
        ensureCapacity(end);
        for (int index = start; index < end; index++) {
            values[index] = numbers.nextValue();
        }
        return end;
    }

    private int mergeVariants(int position, int start) {
        int index = start;
        for (ValueColumn column : variantColumns) {
            while (column.mergedCount < column.readCount && column.positions[column.mergedCount] == position) {
                ValueType storedType = column.source.getType();
                long value = column.values[column.mergedCount++];
                if (column.conversion != null) {
                    storedType = column.conversion.type();
                    value = column.conversion.converter().applyAsLong(value);
                }
                ensureCapacity(index + 1);
                values[index++] = needsConversion(storedType) ? convertValue(storedType, value) : value;
                if (exactValues != null) {
                    exactValues.add(TypedValue.ofNumber(storedType, value));
                }
            }
        }
        if (index - start > 1) {
            Arrays.sort(values, start, index);
            if (exactValues != null) {
                exactValues.subList(start, index).sort(null);
            }
        }
        return index;
    }

    private boolean needsConversion(ValueType storedType) {
        return storedType != source.getType()
                && !(storedType.isFloatingPoint() && source.getType().isFloatingPoint());
    }

    private long convertValue(ValueType storedType, long value) {
        if (source.getType().isFloatingPoint()) {
            return NumericUtils.doubleToSortableLong(storedType.toDouble(value));
        }
        return storedType == ValueType.DATE_NANOS
                ? TimeUnit.NANOSECONDS.toMillis(value)
                : (long) storedType.toDouble(value);
    }

    private void ensureCapacity(int valueCount) {
        if (valueCount > sparsePositions.length) {
            int capacity = Math.max(values.length, ArrayUtil.oversize(valueCount, Long.BYTES));
            source.context.reserveBytes(12L * (capacity - values.length));
            if (exactValues != null) {
                source.context.reserveBytes(32L * (capacity - sparsePositions.length));
            }
            values = Arrays.copyOf(values, capacity);
            sparsePositions = Arrays.copyOf(sparsePositions, capacity);
        }
    }

    /** Returns whether the same document has this value at the previous index. */
    public boolean isRepeatedValue(int index) {
        return index > 0
                && positions[index] == positions[index - 1]
                && values[index] == values[index - 1]
                && (exactValues == null || getNumber(index).compareTo(getNumber(index - 1)) == 0);
    }

    /** The last ordinal stands for the source's missing value. */
    public int getOrdinalCount() {
        return Math.toIntExact(terms.getValueCount() + 1);
    }

    /** The result is valid until the next call. */
    public BytesRef lookUpOrdinal(long ordinal) throws IOException {
        return ordinal == terms.getValueCount()
                ? requireNonNull(source.missingValue).bytes()
                : terms.lookupOrd(ordinal);
    }

    /** Returns the ordinal of {@code term}, or {@code -insertionPoint - 1}. */
    public long findOrdinal(BytesRef term) throws IOException {
        return terms.lookupTerm(term);
    }
}
