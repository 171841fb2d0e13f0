package io.seqstore.common.column.message;

import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds the template graph of a column, and the path through it of each value. An edge spells a literal, and the node that it
 * leads to spells a variable. Paths share their prefixes, and join again after a distinctive literal.
 */
final class TemplateBuilder {
    static final int ROOT_ID = 0;
    static final int TERMINAL_ID = 1;

    /** A literal of this length identifies a log statement by its last {@link #JOIN_SUFFIX_BYTES} bytes. */
    private static final int MIN_JOIN_LITERAL_BYTES = 8;

    private static final int JOIN_SUFFIX_BYTES = 12;
    private static final int MAX_CONSTANT_BYTES = 64;

    /** The steps of a value that is stored as one text variable. */
    private static final int TEXT_STEP_COUNT = 2;

    /** What an edge and its node count in {@link #getGraphBytes}, beyond their text. */
    private static final int EDGE_OVERHEAD_BYTES = 4;

    // The time that reading a dictionary takes for a part of a graph, in bytes of literals that take as long.
    private static final int EDGE_OPEN_COST = 16;
    private static final int BRANCH_OPEN_COST = 80;
    private static final int VARIABLE_OPEN_COST = 128;

    /** About 0.7 ms. Beyond it, new literals become text. */
    private static final int MAX_OPEN_COST = 1280 << 10;

    static final class Node {
        final int id;
        final List<Edge> edges = new ArrayList<>(1);
        private final int scannedFormat;
        private int incomingCount;
        private long firstValue;
        private int firstStart = -1;
        private int firstEnd;
        private boolean varies;
        private int minLength = Integer.MAX_VALUE;
        private int maxPaddedLength;

        private Node(int id, int scannedFormat) {
            this.id = id;
            this.scannedFormat = scannedFormat;
        }

        /** Returns the format that spells all values of this node. A constant belongs to the incoming edges. */
        int resolveFormat() {
            if (!varies) {
                return VariableFormat.NONE;
            }
            if (scannedFormat != VariableFormat.DECIMAL) {
                return scannedFormat;
            }
            return maxPaddedLength > minLength
                    ? VariableFormat.DIGITS
                    : VariableFormat.createFormat(VariableFormat.DECIMAL, Math.max(1, maxPaddedLength));
        }
    }

    /** The edge at {@code index} among those that leave {@code source}. */
    record Edge(Node source, int index, int literalId, Node target) {}

    private final int maxStepCount;
    private final VariableScanner scanner = new VariableScanner();
    private final ByteTable literals = new ByteTable();
    private final ByteTable joinSuffixes = new ByteTable();
    private final List<Node> joinNodes = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private byte[] bytes = new byte[0];
    private int graphBytes;
    private int openCost;

    // A step is an edge and the variable of its target. The value of a text variable is its offset in bytes.
    private int[] stepEdgeIds = new int[1024];
    private long[] stepValues = new long[1024];
    private int[] stepLengths = new int[1024];
    private int stepCount;

    TemplateBuilder(int maxStepCount) {
        this.maxStepCount = maxStepCount;
    }

    /** Returns whether the limit on steps leaves room for {@code valueCount} more values, of which one is split. */
    boolean canSplitValue(int valueCount) {
        return stepCount + TemplateGraph.MAX_PATH_EDGES + (long) TEXT_STEP_COUNT * valueCount <= maxStepCount;
    }

    /** Starts a graph of values that are in {@code text}. */
    void reset(byte[] text) {
        bytes = text;
        openCost = 0;
        graphBytes = 0;
        stepCount = 0;
        literals.clear();
        joinSuffixes.clear();
        joinNodes.clear();
        edges.clear();
        nodes.clear();
        createNode(VariableFormat.NONE);
        createNode(VariableFormat.NONE);
    }

    /** Appends the steps of a value. {@code remainingValueCount} includes it. */
    void addPath(int start, int end, int remainingValueCount) {
        Node node = nodes.get(ROOT_ID);
        if (!canSplitValue(remainingValueCount)) {
            addText(node, start, end);
            return;
        }
        int offset = start;
        scanner.reset(bytes, start, end);
        for (int variableCount = 0; scanner.nextVariable(); variableCount++) {
            int variableEnd = scanner.getEnd();
            int edgeId = variableCount < TemplateGraph.MAX_PATH_EDGES - 2
                    ? resolveEdge(node, scanner.getFormat(), offset, scanner.getStart(), false)
                    : -1;
            if (edgeId < 0) {
                addText(node, offset, end);
                return;
            }
            node = addStep(edgeId, scanner.getStart(), variableEnd, scanner.getValue());
            offset = variableEnd;
        }
        int edgeId = resolveEdge(node, VariableFormat.NONE, offset, end, false);
        if (edgeId < 0) {
            addText(node, offset, end);
        } else {
            appendStep(edgeId, 0, 0);
        }
    }

    int getGraphBytes() {
        return graphBytes;
    }

