package io.seqstore.replication.port;

import io.seqstore.common.ShardId;

/** Events of local copies, on the shard's thread. A listener must not call back into the host. */
public interface CopyListener {
    /** A copy was recovered or created, or a file copy replaced its history. */
    default void onCopyOpened(ShardId shardId, CopyStore store, long globalCheckpoint) {}

    /** The history of an opened copy must no longer be read, and data derived from it is obsolete unless it failed. */
    default void onCopyClosed(ShardId shardId, CloseReason reason) {}

    /** A copy that holds only stable operations is about to store a batch, which therefore has not been acknowledged through it. */
    default void onBatchArrived(ShardId shardId) {}

    /** Stable history is readable through {@code globalCheckpoint}. */
    default void onGlobalCheckpointAdvanced(ShardId shardId, long globalCheckpoint) {}

    /** Why a copy was closed. */
    enum CloseReason {
        /** The files are about to be detached or deleted. */
        DELETED,
        /** A file copy is about to replace the history; {@link #onCopyOpened} follows unless the copy fails. */
        REPLACED,
        /** The copy failed and keeps its files. If it is rebuilt, {@link #DELETED} follows. */
        FAILED
    }
}
