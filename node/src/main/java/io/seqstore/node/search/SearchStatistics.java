package io.seqstore.node.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.shard.DerivedIndices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the searches that one node coordinates, and of the shards that it searches. Thread-safe. */
final class SearchStatistics {
    interface RunningShard extends AutoCloseable {
        @Override
        void close();
    }

    /** The shards that one phase has read on this node. */
    final class PhaseCounters {
        private final String name;
        private final CounterDataPoint shardCount;
        private final CounterDataPoint seconds;
        private final LongAdder runningCount = new LongAdder();

        private PhaseCounters(String name) {
            this.name = name;
            shardCount = shards.labelValues(name);
            seconds = shardSeconds.labelValues(name);
        }

        RunningShard startShard() {
            long startNanos = System.nanoTime();
            runningCount.increment();
            return () -> {
                runningCount.decrement();
                shardCount.inc();
                seconds.inc((System.nanoTime() - startNanos) / 1e9);
            };
        }

        private void renderFields(ObjectNode output) {
            output.put(name + "_total", shardCount.getLongValue())
                    .put(name + "_time_in_millis", Math.round(seconds.get() * 1000))
                    .put(name + "_current", runningCount.sum());
        }
    }

    private final Histogram latency = Histogram.builder()
            .name("seqstore_search_latency_seconds")
            .help("Duration of the searches and scroll pages that this node coordinated")
            .classicOnly()
            .classicExponentialUpperBounds(0.001, 2, 17)
            .withoutExemplars()
            .build();
    private final Counter failures =
            createCounter("failures", "Coordinated searches that failed").build();
    private final Counter shards = createCounter("shards", "Shards that searches read on this node")
            .labelNames("phase")
            .build();
    private final Counter shardSeconds = createCounter("shard_seconds", "Time that searches took on this node's shards")
            .labelNames("phase")
            .build();

    final PhaseCounters queries = new PhaseCounters("query");
    final PhaseCounters fetches = new PhaseCounters("fetch");

    private final Map<Long, LongAdder> cpuNanosByIndexId = new ConcurrentHashMap<>();

    void recordCpuTime(long indexId, long cpuNanos) {
        cpuNanosByIndexId.computeIfAbsent(indexId, _ -> new LongAdder()).add(cpuNanos);
    }

    long getCpuNanos(long indexId) {
        LongAdder cpuNanos = cpuNanosByIndexId.get(indexId);
        return cpuNanos == null ? 0 : cpuNanos.sum();
    }

    /** Forgets the deleted indices, including those whose last search ended after an earlier call. */
    void removeDeletedIndices(ClusterMetadata metadata) {
        cpuNanosByIndexId.keySet().removeIf(indexId -> metadata.findIndex(indexId) == null);
    }

    private static Counter.Builder createCounter(String name, String help) {
        return Counter.builder().name("seqstore_search_" + name).help(help).withoutExemplars();
    }

    void recordSearch(long durationNanos, boolean hasSucceeded) {
        latency.observe(durationNanos / 1e9);
        failures.inc(hasSucceeded ? 0 : 1);
    }

    void registerMetrics(PrometheusRegistry registry) {
        registry.register(latency);
        List.of(failures, shards, shardSeconds).forEach(registry::register);
    }

    /** Adds the fields of {@code indices.search} in Elasticsearch's node statistics. */
    void renderFields(ObjectNode output) {
        queries.renderFields(output);
        fetches.renderFields(output);
        // The Java client refuses the section without these.
        for (String name : List.of("scroll", "suggest")) {
            List.of("_total", "_time_in_millis", "_current")
                    .forEach(suffix -> output.put(name + suffix, DerivedIndices.UNMEASURED));
        }
    }
}
