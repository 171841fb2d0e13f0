package io.seqstore.common.batch;

import org.jspecify.annotations.Nullable;

/**
 * One stored operation, without its source.
 *
 * @param explicitId null if this operation generated its id from {@code requestId} and {@code itemIndex}
 * @param previousSeqNo the live version that this operation supersedes, or {@link #NO_SEQ_NO} if the document was absent or deleted
 * @param itemIndex the index of the item in its {@link WriteRequest}
 */
public record Operation(
        long seqNo,
        OperationType type,
        @Nullable String explicitId,
        @Nullable String routing,
        long version,
        long previousSeqNo,
        RequestId requestId,
        int itemIndex) {
    public static final long NO_SEQ_NO = -1;

    public String getId() {
        return explicitId != null ? explicitId : GeneratedIds.formatId(requestId, itemIndex);
    }
}
