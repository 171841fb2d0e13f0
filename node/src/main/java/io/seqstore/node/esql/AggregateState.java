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

/** What one group keeps of its values for some aggregates. The methods that add to it return the bytes by which it has grown. Not thread-safe. */
interface AggregateState {
    /** Creates states. Equal kinds create equal states. */
    interface Kind {
        AggregateState createState();
    }

    record SummaryKind(DataType type) implements Kind {
        @Override
        public AggregateState createState() {
            return new Summary(type);
        }
    }

    /** Adds the values of {@code block} from index {@code start} to {@code end}, exclusive. */
    long addValues(CellBlock block, int start, int end);

    /** Adds each row to the state of its group. {@code states} have the class of this one. */
    default long addRows(CellBlock block, int[] groups, AggregateState[] states) {
        long addedBytes = 0;
        for (int row = 0; row < block.rowCount; row++) {
            addedBytes += states[groups[row]].addValues(block, block.getStart(row), block.getEnd(row));
        }
        return addedBytes;
    }

    void writeTo(WireWriter writer);

    long mergeFrom(WireReader reader);

    /** Returns the heap of an empty state apart from its own fields. */
    default long estimateInitialBytes() {
        return 0;
    }

    final class Count implements AggregateState {
        private long count;

        @Override
        public long addValues(CellBlock block, int start, int end) {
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

        Object getCount() {
            return count;
        }
    }

    /** The count, extremes and sum of an encoded type. An integer sum has 128 bits, so it does not depend on the order of the values. */
    final class Summary implements AggregateState {
        private final DataType type;
        private final @Nullable CompensatedSum doubleSum;
        private long count;
        private long minimum = Long.MAX_VALUE;
        private long maximum = Long.MIN_VALUE;
        private long lowBits;

        /** The integer sum is {@code lowBits + overflowCount * 2^64}. */
        private long overflowCount;

        Summary(DataType type) {
            this.type = type;
            doubleSum = type == DataType.DOUBLE || type == DataType.UNSIGNED_LONG ? new CompensatedSum() : null;
        }

        @Override
        public long addValues(CellBlock block, int start, int end) {
            long[] numbers = block.numbers;
            long lowest = minimum;
            long highest = maximum;
            long wrappedSum = 0;
            for (int index = start; index < end; index++) {
                lowest = Math.min(lowest, numbers[index]);
                highest = Math.max(highest, numbers[index]);
                wrappedSum += numbers[index];
            }
            minimum = lowest;
            maximum = highest;
            count += end - start;
            if (doubleSum != null) {
                for (int index = start; index < end; index++) {
                    doubleSum.addValue(type.decodeDouble(numbers[index]));
                }
            } else if (isSumExact(lowest, highest, end - start)) {
                addInteger(wrappedSum);
            } else {
                for (int index = start; index < end; index++) {
                    addInteger(numbers[index]);
                }
            }
            return 0;
        }

        private static boolean isSumExact(long lowest, long highest, int valueCount) {
            return Math.max((double) highest, -(double) lowest) * valueCount < 0x1p62;
        }

        private void addInteger(long value) {
            long sum = lowBits + value;
            if (((lowBits ^ sum) & (value ^ sum)) < 0) {
                overflowCount += Long.signum(value);
            }
            lowBits = sum;
        }

        @Override
        public long addRows(CellBlock block, int[] groups, AggregateState[] states) {
            if (!block.isDense() || doubleSum != null) {
                return AggregateState.super.addRows(block, groups, states);
            }
            for (int row = 0; row < block.rowCount; row++) {
                Summary state = (Summary) states[groups[row]];
                long value = block.numbers[row];
                state.count++;
                state.minimum = Math.min(state.minimum, value);
                state.maximum = Math.max(state.maximum, value);
                state.addInteger(value);
            }
            return 0;
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(count).writeSignedVarLong(minimum).writeSignedVarLong(maximum);
            if (doubleSum != null) {
                doubleSum.writeTo(writer);
            } else {
                writer.writeSignedVarLong(overflowCount).writeSignedVarLong(lowBits);
            }
        }

        @Override
        public long mergeFrom(WireReader reader) {
            count += reader.readVarLong();
            minimum = Math.min(minimum, reader.readSignedVarLong());
            maximum = Math.max(maximum, reader.readSignedVarLong());
            if (doubleSum != null) {
                doubleSum.mergeFrom(reader);
            } else {
                overflowCount += reader.readSignedVarLong();
                addInteger(reader.readSignedVarLong());
            }
            return 0;
        }

        @Override
        public long estimateInitialBytes() {
            return doubleSum == null ? 0 : 32;
        }

        /** @param name {@code min}, {@code max}, {@code sum} or {@code avg} */
        @Nullable
        Object computeResult(String name) {
            if (count == 0) {
                return null;
            }
            if (name.equals("min") || name.equals("max")) {
                return type.decodeValue(name.equals("min") ? minimum : maximum);
            }
            if (name.equals("avg") || doubleSum != null) {
                double sum = doubleSum != null ? doubleSum.getValue() : overflowCount * 0x1p64 + (double) lowBits;
                return Casts.requireFinite(name.equals("avg") ? sum / count : sum);
            }
            if (overflowCount != 0) {
                throw new ArithmeticException("long overflow");
            }
            return lowBits;
        }
    }

    /** The population's standard deviation, by Welford's method, which unlike a sum of squares survives a large mean. */
    final class Deviation implements AggregateState {
        private long count;
        private double mean;
        private double squaredDistances;

        @Override
        public long addValues(CellBlock block, int start, int end) {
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

        @Nullable
        Object computeDeviation() {
            return count == 0 ? null : (Object) Casts.requireFinite(Math.sqrt(squaredDistances / count));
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
        public long addValues(CellBlock block, int start, int end) {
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

        Object sortValues() {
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

        @Override
        public long addValues(CellBlock block, int start, int end) {
            long addedBytes = 0;
            for (int index = start; index < end; index++) {
                addedBytes += sketch.addValue(block.type.decodeDouble(block.numbers[index]));
            }
            return addedBytes;
        }

        @Override
        public long addRows(CellBlock block, int[] groups, AggregateState[] states) {
            if (!block.isDense()) {
                return AggregateState.super.addRows(block, groups, states);
            }
            long addedBytes = 0;
            for (int row = 0; row < block.rowCount; row++) {
                addedBytes +=
                        ((Percentile) states[groups[row]]).sketch.addValue(block.type.decodeDouble(block.numbers[row]));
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

        @Nullable
        Object computeQuantile(double fraction) {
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
        public long addValues(CellBlock block, int start, int end) {
            TermDictionary terms = block.dictionary;
            if (terms != null && isOnlyGroup) {
                if (!terms.equals(dictionary)) {
                    dictionary = terms;
                    ordinals = terms.getCountedOrdinals(counter);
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

        Object getCardinality() {
            return counter.getCardinality();
        }

        @Override
        public long estimateInitialBytes() {
            return 192;
        }
    }
}
