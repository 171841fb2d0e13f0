package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdTable;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.view.BatchAssembler;
import io.seqstore.storage.view.BatchView;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The files of a copy with the stable batches and id entries that are not in them yet. Thread-safe: the monitor guards
 * the fields and is never held during I/O. Callers that read pin an epoch of the {@link FileReclaimer}.
 */
public final class StableHistory {
    /** The share of overwrites is a moving average over about this many operations. */
    private static final int RECENT_OPERATION_COUNT = 1 << 15;

    /** Receives the operations of a batch or a sealed range from {@code fromSeqNo} on, and returns whether to continue. */
    @FunctionalInterface
    public interface ViewVisitor {
        boolean visitView(OperationView view, long fromSeqNo);
    }

    private final AtomicLong nodeHeapBytes;
    private final Decoder.Pool decoders;
    private final UnwrittenBatches unwritten = new UnwrittenBatches();
    private volatile FileSet files;
    private IdTable activeTable = new IdTable();
    private IdTable frozenTable = new IdTable();
    private long liveDocumentCount;
    private long recentOperationCount;
    private long recentObsoleteCount;
    private long heapBytes;

    /** @param nodeHeapBytes the sum of {@link #getHeapBytes} over the node, which this object keeps current */
    public StableHistory(FileSet files, long liveDocumentCount, AtomicLong nodeHeapBytes, Decoder.Pool decoders) {
        this.decoders = decoders;
        this.files = files;
        this.liveDocumentCount = liveDocumentCount;
        this.nodeHeapBytes = nodeHeapBytes;
    }

    /** Appends the next stable batch.  */
    public synchronized void addBatch(Batch batch) {
        int operationCount = batch.getOperationCount();
        long previousLiveCount = liveDocumentCount;
        if (batch.hasOnlyGeneratedIds()
                && batch.isAppendOnly()
                && batch.getRequestIds().size() == 1) {
            addRequest(batch, 0, operationCount, true);
            liveDocumentCount += operationCount;
        } else {
            addOperations(batch);
        }
        if (recentOperationCount > RECENT_OPERATION_COUNT) {
            recentOperationCount /= 2;
            recentObsoleteCount /= 2;
        }
        recentOperationCount += operationCount;
        recentObsoleteCount += operationCount - (liveDocumentCount - previousLiveCount);
        unwritten.addBatch(batch);
        updateHeapBytes();
    }

