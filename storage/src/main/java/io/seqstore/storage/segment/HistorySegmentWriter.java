package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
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

/** Appends batches to one segment, whose index it also keeps on the heap. Not thread-safe. */
final class HistorySegmentWriter implements Closeable {
    private static final int WRITE_BUFFER_BYTES = 1 << 19;
    private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES));

    private final CopyDirectory directory;
    private final DiskFile dataFile;
    private final OpenFileCache.Handle readHandle;
    private final Path indexPath;
    private final WireWriter index;
    private final List<Batch> pendingBatches = new ArrayList<>();
    private int pendingBytes;
    private HistorySegmentInfo info;
    private int syncedIndexBytes;

    /** Creates the segment if {@code info} has no batches, and otherwise discards what follows them. */
    HistorySegmentWriter(CopyDirectory directory, HistorySegmentInfo info) throws IOException {
        this.directory = directory;
        this.info = info;
        Path dataPath = directory.resolveDataFile(info.fileNumber(), HistorySegment.DATA_EXTENSION);
        indexPath = directory.resolveDataFile(info.fileNumber(), HistorySegment.INDEX_EXTENSION);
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

    HistorySegmentInfo getInfo() {
        return info;
    }

    void appendBatch(Batch batch) throws IOException {
        pendingBatches.add(batch);
        pendingBytes += batch.getEncodedLength();
        BatchLocation.of(batch, info.dataBytes()).writeTo(index);
        info = info.withBatch(batch);
        if (pendingBytes >= WRITE_BUFFER_BYTES / 4 * 3) {
            writePendingBatches();
        }
    }

    /** The kernel's cost per byte is far lower in one large write than in one write per batch. */
    private void writePendingBatches() throws IOException {
        if (pendingBatches.isEmpty()) {
            return;
        }
        boolean firstWrite = pendingBatches.size() == info.batchCount();
        BufferedFileWriter output =
                new BufferedFileWriter(dataFile, firstWrite ? 0 : info.dataBytes() - pendingBytes, WRITE_BUFFER.get());
        if (firstWrite) {
            output.writeBytes(FileFormat.SEGMENT.createHeader().toByteArray());
        }
        for (Batch batch : pendingBatches) {
            output.writeBytes(batch.getBuffer(), batch.getOffset(), batch.getEncodedLength());
        }
        output.flush();
        pendingBatches.clear();
        pendingBytes = 0;
    }

    /** Returns a view of the batches so far. All views of one writer share a descriptor, so closing the last suffices. */
    HistorySegment createView() throws IOException {
        writePendingBatches();
        return new HistorySegment(directory, info, readHandle, index.getBuffer());
    }

    void sync() throws IOException {
        writePendingBatches();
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
