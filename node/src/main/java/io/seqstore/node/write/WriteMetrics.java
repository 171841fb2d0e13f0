package io.seqstore.node.write;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import java.util.Locale;
import java.util.stream.IntStream;

/** The counters of the write path. Thread-safe. */
final class WriteMetrics {
    /** Why a primary refused a shard request, or a coordinator a whole request. */
    enum Rejection {
        MEMORY,
        QUEUE_TIMEOUT,
        INDEXING_BACKLOG,
        FLOOD_STAGE,
        RATE_LIMIT,
        COORDINATOR_QUEUE
    }

    private final Counter acknowledgedItems;
    private final Counter failedItems;
    private final Counter sourceBytes;
    private final Counter retries;
    private final Counter delaySeconds;
    private final Counter rejections;
    private final Histogram latency;

    WriteMetrics(PrometheusRegistry registry) {
        acknowledgedItems = createCounter("ingest_documents", "Write items that this node coordinated and acknowledged")
                .register(registry);
        failedItems = createCounter("ingest_failures", "Write items that this node coordinated and that failed")
                .register(registry);
        sourceBytes = createCounter("ingest_bytes", "Uncompressed source bytes that this node coordinated")
                .register(registry);
        retries = createCounter("write_retries", "Repeated attempts of shard requests")
                .register(registry);
        delaySeconds = createCounter(
                        "write_delay_seconds",
                        "Time that this node's primaries delayed shard requests for an indexing backlog")
                .register(registry);
        rejections = createCounter(
                        "write_rejections", "Shard requests and unparsed writes that this node refused with status 429")
                .labelNames("reason")
                .register(registry);
        for (Rejection rejection : Rejection.values()) {
            rejections.initLabelValues(getLabel(rejection));
        }
        latency = Histogram.builder()
                .name("seqstore_ingest_latency_seconds")
                .help("Time from sending a shard request to its final result")
                .classicOnly()
                .withoutExemplars()
                .register(registry);
    }

    /** Call once per item, with its final result. */
    void recordResults(WriteRequest request, WriteResults results) {
        long failureCount = results.hasFailures()
                ? IntStream.range(0, results.getItemCount())
                        .filter(index -> results.getOutcome(index) == WriteOutcome.FAILED)
                        .count()
                : 0;
        acknowledgedItems.inc(results.getItemCount() - failureCount);
        failedItems.inc(failureCount);
        sourceBytes.inc(request.getSources().getRawBytes());
    }

    void recordRefusedItems(int itemCount) {
        failedItems.inc(itemCount);
    }

    void recordLatency(long durationNanos) {
        latency.observe(durationNanos / 1e9);
    }

    void recordRetry() {
        retries.inc();
    }

    void recordDelay(long delayMillis) {
        delaySeconds.inc(delayMillis / 1e3);
    }

    void recordRejection(Rejection rejection) {
        rejections.labelValues(getLabel(rejection)).inc();
    }

    private static String getLabel(Rejection rejection) {
        return rejection.name().toLowerCase(Locale.ROOT);
    }

    private static Counter.Builder createCounter(String name, String help) {
        return Counter.builder().name("seqstore_" + name + "_total").help(help).withoutExemplars();
    }
}
