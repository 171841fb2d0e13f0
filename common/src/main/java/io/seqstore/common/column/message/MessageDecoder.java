package io.seqstore.common.column.message;

import static io.seqstore.common.column.message.TemplateGraph.CHOICE_MASK;
import static io.seqstore.common.column.message.TemplateGraph.EDGE_INTS;
import static io.seqstore.common.column.message.TemplateGraph.FIRST_EDGE;
import static io.seqstore.common.column.message.TemplateGraph.FORMAT;
import static io.seqstore.common.column.message.TemplateGraph.LITERAL_LENGTH;
import static io.seqstore.common.column.message.TemplateGraph.LITERAL_START;
import static io.seqstore.common.column.message.TemplateGraph.TARGET;
import static io.seqstore.common.column.message.TemplateGraph.TERMINAL;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.WireReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of a page in any order. It decodes symbols only as far as it is asked, and spells only the requested
 * values. Reusable across pages and dictionaries; not thread-safe.
 */
public final class MessageDecoder {
    private final SymbolDecoder decoder = new SymbolDecoder();
    private final Timestamps timestamps = new Timestamps();
    private @Nullable MessageDictionary dictionary;
    private byte[] page = new byte[0];
    private byte[] text = new byte[0];
    private int valueCount;

    @SuppressWarnings("UnusedVariable") // See SymbolModels.prefetchArrays.
    private long prefetchedSum;

    /** Copies a page whose checksum the caller has verified, and returns its number of values. */
    public int openPage(MessageDictionary pageDictionary, byte[] bytes, int offset, int length) {
        if (!pageDictionary.equals(dictionary)) {
            prefetchedSum = pageDictionary.graph.models().prefetchArrays();
        }
        dictionary = pageDictionary;
        page = Words.fitBuffer(page, length);
        System.arraycopy(bytes, offset, page, 0, length);
        WireReader reader = new WireReader(page, 0, length);
        valueCount = reader.readVarInt();
        decoder.openStream(reader, pageDictionary.graph.models());
        if (reader.hasRemaining()) {
            text = Frames.readFrame(reader, text).getBuffer();
        }
        return valueCount;
    }

    /** Returns the bytes that {@link #writeValue} may overwrite in its target. */
    public int getRequiredCapacity() {
        return requireNonNull(dictionary).maxValueLength + Words.PADDING_BYTES;
    }

    /** Writes a value to {@code target}, which has {@link #getRequiredCapacity} bytes left, and returns its end. */
    public int writeValue(int valueIndex, byte[] target, int targetOffset) {
        TemplateGraph graph = requireNonNull(dictionary).graph;
        if (Objects.checkIndex(valueIndex, valueCount) >= decoder.getDecodedCount()) {
            // Scattered reads need no later value. A scan is faster if it decodes the rest while the models are cached.
            boolean isScan = valueIndex > 0 && valueIndex == decoder.getDecodedCount();
            decoder.decodeValues(graph.models(), isScan ? valueCount : valueIndex + 1);
        }
        byte[] literals = dictionary.literals;
        int[] nodes = graph.nodes();
        long[] symbols = decoder.getSymbols();
        int symbolIndex = decoder.getFirstSymbolIndex(valueIndex);
        int textStart = decoder.getTextOffset(valueIndex);
        int offset = targetOffset;
        for (int node = 0, edgeCount = 0; edgeCount < TemplateGraph.MAX_PATH_EDGES; edgeCount++) {
            int format = nodes[node + FORMAT];
            if (format == VariableFormat.TEXT) {
                int length = (int) symbols[symbolIndex++];
                System.arraycopy(text, textStart, target, offset, length);
                textStart += length;
                offset += length;
            } else if (format != VariableFormat.NONE) {
                offset = writeVariable(format, symbols[symbolIndex++], target, offset);
            }
            int choiceMask = nodes[node + CHOICE_MASK];
            int edge = node + FIRST_EDGE + EDGE_INTS * ((int) symbols[symbolIndex & choiceMask] & choiceMask);
            symbolIndex -= choiceMask;
            offset = Words.copyBytes(
                    literals, nodes[edge + LITERAL_START], target, offset, nodes[edge + LITERAL_LENGTH]);
            node = nodes[edge + TARGET];
            if (node == TERMINAL) {
                return offset;
            }
        }
        throw new CorruptDataException("value exceeds maxPathEdges=" + TemplateGraph.MAX_PATH_EDGES);
    }

    private int writeVariable(int format, long value, byte[] target, int offset) {
        int parameter = VariableFormat.getParameter(format);
        return switch (VariableFormat.getKind(format)) {
            case VariableFormat.DECIMAL ->
                Digits.writeDecimal(value, Math.max(parameter, Digits.countDecimalDigits(value)), target, offset);
            case VariableFormat.DIGITS -> {
                int digitCount = Digits.countDecimalDigits(value) - 1;
                yield Digits.writeDecimal(value - Digits.getPowerOfTen(digitCount), digitCount, target, offset);
            }
            case VariableFormat.LOWER_HEX -> Digits.writeHex(value, parameter, 'a', target, offset);
            case VariableFormat.UPPER_HEX -> Digits.writeHex(value, parameter, 'A', target, offset);
            case VariableFormat.TIMESTAMP -> timestamps.writeTimestamp(value, parameter, target, offset);
            default -> throw new CorruptDataException("unknown variable format=" + format);
        };
    }
}
