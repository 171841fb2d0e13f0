package io.seqstore.node.shard.health;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.shard.DataNodeSettings;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StorageConfig;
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
    private final DiskBudget budget;
    private final LocalCopies copies;
    private final NodeStorage storage;
    private final PressureMonitor pressure;

    public FloodStageMonitor(Settings settings, LocalCopies copies, NodeStorage storage, PressureMonitor pressure)
            throws IOException {
        this.copies = copies;
        this.storage = storage;
        this.pressure = pressure;
        nodeName = settings.get(NodeSettings.NODE_NAME);
        fileStore = Files.getFileStore(settings.get(NodeSettings.PATH_DATA));
        long configuredBytes = settings.get(DataNodeSettings.FLOOD_STAGE_FREE_BYTES);
        long minFreeBytes = configuredBytes >= 0
                ? configuredBytes
                : computeDefaultFreeBytes(
                        fileStore.getTotalSpace(), StorageConfig.from(settings).walBytes());
        storage.setFloodStageFreeBytes(minFreeBytes);
        budget = new DiskBudget(
                fileStore::getUsableSpace, storage::getUnwrittenBytes, minFreeBytes, fileStore.getTotalSpace());
        budget.addTemporaryFileCheck(storage::hasTemporaryFiles);
    }

    /** On a small disk, 3% is less than the writes that arrive before every primary knows of the flood stage. */
    static long computeDefaultFreeBytes(long totalBytes, long walBytes) {
        return Math.min(Math.max(totalBytes / 100 * 3, Math.min(totalBytes / 10, walBytes)), MAX_DEFAULT_FREE_BYTES);
    }

    public DiskBudget getBudget() {
        return budget;
    }

    public void checkDisk() {
        budget.evictWhile(() -> MappingBudget.PROCESS.getPressure() > 0);
        long freeBytes;
        try {
            freeBytes = budget.sampleFreeBytes();
        } catch (IOException e) {
            LOG.warn("cannot read the free space of {}: {}", fileStore, e.toString());
            return;
        }
        String reason = budget.isAtFloodStage() ? describeFloodStage(freeBytes) : null;
        if (pressure.isAtFloodStage() != (reason != null)) {
            LOG.warn(reason != null ? reason : "accepting writes again with free_bytes=" + freeBytes);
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
                + freeBytes + " is below " + budget.getMinFreeBytes() + ", with retained_history_bytes=" + historyBytes
                + " and detached_bytes=" + detachedBytes
                + "; delete indices, add nodes or lower index.history.retention_period";
    }
}
