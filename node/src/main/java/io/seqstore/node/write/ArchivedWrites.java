package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.archive.ArchivedShard;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.replication.retry.OperationId;
import io.seqstore.storage.ArchivedHistory;
import io.seqstore.storage.HistoryOperation;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers a shard request whose index was archived while it was pending. The shard never has a primary again, but its history is
 * final, and records which requests have executed. Thread-safe.
 */
final class ArchivedWrites {
    private final BiFunction<ShardId, RequestId, CompletableFuture<Evidence>> evidenceReader;

    /**
     * What an archive records of one request.
     *
     * @param mayHaveExecuted false if the history lacks the request, and cannot have forgotten it
     * @param firstOperation null unless the history has the first operation of the request
     */
    record Evidence(boolean mayHaveExecuted, @Nullable OperationId firstOperation) {
        static final Evidence NOT_EXECUTED = new Evidence(false, null);
    }

    ArchivedWrites(BiFunction<ShardId, RequestId, CompletableFuture<Evidence>> evidenceReader) {
        this.evidenceReader = evidenceReader;
    }

    /** Reads the archives on this node, which needs no message that an earlier release lacks. */
    static ArchivedWrites of(ArchivedShards archives) {
        return new ArchivedWrites((shardId, requestId) -> CompletableFuture.supplyAsync(
                () -> readEvidence(archives, shardId, requestId), Thread::startVirtualThread));
    }

    /** Fails if the archive cannot be read, which is necessary only after an attempt with an unknown outcome. */
    CompletableFuture<WriteResults> resolveRequest(
            IndexMetadata index, ShardMetadata shard, WriteRequest request, boolean hasUncertainAttempt) {
        return (hasUncertainAttempt
                        ? evidenceReader.apply(shard.shardId(), request.getRequestId())
                        : CompletableFuture.completedFuture(Evidence.NOT_EXECUTED))
                .thenApply(evidence -> deriveResults(index, shard, request, evidence));
    }

    private static Evidence readEvidence(ArchivedShards archives, ShardId shardId, RequestId requestId) {
        ArchivedShard shard = archives.acquireShard(shardId);
        try {
            ArchivedHistory history = shard.getHistory();
            long seqNo = history.findRequest(requestId);
            if (seqNo < 0) {
                return new Evidence(requestId.getTimestampMillis() <= history.getForgottenRequestMillis(), null);
            }
            HistoryOperation operation = history.readOperation(seqNo);
            return new Evidence(true, operation == null ? null : new OperationId(operation.term(), seqNo));
        } finally {
            shard.releaseReference();
        }
    }

    private static WriteResults deriveResults(
            IndexMetadata index, ShardMetadata shard, WriteRequest request, Evidence evidence) {
        boolean isAliasStale = AliasFence.isStale(request, index);
        OperationId first = evidence.firstOperation;
        // As on a primary: a deposed one may have stamped the request after its alias had moved.
        if (first != null
                && request.hasOnlyGeneratedIds()
                && !(AliasFence.mayHaveLostName(request, index) && first.term() < shard.primaryTerm())) {
            WriteResults results = WriteResults.ofCreated(request.getItemCount(), first.term(), first.seqNo());
            results.setCopyCounts(new WriteResults.CopyCounts(1, 1));
            return results;
        }
        StoreException failure = evidence.mayHaveExecuted
                ? StoreException.ofUnavailableShard("write to shard " + shard.shardId()
                        + " ended, outcome unknown: its index was archived before the primary answered")
                : isAliasStale ? AliasFence.createRefusal() : WriteBlock.createRefusal(index);
        return ShardResponse.ofFailure(shard.shardId(), request.getRequestId(), request.getItemCount(), failure)
                .results();
    }
}
