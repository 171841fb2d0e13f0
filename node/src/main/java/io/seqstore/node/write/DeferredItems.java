package io.seqstore.node.write;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The items that a primary left unexecuted, with status 429, because the items before them used up its time or byte limit. */
final class DeferredItems {
    private final ShardResponse response;
    private final WriteResults results;
    private final int[] itemIndices;

    private DeferredItems(ShardResponse response, int[] itemIndices) {
        this.response = response;
        results = response.results();
        this.itemIndices = itemIndices;
    }

    static @Nullable DeferredItems findIn(ShardResponse response) {
        WriteResults results = response.results();
        if (response.isRequestFailure() || !results.hasFailures() || response.hasAliasRefusal()) {
            return null;
        }
        int[] itemIndices = IntStream.range(0, results.getItemCount())
                .filter(index -> results.getOutcome(index) == WriteOutcome.FAILED
                        && results.getFailure(index).getStatus() == 429)
                .toArray();
        return itemIndices.length == 0 ? null : new DeferredItems(response, itemIndices);
    }

    WriteRequest buildRequest(WriteRequest original, RequestId requestId) {
        WriteRequest.Builder builder = new WriteRequest.Builder();
        SourceReader source = new SourceReader();
        for (int itemIndex : itemIndices) {
            source.seek(original.getSources(), itemIndex);
            builder.addItem(original.getItem(itemIndex), source.getBuffer(), source.getOffset(), source.getLength());
        }
        return builder.build(requestId)
                .withAliasEpoch(original.getAliasEpoch())
                .withMappingVersion(original.getMappingVersion());
    }

    /** Returns the original response with the results of {@link #buildRequest} instead of the refusals. */
    ShardResponse mergeResponse(ShardResponse resent) {
        setResults(resent.results());
        return new ShardResponse(
                response.shardId(),
                response.requestId(),
                results,
                resent.unansweredFailure(),
                response.timing().addResend(resent.timing()));
    }

    private void setResults(WriteResults resent) {
        int resentCopyCount = resent.getCopyCounts().inSyncCount();
        if (resentCopyCount > 0 && resentCopyCount < results.getCopyCounts().inSyncCount()) {
            results.setCopyCounts(resent.getCopyCounts());
        }
        for (int index = 0; index < itemIndices.length; index++) {
            if (resent.getOutcome(index) == WriteOutcome.FAILED) {
                results.setFailure(itemIndices[index], resent.getFailure(index));
            } else {
                results.setResult(
                        itemIndices[index],
                        resent.getOutcome(index),
                        resent.getSeqNo(index),
                        resent.getTerm(index),
                        resent.getVersion(index));
            }
        }
    }
}
