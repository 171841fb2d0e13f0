package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.RemoteFile;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.storage.history.MetadataCache;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.io.CheckedFile;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.LazyMapping;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.io.MappedFile;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.HistorySegment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The history of an archived shard: the byte stream of a file copy, in object storage. Thread-safe.
 *
 * <pre>
 * description = length:var descriptor count:var (length:var segmentIndex)*
 * </pre>
 */
public final class ArchivedHistory extends AbstractHistory implements RetainedHistory {
    /** A read that ends at its byte limit has prefetched up to this many operations too early. */
    private static final int MAX_PREFETCHED_OPERATION_COUNT = 128;

    private static final int COPY_BYTES = 1 << 20;
    private static final int MAX_WHOLE_BLOCK_COUNT = 4;

    /** In operations. */
    private static final int MIN_SPARSE_DISTANCE = 256;

    /** Only names files in errors. */
    private static final CopyDirectory DIRECTORY =
            new CopyDirectory(new LocalDisk(), new OpenFileCache(new LocalDisk()), Path.of("archive"));

    private final RemoteFile blob;
    private final Runnable corruptionListener;
    private final FileCopyDescriptor descriptor;
    private final StableHistory content;
    private final IdentityHashMap<HistorySegment, Long> segmentOffsets = new IdentityHashMap<>();

    /** Writes the files of {@code files}, and returns their description. */
    public static byte[] writeFiles(FileCopyStream files, OutputStream output) throws IOException {
        List<byte[]> segmentIndices = new ArrayList<>();
        for (FileCopyDescriptor.Extent extent : FileCopyDescriptor.decodeDescriptor(files.getDescriptor(), DIRECTORY)
                .listExtents()) {
            boolean isSegmentIndex =
                    !extent.part().equals(extent.file().getParts().getFirst());
            ByteArrayOutputStream segmentIndex = new ByteArrayOutputStream();
            for (long offset = extent.startOffset(); offset < extent.getEndOffset(); ) {
                byte[] chunk = files.readChunk(offset, COPY_BYTES);
                output.write(chunk);
                segmentIndex.write(chunk, 0, isSegmentIndex ? chunk.length : 0);
                offset += chunk.length;
            }
            if (isSegmentIndex) {
                segmentIndices.add(segmentIndex.toByteArray());
            }
        }
        return new WireWriter()
                .writeByteArray(files.getDescriptor())
                .writeCollection(segmentIndices, (index, writer) -> writer.writeByteArray(index))
                .toByteArray();
    }

    /**
     * Reads nothing from {@code blob}.
     *
     * @param corruptionListener runs when bytes from {@code blob} fail a checksum
     */
    public ArchivedHistory(
            byte[] description, RemoteFile blob, MetadataCache metadataCache, Runnable corruptionListener)
            throws IOException {
        this.blob = blob;
        this.corruptionListener = corruptionListener;
        WireReader reader = new WireReader(description);
        descriptor = FileCopyDescriptor.decodeDescriptor(reader.readByteArray(), DIRECTORY);
        List<byte[]> segmentIndices = reader.readList(WireReader::readByteArray);
        List<HistorySegment> segments = new ArrayList<>();
        List<IdRun> runs = new ArrayList<>();
        for (FileCopyDescriptor.Extent extent : descriptor.listExtents()) {
            Path path = DIRECTORY.resolveDataFile(
                    extent.file().getFileNumber(), extent.part().extension());
            Part part = new Part(path, (offset, length) -> blob.readRange(extent.startOffset() + offset, length));
            if (extent.file() instanceof IdRun run) {
                runs.add(new IdRun(run.getInfo(), part));
            } else if (extent.file() instanceof HistorySegment segment
                    && extent.part().equals(segment.getParts().getFirst())) {
                MappedFile index = new MappedFile(MemorySegment.ofArray(segmentIndices.get(segments.size())), () -> {});
                segments.add(new HistorySegment(segment.getInfo(), part, new Part(path, index::readBytes)));
                segmentOffsets.put(segments.getLast(), extent.startOffset());
            }
        }
        content = new StableHistory(
                descriptor.files().withFiles(segments, runs),
                descriptor.liveDocumentCount(),
                descriptor.received(),
                new AtomicLong(),
                metadataCache);
    }

    public ReceivedCounts getReceivedCounts() {
        return descriptor.received();
    }

    /** See {@link CopyStore#findRequest}. */
    public long findRequest(RequestId requestId) {
        return callRead(history -> Optional.ofNullable(history.findValue(IdKey.ofRequest(requestId))))
                .map(DocumentVersion::seqNo)
                .orElse(Operation.NO_SEQ_NO);
    }

    /** See {@link CopyStore#getForgottenRequestMillis}. */
    public long getForgottenRequestMillis() {
        return content.getFiles().forgottenRequestMillis();
    }

    /** Reads everything, and verifies every checksum. */
    public void verifyFiles() throws IOException {
        for (DataFile file : content.getFiles().getFiles()) {
            file.verifyContent(_ -> {});
        }
    }

