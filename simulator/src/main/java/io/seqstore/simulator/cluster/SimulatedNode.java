package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.ShardHost;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StorageConfig;
import io.seqstore.storage.StoredCopy;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine: a disk that outlives the node's processes, and the faults that can strike both. */
public final class SimulatedNode {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final String name;
    private MemoryDisk disk = new MemoryDisk();
    private final List<MemoryDisk> diskImages = new ArrayList<>();
    private RuntimeRecord witnessRecord = new MemoryRuntimeRecord();
    private int startCount;

    /** The record in {@code path.runtime}. */
    private Command.@Nullable RecordFinalPosition memoryRecord;

    /** Replaces {@link #memoryRecord} while a process registers. */
    private final List<Long> unstartedProcessIds = new ArrayList<>();

    private @Nullable NodeProcess process;
    private long highestDurablePosition;
    private boolean withholdingLogPositions;
    private boolean lostWrites;
    private boolean mediaDamaged;
    private int syncMillis = 1;
    private int taskDelayMillis;
    private int updateMillis;
    private long blockedMillis;
    private long clockOffsetMillis;

    /** Unwinds a process from inside a file operation. */
    static final class ProcessCrash extends Error {
        private static final long serialVersionUID = 1L;

        ProcessCrash() {
            super("simulated crash", null, false, false);
        }
    }

