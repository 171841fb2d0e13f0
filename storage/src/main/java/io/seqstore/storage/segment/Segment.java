package io.seqstore.storage.segment;

import io.seqstore.columnar.RangeInput;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BlockLoader;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LazyMapping;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.sealed.RangeHeader;
import io.seqstore.storage.sealed.RangeView;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the batches and sealed ranges that a {@link SegmentInfo} covers. The files may have grown since. */
public final class Segment implements DataFile {
    static final String DATA_EXTENSION = ".seg";
    static final String INDEX_EXTENSION = ".idx";

    /** Identifies a sealed range. The hash is deterministic, so that a simulation evicts the same ranges in each run. */
    private record RangeKey(CopyDirectory directory, long fileNumber, int offset) {
        @Override
        public int hashCode() {
            return (directory.path().hashCode() * 31 + Long.hashCode(fileNumber)) * 31 + offset;
        }
    }

    private final CopyDirectory directory;
    private final SegmentInfo info;
    private final OpenFileCache.Handle data;
    private final LazyMapping index;

    public Segment(CopyDirectory directory, SegmentInfo info) {
        this(
                directory,
                info,
                directory.openFiles().createHandle(directory.resolveDataFile(info.fileNumber(), DATA_EXTENSION)),
                null);
    }

    Segment(CopyDirectory directory, SegmentInfo info, OpenFileCache.Handle data, byte @Nullable [] indexContent) {
        this.directory = directory;
        this.info = info;
        this.data = data;
        index = new LazyMapping(
                directory.disk(),
                directory.resolveDataFile(info.fileNumber(), INDEX_EXTENSION),
                indexContent,
                Long.MAX_VALUE);
    }

    public SegmentInfo getInfo() {
        return info;
    }

    /** Returns the index of the first entry that ends at or after {@code seqNo} and still counts, or the entry count. */
    public int findCeilingIndex(long seqNo) throws IOException {
        int low = 0;
        int high = info.batchCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readLocation(middle).lastSeqNo() < Math.max(seqNo, info.minSeqNo())) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the part that may be sealed up to {@code limitSeqNo}, or null. A sealed segment counts only as a whole. */
    public SealingPolicy.@Nullable Extent findExtent(long limitSeqNo) throws IOException {
        if (info.lastSeqNo() <= limitSeqNo) {
            return new SealingPolicy.Extent(info.lastSeqNo(), info.rawBytes(), info.kind());
        }
        if (info.isSealed()) {
            return null;
        }
        int startIndex = findCeilingIndex(0);
        int endIndex = findCeilingIndex(limitSeqNo + 1);
        if (endIndex == startIndex) {
            return null;
        }
        int startOffset = readLocation(startIndex).offset();
        double share = (double) (readLocation(endIndex).offset() - startOffset) / (info.dataBytes() - startOffset);
        return new SealingPolicy.Extent(
                readLocation(endIndex - 1).lastSeqNo(), (long) Math.ceil(share * info.rawBytes()), info.kind());
    }

    public BatchLocation readLocation(int batchIndex) throws IOException {
        return BatchLocation.decodeEntry(
                index.readChecksummed(BatchLocation.getEntryOffset(batchIndex), BatchLocation.ENTRY_BYTES));
    }

    /** Reads a whole batch, without the operations that no longer count. */
    public Batch readBatch(BatchLocation location) throws IOException {
        return BatchBuilder.sliceBatch(readStoredBatch(location), info.minSeqNo(), Long.MAX_VALUE);
    }

    /** Reads and verifies a whole sealed range. */
    public byte[] readSealedRange(BatchLocation location) throws IOException {
        byte[] range = data.readBytes(location.offset(), location.length());
        RangeHeader header = RangeHeader.verifyRange(range);
        verifyLocation(location, header.firstSeqNo(), header.lastSeqNo());
        return range;
    }

    /**
     * Reads the metadata of an entry, and the rest on use. The view may include operations below {@link SegmentInfo#minSeqNo}.
     * The block of a batch that was loaded last stays readable after the segment is closed.
     */
    public OperationView openView(BatchLocation location, Decoder decoder) throws IOException {
        byte[] metadata = data.readBytes(location.offset(), location.metadataLength());
        if (!location.isSealedRange()) {
            Batch batch = Batch.wrapMetadata(metadata, 0, metadata.length, new CachingLoader(location.offset()));
            verifyLocation(location, batch.getFirstSeqNo(), batch.getLastSeqNo());
            return decoder.openBatch(batch);
        }
        RangeInput input = (offset, target, length) -> {
            try {
                data.readFully((long) location.offset() + offset, target, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        RangeView view = new RangeView(
                metadata, 0, input, decoder, new RangeKey(directory, info.fileNumber(), location.offset()));
        verifyLocation(location, view.getHeader().firstSeqNo(), view.getLastSeqNo());
        return view;
    }

    private Batch readStoredBatch(BatchLocation location) throws IOException {
        Batch batch = Batch.wrap(data.readBytes(location.offset(), location.length()));
        verifyLocation(location, batch.getFirstSeqNo(), batch.getLastSeqNo());
        return batch;
    }

    private void verifyLocation(BatchLocation location, long firstSeqNo, long lastSeqNo) {
        if (firstSeqNo != location.firstSeqNo() || lastSeqNo != location.lastSeqNo()) {
            throw new CorruptDataException(
                    index.getPath() + " has " + location + " for seqNo=" + firstSeqNo + ".." + lastSeqNo);
        }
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
            BatchLocation location = readLocation(batchIndex);
            digest = DataFile.extendDigest(
                    digest,
                    location.isSealedRange()
                            ? RangeHeader.peekChecksum(readSealedRange(location), 0)
                            : readStoredBatch(location).getChecksum());
            progressListener.accept(location.length());
        }
        return digest;
    }

    @Override
    public void close() {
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
            if (offset != cachedOffset) {
                try {
                    cachedBytes = data.readBytes(batchOffset + offset, length);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                cachedOffset = offset;
            }
            return cachedBytes;
        }
    }
}
