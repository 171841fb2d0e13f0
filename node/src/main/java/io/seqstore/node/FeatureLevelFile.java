package io.seqstore.node;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The feature level of a data directory: the highest whose disk formats it may hold. It is durable before
 * {@link #getLevel} returns it, so a release that cannot read the directory refuses it before it opens any other file.
 * Thread-safe.
 */
final class FeatureLevelFile {
    static final String FILE_NAME = "feature.level";

    private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelFile.class);

    private final Disk disk;
    private final Path path;
    private final Release release;

    /** 0 until the node has seen its cluster's metadata. */
    private volatile int recordedLevel;

    /** Throws if the directory's level is above those of {@code release}. It writes nothing. */
    FeatureLevelFile(Disk disk, Path dataDirectory, Release release) throws IOException {
        this.disk = disk;
        this.path = dataDirectory.resolve(FILE_NAME);
        this.release = release;
        try {
            WireReader reader = FileFormat.FEATURE_LEVEL.readFileAtStart(disk, path);
            recordedLevel = reader.readVarInt();
            if (recordedLevel > release.maxFeatureLevel()) {
                throw new IOException("path.data=" + dataDirectory + " was set to feature level " + recordedLevel
                        + " by " + Release.readFrom(reader) + ", and cannot be opened by " + release);
            }
        } catch (NoSuchFileException _) {
            LOG.debug("{} is written when the node joins its cluster", path);
        } catch (CorruptDataException e) {
            // The other nodes still refuse a wrong release, and each file refuses a reader that lacks its format.
            LOG.warn("{} is written again when the node joins its cluster: {}", path, e.getMessage());
        }
    }

    /** Returns the level whose disk formats may be written. */
    int getLevel() {
        return Math.max(recordedLevel, release.minFeatureLevel());
    }

    /** As {@link #getLevel}, but 0 until a level has been recorded. */
    int getRecordedLevel() {
        return recordedLevel;
    }

    boolean hasReached(int level) {
        return recordedLevel >= level;
    }

    /** Records {@code clusterLevel} unless the directory has reached it. Blocks on the disk. */
    synchronized void raiseLevel(int clusterLevel) throws IOException {
        if (!hasReached(clusterLevel)) {
            FileFormat.FEATURE_LEVEL.writeFile(disk, path, writer -> release.writeTo(writer.writeVarInt(clusterLevel)));
            recordedLevel = clusterLevel;
            LOG.info("the data directory is at feature level {}", clusterLevel);
        }
    }
}
