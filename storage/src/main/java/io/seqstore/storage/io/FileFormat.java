package io.seqstore.storage.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Consumer;

/** The kinds of storage file. Each starts with its magic number and the format version. */
public enum FileFormat {
    WAL_CONTROL("SQWC"),
    MANIFEST("SQMF"),
    SEGMENT("SQSG"),
    SEGMENT_INDEX("SQSI"),
    ID_RUN("SQID"),
    FILE_COPY("SQFC"),
    SNAPSHOT("SQSN"),
    SNAPSHOT_INCREMENT("SQIN");

    public static final int HEADER_BYTES = 8;
    private static final int VERSION = 1;

    private final int magicNumber;

    FileFormat(String magicText) {
        magicNumber = LittleEndian.getInt(magicText.getBytes(UTF_8), 0);
    }

    public WireWriter createHeader() {
        return new WireWriter().writeInt(magicNumber).writeInt(VERSION);
    }

    public void verifyHeader(byte[] bytes, Path path) {
        if (LittleEndian.getInt(bytes, 0) != magicNumber || LittleEndian.getInt(bytes, 4) != VERSION) {
            throw new CorruptDataException(path + " has header="
                    + HexFormat.of().formatHex(bytes, 0, HEADER_BYTES) + ", expected " + this + " version " + VERSION);
        }
    }

    /** Atomically and durably writes a small file: header, body, and a checksum of both. */
    public void writeFile(Disk disk, Path path, Consumer<WireWriter> bodyEncoder) throws IOException {
        disk.writeAtomically(path, encodeContent(bodyEncoder));
    }

    public byte[] encodeContent(Consumer<WireWriter> bodyEncoder) {
        WireWriter writer = createHeader();
        bodyEncoder.accept(writer);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        return writer.toByteArray();
    }

    /**
     * Returns the verified body of a file from {@link #writeFile}. An intact file of another version causes an
     * {@code IOException}, not a {@code CorruptDataException}, so that a downgrade never discards data.
     */
    public WireReader readFile(Disk disk, Path path) throws IOException {
        try (DiskFile file = disk.openForRead(path)) {
            return decodeContent(file.readBytes(0, Math.toIntExact(file.getSize())), path);
        }
    }

    public WireReader decodeContent(byte[] bytes, Path path) throws IOException {
        int length = bytes.length - Integer.BYTES;
        if (length < HEADER_BYTES) {
            throw new CorruptDataException(path + " is truncated to " + bytes.length + " bytes");
        }
        Checksums.verifyCrc32c(bytes, 0, length, LittleEndian.getInt(bytes, length), path.toString());
        int version = LittleEndian.getInt(bytes, 4);
        if (version != VERSION) {
            throw new IOException(path + " has formatVersion=" + version + ", this release reads " + VERSION);
        }
        verifyHeader(bytes, path);
        return new WireReader(bytes, HEADER_BYTES, length - HEADER_BYTES);
    }
}
