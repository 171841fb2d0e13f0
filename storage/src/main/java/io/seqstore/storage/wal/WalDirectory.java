package io.seqstore.storage.wal;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The set of log files. A file is named by the position at which the previous one ends. Obsolete files are recycled, because an
 * fsync of overwritten blocks needs no file system journal commit. Thread-safe; no lock is held during I/O, so that
 * trimming never delays a commit.
 */
final class WalDirectory {
    private static final String CONTROL_FILE_NAME = "control";
    private static final int MAX_SPARE_FILE_COUNT = 8;

    private final Disk disk;
    private final Path directory;
    private final WalFormat format;
    private final ConcurrentSkipListSet<Long> liveFiles = new ConcurrentSkipListSet<>();
    private final Queue<Long> spareFiles = new ArrayBlockingQueue<>(MAX_SPARE_FILE_COUNT);
    private volatile long firstPosition;

    /** Files that start before this position are deleted instead of recycled. */
    private volatile long firstRecyclablePosition;

    private volatile List<RetainedFile> retainedFiles = List.of();
    private final Map<ShardId, Long> flushedPositions = new ConcurrentSkipListMap<>();
    private long unlistedPosition;

    /** Creates the log in {@code newFormat} if it is absent, unless that is null. */
    WalDirectory(Disk disk, Path directory, @Nullable WalFormat newFormat) throws IOException {
        this.disk = disk;
        this.directory = directory;
        disk.createDirectories(directory);
        List<Long> files = WalFormat.listFiles(disk, directory);
        Path controlPath = directory.resolve(CONTROL_FILE_NAME);
        if (newFormat != null && files.isEmpty() && !disk.exists(controlPath)) {
            format = newFormat;
            writeControlFile(disk, directory, format, 0, List.of(), Map.of());
        } else {
            disk.syncDirectory(directory);
            WireReader reader = FileFormat.WAL_CONTROL.readFileAtStart(disk, controlPath);
            format = new WalFormat(reader.readInt(), reader.readInt());
            firstPosition = reader.readLong();
            retainedFiles = reader.readList(RetainedFile::readFrom);
            if (reader.hasRemaining()) { // Version 1 ends here.
                unlistedPosition = firstPosition;
                reader.readList(fields -> Map.entry(fields.readShardId(), fields.readLong()))
                        .forEach(entry -> flushedPositions.put(entry.getKey(), entry.getValue()));
            }
        }
        liveFiles.addAll(files);
        retireFiles();
    }

    /** See {@link WriteAheadLog#rebuildControlFile}. The salt of {@code newFormat} is used only if no file reveals one. */
    static void rebuildControlFile(Disk disk, Path directory, WalFormat newFormat) throws IOException {
        List<Long> files = WalFormat.listFiles(disk, directory);
        WalFormat format = newFormat;
        for (long startPosition : files) {
            Path path = directory.resolve(WalFormat.formatFileName(startPosition));
            try (WalFile file = new WalFile(disk, path, disk.openForRead(path), newFormat, startPosition)) {
                WalFile.Sectors header = file.readSectors(startPosition, WalFormat.FRAME_HEADER_BYTES);
                if (!header.hasStaleStamp() && WalFormat.getPreviousEndPosition(header.payload(), 0) == startPosition) {
                    format = new WalFormat(WalFormat.decodeSalt(header.payload(), 0), newFormat.sectorBytes());
                }
            }
        }
        writeControlFile(disk, directory, format, files.isEmpty() ? 0 : files.getFirst(), List.of(), Map.of());
    }

    WalFormat getFormat() {
        return format;
    }

    /** The marker's name has the salt, since a new log counts its positions from 0. */
    PositionMarker openMarker() throws IOException {
        return new PositionMarker(disk, directory, "durable-" + HexFormat.of().toHexDigits(format.salt()) + "-");
    }

    long getFirstPosition() {
        return firstPosition;
    }

    Map<ShardId, Long> getFlushedPositions() {
        return flushedPositions;
    }

    /** Returns the lowest manifest position of a copy that was created after the control file was written, so is not listed. */
    long getUnlistedPosition() {
        return unlistedPosition;
    }

    /** Replays all files and returns the end position of the log. */
    long replayFiles(WalVisitor visitor) throws IOException {
        for (RetainedFile file : retainedFiles) {
            WalVisitor restrictedVisitor = file.restrictCorruption(visitor);
            if (liveFiles.contains(file.startPosition())) {
                replayFile(restrictedVisitor, file.startPosition(), file.endPosition());
            } else {
                restrictedVisitor.onCorruption(null, file.endPosition(), getPath(file.startPosition()) + " is missing");
            }
        }
        long position = firstPosition;
        for (long startPosition : liveFiles.tailSet(firstPosition)) {
            if (startPosition != position) {
                visitor.onCorruption(null, startPosition, getPath(position) + " is missing");
            }
            position = replayFile(
                    visitor, startPosition, Objects.requireNonNullElse(liveFiles.higher(startPosition), -1L));
        }
        return position;
    }

