package io.seqstore.node.esql;

/** A typed expression. Immutable and thread-safe. */
sealed interface Expression permits Literal, Variable, Call {
    DataType type();

    /** Returns the depth of the recursion that evaluates it. */
    int getDepth();

    CellBlock evaluate(Page page);
}
