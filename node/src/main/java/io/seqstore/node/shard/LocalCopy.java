package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.storage.History;
import io.seqstore.storage.StoredCopy;

/**
 * An open copy on this node. Data derived from it is valid for the same {@code copyId} and {@code historyId}.
 *
 * @param history the operations at or below the copy's global checkpoint, until a file copy replaces them
 */
public record LocalCopy(ShardId shardId, long copyId, long historyId, StoredCopy store, History history) {
    LocalCopy(ShardId shardId, long copyId, long historyId, StoredCopy store) {
        this(shardId, copyId, historyId, store, store.getHistory());
    }

    public LocalCopy withHistory(History newHistory) {
        return new LocalCopy(shardId, copyId, historyId, store, newHistory);
    }
}
