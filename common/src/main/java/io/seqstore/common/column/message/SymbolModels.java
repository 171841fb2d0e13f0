package io.seqstore.common.column.message;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;

/**
 * The models of a stream as a state machine in flat arrays, so that decoding follows no references and takes few branches.
 * A model is an index in {@code states}, and the first is 0. Each symbol selects one of {@code transitions}.
 *
 * @param guides per model, the first bin that can hold a slot, by the slot's bits above {@link #GUIDE_SHIFT}
 * @param transitions the next model, or {@link #END_OF_VALUE}
 */
record SymbolModels(int[] states, int[] guides, long[] lowerBounds, long[] bins, int[] transitions) {
    static final int STATE_INTS = 8;
    static final int GUIDE_START = 0;
    static final int GUIDE_SHIFT = 1;
    static final int PREDICTOR = 2;
    static final int FIRST_BIN = 3;
    static final int FIRST_TRANSITION = 4;

    /** All ones if the symbol is a choice among transitions, otherwise 0. */
    static final int CHOICE_MASK = 5;

    /** All ones if the symbol is a length of text, otherwise 0. */
    static final int TEXT_MASK = 6;

    /** Without its sign bit, this is the first model. */
    static final int END_OF_VALUE = Integer.MIN_VALUE;

    private static final int CACHE_LINE_BYTES = 64;

    int getHeapBytes() {
        return 112
                + Integer.BYTES * (states.length + guides.length + transitions.length)
                + 2 * Long.BYTES * bins.length;
    }

    /**
     * Reads each cache line in order, which takes a fraction of the dependent cache misses of decoding a page with models that are
     * not in the processor's cache. The caller stores the result, so that the compiler keeps the reads.
     */
    long prefetchArrays() {
        return prefetchArray(states)
                + prefetchArray(guides)
                + prefetchArray(lowerBounds)
                + prefetchArray(bins)
                + prefetchArray(transitions);
    }

    private static long prefetchArray(int[] values) {
        long sum = 0;
        for (int index = 0; index < values.length; index += CACHE_LINE_BYTES / Integer.BYTES) {
            sum += values[index];
        }
        return sum;
    }

    private static long prefetchArray(long[] values) {
        long sum = 0;
        for (int index = 0; index < values.length; index += CACHE_LINE_BYTES / Long.BYTES) {
            sum += values[index];
        }
        return sum;
    }

    /** Reads the models of one graph. */
    static final class Builder {
        private static final int MAX_BIN_COUNT = 1 << 16;

        /** A guide has up to this many entries per bin, as far as its model is used enough to repay them. */
        private static final int MAX_GUIDE_ENTRIES_PER_BIN = 32;

        private static final int MAX_GUIDE_LENGTH = 1 << 12;
        private static final int SYMBOLS_PER_GUIDE_ENTRY = 8;

        private final IntArrayList states = new IntArrayList(1024);
        private final IntArrayList guides = new IntArrayList(1024);
        private final LongArrayList lowerBounds = new LongArrayList(1024);
        private final LongArrayList bins = new LongArrayList(1024);

        /** Returns the model. With {@code isChoice}, its symbol is added to {@code firstTransition}. */
        int readModel(DictionarySections.Reader sections, int firstTransition, boolean isChoice, boolean isText) {
            int predictor = sections.structure().readByte();
            int binCount = sections.readCount();
            if (predictor > Predictors.REPEAT + Predictors.MAX_LAG || binCount == 0 || binCount > MAX_BIN_COUNT) {
                throw new CorruptDataException("model has predictor=" + predictor + " and binCount=" + binCount);
            }
            int firstBin = bins.size();
            readBins(sections, binCount);
            long symbolCount = Bins.assignFrequencies(bins.buffer, firstBin, bins.size()) / Bins.UNIT_WEIGHT;
            int maxGuideLength = Math.min(MAX_GUIDE_LENGTH, MAX_GUIDE_ENTRIES_PER_BIN * binCount);
            int guideLength = Integer.highestOneBit(
                    Math.max(2 * binCount - 1, (int) Math.min(symbolCount / SYMBOLS_PER_GUIDE_ENTRY, maxGuideLength)));
            int guideShift = Bins.FREQUENCY_BITS - Integer.numberOfTrailingZeros(guideLength);
            int model = states.size();
            states.resize(model + STATE_INTS);
            states.buffer[model + GUIDE_START] = guides.size();
            states.buffer[model + GUIDE_SHIFT] = guideShift;
            states.buffer[model + PREDICTOR] = predictor;
            states.buffer[model + FIRST_BIN] = firstBin;
            states.buffer[model + FIRST_TRANSITION] = firstTransition;
            states.buffer[model + CHOICE_MASK] = isChoice ? -1 : 0;
            states.buffer[model + TEXT_MASK] = isText ? -1 : 0;
            addGuide(firstBin, guideLength, guideShift);
            return model;
        }

        SymbolModels build(int[] transitions) {
            return new SymbolModels(
                    states.toArray(), guides.toArray(), lowerBounds.toArray(), bins.toArray(), transitions);
        }

        private void readBins(DictionarySections.Reader sections, int binCount) {
            WireReader structure = sections.structure();
            long lowerBound = 0;
            for (int bin = 0; bin < binCount; bin++) {
                lowerBound += sections.bins().readSignedVarLong();
                int width = structure.readByte();
                int weightCode = binCount > 1 ? structure.readByte() : 0;
                if (width > Long.SIZE || weightCode > Bins.MAX_WEIGHT_CODE) {
                    throw new CorruptDataException("bin has width=" + width + " and weightCode=" + weightCode);
                }
                lowerBounds.add(lowerBound);
                bins.add(Bins.packWeightedBin(width, weightCode));
            }
        }

        /** Marks the entry at which each bin starts, and extends each mark to the next. */
        private void addGuide(int firstBin, int guideLength, int guideShift) {
            int start = guides.size();
            guides.resize(start + guideLength + 1);
            int[] guide = guides.buffer;
            for (int bin = firstBin; bin < bins.size(); bin++) {
                guide[start - (-Bins.getCumulativeFrequency(bins.buffer[bin]) >> guideShift)] = bin;
            }
            for (int index = start + 1; index < start + guideLength; index++) {
                guide[index] = Math.max(guide[index], guide[index - 1]);
            }
        }
    }
}
