package io.seqstore.common.column.message;

/**
 * The bins of a model, as encoder and decoder share them. A packed bin holds, from its low bits, the width of the offset (8 bits),
 * the frequency (24 bits) and the cumulative frequency. A weighted bin has a weight code in place of the frequency.
 */
final class Bins {
    static final int FREQUENCY_BITS = 20;
    static final int TOTAL_FREQUENCY = 1 << FREQUENCY_BITS;
    static final int MAX_WEIGHT_CODE = 63;

    /** The weight of a bin that occurs once. */
    static final int UNIT_WEIGHT = 5;

    private Bins() {}

    /** Returns a bin that occurs about 2^(weightCode / 2) times. */
    static long packWeightedBin(int width, int weightCode) {
        return (long) weightCode << Byte.SIZE | width;
    }

    /** Writes the weighted bins of one model, and packs them as the reader will. */
    static void writeBins(long[] lowerBounds, long[] bins, int start, int end, DictionarySections.Writer sections) {
        sections.structure().writeVarInt(end - start);
        for (int bin = start; bin < end; bin++) {
            sections.bins().writeSignedVarLong(lowerBounds[bin] - (bin > start ? lowerBounds[bin - 1] : 0));
            sections.structure().writeByte(getWidth(bins[bin]));
            if (end - start > 1) {
                sections.structure().writeByte(getFrequency(bins[bin]));
            }
        }
        assignFrequencies(bins, start, end);
    }

    /** Replaces the weighted bins of one model with packed bins, and returns their total weight. */
    static long assignFrequencies(long[] bins, int start, int end) {
        long totalWeight = 0;
        for (int bin = start; bin < end; bin++) {
            totalWeight += getWeight(bins[bin]);
        }
        long scale = ((long) (TOTAL_FREQUENCY - (end - start)) << Integer.SIZE) / totalWeight;
        long cumulative = 0;
        for (int bin = start; bin < end; bin++) {
            long frequency = bin == end - 1
                    ? TOTAL_FREQUENCY - cumulative
                    : 1 + ((getWeight(bins[bin]) * scale) >>> Integer.SIZE);
            bins[bin] = cumulative << Integer.SIZE | frequency << Byte.SIZE | getWidth(bins[bin]);
            cumulative += frequency;
        }
        return totalWeight;
    }

    static int getWidth(long bin) {
        return (int) bin & 0xFF;
    }

    static int getFrequency(long bin) {
        return (int) bin >>> Byte.SIZE;
    }

    static int getCumulativeFrequency(long bin) {
        return (int) (bin >>> Integer.SIZE);
    }

    private static long getWeight(long weightedBin) {
        int weightCode = getFrequency(weightedBin);
        return (UNIT_WEIGHT + 2L * (weightCode & 1)) << (weightCode >>> 1);
    }
}
