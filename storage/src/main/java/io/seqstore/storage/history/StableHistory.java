package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdTable;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.HistorySegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The files of a copy with the stable batches and id entries that are not in them yet. Thread-safe: the monitor guards
 * the fields and is never held during I/O. Callers that read pin an epoch of the {@link FileReclaimer}.
 */
public final class StableHistory {

    @FunctionalInterface
    private interface BatchLoader {
        Batch loadBatch(HistorySegment segment, BatchLocation location) throws IOException;
    }

    private static final AtomicLong LAST_INSTANCE_ID = new AtomicLong();

    /** Unique in the process. */
    final long instanceId = LAST_INSTANCE_ID.incrementAndGet();

    private final AtomicLong nodeHeapBytes;
    private final MetadataCache metadataCache;
    private final UnwrittenBatches unwrittenBatches = new UnwrittenBatches();
    private volatile FileSet files;
    private IdTable activeTable = new IdTable();
    private IdTable frozenTable = new IdTable();
    private long liveDocumentCount;
    private ReceivedCounts received;
    private long heapBytes;
    private long addedOperationCount;
    private long addedDeleteCount;
    private long newestRequestMillis;

    /** @param nodeHeapBytes the sum of {@link #getHeapBytes} over the node, which this object keeps current */
    public StableHistory(
            FileSet files,
            long liveDocumentCount,
            ReceivedCounts received,
            AtomicLong nodeHeapBytes,
            MetadataCache metadataCache) {
        this.metadataCache = metadataCache;
        this.files = files;
        this.liveDocumentCount = liveDocumentCount;
        this.received = received;
        this.nodeHeapBytes = nodeHeapBytes;
        newestRequestMillis = findNewestRequestMillis(files);
    }

    private static long findNewestRequestMillis(FileSet files) {
        return files.runs().stream()
                .mapToLong(run -> run.getInfo().newestRequestMillis())
                .max()
                .orElse(-1);
    }

    /** Appends the next stable batch.  */
    public synchronized void addBatch(Batch batch) {
        int operationCount = batch.getOperationCount();
        if (batch.hasOnlyGeneratedIds() && batch.isAppendOnly()) {
            addGeneratedRequests(batch);
            liveDocumentCount += operationCount;
        } else {
            addOperations(batch);
        }
        addedOperationCount += operationCount;
        received = received.addBatch(batch);
        unwrittenBatches.addLast(batch);
        updateHeapBytes();
    }

    /** Takes no time per operation, of which the sealed batch of a catch-up has 200,000. */
    private void addGeneratedRequests(Batch batch) {
        for (int startIndex = 0, endIndex = 0; startIndex < batch.getOperationCount(); startIndex = endIndex) {
            while (endIndex < batch.getOperationCount()
                    && batch.getRequestId(endIndex).equals(batch.getRequestId(startIndex))) {
                endIndex += batch.getRunLength(endIndex);
            }
            addRequest(batch, startIndex, endIndex, true);
        }
    }

