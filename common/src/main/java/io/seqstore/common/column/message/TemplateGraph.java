package io.seqstore.common.column.message;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;

/**
 * The templates of a column. A node is an index in {@code nodes}, and the root is 0. It has a format and a choice mask, and then
 * its edges. It spells a variable, unless its format is {@link VariableFormat#NONE}, and then the literal of one edge.
 */
record TemplateGraph(int[] nodes, SymbolModels models) {
    static final int MAX_PATH_EDGES = 512;
    static final int TERMINAL = -1;

    // A stored target is one of these codes, or NEW_NODE_CODE plus the number of an earlier node.
    static final int TERMINAL_CODE = 0;
    static final int NEW_NODE_CODE = 1;

    static final int FORMAT = 0;

    /** All ones if a symbol chooses among several edges, otherwise 0. */
    static final int CHOICE_MASK = 1;

    static final int FIRST_EDGE = 2;

    static final int EDGE_INTS = 3;
    static final int LITERAL_START = 0;
    static final int LITERAL_LENGTH = 1;
    static final int TARGET = 2;

    int getHeapBytes() {
        return 40 + Integer.BYTES * nodes.length + models.getHeapBytes();
    }

    /** Reads one graph. */
    static final class Builder {
        private final SymbolModels.Builder models = new SymbolModels.Builder();
        private final IntArrayList nodes = new IntArrayList(1024);

        // By the number of a node: its index, and its first model or -1.
        private final IntArrayList nodeIndexes = new IntArrayList();
        private final IntArrayList firstModels = new IntArrayList();

        /** Until the graph is complete: a model, or the complement of the index of an edge that leads to one. */
        private final IntArrayList transitions = new IntArrayList();

        /** The index of each edge's target, which holds the number of a node until the graph is complete. */
        private final IntArrayList targetIndexes = new IntArrayList();

        private int nodeCount;

        TemplateGraph readGraph(DictionarySections.Reader sections) {
            for (nodeCount = 1; nodeIndexes.size() < nodeCount; ) {
                readNode(sections);
            }
            int[] resolved = transitions.toArray();
            for (int index = 0; index < resolved.length; index++) {
                if (resolved[index] < 0) {
                    resolved[index] = findNextModel(~resolved[index]);
                }
            }
            for (int edge = 0; edge < targetIndexes.size(); edge++) {
                int target = nodes.get(targetIndexes.get(edge));
                nodes.set(targetIndexes.get(edge), target == TERMINAL ? TERMINAL : nodeIndexes.get(target));
            }
            return new TemplateGraph(nodes.toArray(), models.build(resolved));
        }

        private void readNode(DictionarySections.Reader sections) {
            WireReader structure = sections.structure();
            int format = structure.readVarInt();
            int edgeCount = sections.readCount();
            int firstEdge = nodes.size() + FIRST_EDGE;
            int firstModel = -1;
            if (format != VariableFormat.NONE) {
                firstModel = models.readModel(sections, transitions.size(), false, format == VariableFormat.TEXT);
                transitions.add(edgeCount > 1 ? firstModel + SymbolModels.STATE_INTS : ~firstEdge);
            }
            if (edgeCount > 1) {
                int choiceModel = models.readModel(sections, transitions.size(), true, false);
                firstModel = firstModel < 0 ? choiceModel : firstModel;
            }
            nodeIndexes.add(nodes.size());
            firstModels.add(firstModel);
            nodes.add(format, edgeCount > 1 ? -1 : 0);
            for (int edge = 0; edge < edgeCount; edge++) {
                if (edgeCount > 1) {
                    transitions.add(~nodes.size());
                }
                targetIndexes.add(nodes.size() + TARGET);
                int literalLength = structure.readVarInt();
                nodes.add(sections.skipText(literalLength), literalLength);
                int code = structure.readVarInt();
                if (code < 0 || code - NEW_NODE_CODE >= nodeCount) {
                    throw new CorruptDataException("edge has target=" + code + " with nodeCount=" + nodeCount);
                }
                nodes.add(code == NEW_NODE_CODE ? nodeCount++ : code - NEW_NODE_CODE);
            }
            if (edgeCount == 0) {
                throw new CorruptDataException("node has edgeCount=0 with nodeCount=" + nodeCount);
            }
        }

        /** Follows an edge, and then the nodes that have no model. */
        private int findNextModel(int firstEdge) {
            for (int edge = firstEdge, edgeCount = 0; edgeCount < MAX_PATH_EDGES; edgeCount++) {
                int target = nodes.get(edge + TARGET);
                if (target == TERMINAL) {
                    return SymbolModels.END_OF_VALUE;
                }
                if (firstModels.get(target) >= 0) {
                    return firstModels.get(target);
                }
                edge = nodeIndexes.get(target) + FIRST_EDGE;
            }
            throw new CorruptDataException("path exceeds maxPathEdges=" + MAX_PATH_EDGES);
        }
    }
}
