package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteResults;

/**
 * The final results of one shard request. If the request failed as a whole, every item has that failure
 * and {@code inSyncCopyCount} is 0.
 */
record ShardResponse(ShardId shardId, RequestId requestId, WriteResults results, int inSyncCopyCount) {
    static ShardResponse ofFailure(ShardId shardId, RequestId requestId, int itemCount, StoreException failure) {
        WriteResults results = new WriteResults(itemCount);
        for (int itemIndex = 0; itemIndex < itemCount; itemIndex++) {
            results.setFailure(itemIndex, failure);
        }
        return new ShardResponse(shardId, requestId, results, 0);
    }

    boolean isRequestFailure() {
        return inSyncCopyCount == 0;
    }
}
