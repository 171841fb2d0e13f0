package io.seqstore.rest.monitoring;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.catalog.LifecycleStep;
import io.seqstore.node.catalog.MetadataAccess;
import io.seqstore.node.snapshot.PolicyEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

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
        shardCounts.forEach((status, count) -> shards.dataPoint(createDataPoint(count, Labels.of("status", status))));

        // A series for every node on every node would be quadratic in the size of the cluster.
        GaugeSnapshot.Builder absentNodes = GaugeSnapshot.builder()
                .name("seqstore_cluster_absent_node")
                .help("1 for each registered node that the controllers do not reach");
        for (NodeMetadata node : metadata.getNodes()) {
            if (!node.isReachable()) {
                absentNodes.dataPoint(createDataPoint(1, Labels.of("node", node.name())));
            }
        }
        long nowMillis = FaultPoints.getWallClockMillis();
        long stuckIndexCount = metadata.getIndices().stream()
                .map(index -> LifecycleStep.findStep(metadata, index, nowMillis))
                .filter(step -> step != null && step.problem() != null)
                .count();
        Map<String, PolicyEntry> policies = PolicyEntry.ENTRIES.getValues(metadata);
        return MetricSnapshots.of(
                GaugeSnapshot.builder()
                        .name("seqstore_lifecycle_stuck_indices")
                        .help("Indices whose lifecycle policy cannot proceed")
                        .dataPoint(createDataPoint(stuckIndexCount, Labels.EMPTY))
                        .build(),
                createPolicyGauge(
                        "failures",
                        "Snapshots of the policy that failed since its last success",
                        policies,
                        entry -> entry.results().failuresSinceSuccess()),
                createPolicyGauge(
                        "retention_failures",
                        "Times that the policy could not delete its expired snapshots",
                        policies,
                        entry -> entry.results().deletionFailureCount()),
                createPolicyGauge(
                        "overdue_seconds",
                        "Time since a snapshot of the policy became due that has not ended",
                        policies,
                        entry -> Math.max(0, nowMillis - entry.dueMillis()) / 1000),
                shards.build(),
                absentNodes.build(),
                GaugeSnapshot.builder()
                        .name("seqstore_controller_quorum")
                        .help("1 if a majority of the controllers confirmed this node's metadata during the scrape")
                        .dataPoint(createDataPoint(hasQuorum ? 1 : 0, Labels.EMPTY))
                        .build());
    }

    private static GaugeSnapshot createPolicyGauge(
            String nameSuffix,
            String help,
            Map<String, PolicyEntry> policies,
            ToLongFunction<PolicyEntry> valueFunction) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("seqstore_snapshot_policy_" + nameSuffix)
                .help(help);
        policies.forEach((name, entry) ->
                gauge.dataPoint(createDataPoint(valueFunction.applyAsLong(entry), Labels.of("policy", name))));
        return gauge.build();
    }

    private static GaugeDataPointSnapshot createDataPoint(long value, Labels labels) {
        return GaugeDataPointSnapshot.builder()
                .value((double) value)
                .labels(labels)
                .build();
    }
}
