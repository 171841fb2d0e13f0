package io.seqstore.common.column.message;

import static io.seqstore.common.column.message.SymbolModels.CHOICE_MASK;
import static io.seqstore.common.column.message.SymbolModels.FIRST_BIN;
import static io.seqstore.common.column.message.SymbolModels.FIRST_TRANSITION;
import static io.seqstore.common.column.message.SymbolModels.GUIDE_SHIFT;
import static io.seqstore.common.column.message.SymbolModels.GUIDE_START;
import static io.seqstore.common.column.message.SymbolModels.PREDICTOR;
import static io.seqstore.common.column.message.SymbolModels.STATE_INTS;
import static io.seqstore.common.column.message.SymbolModels.TEXT_MASK;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;

/** Decodes one stream of a page, and keeps the symbols of its values. */
final class SymbolDecoder {
    /** The state has more than this many bits while the stream has words left. */
    static final int MIN_STATE_BITS = 31;

    /** One unaligned word holds this many bits of an offset. */
    private static final int MAX_CHUNK_BITS = Long.SIZE - Byte.SIZE;

    private byte[] bytes = new byte[0];
    private int wordPosition;
    private int wordLimit;
    private long bitPosition;
    private long state;
    private long[] previousSymbols = new long[0];

    /** It starts with {@link Predictors#MAX_LAG} zeros. */
    private long[] symbols = new long[4 * Predictors.MAX_LAG];

    /** For each decoded value and the next one, its offset in the page's text (high half) and its first symbol. */
    private long[] valueStarts = new long[1];

    private int decodedCount;

    /** Consumes a stream from a padded array. */
    void openStream(WireReader page, SymbolModels models) {
        int length = page.readVarInt();
        int offsetBytes = page.readVarInt();
        int start = page.skipBytes(length);
        bitPosition = (long) page.skipBytes(offsetBytes) * Byte.SIZE;
        bytes = page.getBuffer();
        int stateBytes = length <= Long.BYTES ? length : Integer.BYTES + 1 + (length - 1) % Integer.BYTES;
        state = Words.getPrefix(bytes, start, stateBytes);
        wordPosition = start + stateBytes;
        wordLimit = start + length;
        int modelCount = models.states().length / STATE_INTS;
        if (previousSymbols.length < modelCount) {
            previousSymbols = new long[modelCount];
        }
        Arrays.fill(previousSymbols, 0, modelCount, 0);
        valueStarts[0] = Predictors.MAX_LAG;
        decodedCount = 0;
    }

    int getDecodedCount() {
        return decodedCount;
    }

    /** Returns an array that is valid until the next call of {@link #decodeValues}. */
    long[] getSymbols() {
        return symbols;
    }

    int getFirstSymbolIndex(int valueIndex) {
        return (int) valueStarts[valueIndex];
    }

    int getTextOffset(int valueIndex) {
        return (int) (valueStarts[valueIndex] >>> Integer.SIZE);
    }

    /** Decodes the values before {@code endIndex}. */
    void decodeValues(SymbolModels models, int endIndex) {
        if (valueStarts.length <= endIndex) {
            valueStarts = Arrays.copyOf(valueStarts, 2 * endIndex);
        }
        if (models.states().length == 0) {
            Arrays.fill(valueStarts, decodedCount, endIndex + 1, valueStarts[0]);
            decodedCount = endIndex;
        }
        decodeSymbols(models, endIndex);
    }

    /** The choices of the data are unpredictable, so they select array elements and masks rather than branches. */
    private void decodeSymbols(SymbolModels models, int endIndex) {
        int[] states = models.states();
        int[] guides = models.guides();
        long[] bins = models.bins();
        long[] lowerBounds = models.lowerBounds();
        int[] transitions = models.transitions();
        byte[] input = bytes;
        long[] output = symbols;
        long current = state;
        int position = wordPosition;
        long bitOffset = bitPosition;
        int valueIndex = decodedCount;
        long next = valueStarts[valueIndex];
        for (int model = 0; valueIndex < endIndex; ) {
            int slot = (int) current & (Bins.TOTAL_FREQUENCY - 1);
            int binIndex = guides[states[model + GUIDE_START] + (slot >>> states[model + GUIDE_SHIFT])];
            long bin = bins[binIndex];
            while (slot - Bins.getCumulativeFrequency(bin) >= Bins.getFrequency(bin)) {
                bin = bins[++binIndex];
            }
            current = Bins.getFrequency(bin) * (current >>> Bins.FREQUENCY_BITS)
                    + (slot - Bins.getCumulativeFrequency(bin));
            long refillMask = (((current >>> MIN_STATE_BITS) - 1) & (position - wordLimit)) >> 63;
            current = current << (refillMask & Integer.SIZE)
                    | (Integer.toUnsignedLong(LittleEndian.getInt(input, position)) & refillMask);
            position += (int) refillMask & Integer.BYTES;
            long symbol = lowerBounds[binIndex] + readBits(input, bitOffset, Bins.getWidth(bin));
            bitOffset += Bins.getWidth(bin);
            int predictor = states[model + PREDICTOR];
            if (predictor != Predictors.PLAIN) {
                symbol = applyPredictor(predictor, model, binIndex - states[model + FIRST_BIN], symbol, (int) next);
            }
            if ((int) next == output.length) {
                output = growSymbols(valueIndex);
            }
            output[(int) next] = symbol;
            next += 1 + ((long) ((int) symbol & states[model + TEXT_MASK]) << Integer.SIZE);
            int transition =
                    transitions[states[model + FIRST_TRANSITION] + ((int) symbol & states[model + CHOICE_MASK])];
            valueStarts[valueIndex + 1] = next;
            valueIndex += transition >>> 31;
            model = transition & ~SymbolModels.END_OF_VALUE;
        }
        state = current;
        wordPosition = position;
        bitPosition = bitOffset;
        decodedCount = valueIndex;
    }

    private long applyPredictor(int predictor, int model, int binNumber, long residual, int symbolIndex) {
        long matchMask = (binNumber - 1L) >> 63;
        if (predictor > Predictors.REPEAT) {
            return (symbols[symbolIndex - (predictor - Predictors.REPEAT)] & matchMask) | (residual & ~matchMask);
        }
        long previous = previousSymbols[model / STATE_INTS];
        long symbol = predictor == Predictors.DELTA
                ? previous + ((residual >>> 1) ^ -(residual & 1))
                : (previous & matchMask) | (residual & ~matchMask);
        previousSymbols[model / STATE_INTS] = symbol;
        return symbol;
    }

    /** Also ends a value whose path does not. */
    private long[] growSymbols(int valueIndex) {
        if (symbols.length - getFirstSymbolIndex(valueIndex) > 2 * TemplateGraph.MAX_PATH_EDGES) {
            throw new CorruptDataException("value exceeds maxPathEdges=" + TemplateGraph.MAX_PATH_EDGES);
        }
        symbols = Arrays.copyOf(symbols, 2 * symbols.length);
        return symbols;
    }

    private static long readBits(byte[] input, long bitOffset, int width) {
        int offset = (int) (bitOffset >>> 3);
        int shift = (int) bitOffset & (Byte.SIZE - 1);
        long bits = LittleEndian.getLong(input, offset) >>> shift;
        if (width <= MAX_CHUNK_BITS) {
            return bits & ((1L << width) - 1);
        }
        long lastByte = input[offset + Long.BYTES];
        return (bits | lastByte << 1 << (Long.SIZE - 1 - shift)) & (-1L >>> (Long.SIZE - width));
    }
}
