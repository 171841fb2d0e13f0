package io.seqstore.simulator.cluster;

import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.replication.port.ReplicationLimits;
import java.util.Map;
import java.util.TreeMap;

/** The shape of a simulated cluster with one index. */
public record ClusterSpec(
        int nodeCount,
        int shardCount,
        int replicaCount,
        int minInSyncCopies,
        long retentionMillis,
        long reallocationDelayMillis,
        long gcDeletesMillis,
        ReplicationLimits limits) {
    /** Longer than any run. */
    public static final long UNLIMITED_MILLIS = 43_200_000;

    /** Three nodes and one shard, with a server's defaults. */
    public static final ClusterSpec DEFAULT = new ClusterSpec(
            3, 1, 2, 2, UNLIMITED_MILLIS, UNLIMITED_MILLIS, 60_000, ReplicationLimits.ofDefaults(1 << 30, 1));

    public ClusterSpec withRetentionMillis(long millis) {
        return new ClusterSpec(
                nodeCount,
                shardCount,
                replicaCount,
                minInSyncCopies,
                millis,
                reallocationDelayMillis,
                gcDeletesMillis,
                limits);
    }

    public ClusterSpec withLimits(ReplicationLimits newLimits) {
        return new ClusterSpec(
                nodeCount,
                shardCount,
                replicaCount,
                minInSyncCopies,
                retentionMillis,
                reallocationDelayMillis,
                gcDeletesMillis,
                newLimits);
    }

    Map<String, String> toIndexSettings() {
        return new TreeMap<>(Map.of(
                IndexSettings.NUMBER_OF_SHARDS.key(),
                String.valueOf(shardCount),
                IndexSettings.NUMBER_OF_REPLICAS.key(),
                String.valueOf(replicaCount),
                IndexSettings.MIN_IN_SYNC_COPIES.key(),
                String.valueOf(minInSyncCopies),
                IndexSettings.RETENTION_PERIOD.key(),
                retentionMillis + "ms",
                IndexSettings.GC_DELETES.key(),
                gcDeletesMillis + "ms",
                IndexSettings.DELAYED_TIMEOUT.key(),
                reallocationDelayMillis + "ms"));
    }
}
