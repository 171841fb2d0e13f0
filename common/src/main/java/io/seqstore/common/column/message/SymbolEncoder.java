package io.seqstore.common.column.message;

import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;

/**
 * Encodes a sequence of 64-bit symbols, each with its own model, as one stream per page. The order of calls is
 * {@link #reset}, the symbols of each page, {@link #groupByModel}, {@link #writeModel} for each model, {@link #writeStream}.
 */
final class SymbolEncoder {
    private static final int MAX_SAMPLES = 64;
    private static final int MAX_LAG_SAMPLES = 24;

    private final BinPlanner binPlanner = new BinPlanner();

    /** The model of each symbol, and after {@link #writeModel} its bin in {@link #binPlanner}. */
    private int[] modelIds = new int[0];

    private long[] values = new long[0];
    private int symbolCount;
    private int[] pageEnds = new int[16];
    private int pageCount;

    /** The symbol indexes, ordered by model. */
    private int[] groupedIndexes = new int[0];

    private int[] groupEnds = new int[0];

    /** The value of each symbol after its prediction. */
    private long[] residuals = new long[0];

    /** The start of the page of each symbol. */
    private int[] pageStarts = new int[0];

    private int[] unmatchedIndexes = new int[0];
    private byte[] stream = new byte[0];

    void reset(int modelCount, int maxSymbolCount) {
        if (values.length < maxSymbolCount) {
            // The old arrays become garbage first. The margin serves the next block of the column, which is about as
            // large.
            allocateSymbols(0);
            allocateSymbols(maxSymbolCount + maxSymbolCount / 32);
        }
        groupEnds = new int[modelCount];
        symbolCount = 0;
        pageCount = 0;
        binPlanner.reset();
    }

    private void allocateSymbols(int capacity) {
        modelIds = new int[capacity];
        values = new long[capacity];
        groupedIndexes = new int[capacity];
        residuals = new long[capacity];
        pageStarts = new int[capacity];
    }

    void addSymbol(int modelId, long value) {
        modelIds[symbolCount] = modelId;
        values[symbolCount++] = value;
        groupEnds[modelId]++;
    }

    void endPage() {
        if (pageCount + 1 == pageEnds.length) {
            pageEnds = Arrays.copyOf(pageEnds, 2 * pageEnds.length);
        }
        pageEnds[++pageCount] = symbolCount;
    }

    void groupByModel() {
        for (int modelId = 0, start = 0; modelId < groupEnds.length; modelId++) {
            int count = groupEnds[modelId];
            groupEnds[modelId] = start;
            start += count;
        }
        for (int index = 0; index < symbolCount; index++) {
            groupedIndexes[groupEnds[modelIds[index]]++] = index;
        }
        for (int page = 0; page < pageCount; page++) {
            Arrays.fill(pageStarts, pageEnds[page], pageEnds[page + 1], pageEnds[page]);
        }
    }

    /** Chooses the predictor and the bins of a model, and writes them. */
    void writeModel(int modelId, DictionarySections.Writer sections) {
        int start = modelId == 0 ? 0 : groupEnds[modelId - 1];
        int end = groupEnds[modelId];
        int predictor = choosePredictor(start, end);
        int matchBinId = binPlanner.getBinCount();
        if (unmatchedIndexes.length < end - start) {
            unmatchedIndexes = new int[end - start];
        }
        int unmatchedCount = 0;
        for (int position = start; position < end; position++) {
            int index = groupedIndexes[position];
            long value = values[index];
            if (predictor == Predictors.DELTA) {
                value = encodeZigzag(value - getPrevious(start, position));
            } else if (predictor != Predictors.PLAIN && value == predictMatch(predictor, start, position)) {
                modelIds[index] = matchBinId;
                residuals[index] = 0;
                continue;
            }
            residuals[index] = value;
            unmatchedIndexes[unmatchedCount++] = index;
        }
        sections.structure().writeByte(predictor);
        int matchCount = predictor >= Predictors.REPEAT ? end - start - unmatchedCount : -1;
        binPlanner.planBins(residuals, unmatchedIndexes, unmatchedCount, matchCount, modelIds, sections);
    }

    void writeStream(int page, WireWriter output) {
        int start = pageEnds[page];
        int end = pageEnds[page + 1];
        int offsetsStart = Math.multiplyExact(end - start + 2, Integer.BYTES);
        stream = Words.fitBuffer(stream, Math.multiplyExact(end - start + 2, Integer.BYTES + Long.BYTES));
        int binsStart = encodeBins(start, end, offsetsStart);
        int offsetsEnd = encodeOffsets(start, end, offsetsStart);
        output.writeVarInt(offsetsStart - binsStart)
                .writeVarInt(offsetsEnd - offsetsStart)
                .writeRawBytes(stream, binsStart, offsetsEnd - binsStart);
    }