    public void forEachBatch(Consumer<Batch> consumer) throws IOException {
        content.getFiles().visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
            consumer.accept(segment.readBatch(location));
            return true;
        });
    }

    /** Starts to fetch the blocks that hold the ascending {@code seqNos}, after one round of requests for the metadata of their batches. */
    public void prefetchOperations(long[] seqNos) {
        prefetchBlocks(seqNos, Integer.MAX_VALUE);
    }

    /** A few values get their whole blocks, which saves a request in sequence. More get the directories. A scan reads ahead by itself. */
    @Override
    public void prefetchValues(long[] seqNos) {
        if (seqNos.length <= MAX_WHOLE_BLOCK_COUNT) {
            prefetchOperations(seqNos);
        } else if (seqNos[seqNos.length - 1] - seqNos[0] > (long) MIN_SPARSE_DISTANCE * seqNos.length) {
            prefetchBlocks(seqNos, /* maxBlockBytes= */ 1);
        }
    }

    private void prefetchBlocks(long[] seqNos, int maxBlockBytes) {
        var _ = callRead(history -> {
            long coveredSeqNo = -1;
            List<Long> batchOffsets = new ArrayList<>();
            List<BatchLocation> locations = new ArrayList<>();
            for (long seqNo : seqNos) {
                HistorySegment segment =
                        seqNo > coveredSeqNo ? history.getFiles().findCeilingSegment(seqNo) : null;
                if (segment != null) {
                    BatchLocation location = segment.readLocation(segment.findCeilingIndex(seqNo));
                    locations.add(location);
                    batchOffsets.add(requireNonNull(segmentOffsets.get(segment)) + location.offset());
                    blob.prefetchRange(batchOffsets.getLast(), location.metadataLength());
                    coveredSeqNo = location.lastSeqNo();
                }
            }
            for (int index = 0; index < locations.size(); index++) {
                prefetchBlocks(
                        requireNonNull(
                                history.findCeilingBatch(locations.get(index).firstSeqNo())),
                        batchOffsets.get(index),
                        seqNos,
                        maxBlockBytes);
            }
            return true;
        });
    }

    /** A row has a page in every column, so one request for its block is faster than one for each. */
    private void prefetchBlocks(Batch batch, long batchOffset, long[] seqNos, int maxBlockBytes) {
        int position = Arrays.binarySearch(seqNos, batch.getFirstSeqNo());
        int endSourceIndex = 0;
        for (position = position < 0 ? -position - 1 : position;
                position < seqNos.length && seqNos[position] <= batch.getLastSeqNo();
                position++) {
            int index = batch.findOperationIndex(seqNos[position]);
            if (index >= 0 && batch.getSourceIndex(index) >= endSourceIndex) {
                endSourceIndex = batch.getSources()
                        .locateBlock(
                                batch.getSourceIndex(index),
                                (offset, length) ->
                                        blob.prefetchRange(batchOffset + offset, Math.min(length, maxBlockBytes)));
            }
        }
    }

    @Override
    public long getStableCheckpoint() {
        return descriptor.checkpoint();
    }

    @Override
    public List<@Nullable HistoryOperation> readOperations(long[] seqNos, int maxSourceBytes) {
        long[] prefix = Arrays.copyOf(seqNos, Math.min(seqNos.length, MAX_PREFETCHED_OPERATION_COUNT));
        prefetchOperations(Arrays.stream(prefix).sorted().toArray());
        return super.readOperations(prefix, maxSourceBytes);
    }

    @Override
    public long getLowestLeasedSeqNo() {
        return Long.MAX_VALUE;
    }

    @Override
    public HistoryLease acquireLease(long seqNo) {
        return new HistoryLease() {
            @Override
            public void advanceTo(long newSeqNo) {}

            @Override
            public void close() {}
        };
    }

    @Override
    public RetainedHistory retainContent() {
        return this;
    }

    /** No scrub reads an archive. */
    @Override
    public void setDerivedData(@Nullable DerivedData derivedData) {}

    /** The owner of the blob releases it. */
    @Override
    public void close() {}

    @Override
    StableHistory getContent() {
        return content;
    }

    @Override
    <T> T callRead(Read<T> read) {
        try {
            return read.readFrom(content);
        } catch (CorruptDataException e) {
            corruptionListener.run();
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface RangeReader {
        byte[] readRange(long offset, int length);
    }

    private record Part(Path path, RangeReader reader) implements CheckedFile {
        @Override
        public Path getPath() {
            return path;
        }

        @Override
        public boolean isGrowing() {
            return false;
        }

        @Override
        public byte[] readBytes(long offset, int length) {
            return reader.readRange(offset, length);
        }

        @Override
        public LazyMapping openMapping() {
            throw new UnsupportedOperationException(path + " is not on a local disk");
        }

        @Override
        public void close() {}
    }
}
