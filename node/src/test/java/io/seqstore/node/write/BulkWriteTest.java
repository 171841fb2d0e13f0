package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BulkWriteTest {
    private static final ShardId SHARD_ID = new ShardId(1, 0);
    private static final RequestId REQUEST_ID = new RequestId(1, 1);

    @Test
    void sendsNoGroupAfterDeferredItemsWithAnUnknownOutcome() {
        StoreException timeout = StoreException.ofUnavailableShard("timed out, outcome unknown");
        assertThat(stopsLaterGroups(ShardResponse.ofFailure(SHARD_ID, REQUEST_ID, 1, timeout)))
                .isTrue();
        assertThat(stopsLaterGroups(createResponse(1))).isFalse();
    }

    private static boolean stopsLaterGroups(ShardResponse resent) {
        ShardResponse first = createResponse(2);
        first.results().setFailure(1, StoreException.ofOverload("deferred"));
        ItemGroup group = new ItemGroup(
                new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of()), 0, RetryCancellation.NEVER);
        group.trySetResponse(DeferredItems.findIn(first).mergeResponse(resent));
        BulkWrite.FailedShards failedShards = new BulkWrite.FailedShards();
        failedShards.recordResponse(group);
        return failedShards.findFailure(group.createSuccessor()) != null;
    }

    private static ShardResponse createResponse(int itemCount) {
        WriteResults results = new WriteResults(itemCount);
        results.setResult(0, WriteOutcome.UPDATED, 0, 1, 1);
        results.setCopyCounts(new WriteResults.CopyCounts(3, 3));
        return new ShardResponse(SHARD_ID, REQUEST_ID, results, null);
    }
}
