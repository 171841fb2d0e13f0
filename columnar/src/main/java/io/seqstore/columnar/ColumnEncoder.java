package io.seqstore.columnar;

import io.seqstore.columnar.TemplateBuilder.Edge;
import io.seqstore.columnar.TemplateBuilder.Mode;
import io.seqstore.columnar.TemplateBuilder.Node;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the template graph of a column to the directory, and its symbols and text to the blocks. */
final class ColumnEncoder {
    /** The limit for all graphs of a range, in the unit of {@link TemplateBuilder#getOpenCost}: about 0.7 ms. */
    private static final int MAX_OPEN_COST = 1280 << 10;

    private static final int MAX_DICTIONARY_BYTES = 128 << 10;
    private static final int SMALL_DICTIONARY_ENTRIES = 32;
    private static final int MIN_DICTIONARY_REPEATS = 3;

    /** A column is text if its graph exceeds this share of its bytes. */
    private static final double MAX_GRAPH_SHARE = 0.5;

    /** The size that a graph may reach early in a column, while most templates are still new. */
    private static final int GRAPH_WARM_UP_BYTES = 48 << 10;

    /** The share of the bytes so far by which a graph may grow beyond that. */
    private static final double MAX_GRAPH_GROWTH = 0.25;

    private final TemplateBuilder builder = new TemplateBuilder();
    private final SymbolEncoder symbols;
    private int[] firstSteps = new int[0];
    private int columnOpenCostLimit;

    ColumnEncoder(SymbolEncoder symbols) {
        this.symbols = symbols;
    }

    /** A column may use a third of the remaining open cost, or its share of the remaining bytes if that is more. */
    void encodeColumns(List<ValueColumn> columns, List<BlockWriter> blocks, Directory.Writer directory) {
        directory.structure().writeVarInt(columns.size());
        double remainingBytes = 1
                + columns.stream()
                        .mapToDouble(column -> column.getEntries().getTotalBytes())
                        .sum();
        int remainingOpenCost = MAX_OPEN_COST;
        for (int id = 0; id < columns.size(); id++) {
            int columnBytes = columns.get(id).getEntries().getTotalBytes();
            columnOpenCostLimit = (int) (remainingOpenCost * Math.max(1.0 / 3, columnBytes / remainingBytes));
            encodeColumn(columns.get(id), id == SourceSplitter.ROW_ID, blocks, directory);
            remainingOpenCost -= builder.getOpenCost();
            remainingBytes -= columnBytes;
        }
    }

    private void encodeColumn(
            ValueColumn column, boolean holdsRows, List<BlockWriter> blocks, Directory.Writer directory) {
        ByteTable entries = column.getEntries();
        if (firstSteps.length <= entries.getSize()) {
            firstSteps = new int[2 * entries.getSize() + 1];
        }
        if (holdsRows || !buildGraph(column, isDictionary(column) ? Mode.DICTIONARY : Mode.TEMPLATES)) {
            buildGraph(column, Mode.TEXT);
        }
        int[] formats =
                builder.getNodes().stream().mapToInt(Node::resolveFormat).toArray();
        addSymbols(column, formats, blocks);
        writeGraph(formats, directory);
        symbols.writeStreams(blocks);
    }

    /** A dictionary keeps the correlation between the variables of a value. One variable is smaller as a number. */
    private boolean isDictionary(ValueColumn column) {
        ByteTable entries = column.getEntries();
        if (entries.getSize() > column.getValueCount() / MIN_DICTIONARY_REPEATS
                || entries.getTotalBytes() > MAX_DICTIONARY_BYTES) {
            return false;
        }
        if (entries.getSize() <= SMALL_DICTIONARY_ENTRIES) {
            return true;
        }
        builder.reset(entries.getBytes(), MAX_OPEN_COST);
        for (int id = 0; id < SMALL_DICTIONARY_ENTRIES; id++) {
            builder.addPath(entries.getStart(id), entries.getEnd(id), Mode.TEMPLATES);
        }
        long variableCount = IntStream.range(0, builder.getStepCount())
                .mapToObj(step ->
                        builder.getEdges().get(builder.getStepEdgeId(step)).target())
                .filter(node -> node.resolveFormat() != VariableFormat.NONE)
                .count();
        return variableCount > SMALL_DICTIONARY_ENTRIES || builder.getEdges().size() > SMALL_DICTIONARY_ENTRIES;
    }

