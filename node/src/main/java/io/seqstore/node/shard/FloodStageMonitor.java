package io.seqstore.node.shard;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.storage.NodeStorage;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the free disk space with the flood-stage watermark. It has no timer: writes and heartbeats start its checks. Thread-safe. */
final class FloodStageMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(FloodStageMonitor.class);
    private static final long MAX_DEFAULT_FREE_BYTES = 4L << 30;
    private static final long INTERVAL_MILLIS = 250;

    /** Without writes, only background work and other programs fill the disk. */
    private static final long IDLE_INTERVAL_MILLIS = 5_000;

    private final String nodeName;
    private final FileStore fileStore;
    private final long minFreeBytes;
    private final LocalCopies copies;
    private final NodeStorage storage;
    private final FullDisks fullDisks;
    private final Executor executor;
    private final AtomicBoolean checkScheduled = new AtomicBoolean();
    private volatile long checkMillis;

    FloodStageMonitor(
            Settings settings, LocalCopies copies, NodeStorage storage, FullDisks fullDisks, Executor executor)
            throws IOException {
        this.copies = copies;
        this.storage = storage;
        this.fullDisks = fullDisks;
        this.executor = executor;
        nodeName = settings.get(NodeSettings.NODE_NAME);
        fileStore = Files.getFileStore(settings.get(NodeSettings.PATH_DATA));
        long configuredBytes = settings.get(DataNodeSettings.FLOOD_STAGE_FREE_BYTES);
        minFreeBytes = configuredBytes >= 0
                ? configuredBytes
                : Math.min(fileStore.getTotalSpace() / 100 * 3, MAX_DEFAULT_FREE_BYTES);
        checkDisk();
    }

    void onLogSynced() {
        scheduleCheckIfDue(INTERVAL_MILLIS);
    }

    /** Returns the result of the latest check, without blocking. */
    boolean pollFloodStage() {
        boolean atFloodStage = fullDisks.getLocalReason() != null;
        scheduleCheckIfDue(atFloodStage ? INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS);
        return atFloodStage;
    }

    private void scheduleCheckIfDue(long intervalMillis) {
        if (ShardLoop.getMonotonicMillis() - checkMillis >= intervalMillis
                && checkScheduled.compareAndSet(false, true)) {
            try {
                CompletableFuture.runAsync(this::checkDisk, executor).whenComplete((_, _) -> checkScheduled.set(false));
            } catch (RejectedExecutionException e) {
                LOG.debug("not checking the free space: the node is stopping");
            }
        }
    }

    private void checkDisk() {
        checkMillis = ShardLoop.getMonotonicMillis();
        long freeBytes;
        try {
            freeBytes = FaultPoints.limitUsableBytes(fileStore.getUsableSpace());
        } catch (IOException e) {
            LOG.warn("cannot read the free space of {}: {}", fileStore, e.toString());
            return;
        }
        String reason = freeBytes < minFreeBytes ? describeFloodStage(freeBytes) : null;
        if ((fullDisks.getLocalReason() != null) != (reason != null)) {
            LOG.warn(reason != null ? reason : "accepting writes again with free_bytes=" + freeBytes);
        }
        fullDisks.setReason(nodeName, reason);
    }

    private String describeFloodStage(long freeBytes) {
        long historyBytes = copies.getCopies().stream()
                .mapToLong(copy -> copy.store().getStatistics().retainedHistoryBytes())
                .sum();
        long detachedBytes = storage.getStatistics().detachedBytes();
        return "the disk of node [" + nodeName
                + "] is at its flood-stage watermark, so its copies take no writes: free_bytes="
                + freeBytes + " is below " + minFreeBytes + ", with retained_history_bytes=" + historyBytes
                + " and detached_bytes=" + detachedBytes
                + "; delete indices, add nodes or lower index.history.retention_period";
    }
}
