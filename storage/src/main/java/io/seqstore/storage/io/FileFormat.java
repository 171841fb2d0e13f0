package io.seqstore.storage.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * The kinds of durable file, with the lowest supported feature level that may write them. Each starts with its magic number
 * and format version. A start reads no data file, so a new version of one
 * also needs a new version of {@link #MANIFEST}, and a new log format one of {@link #WAL_CONTROL}.
 */
public enum FileFormat {
    WAL_CONTROL("SQWC", 2, Release.FEATURE_LEVEL_0_3_0),
    MANIFEST("SQMF", 2, Release.FEATURE_LEVEL_0_3_0),
    SEGMENT("SQSG", 1, Release.FEATURE_LEVEL_0_3_0),
    SEGMENT_INDEX("SQSI", 1, Release.FEATURE_LEVEL_0_3_0),
    ID_RUN("SQID", 1, Release.FEATURE_LEVEL_0_3_0),
    FILE_COPY("SQFC", 1, Release.FEATURE_LEVEL_0_3_0),
    DETACHED_COPY("SQDC", 1, Release.FEATURE_LEVEL_0_3_0),
    SNAPSHOT("SQSN", 2, Release.FEATURE_LEVEL_0_3_0),
    SNAPSHOT_INCREMENT("SQIN", 1, Release.FEATURE_LEVEL_0_3_0),
    ARCHIVE_DIRECTORY("SQAD", 1, Release.FEATURE_LEVEL_0_4_0),
    RAFT_LOG("SQRL", 1, Release.FEATURE_LEVEL_0_3_0),
    /** Every release must be able to read it, so its version never changes. */
    FEATURE_LEVEL("SQFL", 1, Release.FEATURE_LEVEL_0_3_0),
    CLUSTER_STATE("SCTL", 1, Release.FEATURE_LEVEL_0_3_0);

    public static final int HEADER_BYTES = 8;

    private final int magicNumber;
    private final int version;
    private final int featureLevel;

    FileFormat(String magicText, int version, int featureLevel) {
        this.featureLevel = featureLevel;
        this.version = version;
        magicNumber = LittleEndian.getInt(magicText.getBytes(UTF_8), 0);
    }

    /** For a format that every level of this release may write. */
    public WireWriter createHeader() {
        return createHeader(Release.CURRENT.minFeatureLevel());
    }

    private WireWriter createHeader(int currentLevel) {
        if (currentLevel < featureLevel) {
            throw new IllegalStateException(
                    this + " needs feature level " + featureLevel + ", but is written at level " + currentLevel);
        }
        return new WireWriter().writeInt(magicNumber).writeInt(version);
    }

    public void verifyHeader(byte[] bytes, Path path) {
        if (LittleEndian.getInt(bytes, 0) != magicNumber || !isReadable(LittleEndian.getInt(bytes, 4))) {
            throw new CorruptDataException(path + " has header="
                    + HexFormat.of().formatHex(bytes, 0, HEADER_BYTES) + ", expected " + this + " version " + version);
        }
    }

    /** Atomically and durably writes a small file: header, body, and a checksum of both. */
    public void writeFile(Disk disk, Path path, Consumer<WireWriter> bodyEncoder) throws IOException {
        disk.writeAtomically(path, encodeContent(bodyEncoder));
    }

    public byte[] encodeContent(Consumer<WireWriter> bodyEncoder) {
        return encodeContent(Release.CURRENT.minFeatureLevel(), bodyEncoder);
    }

    /** Throws if this format needs a feature level above {@code currentLevel}. */
    public byte[] encodeContent(int currentLevel, Consumer<WireWriter> bodyEncoder) {
        WireWriter writer = createHeader(currentLevel);
        bodyEncoder.accept(writer);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        return writer.toByteArray();
    }

    /**
     * Returns the verified body of a file from {@link #writeFile}. An intact file of a later version causes an
     * {@link UnsupportedFormatException}, not a {@code CorruptDataException}, so that a downgrade never discards data.
     */
    public WireReader readFile(Disk disk, Path path) throws IOException {
        try (DiskFile file = disk.openForRead(path)) {
            return decodeContent(file.readBytes(0, Math.toIntExact(file.getSize())), path);
        }
    }

    /** As {@link #readFile}, but a {@linkplain BadSectors bad sector} counts as corruption. */
    public WireReader readFileAtStart(Disk disk, Path path) throws IOException {
        return decodeContent(BadSectors.readFile(disk, path), path);
    }

    public WireReader decodeContent(byte[] bytes, Path path) throws IOException {
        return decodeContent(bytes, 0, bytes.length, path);
    }

    public WireReader decodeContent(byte[] bytes, int offset, int byteCount, Path path) throws IOException {
        int length = byteCount - Integer.BYTES;
        if (length < HEADER_BYTES) {
            throw new CorruptDataException(path + " is truncated to " + byteCount + " bytes");
        }
        Checksums.verifyCrc32c(bytes, offset, length, LittleEndian.getInt(bytes, offset + length), path.toString());
        int actualVersion = LittleEndian.getInt(bytes, offset + 4);
        if (!isReadable(actualVersion)) {
            throw new UnsupportedFormatException(
                    path + " has formatVersion=" + actualVersion + ", this release reads 1 to " + version);
        }
        verifyHeader(Arrays.copyOfRange(bytes, offset, offset + HEADER_BYTES), path);
        return new WireReader(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    }

    /** A later version only appends fields to the body. */
    private boolean isReadable(int fileVersion) {
        return fileVersion >= 1 && fileVersion <= version;
    }
}
