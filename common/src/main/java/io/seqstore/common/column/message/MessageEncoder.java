package io.seqstore.common.column.message;

import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.column.message.TemplateBuilder.Edge;
import io.seqstore.common.column.message.TemplateBuilder.Node;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits the values of one column into templates and variables. It keeps its buffers between calls; not thread-safe. */
public final class MessageEncoder {
    /** The readable bytes that the input needs after its last value. */
    public static final int PADDING_BYTES = Words.PADDING_BYTES;

    /** Templates do not pay if their graph exceeds this share of the values' bytes. */
    private static final double MAX_GRAPH_SHARE = 0.5;

    /** The size that a graph may reach early in a column, while most templates are still new. */
    private static final int GRAPH_WARM_UP_BYTES = 96 << 10;

    /** The share of the bytes so far by which a graph may grow beyond that. */
    private static final double MAX_GRAPH_GROWTH = 0.25;

    /** A step takes 16 bytes, each of its two symbols 28, and the planning of its model 20. */
    public static final int HEAP_BYTES_PER_STEP = 92;

    private final TemplateBuilder builder;
    private final SymbolEncoder symbols = new SymbolEncoder();

    /** The input of {@link MessageDictionary#readFrom}, and that of {@link MessageDecoder#openPage} for each page. */
    @SuppressWarnings("ArrayRecordComponent") // The caller owns the arrays.
    public record EncodedMessages(byte[] dictionary, List<byte[]> pages) {}

    /** @param maxStepCount bounds the heap. Each variable takes a step; a column's values beyond the limit are stored as text. */
    public MessageEncoder(int maxStepCount) {
        builder = new TemplateBuilder(maxStepCount);
    }

    /**
     * Returns null if the values have too few repeated templates, which usually shows within their first 64 KiB.
     *
     * @param bytes the values, from offset 0, and then {@link #PADDING_BYTES} of any content
     * @param valueEnds the end of each value in {@code bytes}, which is the start of the next
     * @param pageEnds for each page, the index of the first value after it; the last one is the number of values
     */
    public @Nullable EncodedMessages encode(byte[] bytes, int[] valueEnds, int[] pageEnds) {
        int[] pageStepEnds = new int[pageEnds.length];
        int maxValueLength = buildGraph(bytes, valueEnds, pageEnds, pageStepEnds);
        if (maxValueLength < 0) {
            return null;
        }
        int[] formats =
                builder.getNodes().stream().mapToInt(Node::resolveFormat).toArray();
        List<WireWriter> pageTexts = addSymbols(bytes, formats, pageStepEnds);
        DictionarySections.Writer sections = new DictionarySections.Writer();
        sections.structure().writeVarInt(maxValueLength);
        writeGraph(formats, sections);
        List<byte[]> pages = new ArrayList<>();
        WireWriter output = new WireWriter();
        for (int page = 0; page < pageEnds.length; page++) {
            output.clear();
            output.writeVarInt(pageEnds[page] - (page == 0 ? 0 : pageEnds[page - 1]));
            symbols.writeStream(page, output);
            if (pageTexts.get(page).getLength() > 0) {
                Frames.writeFrame(pageTexts.get(page), output);
            }
            pages.add(output.toByteArray());
        }
        return new EncodedMessages(sections.toByteArray(), pages);
    }

    /** Fills {@code pageStepEnds}. Returns the length of the longest value, or -1 if templates do not pay. */
    private int buildGraph(byte[] bytes, int[] valueEnds, int[] pageEnds, int[] pageStepEnds) {
        int valueCount = pageEnds.length == 0 ? 0 : pageEnds[pageEnds.length - 1];
        builder.reset(bytes);
        if (valueCount == 0 || !builder.canSplitValue(valueCount)) {
            return -1;
        }
        double maxGraphBytes = MAX_GRAPH_SHARE * valueEnds[valueCount - 1];
        int maxValueLength = 0;
        for (int page = 0, index = 0, start = 0; page < pageEnds.length; page++) {
            for (; index < pageEnds[page]; start = valueEnds[index++]) {
                int end = valueEnds[index];
                builder.addPath(start, end, valueCount - index);
                maxValueLength = Math.max(maxValueLength, end - start);
                if (builder.getGraphBytes() > Math.min(maxGraphBytes, GRAPH_WARM_UP_BYTES + MAX_GRAPH_GROWTH * end)) {
                    return -1;
                }
            }
            pageStepEnds[page] = builder.getStepCount();
        }
        return maxValueLength;
    }

