package io.seqstore.controller.protocol;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads and atomically replaces local files of {@link FileFormat#CLUSTER_STATE}. */
public final class StateFile {
    private static final Disk DISK = new LocalDisk();

    private StateFile() {}

    public static void writeFile(Path path, Consumer<WireWriter> payloadEncoder) throws IOException {
        DISK.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
        FileFormat.CLUSTER_STATE.writeFile(DISK, path, payloadEncoder);
    }

    /** Replaces a payload with one of the same length. It needs no free space, but is atomic only if the disk's sectors are. */
    public static void overwriteFile(Path path, Consumer<WireWriter> payloadEncoder) throws IOException {
        try (DiskFile file = DISK.openForWrite(path)) {
            file.write(0, ByteBuffer.wrap(FileFormat.CLUSTER_STATE.encodeContent(payloadEncoder)));
            file.sync();
        }
    }

    /** See {@link FileFormat#readFile}. */
    public static WireReader readFile(Path path) throws IOException {
        return FileFormat.CLUSTER_STATE.readFile(DISK, path);
    }
}
