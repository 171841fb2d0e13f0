package io.seqstore.common.column.message;

import io.seqstore.common.wire.WireReader;

/** The templates and symbol statistics that the pages of one {@link MessageEncoder#encode} call share. Immutable. */
public final class MessageDictionary {
    final TemplateGraph graph;
    final byte[] literals;
    final int maxValueLength;

    private MessageDictionary(TemplateGraph graph, byte[] literals, int maxValueLength) {
        this.graph = graph;
        this.literals = literals;
        this.maxValueLength = maxValueLength;
    }

    /** Consumes a dictionary whose checksum the caller has verified. The result does not share the reader's array. */
    public static MessageDictionary readFrom(WireReader reader) {
        DictionarySections.Reader sections = DictionarySections.Reader.readFrom(reader);
        int maxValueLength = sections.structure().readVarInt();
        return new MessageDictionary(
                new TemplateGraph.Builder().readGraph(sections), sections.text().getBuffer(), maxValueLength);
    }

    public int getHeapBytes() {
        return graph.getHeapBytes() + literals.length;
    }
}
