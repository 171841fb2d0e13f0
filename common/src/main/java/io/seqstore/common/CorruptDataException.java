package io.seqstore.common;

import org.jspecify.annotations.Nullable;

/** Bytes from a disk or a peer failed a checksum or violate their format. */
public class CorruptDataException extends StoreException {
    public CorruptDataException(String reason) {
        this(reason, null);
    }

    public CorruptDataException(String reason, @Nullable Throwable cause) {
        super(500, "corrupt_index_exception", reason, cause);
    }

    /** Returns status 503, for a reader that has already failed its copy or discarded its search index. */
    public StoreException toUnavailableCopy() {
        return new StoreException(503, getType(), getReason(), this);
    }
}
