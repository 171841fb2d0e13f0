package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.UnsupportedFormatException;
import io.seqstore.storage.wal.RecordRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of the files that no longer belong to a copy. Each subdirectory holds hard links to the files of one copy,
 * and is complete once it has a descriptor. An operator may delete one at any time. Thread-safe.
 */
final class DetachedCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(DetachedCopies.class);
    private static final Pattern DIRECTORY_NAME = Pattern.compile("(-?\\d+-\\d+)\\.(\\d+)");
    private static final String DESCRIPTOR_NAME = "detached";

    /** {@code unflushedRange} holds the log records of a copy that could not flush. */
    record Entry(DetachedCopy copy, RecordRange unflushedRange) {
        String getDirectoryName() {
            return formatName(copy.shardId(), copy.number());
        }
    }

    private final Disk disk;
    private final Path root;
    private final Map<Long, Entry> entries = new ConcurrentSkipListMap<>();
    private final AtomicLong lastNumber = new AtomicLong();

    /** What a failed {@link #addCopy} could not delete. The calls for one shard do not overlap. */
    private final Map<ShardId, Path> incompleteDirectories = new ConcurrentHashMap<>();

    /** Deletes what an interrupted call of {@link #addCopy} or {@link #deleteCopy} left. */
    DetachedCopies(Disk disk, Path root) throws IOException {
        this.disk = disk;
        this.root = root;
        List<String> names;
        try {
            disk.createDirectories(root);
            names = disk.listNames(root);
        } catch (IOException e) {
            LOGGER.warn("cannot read {}, so its files are kept without their log records: {}", root, e.toString());
            return;
        }
        for (Entry entry : readEntries(disk, root)) {
            entries.put(entry.copy().number(), entry);
            lastNumber.accumulateAndGet(entry.copy().number(), Math::max);
        }
        for (String name : names) {
            Matcher matcher = DIRECTORY_NAME.matcher(name);
            if (matcher.matches() && !mayExist(disk, root.resolve(name).resolve(DESCRIPTOR_NAME))) {
                try {
                    disk.deleteRecursively(root.resolve(name));
                } catch (IOException e) {
                    LOGGER.warn("cannot delete the incomplete directory {}: {}", root.resolve(name), e.toString());
                    lastNumber.accumulateAndGet(Long.parseLong(matcher.group(2)), Math::max);
                }
            }
        }
    }

    /** Reads the complete entries, and changes nothing. */
    static List<Entry> readEntries(Disk disk, Path root) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (String name : disk.exists(root) ? disk.listNames(root) : List.<String>of()) {
            Matcher matcher = DIRECTORY_NAME.matcher(name);
            Path descriptorPath = root.resolve(name).resolve(DESCRIPTOR_NAME);
            if (matcher.matches() && mayExist(disk, descriptorPath)) {
                ShardId shardId = requireNonNull(CopyDirectories.parseName(matcher.group(1)));
                entries.add(readEntry(disk, descriptorPath, shardId, Long.parseLong(matcher.group(2))));
            }
        }
        return entries;
    }

    /** Files that no copy needs must not prevent a start. */
    private static boolean mayExist(Disk disk, Path path) {
        try {
            return disk.exists(path);
        } catch (IOException e) {
            LOGGER.debug("cannot look up {}, so it is kept", path, e);
            return true;
        }
    }

    private static Entry readEntry(Disk disk, Path path, ShardId shardId, long number) throws IOException {
        try {
            WireReader reader = FileFormat.DETACHED_COPY.readFileAtStart(disk, path);
            return new Entry(
                    new DetachedCopy(number, shardId, reader.readLong(), reader.readLong()),
                    new RecordRange(shardId, reader.readLong(), reader.readLong()));
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (CorruptDataException | IOException e) {
            LOGGER.warn("the files beside {} are kept without their log records: {}", path, e.toString());
            return new Entry(new DetachedCopy(number, shardId, 0, 0), RecordRange.ofEmpty(shardId));
        }
    }

    /** Durably keeps the files {@code fileNames} of {@code source}, which the caller may then delete. */
    void addCopy(CopyDirectory source, List<String> fileNames, long historyId, RecordRange unflushedRange)
            throws IOException {
        deleteIncompleteDirectory(unflushedRange.shardId());
        long number;
        Path path;
        do { // A start that could not read the root does not know its directories.
            number = lastNumber.incrementAndGet();
            path = root.resolve(formatName(unflushedRange.shardId(), number));
        } while (disk.exists(path));
        long sizeBytes = 0;
        try {
            disk.createDirectories(path);
            for (String name : fileNames) {
                disk.createLink(path.resolve(name), source.path().resolve(name));
                try (DiskFile file = disk.openForRead(path.resolve(name))) {
                    sizeBytes += file.getSize();
                } catch (IOException e) {
                    // This can be the reason for the rebuild. The size is only a statistic.
                    LOGGER.warn("sizeBytes omits {}, which cannot be opened: {}", path.resolve(name), e.toString());
                }
            }
            disk.syncDirectory(path);
            DetachedCopy copy = new DetachedCopy(number, unflushedRange.shardId(), historyId, sizeBytes);
            FileFormat.DETACHED_COPY.writeFile(
                    disk,
                    path.resolve(DESCRIPTOR_NAME),
                    writer -> writer.writeLong(historyId)
                            .writeLong(copy.sizeBytes())
                            .writeLong(unflushedRange.startPosition())
                            .writeLong(unflushedRange.endPosition()));
            entries.put(number, new Entry(copy, unflushedRange));
        } catch (IOException e) {
            incompleteDirectories.put(unflushedRange.shardId(), path);
            deleteIncompleteDirectory(unflushedRange.shardId());
            throw e;
        }
        LOGGER.info("keeps the files of {} in {}, with sizeBytes={}", source.path(), path, sizeBytes);
    }

    private void deleteIncompleteDirectory(ShardId shardId) throws IOException {
        Path path = incompleteDirectories.get(shardId);
        if (path != null) {
            disk.deleteRecursively(path);
            incompleteDirectories.remove(shardId);
        }
    }

    void deleteCopy(DetachedCopy copy) throws IOException {
        Path path = root.resolve(formatName(copy.shardId(), copy.number()));
        disk.deleteRecursively(path);
        disk.syncDirectory(root);
        entries.remove(copy.number());
        LOGGER.info("deleted {}", path);
    }

    /** Releases the log records of the directories that an operator has deleted. Returns whether there was one. */
    boolean forgetDeletedDirectories() {
        return entries.values().removeIf(entry -> !mayExist(disk, root.resolve(entry.getDirectoryName())));
    }

    List<DetachedCopy> listCopies() {
        return entries.values().stream().map(Entry::copy).toList();
    }

    long getSizeBytes(Predicate<DetachedCopy> filter) {
        return listCopies().stream()
                .filter(filter)
                .mapToLong(DetachedCopy::sizeBytes)
                .sum();
    }

    List<RecordRange> listUnflushedRanges() {
        return entries.values().stream().map(Entry::unflushedRange).toList();
    }

    private static String formatName(ShardId shardId, long number) {
        return CopyDirectories.formatName(shardId) + "." + number;
    }
}
