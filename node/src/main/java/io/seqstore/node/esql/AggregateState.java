package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.CompensatedSum;
import io.seqstore.search.aggregation.DistinctCounter;
import io.seqstore.search.aggregation.QuantileSketch;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One aggregate of one group. The methods that add to it return the bytes by which it has grown. Not thread-safe. */
interface AggregateState {
    /** Adds the values of {@code block} from index {@code start} to {@code end}, exclusive. */
    long addValues(Block block, int start, int end);

    void writeTo(WireWriter writer);

    long mergeFrom(WireReader reader);

    /** Returns the cell. Throws {@link ArithmeticException} if its type cannot hold it. */
    @Nullable
    Object computeResult();

    /** Returns the heap of an empty state apart from its own fields. */
    default long estimateInitialBytes() {
        return 0;
    }

    final class Count implements AggregateState {
        private long count;

        @Override
        public long addValues(Block block, int start, int end) {
            count += end - start;
            return 0;
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(count);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            count += reader.readVarLong();
            return 0;
        }

        @Override
        public Object computeResult() {
            return count;
        }
    }

    /** The sum has 128 bits, so the result does not depend on the order of the values. */
    final class IntegerSum implements AggregateState {
        private final boolean isAverage;
        private long count;
        private long lowBits;

        /** The sum is {@code lowBits + overflowCount * 2^64}. */
        private long overflowCount;

        IntegerSum(boolean isAverage) {
            this.isAverage = isAverage;
        }

        @Override
        public long addValues(Block block, int start, int end) {
            for (int index = start; index < end; index++) {
                addValue(block.numbers[index]);
            }
            count += end - start;
            return 0;
        }

        private void addValue(long value) {
            long sum = lowBits + value;
            if (((lowBits ^ sum) & (value ^ sum)) < 0) {
                overflowCount += Long.signum(value);
            }
            lowBits = sum;
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(count).writeSignedVarLong(overflowCount).writeSignedVarLong(lowBits);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            count += reader.readVarLong();
            overflowCount += reader.readSignedVarLong();
            addValue(reader.readSignedVarLong());
            return 0;
        }

        @Override
        public @Nullable Object computeResult() {
            if (count == 0) {
                return null;
            }
            if (isAverage) {
                return (overflowCount * 0x1p64 + (double) lowBits) / count;
            }
            if (overflowCount != 0) {
                throw new ArithmeticException("long overflow");
            }
            return lowBits;
        }
    }

    final class DoubleSum implements AggregateState {
        private final boolean isAverage;
        private final CompensatedSum sum = new CompensatedSum();
        private long count;

        DoubleSum(boolean isAverage) {
            this.isAverage = isAverage;
        }

        @Override
        public long addValues(Block block, int start, int end) {
            for (int index = start; index < end; index++) {
                sum.addValue(block.type.decodeDouble(block.numbers[index]));
            }
            count += end - start;
            return 0;
        }

        @Override
        public void writeTo(WireWriter writer) {
            sum.writeTo(writer.writeVarLong(count));
        }

        @Override
        public long mergeFrom(WireReader reader) {
            count += reader.readVarLong();
            sum.mergeFrom(reader);
            return 0;
        }

        @Override
        public @Nullable Object computeResult() {
            return count == 0 ? null : (Object) Casts.requireFinite(sum.getValue() / (isAverage ? count : 1));
        }
    }

    /** The population's standard deviation, by Welford's method, which unlike a sum of squares survives a large mean. */
    final class Deviation implements AggregateState {
        private long count;
        private double mean;
        private double squaredDistances;

        @Override
        public long addValues(Block block, int start, int end) {
            for (int index = start; index < end; index++) {
                addMoments(1, block.type.decodeDouble(block.numbers[index]), 0);
            }
            return 0;
        }

        private void addMoments(long otherCount, double otherMean, double otherDistances) {
            if (otherCount > 0) {
                double difference = otherMean - mean;
                double weight = (double) otherCount / (count + otherCount);
                squaredDistances += otherDistances + difference * weight * count * difference;
                mean += difference * weight;
                count += otherCount;
            }
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(count).writeDouble(mean).writeDouble(squaredDistances);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            addMoments(reader.readVarLong(), reader.readDouble(), reader.readDouble());
            return 0;
        }

        @Override
        public @Nullable Object computeResult() {
            return count == 0 ? null : (Object) Casts.requireFinite(Math.sqrt(squaredDistances / count));
        }
    }

    /** The minimum or maximum of an encoded type. */
    final class ExtremeNumber implements AggregateState {
        private final DataType type;

        /** Inverting the bits reverses the order, so a maximum is kept as the minimum of inverted values. */
        private final long mask;

        private long minimum = Long.MAX_VALUE;
        private boolean hasValue;

        ExtremeNumber(DataType type, boolean isMaximum) {
            this.type = type;
            mask = isMaximum ? -1 : 0;
        }

        @Override
        public long addValues(Block block, int start, int end) {
            long lowest = minimum;
            for (int index = start; index < end; index++) {
                lowest = Math.min(lowest, block.numbers[index] ^ mask);
            }
            minimum = lowest;
            hasValue |= start < end;
            return 0;
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeBoolean(hasValue).writeLong(minimum);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            hasValue |= reader.readBoolean();
            minimum = Math.min(minimum, reader.readLong());
            return 0;
        }

