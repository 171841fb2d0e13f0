package io.seqstore.node.shard.health;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.shard.DataNodeSettings;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.storage.NodeStorage;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the free disk space with the flood-stage watermark. It blocks on the disk. Not thread-safe. */
public final class FloodStageMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(FloodStageMonitor.class);
    private static final long MAX_DEFAULT_FREE_BYTES = 4L << 30;

    private final String nodeName;
    private final FileStore fileStore;
    private final long minFreeBytes;
    private final LocalCopies copies;
    private final NodeStorage storage;
    private final PressureMonitor pressure;
    private boolean atFloodStage;

    public FloodStageMonitor(Settings settings, LocalCopies copies, NodeStorage storage, PressureMonitor pressure)
            throws IOException {
        this.copies = copies;
        this.storage = storage;
        this.pressure = pressure;
        nodeName = settings.get(NodeSettings.NODE_NAME);
        fileStore = Files.getFileStore(settings.get(NodeSettings.PATH_DATA));
        long configuredBytes = settings.get(DataNodeSettings.FLOOD_STAGE_FREE_BYTES);
        minFreeBytes = configuredBytes >= 0
                ? configuredBytes
                : Math.min(fileStore.getTotalSpace() / 100 * 3, MAX_DEFAULT_FREE_BYTES);
        storage.setFloodStageFreeBytes(minFreeBytes);
    }

    public void checkDisk() {
        long freeBytes;
        try {
            freeBytes = FaultPoints.limitUsableBytes(fileStore.getUsableSpace());
        } catch (IOException e) {
            LOG.warn("cannot read the free space of {}: {}", fileStore, e.toString());
            return;
        }
        String reason = freeBytes < minFreeBytes ? describeFloodStage(freeBytes) : null;
        if (atFloodStage != (reason != null)) {
            atFloodStage = reason != null;
            LOG.warn(atFloodStage ? reason : "accepting writes again with free_bytes=" + freeBytes);
        }
        pressure.setFloodStageReason(reason);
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
