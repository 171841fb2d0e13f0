package io.seqstore.rest.cluster;

import static io.seqstore.node.shard.DerivedIndices.UNMEASURED;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.UnixOperatingSystemMXBean;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.Node;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.rest.http.HttpStatistics;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Measures this node in the shape of Elasticsearch's node statistics, and fetches the same from other nodes. */
public final class NodeStatistics {
    static final List<String> SECTIONS = List.of("indices", "process", "jvm", "os", "fs", "http");

    /** The statistics of one node, as text and as a tree. */
    public static final long REPORT_BYTES = 12_000;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** The Java client refuses a section without them, so they are reported as -1. */
    private static final Map<String, String> UNMEASURED_COUNTERS = Map.of(
            "store",
            "reserved_in_bytes",
            "indexing",
            "index_current index_failed delete_time_in_millis"
                    + " delete_current noop_update_total throttle_time_in_millis",
            "merges",
            "current_docs current_size_in_bytes total_docs total_size_in_bytes"
                    + " total_stopped_time_in_millis total_throttled_time_in_millis total_auto_throttle_in_bytes");

    private final Node node;
    private final HttpStatistics http;

    public NodeStatistics(Node node, HttpStatistics http) {
        this.node = node;
        this.http = http;
        node.getTransport()
                .registerHandler(
                        MessageTypes.NODE_STATISTICS,
                        message -> message.respondWhenComplete(node.getAdminService()
                                .getLocalCopyStatistics()
                                .thenApplyAsync(
                                        copies -> new WireWriter()
                                                .writeString(measureNode(copies).toString()),
                                        Thread::startVirtualThread)));
    }

    /** Returns the statistics of those {@code nodes} that answer, by node name. Blocks. */
    public Map<String, ObjectNode> fetchStatistics(List<NodeMetadata> nodes) throws IOException {
        Map<String, ObjectNode> statistics = new TreeMap<>();
        for (Map.Entry<String, String> response : Futures.collectSuccesses(
                        nodes,
                        peer -> node.getPeers()
                                .sendIdempotentRequest(
                                        peer.name(),
                                        Lane.SEARCH,
                                        MessageTypes.NODE_STATISTICS,
                                        WireWriter::new,
                                        REQUEST_TIMEOUT)
                                .thenApply(reader -> Map.entry(peer.name(), reader.readString())))
                .join()) {
            statistics.put(response.getKey(), Json.MAPPER.readValue(response.getValue(), ObjectNode.class));
        }
        return statistics;
    }

    static ObjectNode sumCopies(List<CopyStatistics> copies) {
        ObjectNode totals = Json.MAPPER.createObjectNode();
        long storeBytes = sumValues(copies, CopyStatistics::storeBytes);
        totals.putObject("docs")
                .put("count", sumValues(copies, CopyStatistics::documentCount))
                .put("total_size_in_bytes", storeBytes);
        totals.putObject("shard_stats").put("total_count", copies.size());
        totals.putObject("store")
                .put("size_in_bytes", storeBytes)
                .put(
                        "search_index_size_in_bytes",
                        sumValues(copies, copy -> copy.searchIndex().storeBytes()))
                .put("retained_history_size_in_bytes", sumValues(copies, CopyStatistics::retainedHistoryBytes));
        totals.putObject("indexing")
                .put(
                        "backlog_operations",
                        sumValues(copies, copy -> copy.searchIndex().backlogOperationCount()))
                .put("index_total", sumValues(copies, CopyStatistics::indexCount))
                .put(
                        "index_time_in_millis",
                        sumValues(copies, copy -> copy.searchIndex().work().indexingMillis()))
                .put("delete_total", sumValues(copies, CopyStatistics::deleteCount))
                .put("is_throttled", copies.stream().anyMatch(CopyStatistics::isThrottled));
        totals.putObject("merges")
                .put("current", sumValues(copies, copy -> copy.searchIndex().runningMergeCount()))
                .put(
                        "total",
                        sumValues(copies, copy -> copy.searchIndex().work().mergeCount()))
                .put(
                        "total_time_in_millis",
                        sumValues(copies, copy -> copy.searchIndex().work().mergeMillis()));
        UNMEASURED_COUNTERS.forEach((section, names) -> Stream.of(names.split(" "))
                .forEach(name -> totals.withObjectProperty(section).put(name, UNMEASURED)));
        return totals;
    }

    /** A partial sum would look like a real one, so one unmeasured value makes the sum unmeasured. */
    private static long sumValues(List<CopyStatistics> copies, ToLongFunction<CopyStatistics> measure) {
        LongSummaryStatistics values = copies.stream().mapToLong(measure).summaryStatistics();
        return values.getMin() == UNMEASURED ? UNMEASURED : values.getSum();
    }

    private ObjectNode measureNode(List<CopyStatistics> copies) {
        ObjectNode statistics = Json.MAPPER.createObjectNode().put("timestamp", FaultPoints.getWallClockMillis());
        statistics.set(
                "indices",
                sumCopies(copies).set("search", node.getSearchService().renderStatistics()));
        UnixOperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        statistics
                .putObject("process")
                .put("open_file_descriptors", system.getOpenFileDescriptorCount())
                .put("max_file_descriptors", system.getMaxFileDescriptorCount())
                .putObject("cpu")
                .put("percent", Math.round(100 * system.getProcessCpuLoad()))
                .put("total_in_millis", TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()));
        statistics.set("jvm", measureJvm());
        statistics
                .putObject("os")
                .putObject("cpu")
                .put("percent", Math.round(100 * system.getCpuLoad()))
                .putObject("load_average")
                .put("1m", system.getSystemLoadAverage());
        File dataDirectory = node.getSettings().get(NodeSettings.PATH_DATA).toFile();
        ObjectNode disk = statistics
                .putObject("fs")
                .putObject("total")
                .put("total_in_bytes", dataDirectory.getTotalSpace())
                .put("free_in_bytes", dataDirectory.getFreeSpace())
                .put("available_in_bytes", dataDirectory.getUsableSpace());
        statistics
                .withObjectProperty("fs")
                .putArray("data")
                .add(disk.deepCopy().put("path", dataDirectory.getAbsolutePath()));
        statistics
                .putObject("http")
                .put("current_open", http.openConnections.get())
                .put("total_opened", http.acceptedConnections.sum())
                .putObject("routes");
        return statistics;
    }

    private static ObjectNode measureJvm() {
        ObjectNode jvm = Json.MAPPER
                .createObjectNode()
                .put("uptime_in_millis", ManagementFactory.getRuntimeMXBean().getUptime());
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        jvm.putObject("mem")
                .put("heap_used_in_bytes", heap.getUsed())
                .put("heap_used_percent", 100 * heap.getUsed() / heap.getMax())
                .put("heap_committed_in_bytes", heap.getCommitted())
                .put("heap_max_in_bytes", heap.getMax());
        jvm.putObject("threads")
                .put("count", ManagementFactory.getThreadMXBean().getThreadCount());
        ObjectNode collectors = jvm.putObject("gc").putObject("collectors");
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            collectors
                    .putObject(collector.getName())
                    .put("collection_count", collector.getCollectionCount())
                    .put("collection_time_in_millis", collector.getCollectionTime());
        }
        return jvm;
    }
}
