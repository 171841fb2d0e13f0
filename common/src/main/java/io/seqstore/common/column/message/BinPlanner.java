package io.seqstore.common.column.message;

import io.seqstore.common.column.bytes.Words;
import java.util.Arrays;

/**
 * Covers the values of a model with bins. A frequent value gets a bin of its own. The others are counted in logarithmic
 * buckets above the minimum, and adjacent buckets are merged into the bins of the least total size.
 */
final class BinPlanner {
    private static final int MANTISSA_BITS = 3;
    private static final int BUCKET_COUNT = Long.SIZE << MANTISSA_BITS;

    /** The compressed size of a bin in the dictionary, without its lower bound. */
    private static final int BIN_COST_BITS = 18;

    /** The bins of single values in a dictionary, which bounds the time to read it. */
    private static final int MAX_VALUE_BINS = 1 << 14;

    /** If this many first values are all different, the rest is not searched for repeats. */
    private static final int UNIQUE_PREFIX_LENGTH = 1024;

    private static final int MAX_PROBES = 16;
    private static final int MAX_TABLE_BITS = 17;
    private static final float[] LOG2_TABLE = new float[1 << 12];

    static {
        for (int value = 1; value < LOG2_TABLE.length; value++) {
            LOG2_TABLE[value] = (float) (StrictMath.log(value) / StrictMath.log(2));
        }
    }

    // The distinct values of the current model. Their ids are in the hash table, plus one.
    private final int[] table = new int[1 << MAX_TABLE_BITS];
    private long[] distinctValues = new long[0];
    private int[] distinctCounts = new int[0];
    private int[] distinctBinIds = new int[0];
    private int distinctCount;
    private long minimum;
    private int mantissaBits;

    // Bounds are relative to the minimum. mergeBuckets moves the occupied buckets to the front.
    private final int[] bucketCounts = new int[BUCKET_COUNT];
    private final long[] bucketMinima = new long[BUCKET_COUNT];
    private final long[] bucketMaxima = new long[BUCKET_COUNT];
    private final int[] bucketBinIds = new int[BUCKET_COUNT];
    private final int[] occupiedBuckets = new int[BUCKET_COUNT];
    private final float[] suffixCosts = new float[BUCKET_COUNT + 1];
    private final int[] binEnds = new int[BUCKET_COUNT];

    // The bins of all models of the current column.
    private long[] lowerBounds = new long[64];
    private long[] packedBins = new long[64];
    private int binCount;
    private int remainingValueBins;

    void reset() {
        remainingValueBins = MAX_VALUE_BINS;
        binCount = 0;
    }

    int getBinCount() {
        return binCount;
    }

    long getLowerBound(int binId) {
        return lowerBounds[binId];
    }

    long getPackedBin(int binId) {
        return packedBins[binId];
    }

    /**
     * Writes the bins for the {@code values} at the first {@code count} of {@code indexes}, and stores the bin of each at the
     * same index of {@code binIds}. Unless {@code matchCount} is negative, the first bin stands for that many matches.
     */
    void planBins(
            long[] values, int[] indexes, int count, int matchCount, int[] binIds, DictionarySections.Writer sections) {
        int firstBinId = binCount;
        if (matchCount >= 0 || count == 0) {
            addBin(0, 0, matchCount);
        }
        if (count > 0) {
            long spread = countDistinct(values, indexes, count, binIds);
            mantissaBits = Math.min(MANTISSA_BITS, Words.countBits(count) / 3);
            int bucketLimit = findBucket(spread) + 1;
            fillBuckets(bucketLimit);
            if (distinctCount < count && addValueBins()) {
                fillBuckets(bucketLimit);
            }
            mergeBuckets(bucketLimit);
            for (int id = 0; id < distinctCount; id++) {
                if (distinctBinIds[id] < 0) {
                    distinctBinIds[id] = bucketBinIds[findBucket(distinctValues[id] - minimum)];
                }
            }
            for (int position = 0; position < count; position++) {
                binIds[indexes[position]] = distinctBinIds[binIds[indexes[position]]];
            }
        }
        Bins.writeBins(lowerBounds, packedBins, firstBinId, binCount, sections);
    }

