package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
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

    /** Values of many sketches alternate, so each buffers this many to keep its bins in the CPU cache while it adds them. */
    private static final int MAX_PENDING_COUNT = 512;

    private final int capacity;

    /** Raising the shift takes a sort, so bins beyond the capacity are kept until there are this many. */
    private final int maxBinCount;

    /** The bounds are in the encoding of NumericUtils.doubleToSortableLong.  */
    private long[] bins = new long[0];

    /** An open-addressed table of each bin's number plus one, by {@code minimum >> shift}. */
    private char[] slots = new char[2];

    /** Whether the bins fit the capacity, and are in ascending order. */
    private boolean isNormalized = true;

    private long[] pendingValues = new long[0];
    private int pendingCount;
    private int binCount;
    private int shift;
    private long valueCount;

    public QuantileSketch(int capacity) {
        this.capacity = Objects.checkIndex(capacity, Character.MAX_VALUE / 2);
        maxBinCount = capacity + capacity / 4 + 1;
    }

    public long getHeapBytes() {
        return (long) Long.BYTES * (bins.length + pendingValues.length) + (long) Character.BYTES * slots.length;
    }

    /** Returns the bytes by which the sketch has grown. */
    public long addValue(double value) {
        long addedBytes = 0;
        if (pendingCount == pendingValues.length) {
            addedBytes -= getHeapBytes();
            if (pendingCount < MAX_PENDING_COUNT) {
                pendingValues = Arrays.copyOf(pendingValues, Math.max(2, 4 * pendingCount));
            } else {
                addPendingValues();
            }
            addedBytes += getHeapBytes();
        }
        pendingValues[pendingCount++] = NumericUtils.doubleToSortableLong(value);
        valueCount++;
        return addedBytes;
    }

    private void addPendingValues() {
        for (int index = 0; index < pendingCount; index++) {
            addBin(pendingValues[index], pendingValues[index], 1);
        }
        pendingCount = 0;
    }

    private void addBin(long minimum, long maximum, long count) {
        int slot = findSlot(minimum);
        if (slots[slot] == 0) {
            appendBin(slot, minimum, maximum, count);
            return;
        }
        int offset = BIN_LONGS * (slots[slot] - 1);
        bins[offset + MINIMUM] = Math.min(bins[offset + MINIMUM], minimum);
        bins[offset + MAXIMUM] = Math.max(bins[offset + MAXIMUM], maximum);
        bins[offset + COUNT] += count;
    }

    /** Returns the slot of the bin for {@code value}, or the empty slot that it would take. */
    private int findSlot(long value) {
        int mask = slots.length - 1;
        int slot = (int) (((value >> shift) * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && (bins[BIN_LONGS * (slots[slot] - 1) + MINIMUM] ^ value) >> shift != 0) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void appendBin(int slot, long minimum, long maximum, long count) {
        int offset = BIN_LONGS * binCount;
        if (offset == bins.length) {
            makeRoom();
            addBin(minimum, maximum, count);
            return;
        }
        bins[offset + MINIMUM] = minimum;
        bins[offset + MAXIMUM] = maximum;
        bins[offset + COUNT] = count;
        slots[slot] = (char) ++binCount;
        isNormalized = false;
    }

    private void makeRoom() {
        if (binCount == maxBinCount) {
            rebuildBins(findLeastShift(sortMinimums()));
            return;
        }
        int length = Math.min(maxBinCount, 4 * binCount + 4);
        bins = Arrays.copyOf(bins, BIN_LONGS * length);
        slots = new char[Integer.highestOneBit(3 * length)];
        rebuildBins(shift);
    }

    /** Adds each bin again, in place: a bin is read before any other can take its position. */
    private void rebuildBins(int newShift) {
        int end = BIN_LONGS * binCount;
        shift = newShift;
        binCount = 0;
        Arrays.fill(slots, (char) 0);
        for (int offset = 0; offset < end; offset += BIN_LONGS) {
            addBin(bins[offset + MINIMUM], bins[offset + MAXIMUM], bins[offset + COUNT]);
        }
    }

    private long[] sortMinimums() {
        long[] minimums = new long[binCount];
        Arrays.setAll(minimums, bin -> bins[BIN_LONGS * bin + MINIMUM]);
        Arrays.sort(minimums);
        return minimums;
    }

    /** Two adjacent bins join once the shift covers the highest bit in which they differ. */
    private int findLeastShift(long[] sortedMinimums) {
        int[] joinCounts = new int[Long.SIZE + 1];
        for (int bin = 1; bin < sortedMinimums.length; bin++) {
            joinCounts[Long.SIZE - Long.numberOfLeadingZeros(sortedMinimums[bin - 1] ^ sortedMinimums[bin])]++;
        }
        int leastShift = shift;
        for (int remainingCount = sortedMinimums.length; remainingCount > capacity; ) {
            remainingCount -= joinCounts[++leastShift];
        }
        return leastShift;
    }

    private void normalizeBins() {
        addPendingValues();
        pendingValues = new long[0];
        if (isNormalized) {
            return;
        }
        long[] minimums = sortMinimums();
        long[] sortedBins = new long[bins.length];
        for (int bin = 0; bin < binCount; bin++) {
            System.arraycopy(
                    bins, BIN_LONGS * (slots[findSlot(minimums[bin])] - 1), sortedBins, BIN_LONGS * bin, BIN_LONGS);
        }
        bins = sortedBins;
        rebuildBins(findLeastShift(minimums));
        isNormalized = true;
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
        for (int bin = 0; bin < binCount && getMinimum(bin) <= value; bin++) {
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
        writer.writeVarInt(shift).writeVarInt(binCount);
        for (int bin = 0; bin < binCount; bin++) {
            writer.writeLong(bins[BIN_LONGS * bin + MINIMUM])
                    .writeVarLong(bins[BIN_LONGS * bin + MAXIMUM] - bins[BIN_LONGS * bin + MINIMUM])
                    .writeVarLong(getCount(bin));
        }
    }

    public void mergeFrom(WireReader reader) {
        int otherShift = reader.readVarInt();
        if (otherShift > shift) {
            rebuildBins(otherShift);
        }
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            long minimum = reader.readLong();
            long maximum = minimum + reader.readVarLong();
            long count = reader.readVarLong();
            valueCount += count;
            addBin(minimum, maximum, count);
        }
    }
}
