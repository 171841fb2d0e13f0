package io.seqstore.replication.health;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The measurements of one node at {@code nowMillis}, on a monotonic clock.
 *
 * @param loops one element per shard thread, in the same order in every sample
 * @param collectionPauseMillis the sum of all garbage collection pauses of the process
 * @param waitingThreadsPerProcessor the recent mean number of the process's threads that waited for a processor, per processor
 * @param backlogPercent the indexing backlog as a percentage of its bound
 * @param congestedLinkCount the peers whose DATA connection makes progress, but has had a backlog for a while
 * @param durablePosition the fsynced position of the WAL
 * @param peerLoads the last report of each peer under load
 * @param localShards the shards with an open copy on this node
 */
public record NodeSample(
        long nowMillis,
        List<Loop> loops,
        long collectionPauseMillis,
        double waitingThreadsPerProcessor,
        int backlogPercent,
        long congestedLinkCount,
        long durablePosition,
        long appendedPosition,
        Map<String, NodeLoad> peerLoads,
        ClusterMetadata metadata,
        Collection<ShardId> localShards) {

    /**
     * One shard thread.
     *
     * @param runMillis its total time on a processor
     * @param runQueueMillis its total time waiting for a processor
     * @param lastPassMillis when it last finished a pass, which it does at least once per tick
     */
    public record Loop(long runMillis, long runQueueMillis, long lastPassMillis) {}
}
