package io.seqstore.node.archive;

import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Chooses the nodes that serve an archived shard, by rendezvous hashing. Its searches thus meet one cache, and a lost node moves only its own shards. */
public final class ServingNodes {
    private ServingNodes() {}

    /** Returns the reachable data nodes that {@code filter} accepts, the preferred one first, and at most {@code maxCount}. */
    public static List<String> listNodes(
            ClusterMetadata metadata,
            ShardId shardId,
            Predicate<String> filter,
            Predicate<String> isSilent,
            int maxCount) {
        IndexMetadata index = metadata.findIndex(shardId.indexId());
        // Such an archive is from feature level 4, and release 0.4.0 cannot read a batch with an inherited write time.
        boolean prefersLevel4 = index != null && index.settings().hasEstimatesKey();
        // The sign bit puts the healthy nodes first, and the next bit those that read every batch.
        TreeMap<Long, String> best = new TreeMap<>();
        for (NodeMetadata node : metadata.getNodes()) {
            if (node.isReachable() && node.descriptor().hasDataRole() && filter.test(node.name())) {
                boolean isHealthy = node.isLive()
                        && !node.draining()
                        && !node.isImpaired()
                        && !node.isAtFloodStage()
                        && !isSilent.test(node.name());
                long hash = Hashing.xxh3_64()
                        .hashLongLongLongToLong(
                                shardId.indexId(),
                                shardId.shardNumber(),
                                node.name().hashCode());
                boolean mayFail = prefersLevel4
                        && !FeatureLevels.isSupportedByNode(metadata, node.name(), Release.FEATURE_LEVEL_0_5_0);
                best.put((hash >>> 2) | (mayFail ? 1L << 62 : 0) | (isHealthy ? Long.MIN_VALUE : 0), node.name());
                if (best.size() > maxCount) {
                    best.pollLastEntry();
                }
            }
        }
        return List.copyOf(best.values());
    }
}