        @Override
        public @Nullable Object computeResult() {
            return hasValue ? type.decodeValue(minimum ^ mask) : null;
        }
    }

    /** A state that keeps some of the values themselves. */
    abstract class ValueList implements AggregateState {
        final DataType type;
        private final Comparator<Object> order;

        ValueList(DataType type, Comparator<Object> order) {
            this.type = type;
            this.order = order;
        }

        abstract long addValue(Object value);

        abstract Collection<Object> getValues();

        @Override
        public long addValues(Block block, int start, int end) {
            long addedBytes = 0;
            for (int index = start; index < end; index++) {
                addedBytes += addValue(block.getValue(index));
            }
            return addedBytes;
        }

        @Override
        public void writeTo(WireWriter writer) {
            type.writeCell(List.copyOf(getValues()), writer);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            return Cells.listValues(type.readCell(reader)).stream()
                    .mapToLong(this::addValue)
                    .sum();
        }

        @Override
        public Object computeResult() {
            return getValues().stream().sorted(order).toList();
        }

        @Override
        public long estimateInitialBytes() {
            return 128;
        }
    }

    final class DistinctValues extends ValueList {
        private final Set<Object> values = new HashSet<>();

        DistinctValues(DataType type) {
            super(type, type::compareValues);
        }

        @Override
        long addValue(Object value) {
            return values.add(value) ? 48 + Cells.estimateBytes(value) : 0;
        }

        @Override
        Collection<Object> getValues() {
            return values;
        }
    }

    /** The first {@code limit} values in {@code order}, with repetitions. */
    final class FirstValues extends ValueList {
        private final int limit;

        /** The last value is at the head. */
        private final PriorityQueue<Object> values;

        FirstValues(DataType type, Comparator<Object> order, int limit) {
            super(type, order);
            this.limit = limit;
            values = new PriorityQueue<>(1, order.reversed());
        }

        @Override
        long addValue(Object value) {
            if (values.size() == limit && values.comparator().compare(value, values.element()) <= 0) {
                return 0;
            }
            values.add(value);
            return Cells.estimateBytes(value) - (values.size() > limit ? Cells.estimateBytes(values.remove()) : 0);
        }

        @Override
        Collection<Object> getValues() {
            return values;
        }
    }

    final class Percentile implements AggregateState {
        /** As in the {@code percentiles} aggregation. */
        private static final int BIN_COUNT = 2000;

        private final QuantileSketch sketch = new QuantileSketch(BIN_COUNT);
        private final double fraction;

        Percentile(double fraction) {
            this.fraction = fraction;
        }

        @Override
        public long addValues(Block block, int start, int end) {
            long addedBytes = 0;
            for (int index = start; index < end; index++) {
                addedBytes += sketch.addValue(block.type.decodeDouble(block.numbers[index]));
            }
            return addedBytes;
        }

        @Override
        public void writeTo(WireWriter writer) {
            sketch.writeTo(writer);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            long previousBytes = sketch.getHeapBytes();
            sketch.mergeFrom(reader);
            return sketch.getHeapBytes() - previousBytes;
        }

        @Override
        public @Nullable Object computeResult() {
            double value = sketch.getQuantile(fraction);
            return Double.isNaN(value) ? null : (Object) Casts.requireFinite(value);
        }

        @Override
        public long estimateInitialBytes() {
            return 128;
        }
    }

    final class DistinctCount implements AggregateState {
        private final DistinctCounter counter;
        private final boolean isOnlyGroup;

        /** The segment whose ordinals the only group marks, to hash each term once and in order. */
        private @Nullable TermDictionary dictionary;

        private FixedBitSet ordinals = new FixedBitSet(0);

        DistinctCount(int threshold, boolean isOnlyGroup) {
            counter = new DistinctCounter(threshold);
            this.isOnlyGroup = isOnlyGroup;
        }

        @Override
        public long addValues(Block block, int start, int end) {
            TermDictionary terms = block.dictionary;
            if (terms != null && isOnlyGroup) {
                if (!terms.equals(dictionary)) {
                    dictionary = terms;
                    ordinals = terms.createOrdinalSet(counter);
                }
                for (int index = start; index < end; index++) {
                    ordinals.set((int) block.numbers[index]);
                }
                return 0;
            }
            long previousBytes = counter.getHeapBytes();
            for (int index = start; index < end; index++) {
                counter.addHash(terms != null ? terms.getHash((int) block.numbers[index]) : block.hashValue(index));
            }
            return counter.getHeapBytes() - previousBytes;
        }

        @Override
        public void writeTo(WireWriter writer) {
            counter.writeTo(writer);
        }

        @Override
        public long mergeFrom(WireReader reader) {
            long previousBytes = counter.getHeapBytes();
            counter.mergeFrom(reader);
            return counter.getHeapBytes() - previousBytes;
        }

        @Override
        public Object computeResult() {
            return counter.getCardinality();
        }

        @Override
        public long estimateInitialBytes() {
            return 192;
        }
    }
}
