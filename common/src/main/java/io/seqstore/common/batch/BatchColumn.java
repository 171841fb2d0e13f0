package io.seqstore.common.batch;

import java.util.List;

/** The per-operation columns of a batch, in stored order. */
enum BatchColumn {
    /** The sequence number minus the first sequence number of the batch. */
    SEQ_NO_OFFSET(0, 1),
    /** 1 for a delete, otherwise 0. */
    DELETE_FLAG(0, 0),
    VERSION(1, 0),
    /** The distance back to the sequence number of the live version that the operation supersedes, or 0. */
    PREVIOUS_DISTANCE(0, 0),
    REQUEST_INDEX(0, 0),
    ITEM_INDEX(0, 1),
    SOURCE_INDEX(0, 1),
    /** The end of the operation's key, which is its id followed by its routing and any inherited time, in the key bytes. */
    KEY_END(0, 0),
    /** The byte length of the id, or 0 for an id that the operation generated. */
    ID_LENGTH(0, 0);

    static final List<BatchColumn> ALL = List.of(values());

    /** The columns whose values do not depend on the batch that holds the operation. */
    static final List<BatchColumn> OF_OPERATION =
            List.of(DELETE_FLAG, VERSION, PREVIOUS_DISTANCE, ITEM_INDEX, ID_LENGTH);

    /** The linear function that gives the column's values in a batch of generated ids. */
    final int generatedBase;

    final int generatedSlope;

    BatchColumn(int generatedBase, int generatedSlope) {
        this.generatedBase = generatedBase;
        this.generatedSlope = generatedSlope;
    }
}
