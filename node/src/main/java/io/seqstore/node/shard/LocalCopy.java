package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.storage.History;
import io.seqstore.storage.StoredCopy;
import java.util.function.LongSupplier;

/**
 * An open copy on this node. Data derived from it is valid for the same {@code copyId} and {@link #historyId}.
 *
 * @param history the operations at or below the copy's global checkpoint, until a file copy replaces them
 */
public record LocalCopy(ShardId shardId, long copyId, LongSupplier historyIdReader, StoredCopy store, History history) {
    LocalCopy(ShardId shardId, StoredCopy store) {
        this(shardId, store.getState().copyId(), store.createHistoryIdReader(), store, store.getHistory());
    }

    /** Returns the id that the store has for {@code history}. A forced promotion raises it while the copy stays open. */
    public long historyId() {
        return historyIdReader.getAsLong();
    }

    public LocalCopy withHistory(History newHistory) {
        return new LocalCopy(shardId, copyId, historyIdReader, store, newHistory);
    }
}