    List<Node> getNodes() {
        return nodes;
    }

    List<Edge> getEdges() {
        return edges;
    }

    int getStepCount() {
        return stepCount;
    }

    int getStepEdgeId(int step) {
        return stepEdgeIds[step];
    }

    long getStepValue(int step) {
        return stepValues[step];
    }

    int getStepLength(int step) {
        return stepLengths[step];
    }

    /**
     * Writes the literal of {@code edge}, extended by the constants and the only edges that follow it, and returns the node
     * that this leads to.
     */
    Node writeMergedLiteral(Edge edge, WireWriter text) {
        for (Edge next = edge; ; next = next.target.edges.getFirst()) {
            int start = literals.getStart(next.literalId);
            text.writeRawBytes(literals.getBytes(), start, literals.getEnd(next.literalId) - start);
            Node target = next.target;
            if (target.varies || target.firstStart < 0) {
                return target;
            }
            text.writeRawBytes(bytes, target.firstStart, target.firstEnd - target.firstStart);
            if (target.edges.size() > 1 || target.incomingCount > 1) {
                return target;
            }
        }
    }

    /** Adds the rest of a value as one text variable. */
    private void addText(Node node, int start, int end) {
        Node target = addStep(resolveEdge(node, VariableFormat.TEXT, start, start, true), start, end, 0);
        appendStep(resolveEdge(target, VariableFormat.NONE, end, end, true), 0, 0);
    }

    /** Returns the id of an edge to a variable of {@code format}, or -1 if it is new, not required, and does not fit. */
    private int resolveEdge(Node source, int format, int literalStart, int literalEnd, boolean isRequired) {
        int id = literals.findEntry((long) source.id << Short.SIZE | format, bytes, literalStart, literalEnd);
        if (id >= 0 || (!isRequired && literalEnd - literalStart >= MAX_OPEN_COST - openCost)) {
            return id;
        }
        id = literals.insertEntry(bytes, literalStart, literalEnd);
        Edge edge = new Edge(source, source.edges.size(), id, resolveTarget(format, literalStart, literalEnd));
        edge.target.incomingCount++;
        source.edges.add(edge);
        edges.add(edge);
        graphBytes += literalEnd - literalStart + EDGE_OVERHEAD_BYTES;
        openCost += literalEnd - literalStart + (edge.index == 0 ? EDGE_OPEN_COST : BRANCH_OPEN_COST);
        return id;
    }

    private Node resolveTarget(int format, int literalStart, int literalEnd) {
        if (format == VariableFormat.NONE) {
            return nodes.get(TERMINAL_ID);
        }
        if (literalEnd - literalStart < MIN_JOIN_LITERAL_BYTES) {
            return createNode(format);
        }
        int id = joinSuffixes.internEntry(
                format, bytes, Math.max(literalStart, literalEnd - JOIN_SUFFIX_BYTES), literalEnd);
        if (id == joinNodes.size()) {
            joinNodes.add(createNode(format));
        }
        return joinNodes.get(id);
    }

    private Node createNode(int format) {
        nodes.add(new Node(nodes.size(), format));
        return nodes.getLast();
    }

    /** Records a variable in the target of the edge, and returns that node. */
    private Node addStep(int edgeId, int start, int end, long value) {
        Node node = edges.get(edgeId).target;
        int length = end - start;
        if (node.firstStart < 0) {
            node.firstStart = start;
            node.firstEnd = end;
            node.firstValue = value;
            node.varies = length > MAX_CONSTANT_BYTES;
            graphBytes += node.varies ? 0 : length;
            openCost += node.varies ? VARIABLE_OPEN_COST : length;
        } else if (!node.varies && !equalsFirstVariable(node, start, end, value)) {
            node.varies = true;
            openCost += VARIABLE_OPEN_COST;
        }
        node.minLength = Math.min(node.minLength, length);
        node.maxPaddedLength = Math.max(node.maxPaddedLength, bytes[start] == '0' ? length : 0);
        appendStep(edgeId, node.scannedFormat == VariableFormat.TEXT ? start : value, length);
        return node;
    }

    private boolean equalsFirstVariable(Node node, int start, int end, long value) {
        return node.scannedFormat == VariableFormat.TEXT
                ? Arrays.equals(bytes, start, end, bytes, node.firstStart, node.firstEnd)
                : value == node.firstValue && end - start == node.firstEnd - node.firstStart;
    }

    private void appendStep(int edgeId, long value, int length) {
        if (stepCount == stepEdgeIds.length) {
            int capacity = Math.min(2 * stepCount, maxStepCount);
            stepEdgeIds = Arrays.copyOf(stepEdgeIds, capacity);
            stepValues = Arrays.copyOf(stepValues, capacity);
            stepLengths = Arrays.copyOf(stepLengths, capacity);
        }
        stepEdgeIds[stepCount] = edgeId;
        stepValues[stepCount] = value;
        stepLengths[stepCount++] = length;
    }
}
