package io.seqstore.controller.raft;

import io.seqstore.controller.protocol.StateFile;
import io.seqstore.storage.io.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a controller's Raft directory, and repairs it as far as necessary. Not thread-safe. */
final class DirectoryOpener {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryOpener.class);

    /** More than Ratis writes while it opens a directory. */
    private static final int PROBE_BYTES = 256 << 10;

    interface MemberFactory {
        RaftMember createMember(boolean truncateCorruptLog) throws IOException;
    }

    private final RaftOptions options;
    private final DirectoryFingerprint fingerprint;
    private final MemberFactory factory;

    DirectoryOpener(RaftOptions options, DirectoryFingerprint fingerprint, MemberFactory factory) {
        this.options = options;
        this.fingerprint = fingerprint;
        this.factory = factory;
    }

    /** Falls back to the readable prefix of the log, then to an empty directory. Both count as a replaced directory. */
    RaftMember openMember(boolean firstOpening) throws IOException {
        try {
            return openIntactMember();
        } catch (IOException | RuntimeException e) {
            requireCorruption(e);
        }
        try {
            // The disk may have been full during the first attempt.
            return openIntactMember();
        } catch (IOException | RuntimeException e) {
            requireCorruption(e);
            LOG.warn(
                    "cannot read controller directory [{}], truncating its log: {}",
                    options.getRaftDirectory(),
                    e.toString());
            fingerprint.invalidateFingerprint();
            if (firstOpening) {
                copyDirectory(createCorruptPath());
            }
        }
        try {
            return createMember(true);
        } catch (IOException | RuntimeException e) {
            if (options.initialVoters().size() == 1) {
                throw e;
            }
            requireCorruption(e);
            Path corruptDirectory = createCorruptPath();
            LOG.warn("moving the corrupt controller directory to [{}]: {}", corruptDirectory, e.toString());
            Files.move(options.getRaftDirectory(), corruptDirectory);
            return createMember(false);
        }
    }

    private RaftMember openIntactMember() throws IOException {
        TornLogTail.truncateTornEntry(RaftMember.getLogDirectory(options));
        return createMember(false);
    }

    /** Throws if a newer format or a disk that refuses writes can explain {@code failure}, so that nothing is discarded. */
    private void requireCorruption(Exception failure) throws IOException {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof UnsupportedFormatException unsupported) {
                throw unsupported;
            }
        }
        Path probePath = options.dataDirectory().resolve("controller.probe");
        StateFile.writeFile(probePath, writer -> writer.writeByteArray(new byte[PROBE_BYTES]));
        Files.delete(probePath);
    }

    private Path createCorruptPath() {
        return Path.of(options.getRaftDirectory() + ".corrupt-" + UUID.randomUUID());
    }

    private void copyDirectory(Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(options.getRaftDirectory())) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(options.getRaftDirectory().relativize(path)));
            }
        }
    }

    private RaftMember createMember(boolean truncateCorruptLog) throws IOException {
        RaftMember created = factory.createMember(truncateCorruptLog);
        if (created.hasLostSnapshot()) {
            created.close();
            throw new IOException("the Raft log does not contain the entries of a corrupt or missing snapshot");
        }
        long logTerm = created.getLastEntry().getTerm();
        if (created.getInfo().getCurrentTerm() < logTerm) {
            // The term file was corrupt, or could not be written.
            created.close();
            new RatisMetadataFiles(RaftMember.getLogDirectory(options)).writeTerm(logTerm);
            return createMember(truncateCorruptLog);
        } else if (!created.isLogBehindSnapshot()) {
            return created;
        }
        created.close();
        try (var segments = Files.newDirectoryStream(RaftMember.getLogDirectory(options), "log_*")) {
            for (Path segment : segments) {
                Files.delete(segment);
            }
        }
        return createMember(truncateCorruptLog);
    }
}
