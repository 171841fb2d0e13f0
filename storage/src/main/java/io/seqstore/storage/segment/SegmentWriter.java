package io.seqstore.storage.segment;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.BufferedFileWriter;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.OpenFileCache;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Appends entries to one segment, whose index it also keeps on the heap. Not thread-safe. */
final class SegmentWriter implements Closeable {
    private static final int WRITE_BUFFER_BYTES = 1 << 19;
    private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES));

    private final CopyDirectory directory;
    private final DiskFile dataFile;
    private final OpenFileCache.Handle readHandle;
    private final Path indexPath;
    private final WireWriter index;
    private final List<SegmentEntry> pendingEntries = new ArrayList<>();
    private int pendingBytes;
    private SegmentInfo info;
    private int syncedIndexBytes;

    /** Creates the segment if {@code info} has no batches, and otherwise discards what follows them. */
    SegmentWriter(CopyDirectory directory, SegmentInfo info) throws IOException {
        this.directory = directory;
        this.info = info;
        Path dataPath = directory.resolveDataFile(info.fileNumber(), Segment.DATA_EXTENSION);
        indexPath = directory.resolveDataFile(info.fileNumber(), Segment.INDEX_EXTENSION);
        readHandle = directory.openFiles().createHandle(dataPath);
        if (info.batchCount() == 0) {
            index = FileFormat.SEGMENT_INDEX.createHeader();
        } else {
            syncedIndexBytes = info.getIndexBytes();
            try (DiskFile indexFile = directory.disk().openForRead(indexPath)) {
                index = new WireWriter().writeRawBytes(indexFile.readBytes(0, syncedIndexBytes), 0, syncedIndexBytes);
            }
        }
        dataFile = directory.disk().openForWrite(dataPath);
        dataFile.truncate(info.dataBytes());
    }

    SegmentInfo getInfo() {
        return info;
    }

    void appendEntry(SegmentEntry entry) throws IOException {
        pendingEntries.add(entry);
        pendingBytes += entry.getLength();
        entry.createLocation(info.dataBytes()).writeTo(index);
        info = info.withEntry(entry);
        if (pendingBytes >= WRITE_BUFFER_BYTES / 4 * 3) {
            writePendingEntries();
        }
    }

    /** The kernel's cost per byte is far lower in one large write than in one write per batch. */
    private void writePendingEntries() throws IOException {
        if (pendingEntries.isEmpty()) {
            return;
        }
        boolean firstWrite = pendingEntries.size() == info.batchCount();
        BufferedFileWriter output =
                new BufferedFileWriter(dataFile, firstWrite ? 0 : info.dataBytes() - pendingBytes, WRITE_BUFFER.get());
        if (firstWrite) {
            output.writeBytes(FileFormat.SEGMENT.createHeader().toByteArray());
        }
        for (SegmentEntry entry : pendingEntries) {
            output.writeBytes(entry.buffer(), entry.offset(), entry.getLength());
        }
        output.flush();
        pendingEntries.clear();
        pendingBytes = 0;
    }

    /** Returns a view of the batches so far. All views of one writer share a descriptor, so closing the last suffices. */
    Segment createView() throws IOException {
        writePendingEntries();
        return new Segment(directory, info, readHandle, index.getBuffer());
    }

    void sync() throws IOException {
        writePendingEntries();
        if (syncedIndexBytes < index.getLength()) {
            try (DiskFile indexFile = directory.disk().openForWrite(indexPath)) {
                indexFile.write(
                        syncedIndexBytes,
                        ByteBuffer.wrap(index.getBuffer(), syncedIndexBytes, index.getLength() - syncedIndexBytes));
                dataFile.sync();
                indexFile.sync();
            }
            syncedIndexBytes = index.getLength();
        }
    }

    @Override
    public void close() throws IOException {
        dataFile.close();
    }
}