    SimulatedNode(SimulatedCluster cluster, Scheduler scheduler, String name) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.name = name;
    }

    public String getName() {
        return name;
    }

    public @Nullable NodeProcess findProcess() {
        return process;
    }

    public NodeProcess getProcess() {
        return requireNonNull(process, () -> name + " is not running");
    }

    /** Starts a process unless one is running. */
    public void startProcess() {
        if (process != null) {
            return;
        }
        scheduler.traceEvent(name, "starts");
        try {
            NodeStorage storage = NodeStorage.open(disk, SimulatedPorts.DATA_DIRECTORY, createStorageConfig());
            storage.setFeatureLevel(cluster::getStorageFeatureLevel);
            storage.setSealedBatchSource(
                    new SimulatedSealedBatchSource(cluster, this, new SplittableRandom(startCount)));
            process = new NodeProcess(cluster, this, storage, Long.toHexString(storage.getDiskId()), disk);
        } catch (ProcessCrash _) {
            cutPower();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Ends the process as kill -9 does: unsynced writes stay in the page cache, and peers see their connections close. */
    public void killProcess() {
        if (process != null) {
            process.getControlPorts().close();
            endProcess("is killed");
            for (SimulatedNode peer : cluster.getNodes()) {
                cluster.getNetwork().sendAtMostOnce(name, peer.name, () -> peer.closeConnection(name));
            }
        }
    }

    public void closeConnection(String peerName) {
        runOnHost(host -> host.onPeerDisconnected(peerName));
    }

    /** Ends the process silently. Each unsynced write survives whole, in part or not at all. */
    public void cutPower() {
        endProcess("loses power");
        cluster.getCoverage().countState(Coverage.State.POWER_LOSS);
        lostWrites = true;
        clearMemory();
        disk = disk.copyAfterPowerLoss(scheduler.getRandom());
    }

    /** Erases what outlives a process but not a reboot. */
    public void clearMemory() {
        memoryRecord = null;
        unstartedProcessIds.clear();
        cluster.getChecker().recordReboot(name);
        witnessRecord = new MemoryRuntimeRecord();
    }

    /** Hands off and leaves the in-sync sets, as on SIGTERM, then exits. */
    public void stopGracefully() {
        NodeProcess stopping = getProcess();
        stopping.markStopping();
        Runnable exit = () -> {
            if (stopping.equals(process)) {
                Command finalPosition = memoryRecord;
                killProcess();
                if (finalPosition != null) {
                    cluster.getNetwork()
                            .sendAtMostOnce(
                                    name,
                                    SimulatedController.ADDRESS,
                                    () -> cluster.getController().commitCommand(finalPosition));
                }
            }
        };
        runOnHost(host -> {
            host.beginShutdown(() -> scheduler.scheduleEvent(1, exit));
            scheduler.scheduleEvent(3_000, exit);
        });
    }

    public void eraseDisk() {
        endProcess("loses its disk");
        cluster.getCoverage().countState(Coverage.State.EMPTY_DISK);

        diskImages.clear();
        replaceDisk(new MemoryDisk());
    }

    public void setUsableBytes(long usableBytes) {
        disk.setUsableBytes(usableBytes);
    }

    public void saveDiskImage() {
        if (!mediaDamaged) {
            diskImages.add(disk.copyAfterPowerLoss(scheduler.getRandom()));
        }
    }

    /** Takes an image, and returns the action that ends the process and restores it without telling the controller. */
    public Runnable captureDiskImage() {
        if (mediaDamaged) {
            return this::killProcess;
        }
        MemoryDisk image = disk.copyAfterPowerLoss(scheduler.getRandom());
        return () -> {
            endProcess("returns to a recent disk image");
            cluster.getCoverage().countState(Coverage.State.RECENT_DISK_IMAGE);
            replaceDisk(image);
        };
    }

    /** Inverts a random byte of a random file whose path ends with {@code pathSuffix}. */
    public void flipRandomByte(String pathSuffix) {
        Path path = scheduler.drawElement(disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(pathSuffix))
                .toList());
        try (DiskFile file = disk.openForRead(path)) {
            long offset = scheduler.getRandom().nextLong(file.getSize());
            scheduler.traceEvent(name, "has a flipped byte in", path, "at", offset);
            disk.corruptByte(path, offset);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        mediaDamaged = true;
        cluster.getCoverage().countState(Coverage.State.FLIPPED_BYTE);
    }

    public boolean isMediaDamaged() {
        return mediaDamaged;
    }

    /**
     * Ends the process and restores the oldest saved image that has not been restored, if any.
     *
     * @param detectable whether the controller has persisted the node's last log position
     */
    public void restoreDiskImage(boolean detectable) {
        if (diskImages.isEmpty()) {
            return;
        }
        endProcess("returns to an old disk image");
        cluster.getCoverage().countState(Coverage.State.OLD_DISK);
        if (detectable) {
            long incarnation = cluster.getController().getIncarnation(name);
            cluster.getController()
                    .commitCommand(new Command.RecordLogPosition(name, incarnation, highestDurablePosition));
        }
        replaceDisk(diskImages.removeFirst());
    }

    /** Cuts the power after {@code operationCount} more file operations, which may be those of the next recovery. */
    public void crashAfterFileOperations(int operationCount) {
        AtomicInteger remainingCount = new AtomicInteger(operationCount);
        disk.setFaultHook((_, _) -> {
            if (remainingCount.getAndDecrement() <= 0) {
                cluster.getCoverage().countState(Coverage.State.CRASH_INSIDE_FILE_OPERATION);
                throw new ProcessCrash();
            }
        });
    }

    /** Fails one file operation of the running process, after {@code operationCount} others. */
    public void failFileOperation(int operationCount) {
        NodeProcess victim = getProcess();
        AtomicInteger remainingCount = new AtomicInteger(operationCount);
        disk.setFaultHook((operation, path) -> {
            if (victim.equals(process) && remainingCount.getAndDecrement() == 0) {
                scheduler.traceEvent(name, "fails to", operation, path);
                cluster.getCoverage().countState(Coverage.State.DISK_ERROR);
                victim.expectFailures();
                throw new IOException("injected failure of " + operation + " on " + path);
            }
        });
    }

    /** Fails every change below the directory of {@code shardId}'s copy, until {@link #repairDisk}. */
    public void failCopyDirectory(ShardId shardId) {
        Path directory = SimulatedPorts.DATA_DIRECTORY
                .resolve(NodeStorage.COPIES_DIRECTORY)
                .resolve(shardId.indexId() + "-" + shardId.shardNumber());
        disk.setFaultHook((operation, path) -> {
            if (path.startsWith(directory)) {
                throw new IOException("injected failure of " + operation + " on " + path);
            }
        });
    }

    /** Flushes a copy that the running process has recovered, and fails it with a read error. */
    public void failRead(ShardId shardId) {
        StoredCopy copy =
                requireNonNull(getProcess().getStorage().getRecoveredCopies().get(shardId));
        getProcess().expectFailures();
        copy.flush();
        disk.setReadsFailing(true);
        try {
            var _ = copy.readBatches(0, Long.MAX_VALUE, 1);
        } catch (CorruptDataException failure) {
            scheduler.traceEvent(name, "fails to read", shardId);
        } finally {
            disk.setReadsFailing(false);
        }
    }

    /** Moves the stable batches of every copy from the heap to a segment. */
    public void flushCopies() {
        try {
            getProcess().getStorage().flushAll();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns whether the running process found the files of a copy unusable at its start. */
    public boolean hasUnrecoveredCopy() {
        return !getProcess().getStorage().getUnrecoveredShards().isEmpty();
    }

    /** Removes all disk faults. */
    public void repairDisk() {
        disk.setFaultHook((_, _) -> {});
        syncMillis = 1;
        taskDelayMillis = 0;
    }

    /** Changes what the running process reports about its disk, and commits that at once if there is a quorum. */
    public void setDiskState(DiskState state) {
        if (process != null) {
            process.reportDiskState(state);
            cluster.getController().commitCommand(new Command.SetDiskState(name, state));
        }
    }

    /** Has heartbeats repeat the last log position, as if all newer ones had been lost. */
    public void setWithholdingLogPositions(boolean withholding) {
        withholdingLogPositions = withholding;
    }

    boolean isWithholdingLogPositions() {
        return withholdingLogPositions;
    }

    public void setSyncMillis(int millis) {
        syncMillis = millis;
    }

    /** Sets how long a background task, and then its callback, may wait for a thread. */
    public void setTaskDelayMillis(int millis) {
        taskDelayMillis = millis;
    }

    /** Makes each update advance the shard host's monotonic clock within its step, as a read from a slow disk does. */
    public void setUpdateMillis(int millis) {
        updateMillis = millis;
    }

    /** Returns the total time that updates have taken. */
    public long getBlockedMillis() {
        return blockedMillis;
    }

    void spendUpdateTime() {
        blockedMillis += updateMillis;
    }

    public boolean hasCopyFiles() {
        return disk.listFiles().stream().anyMatch(file -> file.startsWith("/data/copies"));
    }

    public void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    public Command.@Nullable RecordFinalPosition findMemoryRecord() {
        return memoryRecord;
    }

    void setMemoryRecord(Command.RecordFinalPosition record) {
        memoryRecord = record;
        unstartedProcessIds.clear();
    }

    List<Long> beginRegistration(long processId) {
        List<Long> earlierIds = List.copyOf(unstartedProcessIds);
        memoryRecord = null;
        unstartedProcessIds.add(processId);
        return earlierIds;
    }

    RuntimeRecord getWitnessRecord() {
        return witnessRecord;
    }

    boolean hasLostWrites() {
        return lostWrites;
    }

    int getTaskDelayMillis() {
        return taskDelayMillis;
    }

    int getSyncMillis() {
        return syncMillis;
    }

    long getWallClockMillis() {
        return scheduler.getWallClockMillis() + clockOffsetMillis;
    }

    /** Runs {@code action} as one step of the node's event loop, if it has one. */
    void runOnHost(Consumer<ShardHost> action) {
        if (process != null) {
            process.runOnHost(action);
        }
    }

    /** Each new log gets another salt, and so another disk id, as in a server. */
    private StorageConfig createStorageConfig() {
        return StorageConfig.ofTiny().withWalSalt(++startCount);
    }

    private void replaceDisk(MemoryDisk image) {
        scheduler.traceEvent(name, "has another disk");
        disk = image;
        mediaDamaged = false;
        lostWrites = true;
        highestDurablePosition = 0;
        cluster.getChecker().recordDiskLoss(name);
    }

    private void endProcess(String description) {
        if (process == null) {
            return;
        }
        scheduler.traceEvent(name, description);
        process.getControlPorts().cutPower();
        highestDurablePosition = Math.max(highestDurablePosition, process.getDurablePosition());
        process = null;
    }
}