    /** Fills {@link #stream} upward from {@code streamStart}, and returns the end. */
    private int encodeOffsets(int start, int end, int streamStart) {
        byte[] output = stream;
        int offset = streamStart;
        long pending = 0;
        int pendingBits = 0;
        for (int index = start; index < end; index++) {
            int width = Bins.getWidth(binPlanner.getPackedBin(modelIds[index]));
            long bits = residuals[index] - binPlanner.getLowerBound(modelIds[index]);
            pending |= bits << pendingBits;
            LittleEndian.putLong(output, offset, pending);
            int bitCount = pendingBits + width;
            offset += bitCount >>> 3;
            pending = bitCount < Long.SIZE
                    ? pending >>> (bitCount & -Byte.SIZE)
                    : bits >>> 1 >>> (Long.SIZE - 1 - pendingBits);
            pendingBits = bitCount & (Byte.SIZE - 1);
        }
        output[offset] = (byte) pending;
        return pendingBits > 0 ? offset + 1 : offset;
    }

    /** Fills {@link #stream} downward from {@code streamEnd}, so that it decodes forward, and returns the start. */
    private int encodeBins(int start, int end, int streamEnd) {
        byte[] output = stream;
        int offset = streamEnd;
        long state = 0;
        for (int index = end - 1; index >= start; index--) {
            long bin = binPlanner.getPackedBin(modelIds[index]);
            long frequency = Bins.getFrequency(bin);
            LittleEndian.putInt(output, offset - Integer.BYTES, (int) state);
            long stateLimit = state >>> (SymbolDecoder.MIN_STATE_BITS + Integer.SIZE - Bins.FREQUENCY_BITS);
            int overflowMask = (int) ((frequency - 1 - stateLimit) >> 63);
            offset -= overflowMask & Integer.BYTES;
            state >>>= overflowMask & Integer.SIZE;
            state += state / frequency * (Bins.TOTAL_FREQUENCY - frequency) + Bins.getCumulativeFrequency(bin);
        }
        int stateBytes =
                Math.max(Math.ceilDiv(Words.countBits(state), Byte.SIZE), offset < streamEnd ? Integer.BYTES + 1 : 0);
        for (int index = stateBytes - 1; index >= 0; index--) {
            output[--offset] = (byte) (state >>> (index * Byte.SIZE));
        }
        return offset;
    }

    /** Compares each predictor on a sample with a prediction by a distant symbol, which shows what bins achieve alone. */
    private int choosePredictor(int start, int end) {
        int count = end - start;
        int sampleCount = Math.min(count, MAX_SAMPLES);
        int chanceMatches = 0;
        int repeats = 0;
        int deltaSavedBits = 0;
        for (int sample = 0; sample < sampleCount; sample++) {
            int offset = getSampleOffset(sample, sampleCount, count);
            long value = values[groupedIndexes[start + offset]];
            long distant = values[groupedIndexes[start + (offset + count / 3 + 1) % count]];
            long previous = getPrevious(start, start + offset);
            chanceMatches += value == distant ? 1 : 0;
            repeats += value == previous ? 1 : 0;
            if (value != previous) {
                deltaSavedBits += Words.countBits(encodeZigzag(value - distant))
                        - Words.countBits(encodeZigzag(value - previous))
                        - 1;
            }
        }
        int predictor = deltaSavedBits > sampleCount / 2 + 8 ? Predictors.DELTA : Predictors.PLAIN;
        int bestMatches = chanceMatches + (sampleCount - chanceMatches) / 3 + 2;
        if (predictor == Predictors.PLAIN && repeats > bestMatches) {
            predictor = Predictors.REPEAT;
        }
        bestMatches = Math.max(bestMatches, repeats);
        int lagSampleCount = Math.min(count, MAX_LAG_SAMPLES);
        for (int lag = 1; lag <= Predictors.MAX_LAG && bestMatches < sampleCount; lag++) {
            int matches = 0;
            for (int sample = 0; sample < lagSampleCount && (sample < 6 || matches > 0); sample++) {
                int position = start + getSampleOffset(sample, lagSampleCount, count);
                matches += values[groupedIndexes[position]] == predictMatch(Predictors.REPEAT + lag, start, position)
                        ? 1
                        : 0;
            }
            if (matches * sampleCount / lagSampleCount > bestMatches) {
                bestMatches = matches * sampleCount / lagSampleCount;
                predictor = Predictors.REPEAT + lag;
            }
        }
        return predictor;
    }

    /** Spreads samples by the golden ratio, so that they do not follow a period of the data or of the pages. */
    private static int getSampleOffset(int sample, int sampleCount, int count) {
        long fraction = ((sample + 1) * Words.HASH_MULTIPLIER) >>> Integer.SIZE;
        return sampleCount == count ? sample : (int) ((fraction * count) >>> Integer.SIZE);
    }

    private long predictMatch(int predictor, int start, int position) {
        if (predictor == Predictors.REPEAT) {
            return getPrevious(start, position);
        }
        int index = groupedIndexes[position];
        int earlierIndex = index - (predictor - Predictors.REPEAT);
        return earlierIndex >= pageStarts[index] ? values[earlierIndex] : 0;
    }

    /** Returns the previous symbol of the same model and page, or 0. */
    private long getPrevious(int start, int position) {
        int previousIndex = position > start ? groupedIndexes[position - 1] : -1;
        return previousIndex >= pageStarts[groupedIndexes[position]] ? values[previousIndex] : 0;
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
