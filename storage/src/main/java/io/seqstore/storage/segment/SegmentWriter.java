package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.OpenFileCache;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Appends batches to one segment, whose index it also keeps on the heap. Not thread-safe. */
final class SegmentWriter implements Closeable {
    private final CopyDirectory directory;
    private final DiskFile dataFile;
    private final OpenFileCache.Handle readHandle;
    private final Path indexPath;
    private final WireWriter index;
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

    void appendBatch(Batch batch) throws IOException {
        if (info.batchCount() == 0) {
            dataFile.write(0, ByteBuffer.wrap(FileFormat.SEGMENT.createHeader().toByteArray()));
        }
        dataFile.write(
                info.dataBytes(), ByteBuffer.wrap(batch.getBuffer(), batch.getOffset(), batch.getEncodedLength()));
        new BatchLocation(
                        batch.getFirstSeqNo(),
                        batch.getLastSeqNo(),
                        info.dataBytes(),
                        batch.getEncodedLength(),
                        batch.getMetadataLength())
                .writeTo(index);
        info = info.withBatch(batch);
    }

    /** Returns a view of the batches so far. All views of one writer share a descriptor, so closing the last suffices. */
    Segment createView() {
        return new Segment(directory, info, readHandle, index.getBuffer());
    }

    void sync() throws IOException {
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
