package io.seqstore.tests.injection;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Injects disk faults, and keeps what is needed to undo each write until its file is fsynced. */
final class FaultyDisk extends FileChannelHook {
    static final FaultyDisk INSTANCE = new FaultyDisk();

    private static final int BLOCK_SIZE = 4096;
    private static final String COPY_SUFFIX = ".undone";

    private record UnsyncedWrite(long number, long position, long length, long oldFileSize, byte[] oldBytes) {}

    private final Map<String, List<UnsyncedWrite>> writesByPath = new HashMap<>();
    private final Map<Thread, Long> writeCountsAtFsyncStart = new HashMap<>();
    private long writeCount;

    private FaultyDisk() {}

    @Override
    protected void beforeRangeWrite(String path, FileChannel channel, long position, long length) throws IOException {
        long fileSize = channel.size();
        ActiveFault active = ActiveFault.getCurrent();
        if (active.fault() instanceof Fault.FullDisk && position + length > fileSize) {
            if (active.matchCount().getAndIncrement() == 0) {
                active.logTrigger(path);
            }
            throw new IOException("No space left on device");
        }
        byte[] oldBytes = new byte[(int) Math.clamp(fileSize - position, 0, length)];
        if (oldBytes.length > 0) {
            try (RandomAccessFile file = new RandomAccessFile(path, "r")) {
                file.seek(position);
                file.readFully(oldBytes);
            } catch (FileNotFoundException exception) {
                return; // The open file was renamed or deleted, so this write survives a power loss.
            }
        }
        synchronized (this) {
            writesByPath
                    .computeIfAbsent(path, key -> new ArrayList<>())
                    .add(new UnsyncedWrite(writeCount++, position, length, fileSize, oldBytes));
        }
    }

    @Override
    protected void beforeFsync(String path) throws IOException {
        synchronized (this) {
            writeCountsAtFsyncStart.put(Thread.currentThread(), writeCount);
        }
        ActiveFault active = ActiveFault.getCurrent();
        switch (active.fault()) {
            case Fault.SlowDisk(long delayMillis) -> delayFsync(active, delayMillis);
            case Fault.PowerLossAtFsync(String pattern, int skipCount)
            when path.matches(pattern) && active.matchCount().getAndIncrement() == skipCount -> cutPower(path);
            case Fault.FailedFsync(String pattern)
            when path.matches(pattern) && active.matchCount().getAndIncrement() == 0 -> {
                active.logTrigger(path);
                undoWrites(path, writesByPath.remove(path), false);
                throw new IOException("Input/output error");
            }
            default -> {}
        }
    }

