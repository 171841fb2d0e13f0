package io.seqstore.controller.protocol;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/** A file that is replaced atomically: magic number, format version, payload, and the CRC32C of all of these. */
public final class StateFile {
    private static final int MAGIC = 0x4C544353;
    private static final int FORMAT_VERSION = 1;

    private StateFile() {}

    public static void writeFile(Path path, Consumer<WireWriter> payloadEncoder) throws IOException {
        WireWriter writer = new WireWriter().writeInt(MAGIC).writeInt(FORMAT_VERSION);
        payloadEncoder.accept(writer);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        Path directory =
                Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
        Path temporaryPath = directory.resolve(path.getFileName() + ".tmp");
        try (FileChannel channel = FileChannel.open(
                temporaryPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.TRUNCATE_EXISTING)) {
            ByteBuffer buffer = ByteBuffer.wrap(writer.getBuffer(), 0, writer.getLength());
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            channel.force(true);
        }
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(directory);
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    /** Returns the payload, or throws {@link CorruptDataException}. */
    public static WireReader readFile(Path path) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        int length = bytes.length - Integer.BYTES;
        if (length < 2 * Integer.BYTES) {
            throw new CorruptDataException("file [" + path + "] is truncated to length=" + bytes.length);
        }
        Checksums.verifyCrc32c(
                bytes, 0, length, new WireReader(bytes, length, Integer.BYTES).readInt(), path.toString());
        WireReader reader = new WireReader(bytes, 0, length);
        if (reader.readInt() != MAGIC || reader.readInt() != FORMAT_VERSION) {
            throw new IOException("file [" + path + "] does not have formatVersion=" + FORMAT_VERSION);
        }
        return reader;
    }
}
