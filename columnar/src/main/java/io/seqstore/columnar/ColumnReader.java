package io.seqstore.columnar;

import static io.seqstore.columnar.TemplateGraph.CHOICE_MASK;
import static io.seqstore.columnar.TemplateGraph.EDGE_INTS;
import static io.seqstore.columnar.TemplateGraph.FIRST_EDGE;
import static io.seqstore.columnar.TemplateGraph.FORMAT;
import static io.seqstore.columnar.TemplateGraph.LITERAL_LENGTH;
import static io.seqstore.columnar.TemplateGraph.LITERAL_START;
import static io.seqstore.columnar.TemplateGraph.TARGET;
import static io.seqstore.columnar.TemplateGraph.TERMINAL;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;

/** Reads one column of a block. It decodes the symbols up to the requested value once, and spells values in any order. */
final class ColumnReader {
    private final BlockReader block;
    private final SymbolDecoder decoder = new SymbolDecoder();
    private final Timestamps timestamps = new Timestamps();
    private TemplateGraph graph;
    private int valueCount;

    ColumnReader(BlockReader block, TemplateGraph graph) {
        this.block = block;
        this.graph = graph;
    }

    /** As {@link SymbolDecoder#openStream}. */
    int openStream(WireReader streams, TemplateGraph columnGraph, int textStart) {
        graph = columnGraph;
        valueCount = 0;
        return decoder.openStream(streams, graph.models(), textStart);
    }

    /** Counts one more value of this block, and returns its index. */
    int addValue() {
        return valueCount++;
    }

    /** Writes a value to a padded array, and returns its end. */
    int writeValue(int valueIndex, byte[] literals, byte[] target, int targetOffset) {
        if (valueIndex >= decoder.getDecodedCount()) {
            // A get needs no later value. A scan is faster if it decodes the rest while the models are in the CPU
            // cache.
            decoder.decodeValues(graph.models(), decoder.getDecodedCount() == 0 ? valueIndex + 1 : valueCount);
        }
        int[] nodes = graph.nodes();
        long[] symbols = decoder.getSymbols();
        int symbolIndex = decoder.getFirstSymbolIndex(valueIndex);
        int textStart = decoder.getTextOffset(valueIndex);
        int offset = targetOffset;
        for (int node = 0, edgeCount = 0; edgeCount < TemplateGraph.MAX_PATH_EDGES; edgeCount++) {
            int format = nodes[node + FORMAT];
            if (format == VariableFormat.TEXT) {
                int length = (int) symbols[symbolIndex++];
                System.arraycopy(block.getText(), textStart, target, offset, length);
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
                VariableFormat.writeDecimal(
                        value, Math.max(parameter, VariableFormat.countDecimalDigits(value)), target, offset);
            case VariableFormat.DIGITS -> {
                int digitCount = VariableFormat.countDecimalDigits(value) - 1;
                yield VariableFormat.writeDecimal(
                        value - VariableFormat.POWERS_OF_TEN[digitCount], digitCount, target, offset);
            }
            case VariableFormat.LOWER_HEX -> VariableFormat.writeHex(value, parameter, 'a', target, offset);
            case VariableFormat.UPPER_HEX -> VariableFormat.writeHex(value, parameter, 'A', target, offset);
            case VariableFormat.TIMESTAMP -> timestamps.writeTimestamp(value, parameter, target, offset);
            default -> throw new CorruptDataException("unknown variable format=" + format);
        };
    }
}
