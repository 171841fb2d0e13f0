package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.OpenFileCache;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, finds and deletes the directories of a node's copies, in an order that is safe at any crash. */
final class CopyDirectories {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyDirectories.class);
    private static final Pattern DIRECTORY_NAME = Pattern.compile("(-?\\d+)-(\\d+)");
    private static final String CORRUPT_MARKER = "corrupt";
    private static final String DELETED_MARKER = "deleted";
    private static final int PROBE_BYTES = 1 << 16;

    private final Disk disk;
    private final Path root;
    private final OpenFileCache openFiles;

    CopyDirectories(Disk disk, Path root) throws IOException {
        this.disk = disk;
        this.root = root;
        openFiles = new OpenFileCache(disk);
        disk.createDirectories(root);
    }

    /** Durably excludes a copy from recovery. Its files stay until it is rebuilt or deleted. */
    static void markCorrupt(CopyDirectory directory, String reason) throws IOException {
        directory.disk().writeAtomically(directory.path().resolve(CORRUPT_MARKER), (reason + "\n").getBytes(UTF_8));
    }

    /** Returns the reason given to {@link #markCorrupt}, or an empty string. */
    static String readCorruptionReason(CopyDirectory directory) throws IOException {
        Path path = directory.path().resolve(CORRUPT_MARKER);
        if (!directory.disk().exists(path)) {
            return "";
        }
        try (DiskFile file = directory.disk().openForRead(path)) {
            return new String(file.readBytes(0, Math.toIntExact(file.getSize())), UTF_8).strip();
        }
    }

    CopyDirectory resolveDirectory(ShardId shardId) {
        return new CopyDirectory(disk, openFiles, root.resolve(formatName(shardId)));
    }

    static @Nullable ShardId parseName(String name) {
        Matcher matcher = DIRECTORY_NAME.matcher(name);
        return matcher.matches()
                ? new ShardId(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                : null;
    }

    static String formatName(ShardId shardId) {
        return shardId.indexId() + "-" + shardId.shardNumber();
    }

    /** Returns the names of the files that a salvage reads. There are none if the copy is absent or partly deleted. */
    List<String> listSalvageableFiles(CopyDirectory directory) throws IOException {
        List<String> names = disk.exists(directory.path()) ? disk.listNames(directory.path()) : List.of();
        return names.stream()
                .filter(name -> !names.contains(DELETED_MARKER))
                .filter(name -> CopyDirectory.isDataFileName(name)
                        || name.equals(Manifest.FILE_NAME)
                        || name.equals(CORRUPT_MARKER))
                .toList();
    }

    List<ShardId> listShards() throws IOException {
        disk.syncDirectory(root);
        return disk.listNames(root).stream()
                .map(CopyDirectories::parseName)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Returns the manifest and deletes the files that it does not list, or returns null if there is no usable copy.
     *
     * @param flushedPosition the log may lack the copy's records through this position
     */
    @Nullable
    Manifest recoverDirectory(CopyDirectory directory, long flushedPosition) throws IOException {
        // After a process crash, the last rename may be visible without being durable.
        disk.syncDirectory(directory.path());
        List<String> names = disk.listNames(directory.path());
        if (names.contains(DELETED_MARKER)) {
            deleteDirectory(directory);
            return null;
        }
        if (!names.contains(Manifest.FILE_NAME) && names.stream().noneMatch(CopyDirectory::isDataFileName)) {
            // A creation was interrupted, or the manifest was lost. The directory keeps the copy's records in the log.
            return null;
        }
        if (names.contains(CORRUPT_MARKER)) {
            LOGGER.warn("{} is marked as corrupt and must be rebuilt from another copy", directory.path());
            return null;
        }
        try {
            Manifest manifest = Manifest.readFile(directory);
            if (manifest.walPosition() < flushedPosition) {
                // The log position would otherwise prove to the controllers that these files are current.
                throw new CorruptDataException(
                        directory.path() + " is older than the write-ahead log: its manifest has walPosition="
                                + manifest.walPosition() + ", expected at least " + flushedPosition);
            }
            Set<Path> listedPaths = verifyFileLengths(directory, manifest.files());
            for (String name : names) {
                if (CopyDirectory.isDataFileName(name)
                        && !listedPaths.contains(directory.path().resolve(name))) {
                    disk.deleteRecursively(directory.path().resolve(name));
                }
            }
            int sealedCount = manifest.files().countSealedSegments();
            if (sealedCount > 0) {
                // An uncommitted sealed batch can hold documents that are erased before the segment is extended again.
                truncateSegment(directory, manifest.files().segments().get(sealedCount - 1));
            }
            directory
                    .nextFileNumber()
                    .set(manifest.files().getFiles().stream()
                                    .mapToLong(DataFile::getFileNumber)
                                    .max()
                                    .orElse(-1)
                            + 1);
            return manifest;
        } catch (CorruptDataException | NoSuchFileException e) {
            LOGGER.error("{} is corrupt and must be rebuilt from another copy", directory.path(), e);
            markCorrupt(directory, e.toString());
            return null;
        }
    }

    /** Frees the space of the batches that no manifest covers, which the replay of the log writes again. */
    void truncateLastSegment(CopyDirectory directory, FileSet files) throws IOException {
        if (!files.segments().isEmpty()) {
            truncateSegment(directory, files.segments().getLast());
        }
    }

    private void truncateSegment(CopyDirectory directory, DataFile segment) throws IOException {
        for (DataFile.Part part : segment.getParts()) {
            try (DiskFile file =
                    disk.openForWrite(directory.resolveDataFile(segment.getFileNumber(), part.extension()))) {
                if (file.getSize() > part.length()) {
                    file.truncate(part.length());
                    file.sync();
                }
            }
        }
    }

    void deleteDirectory(CopyDirectory directory) throws IOException {
        Path path = directory.path();
        if (disk.exists(path.resolve(Manifest.FILE_NAME))) {
            disk.rename(path.resolve(Manifest.FILE_NAME), path.resolve(DELETED_MARKER));
            disk.syncDirectory(path);
        }
        if (disk.exists(path)) {
            disk.deleteRecursively(path);
            disk.syncDirectory(root);
        }
    }

    long getUsableBytes() throws IOException {
        return disk.getUsableBytes(root);
    }

    /** Returns false if the free space cannot be read. */
    boolean hasLessSpaceThan(long freeBytes) {
        try {
            return getUsableBytes() < freeBytes;
        } catch (IOException e) {
            LOGGER.debug("cannot read the free space of {}", root, e);
            return false;
        }
    }

    /** Returns whether the disk has {@code requiredBytes} of free space, and writes and syncs a new file. */
    boolean probeDisk(long requiredBytes) {
        Path path = root.resolve("probe");
        try {
            disk.writeAtomically(path, new byte[PROBE_BYTES]);
            disk.deleteRecursively(path);
            return getUsableBytes() >= requiredBytes;
        } catch (IOException e) {
            LOGGER.debug("cannot write {}", path, e);
            return false;
        }
    }

    private Set<Path> verifyFileLengths(CopyDirectory directory, FileSet files) throws IOException {
        Set<Path> paths = new HashSet<>();
        for (DataFile dataFile : files.getFiles()) {
            for (DataFile.Part part : dataFile.getParts()) {
                Path path = directory.resolveDataFile(dataFile.getFileNumber(), part.extension());
                paths.add(path);
                try (DiskFile file = disk.openForRead(path)) {
                    if (file.getSize() < part.length()) {
                        throw new CorruptDataException(
                                path + " has " + file.getSize() + " bytes, expected " + part.length());
                    }
                }
            }
        }
        return paths;
    }
}
