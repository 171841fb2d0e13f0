package io.seqstore.rest.monitoring;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.CapacityLimit;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.util.LinkedHashMap;
import java.util.Map;

/** The state of the cluster as this node can confirm it. A scrape blocks, so it must not run on an I/O thread. */
record ClusterMetrics(MetadataAccess metadataAccess) implements MultiCollector {
    private static final String UNKNOWN_STATUS = "unknown";

    @Override
    public MetricSnapshots collect() {
        boolean hasQuorum = metadataAccess.checkQuorum();
        ClusterMetadata metadata = metadataAccess.getMetadata();
        Map<String, Long> shardCounts = new LinkedHashMap<>(Map.of(UNKNOWN_STATUS, 0L));
        for (ClusterHealth.Status status : ClusterHealth.Status.values()) {
            shardCounts.put(ClusterSample.formatConstant(status), 0L);
        }
        for (ShardMetadata shard : metadata.getShards()) {
            String status = ClusterSample.formatConstant(
                    ClusterHealth.ofShard(metadata, shard).status());
            shardCounts.merge(hasQuorum ? status : UNKNOWN_STATUS, 1L, Long::sum);
        }
        GaugeSnapshot.Builder shards = GaugeSnapshot.builder()
                .name("seqstore_cluster_shards")
                .help("Shards of the cluster by health, which is unknown without a controller quorum");
        shardCounts.forEach(
                (status, count) -> shards.dataPoint(createDataPoint(count.doubleValue(), Labels.of("status", status))));

        // A series for every node on every node would be quadratic in the size of the cluster.
        GaugeSnapshot.Builder absentNodes = GaugeSnapshot.builder()
                .name("seqstore_cluster_absent_node")
                .help("1 for each registered node that the controllers do not reach");
        for (NodeMetadata node : metadata.getNodes()) {
            if (!node.isReachable()) {
                absentNodes.dataPoint(createDataPoint(1, Labels.of("node", node.name())));
            }
        }
        GaugeSnapshot.Builder capacity = GaugeSnapshot.builder()
                .name("seqstore_cluster_capacity_ratio")
                .help("Used fraction of each limit at which no index can be created");
        for (CapacityLimit limit : CapacityLimit.values()) {
            double ratio = (double) limit.getUsage(metadata) / limit.getMaximum(metadata);
            capacity.dataPoint(createDataPoint(ratio, Labels.of("limit", limit.getLabel())));
        }
        return MetricSnapshots.of(
                capacity.build(),
                shards.build(),
                absentNodes.build(),
                GaugeSnapshot.builder()
                        .name("seqstore_controller_quorum")
                        .help("1 if a majority of the controllers confirmed this node's metadata during the scrape")
                        .dataPoint(createDataPoint(hasQuorum ? 1 : 0, Labels.EMPTY))
                        .build());
    }

    private static GaugeDataPointSnapshot createDataPoint(double value, Labels labels) {
        return GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
    }
}
