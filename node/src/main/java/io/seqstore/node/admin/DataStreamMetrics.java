package io.seqstore.node.admin;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.catalog.name.IndexGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** This node's part of the {@link Usage} of each data stream. They are gauges, because a part moves with its primary. */
final class DataStreamMetrics {
    private DataStreamMetrics() {}

    static List<GaugeSnapshot> createGauges(ClusterMetadata metadata, List<CopyStatistics> copies) {
        Map<String, String> streamsByIndex = new HashMap<>();
        IndexGroup.ENTRIES.getValues(metadata).forEach((name, group) -> {
            if (group.isDataStream()) {
                group.members().forEach(member -> streamsByIndex.put(member.indexName(), name));
            }
        });
        Map<String, Usage> usages = new HashMap<>();
        Set<Long> countedIndexIds = new HashSet<>();
        for (CopyStatistics copy : copies) {
            IndexMetadata index = metadata.findIndex(copy.status().shardId().indexId());
            if (index != null && streamsByIndex.containsKey(index.name())) {
                boolean isPrimary = copy.status().primary();
                usages.merge(
                        streamsByIndex.get(index.name()),
                        new Usage(
                                isPrimary ? copy.documentCount() : 0,
                                isPrimary ? copy.received() : ReceivedCounts.ZERO,
                                copy.storeBytes(),
                                countedIndexIds.add(index.indexId()) ? copy.indexSearchCpuNanos() : 0),
                        Usage::addUsage);
            }
        }
        return List.of(
                createGauge(
                        "coverage_ratio",
                        "Share of the shards that are this node's primaries. A sum over the nodes has each shard once only if this sum is 1",
                        computeCoverages(metadata, streamsByIndex, usages.keySet(), copies),
                        Double::doubleValue),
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

    private static Map<String, Double> computeCoverages(
            ClusterMetadata metadata,
            Map<String, String> streamsByIndex,
            Set<String> streamNames,
            List<CopyStatistics> copies) {
        Set<ShardId> primaryIds = copies.stream()
                .filter(copy -> copy.status().primary())
                .map(copy -> copy.status().shardId())
                .collect(Collectors.toSet());
        Map<String, List<ShardId>> shardIdsByStream = new HashMap<>();
        streamNames.forEach(name -> shardIdsByStream.put(name, new ArrayList<>()));
        for (IndexMetadata index : metadata.getIndices()) {
            // An archived index has no primaries, and a shard that never had one has no documents.
            List<ShardId> shardIds =
                    streamsByIndex.containsKey(index.name()) && index.settings().getArchive() == null
                            ? shardIdsByStream.get(streamsByIndex.get(index.name()))
                            : null;
            if (shardIds != null) {
                metadata.getShards(index).stream()
                        .filter(shard -> shard.primaryTerm() > 0)
                        .map(ShardMetadata::shardId)
                        .forEach(shardIds::add);
            }
        }
        Map<String, Double> coverages = new HashMap<>();
        shardIdsByStream.forEach((name, shardIds) -> {
            shardIds.sort(Comparator.comparingLong(ShardId::indexId).thenComparingInt(ShardId::shardNumber));
            Map<ShardId, Double> weights = ShardCoverage.computeWeights(shardIds);
            weights.keySet().retainAll(primaryIds);
            coverages.put(
                    name,
                    weights.values().stream().mapToDouble(Double::doubleValue).sum());
        });
        return coverages;
    }

    /** An unknown value is NaN, which a sum over the nodes keeps. */
    private static <T> GaugeSnapshot createGauge(
            String name, String help, Map<String, T> usages, ToDoubleFunction<T> measure) {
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
