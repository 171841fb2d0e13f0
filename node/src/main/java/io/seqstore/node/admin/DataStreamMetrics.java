package io.seqstore.node.admin;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** This node's part of the {@link Usage} of each data stream. They are gauges, because a part moves with its primary. */
final class DataStreamMetrics {
    private DataStreamMetrics() {}

    static List<GaugeSnapshot> createGauges(ClusterMetadata metadata, List<CopyStatistics> copies) {
        Map<String, Usage> usages = new HashMap<>();
        Set<Long> countedIndexIds = new HashSet<>();
        for (CopyStatistics copy : copies) {
            IndexMetadata index = metadata.findIndex(copy.status().shardId().indexId());
            if (index != null && index.name().startsWith(IndexNames.BACKING_INDEX_PREFIX)) {
                boolean isPrimary = copy.status().primary();
                usages.merge(
                        IndexNames.getResourceName(index.name()),
                        new Usage(
                                isPrimary ? copy.documentCount() : 0,
                                isPrimary ? copy.received() : ReceivedCounts.ZERO,
                                copy.storeBytes(),
                                countedIndexIds.add(index.indexId()) ? copy.indexSearchCpuNanos() : 0),
                        Usage::addUsage);
            }
        }
        return List.of(
                createGauge("documents", "Live documents in this node's primaries", usages, Usage::documentCount),
                createGauge(
                        "received_documents",
                        "Index operations in the histories of this node's primaries",
                        usages,
                        usage -> usage.received().documentCount()),
                createGauge(
                        "received_bytes",
                        "Uncompressed source bytes in the histories of this node's primaries",
                        usages,
                        usage -> usage.received().sourceBytes()),
                createGauge("stored_bytes", "Disk space of this node's copies", usages, Usage::storeBytes),
                createGauge(
                        "search_cpu_seconds",
                        "CPU time of searches on this node's copies since it started",
                        usages,
                        usage -> usage.searchCpuNanos() / 1e9));
    }

    /** An unknown value is NaN, which a sum over the nodes keeps. */
    private static GaugeSnapshot createGauge(
            String name, String help, Map<String, Usage> usages, ToDoubleFunction<Usage> measure) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("seqstore_data_stream_" + name).help(help);
        usages.forEach((streamName, usage) -> {
            double value = measure.applyAsDouble(usage);
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("data_stream", streamName))
                    .value(value < 0 ? Double.NaN : value)
                    .build());
        });
        return gauge.build();
    }
}
