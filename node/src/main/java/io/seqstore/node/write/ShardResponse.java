package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.primary.AliasFence;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The final results of one shard request. If the request failed as a whole, every item has that failure.
 *
 * @param unansweredFailure why the request, or the request that resent its deferred items, got no results from the primary
 */
record ShardResponse(
        ShardId shardId,
        RequestId requestId,
        WriteResults results,
        @Nullable StoreException unansweredFailure,
        ShardTiming timing) {
    ShardResponse(
            ShardId shardId, RequestId requestId, WriteResults results, @Nullable StoreException unansweredFailure) {
        this(shardId, requestId, results, unansweredFailure, ShardTiming.NONE);
    }

    static ShardResponse ofFailure(ShardId shardId, RequestId requestId, int itemCount, StoreException failure) {
        WriteResults results = new WriteResults(itemCount);
        for (int itemIndex = 0; itemIndex < itemCount; itemIndex++) {
            results.setFailure(itemIndex, failure);
        }
        return new ShardResponse(shardId, requestId, results, failure);
    }

    ShardResponse withTiming(ShardTiming newTiming) {
        return new ShardResponse(shardId, requestId, results, unansweredFailure, newTiming);
    }

    boolean isRequestFailure() {
        return results.getCopyCounts().equals(WriteResults.CopyCounts.NONE);
    }

    boolean hasAliasRefusal() {
        return results.hasFailures()
                && IntStream.range(0, results.getItemCount()).anyMatch(index -> AliasFence.isRefusal(results, index));
    }
}
