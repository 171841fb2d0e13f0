package io.seqstore.search.aggregation;

import io.seqstore.common.StoreException;
import io.seqstore.search.aggregation.pipeline.ArithmeticScript;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Collects a metric by passing each run of values with the same parent bucket to that bucket's result. */
abstract class MetricAggregator<R extends AggregationResult> implements Aggregator {
    final ValueColumn column;
    final BucketStates<R> results;
    private final boolean topLevel;
    private ValueConverter valueConverter = (_, _) -> {};

    /** The field without its {@code missing} value, if a script must tell the two apart. */
    private @Nullable ValueColumn storedValues;

    private interface ValueConverter {
        void convertValues(DocumentBatch batch, int valueCount) throws IOException;
    }

    MetricAggregator(AggregationContext context, boolean topLevel, ValueColumn column, Supplier<R> resultFactory) {
        this.column = column;
        this.results = new BucketStates<>(context, 128, resultFactory);
        this.topLevel = topLevel;
    }

    /**
     * Replaces each stored value with the result of the script of {@code options}, if there is one, and returns the type of the values. As in
     * Elasticsearch, {@code missing} is not passed to the script.
     */
    final ValueType applyScript(FieldOptions options, ValueSource source, AggregationContext context) {
        ArithmeticScript script = options.script();
        if (script == null) {
            return source.getType();
        }
        double[] input = new double[1];
        DoubleSupplier evaluator = script.createEvaluator(input);
        storedValues = options.missing() == null
                ? null
                : new ValueColumn(ValueSource.resolve(context.getShard(), options.field(), ValueType.DOUBLE));
        valueConverter = (batch, valueCount) -> {
            ValueColumn stored = storedValues == null ? column : storedValues;
            int storedCount = storedValues == null ? valueCount : stored.readValues(batch);
            for (int index = 0, storedIndex = 0; index < valueCount; index++) {
                boolean isStored =
                        storedIndex < storedCount && stored.positions[storedIndex] == column.positions[index];
                storedIndex += isStored ? 1 : 0;
                input[0] = source.getType().toDouble(column.values[index]);
                double value = isStored ? evaluator.getAsDouble() : input[0];
                if (!Double.isFinite(value)) {
                    throw StoreException.ofIllegalArgument("[script] gives [" + value + "] for _value=" + input[0]);
                }
                column.values[index] = NumericUtils.doubleToSortableLong(value);
            }
        };
        return ValueType.DOUBLE;
    }

    /** Adds the elements of {@code column.values} from {@code start} to {@code end}, exclusive. */
    abstract void addValues(R result, int start, int end) throws IOException;

    @Override
    public void startSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
        if (storedValues != null) {
            storedValues.openSegment(segment);
        }
    }

    @Override
    public final void collectBatch(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        valueConverter.convertValues(batch, valueCount);
        int start = 0;
        while (start < valueCount) {
            int bucket = batch.buckets[column.positions[start]];
            int end = topLevel ? valueCount : start + 1;
            while (end < valueCount && batch.buckets[column.positions[end]] == bucket) {
                end++;
            }
            addValues(results.getOrCreate(bucket), start, end);
            start = end;
        }
    }

    @Override
    public final AggregationResult buildResult(int parentBucket) {
        return results.getOrEmpty(parentBucket);
    }
}
