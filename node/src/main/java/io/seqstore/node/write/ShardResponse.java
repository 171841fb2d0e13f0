package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;

/** The final results of one shard request. If the request failed as a whole, every item has that failure. */
record ShardResponse(ShardId shardId, RequestId requestId, WriteResults results, int inSyncCopyCount) {
    static ShardResponse ofFailure(ShardId shardId, WriteRequest request, StoreException failure) {
        WriteResults results = new WriteResults(request.getItemCount());
        for (int itemIndex = 0; itemIndex < request.getItemCount(); itemIndex++) {
            results.setFailure(itemIndex, failure);
        }
        return new ShardResponse(shardId, request.getRequestId(), results, 0);
    }
}
