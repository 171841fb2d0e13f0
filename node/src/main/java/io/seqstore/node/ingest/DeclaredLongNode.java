package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.node.LongNode;

/** An integer that a processor or a script made a {@code long}. For {@code instanceof}, any other has the narrowest type that holds it. */
public final class DeclaredLongNode extends LongNode {
    private static final long serialVersionUID = 1L;

    public DeclaredLongNode(long value) {
        super(value);
    }
}
