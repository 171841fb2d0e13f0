package io.seqstore.migration;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.ControllerSettings;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.raft.DirectoryState;
import io.seqstore.controller.raft.EntryId;
import io.seqstore.controller.raft.RaftDirectory;
import io.seqstore.controller.raft.RaftLog;
import io.seqstore.migration.ratis.RatisDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts {@code path.data/controller} of release 0.1.0 before the controller starts. The new log appears atomically, and
 * the old directory is only renamed, afterwards, so an interrupted migration is repeated by the next start.
 */
public final class ControllerMigration {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerMigration.class);
    private static final String OLD_DIRECTORY_NAME = "controller";
    private static final Pattern FINGERPRINT = Pattern.compile("\\{ctime=(.+), ino=(\\d+)}");

    private final Disk disk;
    private final Path dataDirectory;
    private final Path oldDirectory;
    private final Path oldProgressPath;
    private final RaftDirectory target;

    ControllerMigration(Disk disk, Path dataDirectory, Path oldProgressPath, RaftDirectory target) {
        this.disk = disk;
        this.dataDirectory = dataDirectory;
        this.oldProgressPath = oldProgressPath;
        this.target = target;
        oldDirectory = dataDirectory.resolve(OLD_DIRECTORY_NAME);
    }

    /** Does nothing unless the old directory exists. The caller must hold the lock of the data directory. */
    public static void migrateDirectory(Settings settings, NodeAddress localAddress) throws IOException {
        List<NodeAddress> controllers = settings.get(NodeSettings.CLUSTER_CONTROLLERS);
        create(localAddress.name(), settings.get(NodeSettings.PATH_DATA), settings.get(ControllerSettings.PATH_RUNTIME))
                .migrateDirectory(controllers.isEmpty() ? List.of(localAddress) : controllers);
    }

    static ControllerMigration create(String nodeName, Path dataDirectory, Path runtimeDirectory) {
        return new ControllerMigration(
                new LocalDisk(),
                dataDirectory,
                RuntimeFile.resolvePath(runtimeDirectory, nodeName, dataDirectory.resolve(OLD_DIRECTORY_NAME)),
                RaftDirectory.createLocal(nodeName, dataDirectory, runtimeDirectory));
    }

    void migrateDirectory(List<NodeAddress> configuredVoters) throws IOException {
        try {
            if (disk.exists(oldDirectory)) {
                convertDirectory(configuredVoters);
            }
        } catch (IOException e) {
            throw new IOException(
                    "cannot convert [" + oldDirectory + "] of release 0.1.0, which the next start repeats: " + e, e);
        }
    }

    private void convertDirectory(List<NodeAddress> configuredVoters) throws IOException {
        RatisDirectory source = RatisDirectory.read(disk, oldDirectory);
        RaftLog log = LogConverter.convertLog(source, configuredVoters);
        // Release 0.1.0 may have rejoined its cluster after an earlier conversion. Without metadata it has only held
        // elections.
        boolean hasMetadata = log.snapshot().state().length > 0
                || log.entries().stream().anyMatch(entry -> entry.payload().length > 0);
        if (target.hasLog() && hasMetadata && target.isBehind(log)) {
            renameToBackup(target.getPath(), "raft-stale");
        }
        if (!target.hasLog()) {
            source.getDefects().forEach(defect -> LOG.warn("in [{}], {}", oldDirectory, defect));
            DirectoryState state = classifyDirectory(source);
            target.writeLog(log, state);
            LOG.info(
                    "converted the metadata log of release 0.1.0: term={}, lastIndex={}, directoryState={}",
                    log.term(),
                    log.getLastEntry().index(),
                    state);
        }
        // The record would vouch for a restored image of the old directory, although the new log has grown.
        Files.deleteIfExists(oldProgressPath);
        renameToBackup(oldDirectory, "controller-0.1.0");
    }

    private void renameToBackup(Path directory, String backupName) throws IOException {
        Path backupDirectory = dataDirectory.resolve(backupName);
        for (int number = 2; disk.exists(backupDirectory); number++) {
            backupDirectory = dataDirectory.resolve(backupName + "-" + number);
        }
        disk.rename(directory, backupDirectory);
        disk.syncDirectory(dataDirectory);
    }

    DirectoryState classifyDirectory(RatisDirectory source) throws IOException {
        // A controller that was never a voter has no term, and learns one only by rejoining.
        if (source.getTerm() == 0 || !source.getDefects().isEmpty() || !hasOriginalMarker()) {
            return DirectoryState.REPLACED;
        }
        var progress = new WireReader(disk.exists(oldProgressPath) ? Files.readAllBytes(oldProgressPath) : new byte[0]);
        if (!progress.hasRemaining()) {
            return DirectoryState.UNVERIFIED;
        }
        var lastEntry = new EntryId(source.getLastTerm(), source.getLastIndex());
        return source.getTerm() >= progress.readLong()
                        && lastEntry.compareTo(new EntryId(progress.readLong(), progress.readLong())) >= 0
                ? DirectoryState.CURRENT
                : DirectoryState.REPLACED;
    }

    /** A copy of the marker has another inode, or was created after the recorded time. A change of owner keeps both. */
    private boolean hasOriginalMarker() throws IOException {
        Path marker = oldDirectory.resolve("marker");
        try {
            Matcher fingerprint = FINGERPRINT.matcher(FileFormat.CLUSTER_STATE
                    .readFile(disk, oldDirectory.resolve("marker.fingerprint"))
                    .readString());
            return fingerprint.matches()
                    && fingerprint
                            .group(2)
                            .equals(Files.getAttribute(marker, "unix:ino").toString())
                    && !((FileTime) Files.getAttribute(marker, "creationTime"))
                            .toInstant()
                            .isAfter(Instant.parse(fingerprint.group(1)));
        } catch (NoSuchFileException | CorruptDataException e) {
            return false;
        }
    }
}
