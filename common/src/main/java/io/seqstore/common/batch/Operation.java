package io.seqstore.common.batch;

import org.jspecify.annotations.Nullable;

/**
 * One stored operation, without its source.
 *
 * @param explicitId null if this operation generated its id from {@code requestId} and {@code itemIndex}
 * @param previousSeqNo the live version that this operation supersedes, or {@link #NO_SEQ_NO} if the document was absent or deleted
 * @param itemIndex the index of the item in its {@link WriteRequest}
 * @param inheritedWriteMillis the write time of the version that this operation updates or restores, or {@link #NO_TIME}. Only an index
 *     of feature level 4 has one, and only where the estimate of a timestamp can depend on it.
 */
public record Operation(
        long seqNo,
        OperationType type,
        @Nullable String explicitId,
        @Nullable String routing,
        long version,
        long previousSeqNo,
        RequestId requestId,
        int itemIndex,
        long inheritedWriteMillis) {
    public static final long NO_SEQ_NO = -1;
    public static final long NO_TIME = -1;

    public Operation(
            long seqNo,
            OperationType type,
            @Nullable String explicitId,
            @Nullable String routing,
            long version,
            long previousSeqNo,
            RequestId requestId,
            int itemIndex) {
        this(seqNo, type, explicitId, routing, version, previousSeqNo, requestId, itemIndex, NO_TIME);
    }

    /** Returns the time from which a timestamp is estimated. That of an id is no substitute, because a client's id can look generated. */
    public long getWriteMillis() {
        return inheritedWriteMillis != NO_TIME ? inheritedWriteMillis : requestId.getTimestampMillis();
    }

    public String getId() {
        return explicitId != null ? explicitId : GeneratedIds.formatId(requestId, itemIndex);
    }
}