    private static void delayFsync(ActiveFault active, long delayMillis) {
        long endNanos = System.nanoTime() + delayMillis * 1_000_000;
        try {
            while (System.nanoTime() - endNanos < 0 && ActiveFault.getCurrent().equals(active)) {
                Thread.sleep(5);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    protected synchronized void afterFsync(String path) {
        long syncedCount = writeCountsAtFsyncStart.remove(Thread.currentThread());
        writesByPath.computeIfPresent(path, (key, writes) -> {
            writes.removeIf(write -> write.number < syncedCount);
            return writes.isEmpty() ? null : writes;
        });
    }

    /** Waits for a power loss in progress, so that none follows the confirmation of a later fault. */
    synchronized void activateFault(Fault fault) {
        ActiveFault.setCurrent(fault);
    }

    synchronized void cutPowerIfAtStage(String name) {
        if (ActiveFault.getCurrent().fault() instanceof Fault.PowerLossAtStage(String stage) && name.equals(stage)) {
            cutPower(name);
        }
    }

    /** Holds the lock until the process halts, so that no later write starts and no fsync returns. */
    synchronized void cutPower(Object subject) {
        try {
            ActiveFault.getCurrent()
                    .logTrigger(
                            "power loss, " + subject + ", with unsynced writes in " + writesByPath.size() + " files");
            // The process still runs, and must not read the undone state through its mappings and open files.
            List<String> paths = writesByPath.keySet().stream()
                    .filter(this::createUndoneCopy)
                    .toList();
            for (String path : paths) {
                if (new File(path).isFile()) {
                    Files.move(Path.of(path + COPY_SUFFIX), Path.of(path), StandardCopyOption.ATOMIC_MOVE);
                } else {
                    Files.deleteIfExists(Path.of(path + COPY_SUFFIX));
                }
            }
        } catch (IOException | UncheckedIOException exception) {
            System.out.println("cannot undo unsynced writes: " + exception);
        } finally {
            Runtime.getRuntime().halt(137);
        }
    }

    /** Returns false if the file has been renamed or deleted. */
    private synchronized boolean createUndoneCopy(String path) {
        String copyPath = path + COPY_SUFFIX;
        List<UnsyncedWrite> writes = writesByPath.get(path);
        try {
            Files.copy(Path.of(path), Path.of(copyPath));
            if (ThreadLocalRandom.current().nextInt(4) == 0) {
                undoRandomBlocks(copyPath, writes);
            } else {
                undoWrites(copyPath, writes, ThreadLocalRandom.current().nextInt(3) == 0);
            }
            return true;
        } catch (NoSuchFileException | FileNotFoundException exception) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean spansSeveralBlocks(List<UnsyncedWrite> writes) {
        long firstBlock = writes.getFirst().position / BLOCK_SIZE;
        return writes.stream().anyMatch(write -> (write.position + write.length - 1) / BLOCK_SIZE != firstBlock);
    }

    /** The page cache writes blocks back in any order, so any subset of them can be lost. A sole block is always lost. */
    private static void undoRandomBlocks(String path, List<UnsyncedWrite> writes) throws IOException {
        Map<Long, Boolean> lostByBlock = new HashMap<>();
        if (!spansSeveralBlocks(writes)) {
            lostByBlock.put(writes.getFirst().position / BLOCK_SIZE, true);
        }
        try (RandomAccessFile file = new RandomAccessFile(path, "rw")) {
            for (UnsyncedWrite write : writes.reversed()) {
                byte[] oldBytes = Arrays.copyOf(write.oldBytes, (int) write.length);
                long endPosition = Math.min(write.position + write.length, file.length());
                for (long position = write.position; position < endPosition; ) {
                    long block = position / BLOCK_SIZE;
                    int length = (int) (Math.min((block + 1) * BLOCK_SIZE, endPosition) - position);
                    if (lostByBlock.computeIfAbsent(
                            block, _ -> ThreadLocalRandom.current().nextBoolean())) {
                        file.seek(position);
                        file.write(oldBytes, (int) (position - write.position), length);
                    }
                    position += length;
                }
            }
        }
    }

    /** With {@code torn}, a random prefix of the writes survives, up to a block boundary inside one of them. */
    private static void undoWrites(String path, List<UnsyncedWrite> writes, boolean torn) throws IOException {
        if (writes == null || !new File(path).isFile()) {
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int firstLostIndex = torn ? random.nextInt(writes.size()) : 0;
        try (RandomAccessFile file = new RandomAccessFile(path, "rw")) {
            for (int index = writes.size() - 1; index >= firstLostIndex; index--) {
                UnsyncedWrite write = writes.get(index);
                long lostPosition = write.position;
                if (torn && index == firstLostIndex) {
                    long blockStart = (write.position + random.nextLong(write.length + 1)) / BLOCK_SIZE * BLOCK_SIZE;
                    lostPosition = Math.max(lostPosition, blockStart);
                }
                int keptLength = (int) Math.min(lostPosition - write.position, write.oldBytes.length);
                file.seek(lostPosition);
                file.write(write.oldBytes, keptLength, write.oldBytes.length - keptLength);
                file.setLength(Math.min(file.length(), Math.max(write.oldFileSize, lostPosition)));
            }
        }
    }
}
