package io.seqstore.storage.io;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** The directory of one shard copy, in which data files are named by number. */
public record CopyDirectory(Disk disk, OpenFileCache openFiles, Path path, AtomicLong nextFileNumber) {
    public CopyDirectory(Disk disk, OpenFileCache openFiles, Path path) {
        this(disk, openFiles, path, new AtomicLong());
    }

    public long allocateFileNumber() {
        return nextFileNumber.getAndIncrement();
    }

    public Path resolveDataFile(long fileNumber, String extension) {
        return path.resolve(fileNumber + extension);
    }

    public static boolean isDataFileName(String name) {
        return Character.isDigit(name.charAt(0));
    }
}