    private void addOperations(Batch batch) {
        List<IdKey> keys = new ArrayList<>(batch.getOperationCount());
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (!batch.hasGeneratedId(index)) {
                keys.add(IdKey.ofOperation(batch, index));
            }
        }
        activeTable.prefetchSlots(keys);
        Iterator<IdKey> remainingKeys = keys.iterator();
        int requestStartIndex = 0;
        boolean hasGeneratedId = false;
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (batch.hasGeneratedId(index)) {
                hasGeneratedId = true;
            } else {
                activeTable.putEntry(remainingKeys.next(), DocumentVersion.of(batch, index));
            }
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
            index++;
        }
        activeTable.putEntry(
                IdKey.ofRequest(batch.getRequestId(startIndex)),
                new DocumentVersion(batch.getSeqNo(startIndex), batch.getTerm(), index - startIndex, !hasGeneratedId));
    }

    public @Nullable DocumentVersion findValue(IdKey key) throws IOException {
        DocumentVersion value;
        FileSet currentFiles;
        synchronized (this) {
            value = activeTable.findValue(key);
            value = value != null ? value : frozenTable.findValue(key);
            currentFiles = files;
        }
        return value != null ? value : currentFiles.findValue(key, decoders);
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
        return request == null ? null : findGeneratedVersion(parsed, request.seqNo());
    }

    private @Nullable DocumentVersion findGeneratedVersion(GeneratedIds.ParsedId id, long requestSeqNo)
            throws IOException {
        try (Decoder decoder = acquireDecoder()) {
            OperationView view = findCeilingView(requestSeqNo, decoder);
            if (view == null) {
                return null;
            }
            // Items that failed took no sequence number, so the operation is at or before this index.
            for (int index = view.findCeilingIndex(requestSeqNo + id.itemIndex() + 1) - 1; index >= 0; index--) {
                Operation operation = view.getOperation(index);
                if (operation.seqNo() < requestSeqNo) {
                    break;
                }
                if (operation.itemIndex() <= id.itemIndex()
                        && operation.requestId().equals(id.requestId())) {
                    return operation.itemIndex() == id.itemIndex() && operation.explicitId() == null
                            ? new DocumentVersion(
                                    operation.seqNo(),
                                    view.getTerm(index),
                                    operation.version(),
                                    operation.type() == OperationType.DELETE)
                            : null;
                }
            }
            return null;
        }
    }

    /** The caller closes the result. */
    public Decoder acquireDecoder() {
        return decoders.acquireDecoder();
    }

    /** Returns the first batch or sealed range that ends at or after {@code seqNo}. Its content may be loaded on use. */
    public @Nullable OperationView findCeilingView(long seqNo, Decoder decoder) throws IOException {
        FileSet currentFiles;
        List<UnwrittenBatches.Entry> entries;
        synchronized (this) {
            currentFiles = files;
            entries = unwritten.findEntries(seqNo, Long.MAX_VALUE, 1);
        }
        OperationView view = currentFiles.findCeilingView(seqNo, decoder);
        return view != null || entries.isEmpty()
                ? view
                : decoder.openBatch(entries.getFirst().getBatch());
    }

    /**
     * Returns batches that cover an inclusive range, stopping once they total {@code maxBytes}.
     *
     * @param portable see {@link BatchAssembler}
     */
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes, boolean portable) throws IOException {
        BatchCollector collector = new BatchCollector(maxBytes);
        try (Decoder decoder = acquireDecoder()) {
            visitViews(
                    fromSeqNo,
                    toSeqNo,
                    maxBytes,
                    decoder,
                    (view, firstSeqNo) -> view instanceof BatchView rows
                            ? collector.addBatch(rows.batch())
                            : new BatchAssembler(portable, files.compactedSeqNo())
                                    .assembleBatches(view, firstSeqNo, toSeqNo, collector::addBatch));
        }
        return collector.batches;
    }

    /** Visits what overlaps an inclusive range, in order. Batches are whole; the unwritten ones end after {@code maxBytes}. */
    public void visitViews(long fromSeqNo, long toSeqNo, long maxBytes, Decoder decoder, ViewVisitor visitor)
            throws IOException {
        if (fromSeqNo > toSeqNo) {
            return;
        }
        FileSet currentFiles;
        List<UnwrittenBatches.Entry> entries;
        synchronized (this) {
            currentFiles = files;
            entries = unwritten.findEntries(fromSeqNo, toSeqNo, maxBytes);
        }
        boolean continues = currentFiles.visitBatches(
                fromSeqNo,
                toSeqNo,
                (segment, location) -> visitor.visitView(
                        location.isSealedRange()
                                ? segment.openView(location, decoder)
                                : decoder.openBatch(segment.readBatch(location)),
                        Math.max(fromSeqNo, segment.getInfo().minSeqNo())));
        for (int index = 0; continues && index < entries.size(); index++) {
            continues = visitor.visitView(decoder.openBatch(entries.get(index).getBatch()), fromSeqNo);
        }
    }

    /** Returns the segments and then the unwritten batches, as far as whole entries end at or before {@code limitSeqNo}. */
    public List<SealingPolicy.Extent> listExtents(long limitSeqNo) throws IOException {
        FileSet currentFiles;
        SealingPolicy.Extent lastExtent;
        synchronized (this) {
            currentFiles = files;
            lastExtent = unwritten.findExtent(limitSeqNo);
        }
        List<SealingPolicy.Extent> extents = new ArrayList<>();
        for (Segment segment : currentFiles.segments()) {
            SealingPolicy.Extent extent = segment.findExtent(limitSeqNo);
            if (extent != null) {
                extents.add(extent);
            }
        }
        if (lastExtent != null) {
            extents.add(lastExtent);
        }
        return extents;
    }

    /** Returns the unwritten batches that start at or before {@code toSeqNo}. */
    public List<Batch> getUnwrittenBatches(long toSeqNo) {
        List<UnwrittenBatches.Entry> entries;
        synchronized (this) {
            entries = unwritten.findEntries(0, toSeqNo, Long.MAX_VALUE);
        }
        return entries.stream().map(UnwrittenBatches.Entry::getBatch).toList();
    }

    /** Publishes {@code segments}, which now hold every operation through {@code lastSeqNo}. */
    public synchronized void publishSegments(List<Segment> segments, long lastSeqNo) {
        files = files.withSegments(segments);
        unwritten.removeThrough(lastSeqNo);
        updateHeapBytes();
    }

    /** Returns the id entries so far, which no longer change. They stay visible until {@link #publishFrozenTable}. */
    public synchronized IdTable freezeTable() {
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
    }

    /** Replaces everything. */
    public synchronized void resetContent(FileSet newFiles, long newLiveDocumentCount) {
        unwritten.removeThrough(Long.MAX_VALUE);
        files = newFiles;
        liveDocumentCount = newLiveDocumentCount;
        activeTable = new IdTable();
        frozenTable = new IdTable();
        updateHeapBytes();
    }

    public FileSet getFiles() {
        return files;
    }

    public synchronized long getLiveDocumentCount() {
        return liveDocumentCount;
    }

    /** Returns the number of superseded versions and tombstones. */
    public synchronized long getObsoleteOperationCount() {
        return files.getOperationCount() + unwritten.getOperationCount() - liveDocumentCount;
    }

    /** Returns whether most recent operations have made an operation obsolete. */
    public synchronized boolean isOverwriting() {
        return 2 * recentObsoleteCount > recentOperationCount;
    }

    public synchronized long getUnwrittenRawBytes() {
        return unwritten.getRawBytes();
    }

    public synchronized long getSizeBytes() {
        return files.getSizeBytes() + unwritten.getEncodedBytes();
    }

    public synchronized long getUnwrittenHeapBytes() {
        return unwritten.getHeapBytes();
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
