package io.seqstore.node.warmup;

import io.seqstore.common.ShardId;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.search.SearchService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the tails of a stopping node's searched primaries to their replicas, which would otherwise index them while searches wait. */
public record SuccessorWarmup(IndexingService indexing, SearchService searches) {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorWarmup.class);

    /** Blocks until the replicas have pulled those operations as segments, or for {@code timeout}. */
    public void shareTails(Duration timeout) {
        List<ShardId> shardIds = indexing.listSearchedPrimaries();
        if (shardIds.isEmpty()) {
            return;
        }
        FutureTask<?> refresh = new FutureTask<>(() -> searches.refreshAndIndexShards(shardIds));
        Thread.startVirtualThread(refresh);
        try {
            refresh.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.info(
                    "handing off before the replicas of {} shards have their segments: {}",
                    shardIds.size(),
                    e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
