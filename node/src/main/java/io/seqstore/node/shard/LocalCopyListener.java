package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.replication.port.CopyListener.CloseReason;

/** Events of this node's copies. They run on the shard's thread and must not block. */
public interface LocalCopyListener {
    /** A copy was recovered or created, or a file copy replaced its history. */
    default void onCopyOpened(LocalCopy copy) {}

    /** The history must no longer be read. Node shutdown does not send this event. */
    default void onCopyClosed(ShardId shardId, CloseReason reason) {}

    /** A copy that holds only stable operations is about to store a batch, which therefore has not been acknowledged through it. */
    default void onBatchArrived(ShardId shardId) {}

    /** The history is readable through {@code globalCheckpoint}. */
    default void onGlobalCheckpointAdvanced(ShardId shardId, long globalCheckpoint) {}
}
