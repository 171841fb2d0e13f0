package io.seqstore.node.indexing;

import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The node settings of indexing, resolved.
 *
 * @param bufferBytes the memory of one indexing thread
 * @param tailBytes the heap for the open tails of all copies
 */
public record IndexingSettings(
        int threadCount,
        long bufferBytes,
        long tailBytes,
        Duration maxDelay,
        Duration backlogLimit,
        boolean shareSegments,
        Path dataDirectory) {
    /**
     * The heap that all indexing threads together may use for segments under construction. The open tails may take
     * another quarter to half of it.
     */
    public static final Setting<Long> MEMORY_LIMIT =
            Setting.ofByteSize("indexing.memory_limit", Runtime.getRuntime().maxMemory() / 5 + "b");

    /** The longest time that an operation stays out of the committed segments. */
    public static final Setting<Duration> MAX_DELAY = Setting.ofDuration("indexing.max_delay", "60s");

    /** The estimated time for the overdue operations at which writes wait. See {@link BacklogController}. */
    public static final Setting<Duration> BACKLOG_LIMIT = Setting.ofDuration("indexing.backlog_limit", "2500ms");

    /**
     * Whether replicas import the primary's segments instead of indexing. It saves CPU and more than doubles the replication traffic,
     * so turn it off where the network is the limit (journal/052-segment-sharing.md).
     */
    public static final Setting<Boolean> SHARE_SEGMENTS = Setting.ofBoolean("indexing.share_segments", true);

    public static final List<Setting<?>> ALL = List.of(SHARE_SEGMENTS, MEMORY_LIMIT, MAX_DELAY, BACKLOG_LIMIT);

    private static final long MIN_BUFFER_BYTES = 16 << 20;
    private static final long MAX_BUFFER_BYTES = 320 << 20;

    /** A small heap has no room for larger tails under overload (journal/935-tail-budget.md). */
    private static final long TAIL_RESERVE_BYTES = 64 << 20;

    /** Holds a full batch of typical logs. Segments of a third of one take a fifth more space (journal/810-index-bytes.md). */
    private static final long FULL_BATCH_BUFFER_BYTES = 256 << 20;

    /** Indexing takes about a quarter of the CPU of an ingest, so this fraction of the processors keeps up with it. */
    private static final int MIN_THREAD_DIVISOR = 3;

    static IndexingSettings from(Settings settings) {
        long memoryBytes = settings.get(MEMORY_LIMIT);
        int maxThreadCount = Math.clamp(memoryBytes / MIN_BUFFER_BYTES, 1, settings.get(NodeSettings.NODE_PROCESSORS));
        int minThreadCount = Math.max(Math.min(2, maxThreadCount), Math.ceilDiv(maxThreadCount, MIN_THREAD_DIVISOR));
        int threadCount = Math.clamp(memoryBytes / FULL_BATCH_BUFFER_BYTES, minThreadCount, maxThreadCount);
        return new IndexingSettings(
                threadCount,
                Math.clamp(memoryBytes / threadCount, 1 << 20, MAX_BUFFER_BYTES),
                Math.max(memoryBytes / 4, memoryBytes / 2 - TAIL_RESERVE_BYTES),
                settings.get(MAX_DELAY),
                settings.get(BACKLOG_LIMIT),
                settings.get(SHARE_SEGMENTS),
                settings.get(NodeSettings.PATH_DATA));
    }
}
