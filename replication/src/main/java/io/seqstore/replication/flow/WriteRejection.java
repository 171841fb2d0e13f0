package io.seqstore.replication.flow;

import io.seqstore.common.StoreException;

/** A primary's refusal, with status 429, of a write that it has not stamped. */
public final class WriteRejection extends StoreException {
    private static final long serialVersionUID = 1L;

    /** The label of the rejection in the metrics. */
    public enum Kind {
        MEMORY,
        QUEUE_TIMEOUT,
        INDEXING_BACKLOG,
        FLOOD_STAGE
    }

    private final Kind kind;

    public WriteRejection(Kind kind, StoreException error) {
        super(error.getStatus(), error.getType(), error.getReason());
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
