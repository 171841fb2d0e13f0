package io.seqstore.node.admin;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.shard.ShardRuntime;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.storage.StorageStatistics;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The Prometheus metrics of this node's copies and log. A scrape blocks, so it must not run on an I/O thread. */
public final class NodeMetrics implements MultiCollector {
    private static final long TIMEOUT_SECONDS = 5;

    private final ShardRuntime shards;
    private final AdminService admin;
    private final Supplier<ClusterMetadata> metadataSource;

    private NodeMetrics(ShardRuntime shards, AdminService admin, Supplier<ClusterMetadata> metadataSource) {
        this.shards = shards;
        this.admin = admin;
        this.metadataSource = metadataSource;
    }

    public static void registerMetrics(
            PrometheusRegistry registry,
            ShardRuntime shards,
            AdminService admin,
            Supplier<ClusterMetadata> metadataSource) {
        registry.register(new NodeMetrics(shards, admin, metadataSource));
        Histogram syncDuration = Histogram.builder()
                .name("seqstore_wal_fsync_seconds")
                .help("Duration of a group commit of the write-ahead log")
                .classicOnly()
                .classicExponentialUpperBounds(0.00025, 4, 8)
                .withoutExemplars()
                .register(registry);
        shards.setSyncListener(durationNanos -> syncDuration.observe(durationNanos / 1e9));
    }

    @Override
    public MetricSnapshots collect() {
        List<CopyStatistics> copies = admin.getLocalCopyStatistics()
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        collectNodeMetrics(copies).forEach(snapshots::metricSnapshot);
        DataStreamMetrics.createGauges(metadataSource.get(), copies).forEach(snapshots::metricSnapshot);
        return snapshots.build();
    }

    private MetricSnapshots collectNodeMetrics(List<CopyStatistics> copies) {
        List<CopyStatus> statuses = copies.stream().map(CopyStatistics::status).toList();
        StorageStatistics storage = shards.getStorage().getStatistics();
        NodePressure pressure = shards.getPressureMonitor().getLocalPressure();
        return MetricSnapshots.of(
                createGauge("copies", "Shard copies on this node", copies.size()),
                createGauge(
                        "primaries",
                        "Primaries on this node",
                        statuses.stream().filter(CopyStatus::primary).count()),
                createGauge(
                        "in_sync_copies",
                        "In-sync copies on this node",
                        statuses.stream().filter(CopyStatus::inSync).count()),
                createGauge(
                        "failed_copies",
                        "Failed copies on this node",
                        statuses.stream()
                                .filter(status -> status.failure() != null)
                                .count()),
                createGauge(
                        "checkpoint_lag_operations",
                        "Largest number of operations above a copy's global checkpoint",
                        statuses.stream()
                                .mapToLong(status -> status.countOperationsAbove(status.globalCheckpoint()))
                                .max()
                                .orElse(0)),
                createGauge("gaps", "Missing ranges of sequence numbers", sumValues(statuses, CopyStatus::gapCount)),
                createGauge(
                        "documents",
                        "Live documents in this node's copies",
                        sumValues(copies, CopyStatistics::documentCount)),
                createGauge(
                        "store_bytes",
                        "Size of segments, id indices and search indices",
                        sumValues(copies, CopyStatistics::storeBytes)),
                createGauge(
                        "retained_history_bytes",
                        "Estimated size of superseded versions and tombstones",
                        sumValues(copies, CopyStatistics::retainedHistoryBytes)),
                createGauge(
                        "indexing_backlog_operations",
                        "Stored operations that are not indexed yet",
                        sumValues(copies, copy -> copy.searchIndex().backlogOperationCount())),
                createGauge(
                        "indexing_backlog_percent",
                        "Indexing backlog relative to its limit; writes are delayed above 50",
                        pressure.backlogPercent()),
                createGauge(
                        "disk_flood_stage",
                        "1 while the disk is so full that its copies take no writes",
                        pressure.floodStageReason() == null ? 0 : 1),
                createGauge(
                        "detached_copies",
                        "Copies whose files are kept in path.data/detached",
                        storage.detachedCopyCount()),
                createGauge("detached_bytes", "Size of the files in path.data/detached", storage.detachedBytes()),
                createCounter(
                        "sealing_encoded_operations",
                        "Operations that this node has encoded into sealed batches",
                        storage.encodedOperationCount()),
                createCounter(
                        "sealing_adopted_operations",
                        "Operations in the sealed batches that this node has taken from their primaries",
                        storage.adoptedOperationCount()),
                createGauge("wal_bytes", "Size of the write-ahead log", storage.walBytes()),
                createRecoveryGauge(statuses));
    }

    private static GaugeSnapshot createRecoveryGauge(List<CopyStatus> statuses) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("seqstore_recoveries")
                .help("Copies by the mode and stage of their latest recovery");
        for (RecoveryStatus.Mode mode : RecoveryStatus.Mode.values()) {
            for (RecoveryStatus.Stage stage : RecoveryStatus.Stage.values()) {
                long count = statuses.stream()
                        .map(CopyStatus::recovery)
                        .filter(recovery -> recovery != null && recovery.mode() == mode && recovery.stage() == stage)
                        .count();
                gauge.dataPoint(createDataPoint(
                        count,
                        Labels.of(
                                "mode",
                                mode.name().toLowerCase(Locale.ROOT),
                                "stage",
                                stage.name().toLowerCase(Locale.ROOT))));
            }
        }
        return gauge.build();
    }

    private static <T> long sumValues(List<T> elements, ToLongFunction<T> getValue) {
        return elements.stream().mapToLong(getValue).sum();
    }

    private static GaugeSnapshot createGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name("seqstore_" + name)
                .help(help)
                .dataPoint(createDataPoint(value, Labels.EMPTY))
                .build();
    }

    private static CounterSnapshot createCounter(String name, String help, long value) {
        return CounterSnapshot.builder()
                .name("seqstore_" + name)
                .help(help)
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build();
    }

    private static GaugeDataPointSnapshot createDataPoint(long value, Labels labels) {
        return GaugeDataPointSnapshot.builder()
                .value((double) value)
                .labels(labels)
                .build();
    }
}
