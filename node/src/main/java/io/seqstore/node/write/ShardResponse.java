package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.primary.AliasFence;
import java.util.stream.IntStream;

/** The final results of one shard request. If the request failed as a whole, every item has that failure. */
record ShardResponse(ShardId shardId, RequestId requestId, WriteResults results, ShardTiming timing) {
    static ShardResponse ofFailure(ShardId shardId, RequestId requestId, int itemCount, StoreException failure) {
        WriteResults results = new WriteResults(itemCount);
        for (int itemIndex = 0; itemIndex < itemCount; itemIndex++) {
            results.setFailure(itemIndex, failure);
        }
        return new ShardResponse(shardId, requestId, results, ShardTiming.NONE);
    }

    boolean isRequestFailure() {
        return results.getCopyCounts().equals(WriteResults.CopyCounts.NONE);
    }

    /** Scans the results only if {@code request} was addressed to an alias. */
    boolean hasAliasRefusal(WriteRequest request) {
        return request.getAliasEpoch() != WriteRequest.NO_ALIAS
                && results.hasFailures()
                && IntStream.range(0, results.getItemCount()).anyMatch(index -> AliasFence.isRefusal(results, index));
    }
}
