package io.seqstore.node.indexing;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.search.index.WorkCounters;
import java.util.List;

/** The work on this node's search indices. What replicas do for themselves repeats the work of their primaries. Thread-safe. */
final class IndexingMetrics {
    private final Counter parsedDocuments =
            createCounter("parsed_documents", "Documents that were added to an open tail or a new search segment");
    private final Counter writtenSegments =
            createCounter("written_segments", "Search segments that were built from documents");
    private final Counter mergedDocuments =
            createCounter("merged_documents", "Documents that merges of search segments have written");

    IndexingMetrics() {
        List.of(false, true).forEach(isReplica -> recordWork(new WorkCounters.Work(0, 0, 0), isReplica));
    }

    void recordWork(WorkCounters.Work work, boolean isReplica) {
        String role = isReplica ? "replica" : "primary";
        parsedDocuments.labelValues(role).inc(work.parsedDocumentCount());
        writtenSegments.labelValues(role).inc(work.writtenSegmentCount());
        mergedDocuments.labelValues(role).inc(work.mergedDocumentCount());
    }

    void registerMetrics(PrometheusRegistry registry) {
        List.of(parsedDocuments, writtenSegments, mergedDocuments).forEach(registry::register);
    }

    private static Counter createCounter(String name, String help) {
        return Counter.builder()
                .name("seqstore_indexing_" + name)
                .help(help)
                .labelNames("role")
                .withoutExemplars()
                .build();
    }
}
