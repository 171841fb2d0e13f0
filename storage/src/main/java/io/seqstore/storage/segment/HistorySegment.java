package io.seqstore.storage.segment;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.BlockLoader;
import io.seqstore.storage.io.CheckedFile;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.HotFileReader;
import io.seqstore.storage.io.LazyMapping;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.io.ReadableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the batches that a {@link HistorySegmentInfo} covers. The files may have grown since. */
public final class HistorySegment implements DataFile {
    static final String DATA_EXTENSION = ".seg";
    static final String INDEX_EXTENSION = ".idx";

    private final HistorySegmentInfo info;
    private final ReadableFile data;
    private final CheckedFile index;

    /** Null unless {@link #data} is a local file. */
    private final @Nullable HotFileReader pageReader;

    public HistorySegment(CopyDirectory directory, HistorySegmentInfo info) {
        this(
                directory,
                info,
                directory.openFiles().createHandle(directory.resolveDataFile(info.fileNumber(), DATA_EXTENSION)),
                null);
    }

    HistorySegment(
            CopyDirectory directory,
            HistorySegmentInfo info,
            OpenFileCache.Handle data,
            byte @Nullable [] indexContent) {
        this(
                info,
                data,
                new LazyMapping(
                        directory.disk(), directory.resolveDataFile(info.fileNumber(), INDEX_EXTENSION), indexContent));
    }

    public HistorySegment(HistorySegmentInfo info, ReadableFile data, CheckedFile index) {
        this.info = info;
        this.data = data;
        this.index = index;
        pageReader = data instanceof OpenFileCache.Handle handle ? new HotFileReader(handle) : null;
    }

    /** See {@link ReadableFile#openMapping}. */
    public HistorySegment openMapping() throws IOException {
        LazyMapping mappedData = data.openMapping();
        try {
            return new HistorySegment(info, mappedData, index.openMapping());
        } catch (IOException e) {
            mappedData.close();
            throw e;
        }
    }

    public HistorySegmentInfo getInfo() {
        return info;
    }

    /** Returns the index of the first batch that ends at or after {@code seqNo}, or the batch count. */
    public int findCeilingIndex(long seqNo) throws IOException {
        int low = 0;
        int high = info.batchCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readLocation(middle).lastSeqNo() < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public BatchLocation readLocation(int batchIndex) throws IOException {
        return BatchLocation.decodeEntry(
                index.readChecksummed(BatchLocation.getEntryOffset(batchIndex), BatchLocation.ENTRY_BYTES));
    }

    public Batch readBatch(BatchLocation location) throws IOException {
        Batch batch = Batch.wrap(data.readBytes(location.offset(), location.length()));
        // A catch-up would otherwise pass the damage on to another copy.
        BatchParity.verifyParity(batch);
        return verifyRange(batch, location);
    }

    /** Reads a batch without its blocks. The block that was loaded last stays readable after the segment is closed. */
    public Batch readMetadata(BatchLocation location) throws IOException {
        return readMetadata(location, new CachingLoader(location.offset()));
    }

    /** Reads a batch without its blocks, which retains none of them. */
    public Batch readSharedMetadata(BatchLocation location) throws IOException {
        return readMetadata(location, (offset, length) -> readPage((long) location.offset() + offset, length));
    }

    private byte[] readPage(long offset, int length) {
        try {
            return pageReader != null ? pageReader.readBytes(offset, length) : data.readBytes(offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether this is a short-lived view of a segment that is being written. */
    public boolean isGrowing() {
        return index.isGrowing();
    }

    private Batch readMetadata(BatchLocation location, BlockLoader loader) throws IOException {
        byte[] metadata = data.readBytes(location.offset(), location.metadataLength());
        return verifyRange(Batch.wrapMetadata(metadata, 0, metadata.length, loader), location);
    }

    private byte[] readData(long offset, int length) {
        try {
            return data.readBytes(offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Batch verifyRange(Batch batch, BatchLocation location) {
        if (batch.getFirstSeqNo() != location.firstSeqNo() || batch.getLastSeqNo() != location.lastSeqNo()) {
            throw new CorruptDataException(index.getPath() + " has " + location + " for " + batch);
        }
        return batch;
    }

    @Override
    public long getFileNumber() {
        return info.fileNumber();
    }

    @Override
    public List<Part> getParts() {
        return List.of(new Part(DATA_EXTENSION, info.dataBytes()), new Part(INDEX_EXTENSION, info.getIndexBytes()));
    }

    @Override
    public long getDigest() {
        return info.digest();
    }

    @Override
    public long computeDigest(LongConsumer progressListener) throws IOException {
        FileFormat.SEGMENT_INDEX.verifyHeader(index.readBytes(0, FileFormat.HEADER_BYTES), index.getPath());
        FileFormat.SEGMENT.verifyHeader(
                data.readBytes(0, FileFormat.HEADER_BYTES),
                index.getPath().resolveSibling(info.fileNumber() + DATA_EXTENSION));
        long digest = 0;
        for (int batchIndex = 0; batchIndex < info.batchCount(); batchIndex++) {
            Batch batch = readBatch(readLocation(batchIndex));
            digest = DataFile.extendDigest(digest, batch.getChecksum());
            progressListener.accept(batch.getEncodedLength());
        }
        return digest;
    }

    @Override
    public void close() {
        if (pageReader != null) {
            pageReader.close();
        }
        data.close();
        index.close();
    }

    private final class CachingLoader implements BlockLoader {
        private final long batchOffset;
        private int cachedOffset = -1;
        private byte[] cachedBytes = new byte[0];

        CachingLoader(long batchOffset) {
            this.batchOffset = batchOffset;
        }

        @Override
        public synchronized byte[] loadBytes(int offset, int length) {
            if (offset != cachedOffset || length != cachedBytes.length) {
                cachedBytes = readData(batchOffset + offset, length);
                cachedOffset = offset;
            }
            return cachedBytes;
        }
    }
}
