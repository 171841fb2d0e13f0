package io.seqstore.storage.segment;

import static io.seqstore.common.batch.BatchParity.SECTOR_BYTES;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a damaged file, with zeros in place of unreadable and missing bytes. It reports each unreadable sector once. */
final class SegmentFileReader implements AutoCloseable {
    private final Path path;
    private final Consumer<String> damageListener;
    private final Set<Long> unreadableSectors = new HashSet<>();
    private @Nullable DiskFile file;
    private long fileBytes;

    SegmentFileReader(Disk disk, Path path, Consumer<String> damageListener) {
        this.path = path;
        this.damageListener = damageListener;
        try {
            file = disk.openForRead(path);
            fileBytes = file.getSize();
        } catch (IOException e) {
            damageListener.accept("cannot open " + path + ": " + e);
        }
    }

    byte[] readBytes(int offset, int length) {
        byte[] content = new byte[length];
        long endOffset = Math.min((long) offset + length, fileBytes);
        for (long position = offset; file != null && position < endOffset; ) {
            long sector = position - position % SECTOR_BYTES;
            int start = (int) (position - offset);
            position = Math.min(sector + SECTOR_BYTES, endOffset);
            int end = (int) (position - offset);
            try {
                if (!unreadableSectors.contains(sector)) {
                    file.read((long) offset + start, ByteBuffer.wrap(content, start, end - start));
                }
            } catch (IOException e) {
                Arrays.fill(content, start, end, (byte) 0);
                unreadableSectors.add(sector);
                damageListener.accept("cannot read offset=" + sector + " of " + path + ": " + e);
            }
        }
        return content;
    }

    int readInt(int offset) {
        return LittleEndian.getInt(readBytes(offset, Integer.BYTES), 0);
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            damageListener.accept("cannot close " + path + ": " + e);
        }
    }
}
