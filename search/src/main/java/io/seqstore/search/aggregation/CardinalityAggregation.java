package io.seqstore.search.aggregation;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.common.wire.WireReader;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TermHashes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** The {@code cardinality} aggregation: a set of 64-bit hashes up to {@code precision_threshold}, then a sketch. */
final class CardinalityAggregation implements Aggregation {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final FieldOptions options;
    private final int threshold;

    CardinalityAggregation(JsonFields fields) {
        options = FieldOptions.parse("cardinality", fields);
        threshold = fields.getInt("precision_threshold", DistinctCounter.DEFAULT_THRESHOLD, 0);
        fields.ignoreKeys("execution_hint");
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) {
        ValueSource source = options.resolveValues(context);
        ValueType type = source.getType();
        boolean hasSignedType = hasSignedType(source, context.getShard().getFieldTypes());
        return new MetricAggregator<Result>(context, topLevel, ValueColumn.ofExactValues(source), Result::new) {
            private TermHashes hashes = new TermHashes(0, this::hashOrdinal);

            @Override
            public void startSegment(LeafReaderContext segment) throws IOException {
                super.startSegment(segment);
                context.reserveBytes((long) Long.BYTES * (column.getOrdinalCount() - hashes.getOrdinalCount()));
                hashes = new TermHashes(column.getOrdinalCount(), this::hashOrdinal);
            }

            // Terms are much cheaper to read in order than at random.
            @Override
            public void collectSegment(SegmentMatches matches) throws IOException {
                if (!type.isBinary()) {
                    matches.forEachBatch(this::collectBatch);
                    return;
                }
                FixedBitSet ordinals = new FixedBitSet(column.getOrdinalCount());
                matches.forEachBatch(batch -> {
                    for (int index = column.readValues(batch) - 1; index >= 0; index--) {
                        ordinals.set((int) column.values[index]);
                    }
                });
                Result result = results.getOrCreate(0);
                long previousBytes = result.getHeapBytes();
                ordinals.forEach(0, ordinals.length(), 0, ordinal -> result.addHash(hashOrdinal(ordinal)));
                context.reserveBytes(result.getHeapBytes() - previousBytes);
            }

            @Override
            void addValues(Result result, int start, int end) throws IOException {
                long previousBytes = result.getHeapBytes();
                for (int index = start; index < end; index++) {
                    long value = column.values[index];
                    if (column.hasRoundedValues()) {
                        TypedValue number = column.getNumber(index);
                        result.addHash(hashNumber(number.type(), number.number(), hasSignedType));
                    } else {
                        result.addHash(
                                type.isBinary() ? hashes.getHash((int) value) : hashNumber(type, value, hasSignedType));
                    }
                }
                context.reserveBytes(result.getHeapBytes() - previousBytes);
            }

            private long hashOrdinal(int ordinal) throws IOException {
                BytesRef bytes = column.lookUpOrdinal(ordinal);
                return HASHER.hashBytesToLong(bytes.bytes, bytes.offset, bytes.length);
            }
        };
    }

    /**
     * Returns whether a shard of the search has the field as a signed number. Only then do unsigned values from 2^63 hash unlike
     * the negative ones with the same bits, because the nodes of release 0.2.0 hash them alike.
     */
    private boolean hasSignedType(ValueSource source, FieldTypes types) {
        String name = "\0signed " + options.field();
        if (source.isMapped()
                && (source.getType() == ValueType.LONG || source.getType().isFloatingPoint())) {
            types.recordPresence(name);
            return true;
        }
        return source.getType() == ValueType.UNSIGNED_LONG && types.isPresent(name);
    }

    /** 1 and 1.0 hash alike, because a field can be an integer in one index and floating-point in another. */
    private static long hashNumber(ValueType type, long encodedValue, boolean hasSignedType) {
        if (hasSignedType && type == ValueType.UNSIGNED_LONG && encodedValue >= 0) {
            TypedValue number = TypedValue.ofNumber(type, encodedValue).castIfExact(ValueType.DOUBLE);
            return number.type() == type
                    ? HASHER.hashLongLongToLong(encodedValue, 0)
                    : HASHER.hashLongToLong(number.number());
        }
        double value = type.toDouble(encodedValue);
        boolean isWhole = type.isFloatingPoint()
                && value == Math.rint(value)
                && Math.abs(value) < 0x1p63
                && Double.compare(value, -0.0) != 0;
        return HASHER.hashLongToLong(
                isWhole
                        ? (long) value
                        : type == ValueType.UNSIGNED_LONG ? encodedValue - Long.MIN_VALUE : encodedValue);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private final class Result extends DistinctCounter implements AggregationResult {
        Result() {
            super(threshold);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            long previousBytes = getHeapBytes();
            mergeFrom(reader);
            task.reserveBytes(Math.max(0, getHeapBytes() - previousBytes));
        }

        @Override
        public String getTypeName() {
            return "cardinality";
        }

        @Override
        public double getOrderValue(List<String> path) {
            return AggregationResult.selectsSingleValue(path)
                    ? (double) getCardinality()
                    : AggregationResult.super.getOrderValue(path);
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            context.generator.writeNumberField("value", getCardinality());
        }
    }
}
