package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import org.apache.lucene.util.NumericUtils;

/**
 * A histogram of at most {@code capacity} bins, each with the lowest and highest of its values. A bin holds the doubles
 * that differ only in their last {@code shift} bits, and {@code shift} is the least with which the values fit. The state
 * therefore depends only on the values, not on their order or on how sketches were merged. Not thread-safe.
 */
final class QuantileSketch {
    private static final int BIN_BYTES = 3 * Long.BYTES;

    private final int capacity;

    // By ascending value, in the encoding of NumericUtils.doubleToSortableLong.
    private long[] minimums = new long[0];
    private long[] maximums = new long[0];
    private long[] counts = new long[0];

    private int binCount;
    private int shift;
    private long valueCount;

    QuantileSketch(int capacity) {
        this.capacity = capacity;
    }

    long getHeapBytes() {
        return (long) BIN_BYTES * counts.length;
    }

    void addValue(double value) {
        long encoded = NumericUtils.doubleToSortableLong(value);
        addBin(encoded, encoded, 1);
    }

    private void addBin(long minimum, long maximum, long count) {
        valueCount += count;
        int bin = findBin(minimum >> shift);
        if (bin < binCount && minimums[bin] >> shift == minimum >> shift) {
            extendBin(bin, minimum, maximum, count);
            return;
        }
        int length = binCount < counts.length ? counts.length : Math.min(capacity + 1, 2 * binCount + 4);
        minimums = insertElement(minimums, length, bin, minimum);
        maximums = insertElement(maximums, length, bin, maximum);
        counts = insertElement(counts, length, bin, count);
        binCount++;
        while (binCount > capacity) {
            raiseShift(shift + 1);
        }
    }

    /** Returns the first bin whose key is at least {@code key}. The loop has no branch that depends on the values. */
    private int findBin(long key) {
        long lowest = key << shift;
        int start = 0;
        for (int length = binCount; length > 1; length -= length / 2) {
            start += minimums[start + length / 2 - 1] < lowest ? length / 2 : 0;
        }
        return binCount > 0 && minimums[start] < lowest ? start + 1 : start;
    }

    private long[] insertElement(long[] array, int length, int index, long element) {
        long[] result = length == array.length ? array : Arrays.copyOf(array, length);
        System.arraycopy(result, index, result, index + 1, binCount - index);
        result[index] = element;
        return result;
    }

    private void extendBin(int bin, long minimum, long maximum, long count) {
        minimums[bin] = Math.min(minimums[bin], minimum);
        maximums[bin] = Math.max(maximums[bin], maximum);
        counts[bin] += count;
    }

    private void raiseShift(int newShift) {
        shift = newShift;
        int keptCount = 0;
        for (int bin = 0; bin < binCount; bin++) {
            if (keptCount > 0 && minimums[keptCount - 1] >> shift == minimums[bin] >> shift) {
                extendBin(keptCount - 1, minimums[bin], maximums[bin], counts[bin]);
            } else {
                minimums[keptCount] = minimums[bin];
                maximums[keptCount] = maximums[bin];
                counts[keptCount++] = counts[bin];
            }
        }
        binCount = keptCount;
    }

    /** Interpolates linearly between the two nearest values. Returns NaN if there is none. */
    double getQuantile(double fraction) {
        if (valueCount == 0) {
            return Double.NaN;
        }
        double rank = fraction * (valueCount - 1);
        return interpolate(estimateValue((long) rank), estimateValue((long) Math.ceil(rank)), rank - Math.floor(rank));
    }

    /** Assumes that the values of a bin are evenly spaced. */
    private double estimateValue(long rank) {
        int bin = 0;
        long rankInBin = rank;
        while (rankInBin >= counts[bin]) {
            rankInBin -= counts[bin++];
        }
        return interpolate(getMinimum(bin), getMaximum(bin), (double) rankInBin / Math.max(1, counts[bin] - 1));
    }

    /** Returns the fraction of the values that are at most {@code value}, or NaN if there is none. */
    double getRank(double value) {
        double count = 0;
        for (int bin = 0; bin < binCount && getMinimum(bin) <= value; bin++) {
            count += getMaximum(bin) <= value
                    ? counts[bin]
                    : 1
                            + Math.floor((counts[bin] - 1)
                                    * (value - getMinimum(bin))
                                    / (getMaximum(bin) - getMinimum(bin)));
        }
        return count / valueCount;
    }

    private double getMinimum(int bin) {
        return NumericUtils.sortableLongToDouble(minimums[bin]);
    }

    private double getMaximum(int bin) {
        return NumericUtils.sortableLongToDouble(maximums[bin]);
    }

    private static double interpolate(double lower, double upper, double fraction) {
        return fraction == 0 ? lower : fraction == 1 ? upper : lower + fraction * (upper - lower);
    }

    void writeTo(WireWriter writer) {
        writer.writeVarInt(shift).writeVarInt(binCount);
        for (int bin = 0; bin < binCount; bin++) {
            writer.writeLong(minimums[bin])
                    .writeVarLong(maximums[bin] - minimums[bin])
                    .writeVarLong(counts[bin]);
        }
    }

    void mergeFrom(WireReader reader) {
        raiseShift(Math.max(shift, reader.readVarInt()));
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            long minimum = reader.readLong();
            addBin(minimum, minimum + reader.readVarLong(), reader.readVarLong());
        }
    }
}