    private void addOperations(Batch batch) {

        int requestStartIndex = 0;
        boolean hasGeneratedId = false;
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (batch.hasGeneratedId(index)) {
                hasGeneratedId = true;
            } else {
                activeTable.putEntry(batch.getExplicitIdBytes(index), DocumentVersion.of(batch, index));
            }
            addedDeleteCount += batch.getType(index) == OperationType.DELETE ? 1 : 0;
            liveDocumentCount += (batch.getType(index) == OperationType.INDEX ? 1 : 0)
                    - (batch.getPreviousSeqNo(index) >= 0 ? 1 : 0);
            if (index + 1 == batch.getOperationCount()
                    || !batch.getRequestId(index + 1).equals(batch.getRequestId(index))) {
                addRequest(batch, requestStartIndex, index + 1, hasGeneratedId);
                requestStartIndex = index + 1;
                hasGeneratedId = false;
            }
        }
    }

    private void addRequest(Batch batch, int startIndex, int endIndex, boolean hasGeneratedId) {
        int index = startIndex;
        while (index < endIndex
                && batch.hasGeneratedId(index)
                && batch.getItemIndex(index) == index - startIndex
                && batch.getVersion(index) == 1) {
            index += batch.getRunLength(index);
        }
        RequestId requestId = batch.getRequestId(startIndex);
        newestRequestMillis = Math.max(newestRequestMillis, requestId.getTimestampMillis());
        activeTable.putEntry(
                IdKey.encodeRequest(requestId),
                new DocumentVersion(batch.getSeqNo(startIndex), batch.getTerm(), index - startIndex, !hasGeneratedId));
    }

    /** Returns a timestamp that no request of this history exceeds. */
    public synchronized long getNewestRequestMillis() {
        return newestRequestMillis;
    }

    public @Nullable DocumentVersion findValue(IdKey key) throws IOException {
        DocumentVersion value;
        List<IdRun> runs;
        synchronized (this) {
            value = activeTable.findValue(key);
            value = value != null || frozenTable.isEmpty() ? value : frozenTable.findValue(key);
            runs = files.runs();
        }
        for (int index = runs.size() - 1; value == null && index >= 0; index--) {
            value = runs.get(index).findValue(key);
        }
        return value;
    }

    /** Returns the newest operation on a document. One that names a generated id follows the one that generated it. */
    public @Nullable DocumentVersion findVersion(String id) throws IOException {
        DocumentVersion explicitVersion = findValue(IdKey.ofDocument(id));
        GeneratedIds.ParsedId parsed = explicitVersion == null ? GeneratedIds.parseId(id) : null;
        if (parsed == null) {
            return explicitVersion;
        }
        DocumentVersion request = findValue(IdKey.ofRequest(parsed.requestId()));
        if (request != null && parsed.itemIndex() < request.version() && request.seqNo() > files.unreplayableSeqNo()) {
            return new DocumentVersion(request.seqNo() + parsed.itemIndex(), request.term(), 1, false);
        }
        Batch batch = request == null ? null : findCeilingBatch(request.seqNo());
        if (request == null || batch == null) {
            return null;
        }
        // Items that failed took no sequence number, so the operation is at or before this index.
        for (int index = batch.findCeilingIndex(request.seqNo() + parsed.itemIndex() + 1) - 1;
                index >= 0 && batch.getSeqNo(index) >= request.seqNo();
                index--) {
            if (batch.getItemIndex(index) <= parsed.itemIndex()
                    && batch.getRequestId(index).equals(parsed.requestId())) {
                return batch.getItemIndex(index) == parsed.itemIndex() && batch.hasGeneratedId(index)
                        ? DocumentVersion.of(batch, index)
                        : null;
            }
        }
        return null;
    }

    /** Returns the first batch that ends at or after {@code seqNo}. Its blocks may be loaded on use. */
    public @Nullable Batch findCeilingBatch(long seqNo) throws IOException {
        HistorySegment segment;
        synchronized (this) {
            int segmentIndex = files.findCeilingIndex(seqNo);
            if (segmentIndex == files.segments().size()) {
                List<Batch> batches = unwrittenBatches.findBatches(seqNo, Long.MAX_VALUE, 1);
                return batches.isEmpty() ? null : batches.getFirst();
            }
            segment = files.segments().get(segmentIndex);
        }
        return metadataCache.readMetadata(segment, segment.readLocation(segment.findCeilingIndex(seqNo)));
    }

    /** Returns the whole batches that overlap an inclusive range, stopping once they total {@code maxBytes}. */
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes) throws IOException {
        BatchCollector collector = new BatchCollector(maxBytes);
        visitBatches(fromSeqNo, toSeqNo, maxBytes, HistorySegment::readBatch, collector::addBatch);
        return collector.batches;
    }

    /**
     * As {@link #readBatches}, but a merged batch above {@code maxBytes} is cut to the range, and between requests to about
     * {@code maxBatchBytes}.
     */
    public List<Batch> readSlices(long fromSeqNo, long toSeqNo, int maxBytes, int maxBatchBytes) throws IOException {
        BatchCollector collector = new BatchCollector(maxBytes);
        ToLongFunction<Batch> findEndSeqNo =
                batch -> Math.min(toSeqNo, BatchRanges.findSliceEnd(batch, fromSeqNo, maxBatchBytes));
        Predicate<Batch> isCut = batch -> batch.getEncodedLength() > maxBytes
                && batch.getRequestIds().size() > 1
                && (batch.getFirstSeqNo() < fromSeqNo || findEndSeqNo.applyAsLong(batch) < batch.getLastSeqNo());
        BatchLoader loader = (segment, location) -> {
            Batch metadata = location.length() > maxBytes ? metadataCache.readMetadata(segment, location) : null;
            return metadata != null && isCut.test(metadata) ? metadata : segment.readBatch(location);
        };
        visitBatches(fromSeqNo, toSeqNo, maxBytes, loader, batch -> {
            if (!isCut.test(batch)) {
                return collector.addBatch(batch);
            }
            long endSeqNo = findEndSeqNo.applyAsLong(batch);
            Batch slice = BatchRanges.findSlice(batch, fromSeqNo, endSeqNo);
            return slice == null || (collector.addBatch(slice) && endSeqNo == batch.getLastSeqNo());
        });
        return collector.batches;
    }

    /** Passes the batches that end at or after {@code fromSeqNo} to {@code visitor} until it returns false. It reads no source. */
    public void visitMetadata(long fromSeqNo, Predicate<Batch> visitor) throws IOException {
        visitBatches(fromSeqNo, Long.MAX_VALUE, Long.MAX_VALUE, HistorySegment::readMetadata, visitor);
    }

    private void visitBatches(
            long fromSeqNo, long toSeqNo, long maxUnwrittenBytes, BatchLoader loader, Predicate<Batch> visitor)
            throws IOException {
        if (fromSeqNo > toSeqNo) {
            return;
        }
        FileSet currentFiles;
        List<Batch> unwritten;
        synchronized (this) {
            currentFiles = files;
            unwritten = getUnwrittenBatches(fromSeqNo, toSeqNo, maxUnwrittenBytes);
        }
        boolean continues = currentFiles.visitBatches(
                fromSeqNo, toSeqNo, (segment, location) -> visitor.test(loader.loadBatch(segment, location)));
        for (int index = 0; continues && index < unwritten.size(); index++) {
            continues = visitor.test(unwritten.get(index));
        }
    }

    /** See {@link UnwrittenBatches#findBatches}. */
    public synchronized List<Batch> getUnwrittenBatches(long fromSeqNo, long toSeqNo, long maxBytes) {
        return unwrittenBatches.findBatches(fromSeqNo, toSeqNo, maxBytes);
    }

    /** Publishes {@code segments}, which now also hold the first {@code batchCount} unwritten batches. */
    public synchronized void publishSegments(List<HistorySegment> segments, int batchCount) {
        files = files.withSegments(segments);
        unwrittenBatches.removeFirst(batchCount);
        updateHeapBytes();
    }

    /**
     * Publishes {@code newFiles}, which hold every operation through {@code lastSeqNo}.
     *
     * @param remainder the later operations of the unwritten batch that spans {@code lastSeqNo}, if any
     */
    public synchronized void publishSealing(FileSet newFiles, long lastSeqNo, @Nullable Batch remainder) {
        files = newFiles;
        unwrittenBatches.removeStartingThrough(lastSeqNo);
        if (remainder != null) {
            unwrittenBatches.addFirst(remainder);
        }
        updateHeapBytes();
    }

    /** Returns the id entries so far, which no longer change. They stay visible until {@link #publishFrozenTable}. */
    public synchronized IdTable freezeTable() {
        activeTable.indexEntries();
        frozenTable = activeTable;
        activeTable = new IdTable();
        return frozenTable;
    }

    public synchronized void publishFrozenTable(IdRun run) {
        files = files.withRun(List.of(), run);
        frozenTable = new IdTable();
        updateHeapBytes();
    }

    /** Publishes the result of a merge or compaction. */
    public synchronized void publishFiles(FileSet newFiles) {
        files = newFiles;
        newestRequestMillis = Math.max(newestRequestMillis, findNewestRequestMillis(newFiles));
    }

    /** Replaces everything. */
    public synchronized void resetContent(FileSet newFiles, long newLiveDocumentCount, ReceivedCounts newReceived) {
        publishSegments(List.of(), unwrittenBatches.getBatchCount());
        files = newFiles;
        liveDocumentCount = newLiveDocumentCount;
        received = newReceived;
        newestRequestMillis = findNewestRequestMillis(newFiles);
        activeTable = new IdTable();
        frozenTable = new IdTable();
        updateHeapBytes();
    }

    /**
     * Returns the present content, which stays readable after {@link #resetContent} and the deletion of the files. It shares the id
     * tables, so nothing may be added before that reset. The caller excludes other writers, and closes the files of the result.
     */
    public StableHistory duplicateContent() throws IOException {
        FileSet mappedFiles = files.openMappings();
        synchronized (this) {
            StableHistory duplicate =
                    new StableHistory(mappedFiles, liveDocumentCount, received, new AtomicLong(), metadataCache);
            getUnwrittenBatches(0, Long.MAX_VALUE, Long.MAX_VALUE).forEach(duplicate.unwrittenBatches::addLast);
            activeTable.indexEntries();
            duplicate.newestRequestMillis = newestRequestMillis;
            duplicate.activeTable = activeTable;
            duplicate.frozenTable = frozenTable;
            return duplicate;
        }
    }

    public FileSet getFiles() {
        return files;
    }

    public synchronized ReceivedCounts getReceivedCounts() {
        return received;
    }

    public synchronized long getLiveDocumentCount() {
        return liveDocumentCount;
    }

    /** Returns the number of superseded versions and tombstones. */
    public synchronized long getObsoleteOperationCount() {
        return files.getOperationCount() + unwrittenBatches.getOperationCount() - liveDocumentCount;
    }

    /** Returns the index operations that this object has received through {@link #addBatch}. */
    public synchronized long getAddedIndexCount() {
        return addedOperationCount - addedDeleteCount;
    }

    public synchronized long getAddedDeleteCount() {
        return addedDeleteCount;
    }

    public synchronized long getSizeBytes() {
        return files.getSizeBytes() + unwrittenBatches.getEncodedBytes();
    }

    public synchronized long getUnwrittenHeapBytes() {
        return unwrittenBatches.getHeapBytes();
    }

    public synchronized long getHeapBytes() {
        return heapBytes;
    }

    private void updateHeapBytes() {
        long newHeapBytes = getUnwrittenHeapBytes() + activeTable.getHeapBytes() + frozenTable.getHeapBytes();
        nodeHeapBytes.addAndGet(newHeapBytes - heapBytes);
        heapBytes = newHeapBytes;
    }

    private static final class BatchCollector {
        final List<Batch> batches = new ArrayList<>();
        private long remainingBytes;

        BatchCollector(long maxBytes) {
            remainingBytes = Math.max(1, maxBytes);
        }

        /** Adds {@code batch} unless the limit was reached, and returns whether another batch would be added. */
        boolean addBatch(Batch batch) {
            if (remainingBytes > 0) {
                batches.add(batch);
                remainingBytes -= batch.getEncodedLength();
            }
            return remainingBytes > 0;
        }
    }
}
