package io.seqstore.storage.io;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** The directory of one shard copy, in which data files are named by number. */
public record CopyDirectory(
        Disk disk, OpenFileCache openFiles, Path path, AtomicLong nextFileNumber, LongConsumer allocationListener) {
    public CopyDirectory(Disk disk, OpenFileCache openFiles, Path path) {
        this(disk, openFiles, path, new AtomicLong(), _ -> {});
    }

    /** Returns a view that reports the file numbers that are allocated through it. */
    public CopyDirectory withAllocationListener(LongConsumer listener) {
        return new CopyDirectory(disk, openFiles, path, nextFileNumber, listener);
    }

    public long allocateFileNumber() {
        long fileNumber = nextFileNumber.getAndIncrement();
        allocationListener.accept(fileNumber);
        return fileNumber;
    }

    public Path resolveDataFile(long fileNumber, String extension) {
        return path.resolve(fileNumber + extension);
    }

    public static boolean isDataFileName(String name) {
        return Character.isDigit(name.charAt(0));
    }
}
