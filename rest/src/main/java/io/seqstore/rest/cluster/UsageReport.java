package io.seqstore.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.admin.Usage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Renders the object {@code usage} of any of the indices whose copies one request has collected. */
record UsageReport(ClusterMetadata metadata, boolean isConfirmed, Map<Long, List<CopyStatistics>> copiesByIndexId) {
    static UsageReport ofCopies(ClusterMetadata metadata, boolean isConfirmed, List<CopyStatistics> copies) {
        return new UsageReport(
                metadata,
                isConfirmed,
                copies.stream()
                        .collect(Collectors.groupingBy(
                                copy -> copy.status().shardId().indexId())));
    }

    List<CopyStatistics> getCopies(IndexMetadata index) {
        return copiesByIndexId.getOrDefault(index.indexId(), List.of());
    }

    /** Returns the usage that it has added to {@code target}. */
    Usage addUsage(ObjectNode target, List<IndexMetadata> indices) {
        Usage usage = indices.stream()
                .map(index -> Usage.ofIndex(metadata, isConfirmed, index, getCopies(index)))
                .reduce(Usage.ZERO, Usage::addUsage);
        long cpuNanos = usage.searchCpuNanos();
        target.putObject("usage")
                .put("documents", usage.documentCount())
                .put("received_documents", usage.received().documentCount())
                .put("received_bytes", usage.received().sourceBytes())
                .put("stored_bytes", usage.storeBytes())
                .put("search_cpu_time_in_micros", cpuNanos < 0 ? cpuNanos : TimeUnit.NANOSECONDS.toMicros(cpuNanos));
        return usage;
    }
}