    /** Returns false if the column has too few repeated templates. */
    private boolean buildGraph(ValueColumn column, Mode mode) {
        ByteTable entries = column.getEntries();
        builder.reset(entries.getBytes(), columnOpenCostLimit);
        double valuesPerEntry = (double) column.getValueCount() / Math.max(1, entries.getSize());
        double maxBytes = MAX_GRAPH_SHARE * valuesPerEntry * entries.getTotalBytes();
        for (int id = 0; id < entries.getSize(); id++) {
            builder.addPath(entries.getStart(id), entries.getEnd(id), mode);
            firstSteps[id + 1] = builder.getStepCount();
            double maxBytesSoFar = GRAPH_WARM_UP_BYTES + MAX_GRAPH_GROWTH * valuesPerEntry * entries.getEnd(id);
            if (mode == Mode.TEMPLATES
                    && (builder.getGraphBytes() > maxBytes || builder.getGraphBytes() > maxBytesSoFar)) {
                return false;
            }
        }
        return true;
    }

    private void addSymbols(ValueColumn column, int[] formats, List<BlockWriter> blocks) {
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
        symbols.reset(2 * formats.length);
        int valueIndex = 0;
        for (BlockWriter block : blocks) {
            for (;
                    valueIndex < column.getValueCount() && column.getSourceIndex(valueIndex) < block.getEndIndex();
                    valueIndex++) {
                int entryId = column.getEntryId(valueIndex);
                for (int step = firstSteps[entryId]; step < firstSteps[entryId + 1]; step++) {
                    int edgeId = builder.getStepEdgeId(step);
                    if (choiceModelIds[edgeId] >= 0) {
                        symbols.addSymbol(choiceModelIds[edgeId], choices[edgeId]);
                    }
                    int format = formats[targetIds[edgeId]];
                    if (format != VariableFormat.NONE) {
                        symbols.addSymbol(
                                getValueModelId(targetIds[edgeId]), storeVariable(step, format, column, block));
                    }
                }
            }
            symbols.endBlock();
        }
        symbols.groupByModel();
    }

    /** Returns the symbol of a step's variable. A text variable also adds its bytes to {@code block}. */
    private long storeVariable(int step, int format, ValueColumn column, BlockWriter block) {
        long value = builder.getStepValue(step);
        if (format == VariableFormat.TEXT) {
            block.addText(column.getEntries().getBytes(), (int) value, builder.getStepLength(step));
            return builder.getStepLength(step);
        }
        return format == VariableFormat.DIGITS
                ? value + VariableFormat.POWERS_OF_TEN[builder.getStepLength(step)]
                : value;
    }

    /** Writes the nodes that remain after merging, in breadth-first order. */
    private void writeGraph(int[] formats, Directory.Writer directory) {
        WireWriter structure = directory.structure();
        int[] targetCodes = new int[formats.length];
        Arrays.fill(targetCodes, TemplateGraph.NEW_NODE_CODE);
        targetCodes[TemplateBuilder.TERMINAL_ID] = TemplateGraph.TERMINAL_CODE;
        List<Node> order = new ArrayList<>(List.of(builder.getNodes().get(TemplateBuilder.ROOT_ID)));
        for (int index = 0; index < order.size(); index++) {
            Node node = order.get(index);
            structure.writeVarInt(formats[node.id]).writeVarInt(node.edges.size());
            if (formats[node.id] != VariableFormat.NONE) {
                symbols.writeModel(getValueModelId(node.id), directory);
            }
            if (node.edges.size() > 1) {
                symbols.writeModel(getChoiceModelId(node.id), directory);
            }
            for (Edge edge : node.edges) {
                int literalStart = directory.text().getLength();
                Node target = builder.writeMergedLiteral(edge, directory.text());
                structure
                        .writeVarInt(directory.text().getLength() - literalStart)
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