    /** Stores the id of each value in {@code ids}, and returns the unsigned maximum less the minimum. */
    private long countDistinct(long[] values, int[] indexes, int count, int[] ids) {
        if (distinctValues.length < count) {
            distinctValues = new long[count];
            distinctCounts = new int[count];
            distinctBinIds = new int[count];
        }
        int tableBits = Math.min(MAX_TABLE_BITS, Words.countBits(count) + 1);
        int mask = (1 << tableBits) - 1;
        Arrays.fill(table, 0, mask + 1, 0);
        int size = 0;
        int probeLimit = MAX_PROBES;
        long signedMinimum = Long.MAX_VALUE;
        long signedMaximum = Long.MIN_VALUE;
        for (int position = 0; position < count; position++) {
            long value = values[indexes[position]];
            int id = size;
            int slot = (int) ((value * Words.HASH_MULTIPLIER) >>> (Long.SIZE - tableBits));
            // A value that exceeds the probe limit is counted as distinct, which only costs compression.
            for (int probe = 0; probe < probeLimit; probe++, slot = (slot + 1) & mask) {
                if (table[slot] == 0) {
                    table[slot] = size + 1;
                    break;
                }
                if (distinctValues[table[slot] - 1] == value) {
                    id = table[slot] - 1;
                    break;
                }
            }
            if (id == size) {
                distinctValues[id] = value;
                distinctCounts[id] = 0;
                distinctBinIds[id] = -1;
                signedMinimum = Math.min(signedMinimum, value + Long.MIN_VALUE);
                signedMaximum = Math.max(signedMaximum, value + Long.MIN_VALUE);
                if (++size == UNIQUE_PREFIX_LENGTH && position + 1 == size) {
                    probeLimit = 0;
                }
            }
            distinctCounts[id]++;
            ids[indexes[position]] = id;
        }
        distinctCount = size;
        minimum = signedMinimum - Long.MIN_VALUE;
        return signedMaximum - signedMinimum;
    }

    private int findBucket(long offset) {
        int exponent = Math.max(0, Words.countBits(offset) - mantissaBits - 1);
        return (exponent << mantissaBits) + (int) (offset >>> exponent);
    }

    /** Counts the values that have no bin yet. The offsets of a bucket have the same sign, so they compare as signed. */
    private void fillBuckets(int bucketLimit) {
        Arrays.fill(bucketCounts, 0, bucketLimit, 0);
        Arrays.fill(bucketMinima, 0, bucketLimit, Long.MAX_VALUE);
        Arrays.fill(bucketMaxima, 0, bucketLimit, Long.MIN_VALUE);
        for (int id = 0; id < distinctCount; id++) {
            if (distinctBinIds[id] < 0) {
                long offset = distinctValues[id] - minimum;
                int bucket = findBucket(offset);
                bucketCounts[bucket] += distinctCounts[id];
                bucketMinima[bucket] = Math.min(bucketMinima[bucket], offset);
                bucketMaxima[bucket] = Math.max(bucketMaxima[bucket], offset);
            }
        }
    }

    /** Returns whether any value got its own bin. */
    private boolean addValueBins() {
        int initialCount = binCount;
        for (int id = 0; id < distinctCount && remainingValueBins > 0; id++) {
            int count = distinctCounts[id];
            if (count > 1) {
                int bucket = findBucket(distinctValues[id] - minimum);
                int width = Words.countBits(bucketMaxima[bucket] - bucketMinima[bucket]);
                float savedBits = count * (width - computeLog2(bucketCounts[bucket]) + computeLog2(count));
                if (savedBits > BIN_COST_BITS + Words.countBits(distinctValues[id] - minimum)) {
                    distinctBinIds[id] = addBin(distinctValues[id], 0, count);
                    remainingValueBins--;
                }
            }
        }
        return binCount > initialCount;
    }

    /** Finds the best partition of the buckets by dynamic programming over its suffixes. */
    private void mergeBuckets(int bucketLimit) {
        int size = 0;
        for (int bucket = 0; bucket < bucketLimit; bucket++) {
            if (bucketCounts[bucket] > 0) {
                bucketCounts[size] = bucketCounts[bucket];
                bucketMinima[size] = bucketMinima[bucket];
                bucketMaxima[size] = bucketMaxima[bucket];
                occupiedBuckets[size++] = bucket;
            }
        }
        suffixCosts[size] = 0;
        for (int first = size - 1; first >= 0; first--) {
            float bestCost = Float.MAX_VALUE;
            int count = 0;
            for (int last = first; last < size; last++) {
                count += bucketCounts[last];
                int width = Words.countBits(bucketMaxima[last] - bucketMinima[first]);
                float cost = count * (width - computeLog2(count)) + suffixCosts[last + 1];
                if (cost < bestCost) {
                    bestCost = cost;
                    binEnds[first] = last + 1;
                }
            }
            suffixCosts[first] = bestCost + BIN_COST_BITS + Words.countBits(bucketMinima[first]);
        }
        for (int first = 0; first < size; first = binEnds[first]) {
            int count = 0;
            for (int index = first; index < binEnds[first]; index++) {
                count += bucketCounts[index];
                bucketBinIds[occupiedBuckets[index]] = binCount;
            }
            int width = Words.countBits(bucketMaxima[binEnds[first] - 1] - bucketMinima[first]);
            addBin(minimum + bucketMinima[first], width, count);
        }
    }

    private int addBin(long lowerBound, int width, int count) {
        if (binCount == lowerBounds.length) {
            lowerBounds = Arrays.copyOf(lowerBounds, 2 * binCount);
            packedBins = Arrays.copyOf(packedBins, 2 * binCount);
        }
        lowerBounds[binCount] = lowerBound;
        packedBins[binCount] = Bins.packWeightedBin(width, Math.round(2 * computeLog2(Math.max(1, count))));
        return binCount++;
    }

    private static float computeLog2(int value) {
        int shift = Math.max(0, Words.countBits(value) - Words.countBits(LOG2_TABLE.length - 1));
        return LOG2_TABLE[value >>> shift] + shift;
    }
}
