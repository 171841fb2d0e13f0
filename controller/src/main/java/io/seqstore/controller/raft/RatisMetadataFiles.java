package io.seqstore.controller.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seqstore.storage.io.LocalDisk;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects the files that hold a controller's term, vote and voters. Ratis renames a new version over the old one even if
 * writing it failed, so a full disk empties them. A hard link, which needs no free space, keeps the last valid version.
 * Thread-safe.
 */
final class RatisMetadataFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RatisMetadataFiles.class);
    private static final Pattern TERM_FILE_PATTERN = Pattern.compile("(?:#.*\n)*term=(\\d{1,18})\nvotedFor=.*\n");
    private static final Pattern DIGEST_FILE_PATTERN = Pattern.compile("[0-9a-f]{32} \\*snapshot\\.\\d+_\\d+\n");

    private final Path directory;
    private final Path snapshotDirectory;
    private final Path termPath;
    private final List<Path> paths;
    private long durableTerm;

    RatisMetadataFiles(Path directory) {
        this.directory = directory;
        snapshotDirectory = directory.resolveSibling("sm");
        termPath = directory.resolve("raft-meta");
        paths = List.of(termPath, directory.resolve("raft-meta.conf"));
    }

    /** Replaces each invalid file by its last valid version, or deletes it. Ratis must be closed. */
    synchronized void restoreFiles() throws IOException {
        if (!Files.isDirectory(directory) || !Files.isDirectory(snapshotDirectory)) {
            return;
        }
        for (Path path : paths) {
            if (!isValid(path, path) && isValid(path, getBackupPath(path))) {
                Files.move(getBackupPath(path), path, StandardCopyOption.ATOMIC_MOVE);
            } else if (!isValid(path, path)) {
                Files.deleteIfExists(path);
            }
        }
        if (!Files.exists(termPath)) {
            // Ratis opens no log without this file. The caller then raises the term to that of the log.
            writeTerm(0);
        }
        // Ratis ignores a snapshot whose digest file is malformed. The snapshot has a checksum of its own.
        try (var digestPaths = Files.newDirectoryStream(snapshotDirectory, "*.md5")) {
            for (Path digestPath : digestPaths) {
                if (!DIGEST_FILE_PATTERN
                        .matcher(Files.readString(digestPath, ISO_8859_1))
                        .matches()) {
                    Files.delete(digestPath);
                }
            }
        }
        preserveFiles();
    }

    /** Links each file that has changed, and returns false if one is invalid. */
    synchronized boolean preserveFiles() {
        try {
            for (Path path : paths) {
                Path backupPath = getBackupPath(path);
                if (Files.exists(path) && !(Files.exists(backupPath) && Files.isSameFile(path, backupPath))) {
                    Path temporaryPath = Path.of(backupPath + ".tmp");
                    Files.deleteIfExists(temporaryPath);
                    // Ratis can replace the file between the two checks.
                    if (!isValid(path, path) || !isValid(path, Files.createLink(temporaryPath, path))) {
                        return false;
                    }
                    Files.move(temporaryPath, backupPath, StandardCopyOption.ATOMIC_MOVE);
                }
            }
        } catch (IOException e) {
            // The next call links again, and the ProgressRecord exposes a restored term that is too low.
            LOG.debug("cannot link [{}]: {}", termPath, e.toString());
        }
        return true;
    }

    /** Returns the term that a restart would find. Ratis's own term is higher after a failed write. */
    synchronized long getDurableTerm() {
        return durableTerm;
    }

    /** Ratis must be closed. The {@link RejoinGate} casts no vote in this term. */
    synchronized void writeTerm(long term) throws IOException {
        new LocalDisk().writeAtomically(termPath, ("term=" + term + "\nvotedFor=\n").getBytes(ISO_8859_1));
    }

    /** Returns whether {@code candidate} is a valid version of {@code path}, and notes its term. */
    private boolean isValid(Path path, Path candidate) throws IOException {
        if (!Files.exists(candidate)) {
            return false;
        }
        // Ratis interrupts its threads, which would abort a read from a FileChannel.
        try (FileInputStream input = new FileInputStream(candidate.toFile())) {
            byte[] bytes = input.readAllBytes();
            if (!path.equals(termPath)) {
                return LogEntryProto.parseFrom(bytes).hasConfigurationEntry();
            }
            Matcher matcher = TERM_FILE_PATTERN.matcher(new String(bytes, ISO_8859_1));
            if (matcher.matches()) {
                durableTerm = Long.parseLong(matcher.group(1));
            }
            return matcher.hasMatch();
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    private static Path getBackupPath(Path path) {
        return Path.of(path + ".last-valid");
    }
}
