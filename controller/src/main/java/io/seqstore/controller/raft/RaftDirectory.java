package io.seqstore.controller.raft;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.raft.RaftLogFormat.Content;
import io.seqstore.storage.io.BadSectors;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.wal.PositionMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link RaftLog} in {@code path.data/raft}, and finds out whether the directory was replaced. Not thread-safe.
 *
 * <p>The log names the identity of a marker file, which no copy of the files keeps. An image of the file system does, so
 * every write is also noted in a {@link RuntimeRecord} before another process can learn of it. A sole voter has no replica,
 * and writes its log twice.
 */
public final class RaftDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
    private static final String DIRECTORY_NAME = "raft";
    private static final String MARKER_PREFIX = "marker-";

    /** Release 0.2.0 deletes a file of this name when it replaces the log, whose sequence numbers may then be lower. */
    private static final String SYNC_MARKER_PREFIX = MARKER_PREFIX + "durable-";

    private static final List<String> LOG_NAMES = List.of("log", "log.mirror");

    /** Begins the record of a catch-up. No log reaches this term, so release 0.2.0 takes the directory for replaced. */
    private static final long CATCH_UP_TERM = Long.MAX_VALUE;

    private static final long MIN_RESERVE_BYTES = 4 << 20;

    @FunctionalInterface
    public interface FileIdentifier {
        /** Returns what tells a file from its copies. In a simulation, a constant makes each restore a block-level one. */
        String readIdentity(Path path) throws IOException;
    }

    private final Disk disk;
    private final Path directory;
    private final RuntimeRecord progressRecord;
    private final FileIdentifier identifier;
    private final ReserveFile reserve;
    private final Map<Path, byte[]> corruptFiles = new HashMap<>();
    private DirectoryState state = DirectoryState.REPLACED;
    private String configuration = "";
    private String recordedConfiguration = "";
    private long recordedTerm;
    private EntryId recordedEntry = EntryId.NONE;
    private @Nullable EntryId catchUpTarget;
    private long sequenceNumber;
    private long fileBytes;
    private int fileCount;

    /** The sequence number of the last synced frame, which tells a frame that the disk has zeroed from a torn one. */
    private @Nullable PositionMarker syncMarker;

    /** Keeps no {@link ReserveFile}. */
    public RaftDirectory(Disk disk, Path dataDirectory, RuntimeRecord progressRecord, FileIdentifier identifier) {
        this(disk, dataDirectory, progressRecord, identifier, 0);
    }

    RaftDirectory(
            Disk disk,
            Path dataDirectory,
            RuntimeRecord progressRecord,
            FileIdentifier identifier,
            long minReserveBytes) {
        this.disk = disk;
        this.progressRecord = progressRecord;
        this.identifier = identifier;
        directory = dataDirectory.resolve(DIRECTORY_NAME);
        reserve = new ReserveFile(disk, directory, minReserveBytes);
    }

    /** A file's identity is its inode number and creation time, which a change of its owner or mode keeps. */
    public static RaftDirectory createLocal(String nodeName, Path dataDirectory, Path runtimeDirectory) {
        return new RaftDirectory(
                new LocalDisk(),
                dataDirectory,
                new RuntimeFile(runtimeDirectory, nodeName, dataDirectory.resolve(DIRECTORY_NAME)),
                path -> new TreeMap<>(Files.readAttributes(path, "unix:ino,creationTime")).toString(),
                MIN_RESERVE_BYTES);
    }

    /** Returns whether a call of {@link #writeLog} has taken effect. */
    public boolean hasLog() throws IOException {
        return disk.exists(directory.resolve(LOG_NAMES.getFirst()));
    }

    /** Returns whether {@code log} is more advanced than the stored one, or has the same entries and a later term. */
    public boolean isBehind(RaftLog log) throws IOException {
        RaftLog stored = new RaftDirectory(disk, requireNonNull(directory.getParent()), progressRecord, identifier)
                .readLog(List.of());
        return Comparator.comparing(RaftLog::getLastEntry)
                        .thenComparingLong(RaftLog::term)
                        .compare(log, stored)
                > 0;
    }

    /** Atomically and durably replaces the log, and sets what is known about its completeness. */
    public void writeLog(RaftLog log, DirectoryState newState) throws IOException {
        lowerProgress(log);
        disk.createDirectories(directory);
        for (Map.Entry<Path, byte[]> file : corruptFiles.entrySet()) {
            writeFile(file.getKey(), output -> output.write(file.getValue()));
        }
        corruptFiles.clear();
        syncMarker = new PositionMarker(disk, directory, SYNC_MARKER_PREFIX);
        long newSequenceNumber = Math.max(sequenceNumber, syncMarker.getPosition())
                + log.entries().size()
                + 1;
        String markerName = MARKER_PREFIX + newSequenceNumber;
        String fingerprint = "";
        if (newState != DirectoryState.REPLACED) {
            // A new marker for each file also reveals a backup that was copied over the directory.
            writeFile(directory.resolve(markerName), _ -> {});
            fingerprint = computeFingerprint(markerName);
        }
        recordedConfiguration = newState == DirectoryState.CURRENT ? configuration : recordedConfiguration;
        String newFingerprint = fingerprint;
        long byteCount = 0;
        List<String> names = LOG_NAMES.subList(0, countFiles(log));
        for (String name : names) {
            byteCount = writeFile(
                    directory.resolve(name),
                    output -> RaftLogFormat.writeFile(
                            log, newSequenceNumber, newFingerprint, recordedConfiguration, output));
        }
        Path mirrorPath = directory.resolve(LOG_NAMES.getLast());
        if (names.size() == 1 && disk.exists(mirrorPath)) {
            disk.deleteRecursively(mirrorPath);
            disk.syncDirectory(directory);
        }
        for (String name : disk.listNames(directory)) {
            if (name.startsWith(MARKER_PREFIX) && !name.startsWith(SYNC_MARKER_PREFIX) && !name.equals(markerName)) {
                disk.deleteRecursively(directory.resolve(name));
            }
        }
        state = newState;
        sequenceNumber = newSequenceNumber;
        fileBytes = byteCount;
        fileCount = names.size();
        recordProgress(log.term(), log.getLastEntry());
        reserve.resizeFor(fileBytes);
    }

    /**
     * Returns the log, or as much of it as is readable, and changes nothing. A {@link #writeLog} must precede its use: it
     * removes a torn frame, and makes durable what a crash or a failed fsync left only in the page cache.
     */
    RaftLog readLog(List<NodeAddress> initialVoters) throws IOException {
        var emptyLog = new RaftLog(0, null, new RaftLog.Snapshot(EntryId.NONE, initialVoters, new byte[0]), List.of());
        Content best = new Content(emptyLog, 0, "", "", true);
        // Nothing is acknowledged before both copies have it, so any intact one is complete.
        Comparator<Content> order = Comparator.comparing((Content content) -> !content.corrupt())
                .thenComparingLong(Content::sequenceNumber);
        Map<String, Content> intactContents = new HashMap<>();
        for (String name : LOG_NAMES) {
            Path path = directory.resolve(name);
            if (disk.exists(path)) {
                Content content = readContent(path, best, intactContents);
                best = order.compare(content, best) > 0 ? content : best;
            }
        }
        recordedEntry = EntryId.NONE;
        catchUpTarget = null;
        long syncedNumber =
                disk.exists(directory) ? new PositionMarker(disk, directory, SYNC_MARKER_PREFIX).getPosition() : 0;
        sequenceNumber = best.sequenceNumber();
        configuration =
                initialVoters.stream().map(NodeAddress::name).sorted().toList().toString();
        recordedConfiguration = best.configuration();
        state = best.sequenceNumber() < syncedNumber ? DirectoryState.REPLACED : classifyContent(best);
        RaftLog log = best.log();
        // A start without cluster.controllers made it current without any report, and its entries are Raft's own.
        boolean startedAlone = log.snapshot().lastEntry().equals(EntryId.NONE)
                && log.getVoters().size() == 1
                && initialVoters.size() > 1
                && log.entries().stream()
                        .allMatch(entry ->
                                entry.payload().length == 0 && entry.voters().isEmpty());
        state = startedAlone ? DirectoryState.REPLACED : state;
        catchUpTarget = startedAlone ? null : catchUpTarget;
        return startedAlone || log.getLastEntry().equals(EntryId.NONE)
                ? new RaftLog(log.term(), log.votedFor(), emptyLog.snapshot(), List.of())
                : log;
    }

    /** Makes {@code log} durable, given that its snapshot and its first {@code durableCount} entries are. */
    void appendChanges(RaftLog log, int durableCount) throws IOException {
        if (fileCount != countFiles(log)) {
            writeLog(log, state);
            return;
        }
        lowerProgress(log);
        byte[] frame =
                RaftLogFormat.encodeFrame(log, durableCount, log.entries().size());
        for (String name : LOG_NAMES.subList(0, fileCount)) {
            try (DiskFile file = disk.openForWrite(directory.resolve(name))) {
                // A failed fsync is not repeatable.
                var _ = reserve.runWrite(() -> {
                    file.write(fileBytes, ByteBuffer.wrap(frame));
                    return frame.length;
                });
                file.sync();
            }
        }
        fileBytes += frame.length;
        sequenceNumber++;
        requireNonNull(syncMarker).advanceLazily(sequenceNumber);
        recordProgress(log.term(), log.getLastEntry());
        reserve.resizeFor(fileBytes);
    }

    /** Notes that a replaced directory holds its member's term, and is complete once it reaches {@code target}. */
    void recordCatchUp(EntryId target) {
        if (state == DirectoryState.REPLACED && !target.equals(catchUpTarget) && !target.equals(EntryId.NONE)) {
            catchUpTarget = target;
            recordProgress(recordedTerm, recordedEntry);
        }
    }

    /** Returns the target of {@link #recordCatchUp}, also of an earlier process, unless the directory has lost a write since. */
    @Nullable
    EntryId getCatchUpTarget() {
        return catchUpTarget;
    }

    DirectoryState getState() {
        return state;
    }

    /** Returns whether {@code cluster.controllers} may have changed since the directory was last current. */
    boolean isConfigurationNew() {
        return state == DirectoryState.REPLACED
                || !(recordedConfiguration.isEmpty() || recordedConfiguration.equals(configuration));
    }

    long getFileBytes() {
        return fileBytes;
    }

    public Path getPath() {
        return directory;
    }

    /** Returns {@code fallback} if nothing of the file is readable. {@code intactContents}, by digest, keeps an equal mirror from taking memory. */
    private Content readContent(Path path, Content fallback, Map<String, Content> intactContents) throws IOException {
        byte[] bytes = BadSectors.readFile(disk, path);
        String digest = Checksums.computeSha256(bytes);
        Content equalContent = intactContents.get(digest);
        if (equalContent != null) {
            return equalContent;
        }
        Content content = fallback;
        try {
            content = RaftLogFormat.decodeFile(bytes, path);
            if (!content.corrupt()) {
                intactContents.put(digest, content);
                return content;
            }
        } catch (CorruptDataException e) {
            LOG.warn("cannot read the Raft snapshot: {}", e.getReason());
        }
        Path copyPath =
                Path.of(path + ".corrupt-" + Integer.toHexString(Checksums.computeCrc32c(bytes, 0, bytes.length)));
        LOG.warn("the Raft log [{}] is corrupt, and is kept as [{}]", path, copyPath);
        corruptFiles.put(copyPath, bytes);
        return content;
    }

    private DirectoryState classifyContent(Content content) throws IOException {
        String markerName = content.fingerprint().split(" ", 2)[0];
        boolean original = !content.corrupt()
                && !markerName.isEmpty()
                && disk.exists(directory.resolve(markerName))
                && content.fingerprint().equals(computeFingerprint(markerName));
        WireReader progress = progressRecord.readRecord();
        if (progress == null) {
            return original ? DirectoryState.UNVERIFIED : DirectoryState.REPLACED;
        }
        RaftLog log = content.log();
        long term = progress.readLong();
        EntryId target = term == CATCH_UP_TERM ? readEntryId(progress) : null;
        boolean complete = log.term() >= (target == null ? term : progress.readLong())
                && log.getLastEntry().compareTo(readEntryId(progress)) >= 0;
        catchUpTarget = complete && !content.corrupt() ? target : null;
        return original && complete && target == null ? DirectoryState.CURRENT : DirectoryState.REPLACED;
    }

    private static EntryId readEntryId(WireReader progress) {
        return new EntryId(progress.readLong(), progress.readLong());
    }

    private String computeFingerprint(String markerName) throws IOException {
        return markerName + " " + identifier.readIdentity(directory.resolve(markerName));
    }

    /** A crash after a write that removes entries must not make the directory look old. */
    private void lowerProgress(RaftLog log) {
        if (log.getLastEntry().compareTo(recordedEntry) < 0) {
            recordProgress(recordedTerm, log.getLastEntry());
        }
    }

    private void recordProgress(long term, EntryId lastEntry) {
        recordedTerm = term;
        recordedEntry = lastEntry;
        if (state == DirectoryState.CURRENT) {
            progressRecord.writeRecord(writeProgress(new WireWriter(), term, lastEntry));
        } else if (catchUpTarget != null) {
            progressRecord.writeRecord(
                    writeProgress(writeProgress(new WireWriter(), CATCH_UP_TERM, catchUpTarget), term, lastEntry));
        }
    }

    private static WireWriter writeProgress(WireWriter writer, long term, EntryId entry) {
        return writer.writeLong(term).writeLong(entry.term()).writeLong(entry.index());
    }

    /** Leaves no temporary file, which would take the last free space of a disk. */
    private long writeFile(Path path, Disk.ContentWriter content) throws IOException {
        return reserve.runWrite(() -> {
            try {
                return disk.streamAtomically(path, content);
            } finally {
                disk.deleteRecursively(Path.of(path + ".tmp"));
            }
        });
    }

    private static int countFiles(RaftLog log) {
        return log.getVoters().size() == 1 ? LOG_NAMES.size() : 1;
    }
}