    /** Returns the text variables of each page. */
    private List<WireWriter> addSymbols(byte[] bytes, int[] formats, int[] pageStepEnds) {
        List<Edge> edges = builder.getEdges();
        int[] choiceModelIds = new int[edges.size()];
        int[] choices = new int[edges.size()];
        int[] targetIds = new int[edges.size()];
        for (int id = 0; id < edges.size(); id++) {
            Edge edge = edges.get(id);
            choiceModelIds[id] = edge.source().edges.size() > 1 ? getChoiceModelId(edge.source().id) : -1;
            choices[id] = edge.index();
            targetIds[id] = edge.target().id;
        }
        int symbolCount = 0;
        for (int step = 0; step < builder.getStepCount(); step++) {
            int edgeId = builder.getStepEdgeId(step);
            symbolCount +=
                    (choiceModelIds[edgeId] >= 0 ? 1 : 0) + (formats[targetIds[edgeId]] != VariableFormat.NONE ? 1 : 0);
        }
        symbols.reset(2 * formats.length, symbolCount);
        List<WireWriter> pageTexts = new ArrayList<>();
        int step = 0;
        for (int pageStepEnd : pageStepEnds) {
            WireWriter text = new WireWriter(0);
            for (; step < pageStepEnd; step++) {
                int edgeId = builder.getStepEdgeId(step);
                if (choiceModelIds[edgeId] >= 0) {
                    symbols.addSymbol(choiceModelIds[edgeId], choices[edgeId]);
                }
                int format = formats[targetIds[edgeId]];
                if (format != VariableFormat.NONE) {
                    symbols.addSymbol(getValueModelId(targetIds[edgeId]), storeVariable(step, format, bytes, text));
                }
            }
            symbols.endPage();
            pageTexts.add(text);
        }
        symbols.groupByModel();
        return pageTexts;
    }

    /** Returns the symbol of a step's variable. A text variable also adds its bytes to {@code text}. */
    private long storeVariable(int step, int format, byte[] bytes, WireWriter text) {
        long value = builder.getStepValue(step);
        if (format == VariableFormat.TEXT) {
            text.writeRawBytes(bytes, (int) value, builder.getStepLength(step));
            return builder.getStepLength(step);
        }
        return format == VariableFormat.DIGITS ? value + Digits.getPowerOfTen(builder.getStepLength(step)) : value;
    }

    /** Writes the nodes that remain after merging, in breadth-first order. */
    private void writeGraph(int[] formats, DictionarySections.Writer sections) {
        WireWriter structure = sections.structure();
        int[] targetCodes = new int[formats.length];
        Arrays.fill(targetCodes, TemplateGraph.NEW_NODE_CODE);
        targetCodes[TemplateBuilder.TERMINAL_ID] = TemplateGraph.TERMINAL_CODE;
        List<Node> order = new ArrayList<>(List.of(builder.getNodes().get(TemplateBuilder.ROOT_ID)));
        for (int index = 0; index < order.size(); index++) {
            Node node = order.get(index);
            structure.writeVarInt(formats[node.id]).writeVarInt(node.edges.size());
            if (formats[node.id] != VariableFormat.NONE) {
                symbols.writeModel(getValueModelId(node.id), sections);
            }
            if (node.edges.size() > 1) {
                symbols.writeModel(getChoiceModelId(node.id), sections);
            }
            for (Edge edge : node.edges) {
                int literalStart = sections.text().getLength();
                Node target = builder.writeMergedLiteral(edge, sections.text());
                structure
                        .writeVarInt(sections.text().getLength() - literalStart)
                        .writeVarInt(targetCodes[target.id]);
                if (targetCodes[target.id] == TemplateGraph.NEW_NODE_CODE) {
                    targetCodes[target.id] = TemplateGraph.NEW_NODE_CODE + order.size();
                    order.add(target);
                }
            }
        }
    }

    private static int getValueModelId(int nodeId) {
        return 2 * nodeId;
    }

    private static int getChoiceModelId(int nodeId) {
        return 2 * nodeId + 1;
    }
}
