package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.format.RadixSort;
import java.util.Arrays;
import org.apache.lucene.util.NumericUtils;

/**
 * A histogram of at most {@code capacity} bins, each with the lowest and highest of its values. A bin holds the doubles
 * that differ only in their last {@code shift} bits, and {@code shift} is the least with which the values fit. The state
 * therefore depends only on the values, not on their order or on how sketches were merged. Not thread-safe.
 */
public final class QuantileSketch {
    private static final int BIN_LONGS = 3;
    private static final int MINIMUM = 0;
    private static final int MAXIMUM = 1;
    private static final int COUNT = 2;

    private final int capacity;

    /** In ascending order. The bounds are in the encoding of NumericUtils.doubleToSortableLong. */
    private long[] bins = new long[0];

    /** Values are added in sorted batches that are larger than the capacity, so a merge costs a constant time per value. */
    private long[] pendingValues = new long[0];

    private int pendingCount;
    private int shift;
    private long valueCount;

    public QuantileSketch(int capacity) {
        this.capacity = capacity;
    }

    public long getHeapBytes() {
        return (long) Long.BYTES * (bins.length + pendingValues.length);
    }

    /** Returns the bytes by which the sketch has grown, which can be negative. */
    public long addValue(double value) {
        long addedBytes = pendingCount == pendingValues.length ? makeRoom() : 0;
        pendingValues[pendingCount++] = NumericUtils.doubleToSortableLong(value);
        valueCount++;
        return addedBytes;
    }

    private long makeRoom() {
        long previousBytes = getHeapBytes();
        int maxPendingCount = capacity + capacity / 4;
        if (pendingCount < maxPendingCount) {
            pendingValues = Arrays.copyOf(pendingValues, Math.min(4 * pendingCount + 2, maxPendingCount));
        } else {
            addPendingValues();
        }
        return getHeapBytes() - previousBytes;
    }

    private void addPendingValues() {
        long[] values = pendingValues;
        long[] addedBins = new long[BIN_LONGS * pendingCount];
        RadixSort.sortEntries(values, 0, pendingCount, addedBins, shift);
        int end = 0;
        for (int index = 0; index < pendingCount; index++) {
            end = appendBin(addedBins, end, values[index], values[index], 1);
        }
        pendingCount = 0;
        mergeBins(addedBins, end);
    }

    private void normalizeBins() {
        if (pendingCount > 0) {
            addPendingValues();
            pendingValues = new long[0];
        }
    }

    /** Joins a bin with the last of {@code target} or appends it, and returns the new end. */
    private int appendBin(long[] target, int end, long minimum, long maximum, long count) {
        int last = end - BIN_LONGS;
        if (last >= 0 && (target[last + MINIMUM] ^ minimum) >> shift == 0) {
            target[last + MINIMUM] = Math.min(target[last + MINIMUM], minimum);
            target[last + MAXIMUM] = Math.max(target[last + MAXIMUM], maximum);
            target[last + COUNT] += count;
            return end;
        }
        target[end + MINIMUM] = minimum;
        target[end + MAXIMUM] = maximum;
        target[end + COUNT] = count;
        return end + BIN_LONGS;
    }

    private int appendBin(long[] target, int end, long[] source, int offset) {
        return appendBin(target, end, source[offset + MINIMUM], source[offset + MAXIMUM], source[offset + COUNT]);
    }

    /** Adds ascending bins of at most the present shift. */
    private void mergeBins(long[] addedBins, int addedEnd) {
        long[] ownBins = bins;
        long[] merged = new long[ownBins.length + addedEnd];
        int end = 0;
        int ownOffset = 0;
        for (int addedOffset = 0; addedOffset < addedEnd; addedOffset += BIN_LONGS) {
            long key = addedBins[addedOffset + MINIMUM] >> shift;
            for (; ownOffset < ownBins.length && ownBins[ownOffset + MINIMUM] >> shift <= key; ownOffset += BIN_LONGS) {
                end = appendBin(merged, end, ownBins, ownOffset);
            }
            end = appendBin(merged, end, addedBins, addedOffset);
        }
        for (; ownOffset < ownBins.length; ownOffset += BIN_LONGS) {
            end = appendBin(merged, end, ownBins, ownOffset);
        }
        if (end > BIN_LONGS * capacity) {
            shift = findLeastShift(merged, end);
            int previousEnd = end;
            end = 0;
            for (int offset = 0; offset < previousEnd; offset += BIN_LONGS) {
                end = appendBin(merged, end, merged, offset);
            }
        }
        bins = Arrays.copyOf(merged, end);
    }