    private long replayFile(WalVisitor visitor, long startPosition, long sealedEndPosition) throws IOException {
        try (WalFile file = openFile(startPosition)) {
            return new WalRecovery(format, visitor, file, getPath(startPosition)).replayFile(sealedEndPosition);
        }
    }

    /** Durably adds the file that starts at {@code startPosition}. Everything before that position must be synced. */
    WalFile createFile(long startPosition) throws IOException {
        Path path = getPath(startPosition);
        if (disk.exists(path)) {
            // It holds at most a torn frame, whose records would be valid at the positions about to be written.
            disk.deleteRecursively(path);
        }
        Long spare = spareFiles.poll();
        if (spare != null && spare < firstRecyclablePosition) {
            disk.deleteRecursively(getPath(spare));
        } else if (spare != null) {
            disk.rename(getPath(spare), path);
        }
        WalFile file = openFile(startPosition);
        FaultPoints.hit("wal.file_created");
        disk.syncDirectory(directory);
        liveFiles.add(startPosition);
        return file;
    }

    /** See {@link WriteAheadLog#trimTo}. One thread at a time calls it. */
    void trimFiles(long position, List<RecordRange> retainedRanges) throws IOException {
        Long newFirstPosition = liveFiles.floor(position);
        if (newFirstPosition == null || newFirstPosition < firstPosition) {
            return;
        }
        List<RetainedFile> newRetainedFiles = selectRetainedFiles(newFirstPosition, retainedRanges);
        if (newFirstPosition > firstPosition || !newRetainedFiles.equals(retainedFiles)) {
            writeControlFile(disk, directory, format, newFirstPosition, newRetainedFiles, flushedPositions);
            retainedFiles = newRetainedFiles;
            firstPosition = newFirstPosition;
            FaultPoints.hit("wal.trim_committed");
            retireFiles();
        }
    }

    /** The thread that trims calls it. */
    void eraseRetainedFiles() throws IOException {
        for (RetainedFile file : retainedFiles) {
            if (liveFiles.contains(file.startPosition())) {
                RetainedFileEraser.eraseOtherRecords(disk, getPath(file.startPosition()), format, file);
                disk.syncDirectory(directory);
            }
        }
    }

    void stopRecyclingBefore(long position) {
        firstRecyclablePosition = position;
    }

    /** Frees the disk space of the files that await recycling. */
    void deleteSpareFiles() throws IOException {
        for (Long spare = spareFiles.poll(); spare != null; spare = spareFiles.poll()) {
            disk.deleteRecursively(getPath(spare));
        }
        disk.syncDirectory(directory);
    }

    private List<RetainedFile> selectRetainedFiles(long newFirstPosition, List<RecordRange> ranges) {
        List<RetainedFile> files = new ArrayList<>();
        retainedFiles.forEach(file -> files.add(RetainedFile.of(file.startPosition(), file.endPosition(), ranges)));
        for (long startPosition : liveFiles.subSet(firstPosition, newFirstPosition)) {
            files.add(RetainedFile.of(startPosition, Objects.requireNonNull(liveFiles.higher(startPosition)), ranges));
        }
        files.removeIf(file -> file.shardIds().isEmpty());
        return files;
    }

    private void retireFiles() throws IOException {
        for (long startPosition : liveFiles.headSet(firstPosition)) {
            if (retainedFiles.stream().anyMatch(file -> file.startPosition() == startPosition)) {
                continue;
            }
            liveFiles.remove(startPosition);
            if (startPosition < firstRecyclablePosition || !spareFiles.offer(startPosition)) {
                disk.deleteRecursively(getPath(startPosition));
            }
        }
    }

    static void writeControlFile(
            Disk disk,
            Path directory,
            WalFormat format,
            long position,
            List<RetainedFile> files,
            Map<ShardId, Long> flushedPositions)
            throws IOException {
        // TreeMap's copy constructor and putAll trust the size, which other threads change as they create and delete
        // copies.
        Map<ShardId, Long> sortedPositions = new TreeMap<>();
        flushedPositions.forEach(sortedPositions::put);
        FileFormat.WAL_CONTROL.writeFile(
                disk,
                directory.resolve(CONTROL_FILE_NAME),
                writer -> writer.writeInt(format.salt())
                        .writeInt(format.sectorBytes())
                        .writeLong(position)
                        .writeCollection(files, RetainedFile::writeTo)
                        .writeCollection(
                                sortedPositions.entrySet(),
                                (entry, fields) ->
                                        fields.writeShardId(entry.getKey()).writeLong(entry.getValue())));
    }

    private WalFile openFile(long startPosition) throws IOException {
        Path path = getPath(startPosition);
        return new WalFile(disk, path, disk.openForWrite(path), format, startPosition);
    }

    private Path getPath(long startPosition) {
        return directory.resolve(WalFormat.formatFileName(startPosition));
    }
}