    /** Two adjacent bins join once the shift covers the highest bit in which they differ. */
    private int findLeastShift(long[] sortedBins, int end) {
        int[] joinCounts = new int[Long.SIZE + 1];
        for (int offset = BIN_LONGS; offset < end; offset += BIN_LONGS) {
            long difference = sortedBins[offset - BIN_LONGS + MINIMUM] ^ sortedBins[offset + MINIMUM];
            joinCounts[Long.SIZE - Long.numberOfLeadingZeros(difference)]++;
        }
        int leastShift = shift;
        for (int remainingCount = end / BIN_LONGS; remainingCount > capacity; ) {
            remainingCount -= joinCounts[++leastShift];
        }
        return leastShift;
    }

    private int getBinCount() {
        return bins.length / BIN_LONGS;
    }

    /** Interpolates linearly between the two nearest values. Returns NaN if there is none. */
    public double getQuantile(double fraction) {
        if (valueCount == 0) {
            return Double.NaN;
        }
        normalizeBins();
        double rank = fraction * (valueCount - 1);
        return interpolate(estimateValue((long) rank), estimateValue((long) Math.ceil(rank)), rank - Math.floor(rank));
    }

    /** Assumes that the values of a bin are evenly spaced. */
    private double estimateValue(long rank) {
        int bin = 0;
        long rankInBin = rank;
        while (rankInBin >= getCount(bin)) {
            rankInBin -= getCount(bin++);
        }
        return interpolate(getMinimum(bin), getMaximum(bin), (double) rankInBin / Math.max(1, getCount(bin) - 1));
    }

    /** Returns the fraction of the values that are at most {@code value}, or NaN if there is none. */
    double getRank(double value) {
        normalizeBins();
        double count = 0;
        for (int bin = 0; bin < getBinCount() && getMinimum(bin) <= value; bin++) {
            count += getMaximum(bin) <= value
                    ? getCount(bin)
                    : 1
                            + Math.floor((getCount(bin) - 1)
                                    * (value - getMinimum(bin))
                                    / (getMaximum(bin) - getMinimum(bin)));
        }
        return count / valueCount;
    }

    private long getCount(int bin) {
        return bins[BIN_LONGS * bin + COUNT];
    }

    private double getMinimum(int bin) {
        return NumericUtils.sortableLongToDouble(bins[BIN_LONGS * bin + MINIMUM]);
    }

    private double getMaximum(int bin) {
        return NumericUtils.sortableLongToDouble(bins[BIN_LONGS * bin + MAXIMUM]);
    }

    private static double interpolate(double lower, double upper, double fraction) {
        return fraction == 0 ? lower : fraction == 1 ? upper : lower + fraction * (upper - lower);
    }

    public void writeTo(WireWriter writer) {
        normalizeBins();
        writer.writeVarInt(shift).writeVarInt(getBinCount());
        for (int bin = 0; bin < getBinCount(); bin++) {
            writer.writeLong(bins[BIN_LONGS * bin + MINIMUM])
                    .writeVarLong(bins[BIN_LONGS * bin + MAXIMUM] - bins[BIN_LONGS * bin + MINIMUM])
                    .writeVarLong(getCount(bin));
        }
    }

    public void mergeFrom(WireReader reader) {
        shift = Math.max(shift, reader.readVarInt());
        long[] addedBins = new long[BIN_LONGS * reader.readVarInt()];
        for (int offset = 0; offset < addedBins.length; offset += BIN_LONGS) {
            addedBins[offset + MINIMUM] = reader.readLong();
            addedBins[offset + MAXIMUM] = addedBins[offset + MINIMUM] + reader.readVarLong();
            addedBins[offset + COUNT] = reader.readVarLong();
            valueCount += addedBins[offset + COUNT];
        }
        mergeBins(addedBins, addedBins.length);
    }
}
