package io.seqstore.search.index;

import io.seqstore.common.batch.Batch;
import io.seqstore.search.index.document.OperationParser;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/** Iterates the operations in an inclusive range of sequence numbers, reading a few batches at a time. */
public final class OperationCursor {
    private final OperationSource source;
    private final long lastSeqNo;
    private final LongPredicate filter;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long nextSeqNo;
    private long unreadSeqNo;

    // The remaining operations of the first batch.
    private int index;
    private int endIndex;

    /** The operations of the first batch that are in the range. */
    private int selectedCount;

    public OperationCursor(OperationSource source, long firstSeqNo, long lastSeqNo) {
        this(source, firstSeqNo, lastSeqNo, _ -> true);
    }

    /** Skips the operations whose sequence numbers {@code filter} rejects. */
    OperationCursor(OperationSource source, long firstSeqNo, long lastSeqNo, LongPredicate filter) {
        this.filter = filter;
        this.source = source;
        this.lastSeqNo = lastSeqNo;
        nextSeqNo = firstSeqNo;
        unreadSeqNo = firstSeqNo;
    }

    public void parseRemainingOperations(OperationParser parser) {
        while (hasOperation()) {
            parseNextOperation(parser);
        }
        parser.flushDocuments();
    }

    boolean hasOperation() {
        while (index == endIndex) {
            batches.poll();
            if (batches.isEmpty()
                    && (unreadSeqNo > lastSeqNo || !batches.addAll(source.readBatches(unreadSeqNo, lastSeqNo)))) {
                return false;
            }
            Batch batch = batches.getFirst();
            index = batch.findCeilingIndex(unreadSeqNo);
            endIndex = batch.findCeilingIndex(lastSeqNo + 1);
            selectedCount = endIndex - index;
            unreadSeqNo = batch.getLastSeqNo() + 1;
        }
        return true;
    }

    /** Requires {@link #hasOperation}. The caller must finally flush the parser. */
    void parseNextOperation(OperationParser parser) {
        var _ = tryParseNextOperation(parser, Long.MAX_VALUE);
    }

    /** As {@link #parseNextOperation}, but returns false and stays at an operation whose source is a row of more than {@code maxRowBytes}, and at any if that is not positive. */
    boolean tryParseNextOperation(OperationParser parser, long maxRowBytes) {
        long seqNo = peekSeqNo();
        if (maxRowBytes <= 0
                || (filter.test(seqNo)
                        && !parser.tryParseOperation(batches.getFirst(), index, selectedCount, maxRowBytes))) {
            return false;
        }
        nextSeqNo = seqNo + 1;
        index++;
        return true;
    }

    /** Returns the sequence number of the next operation. Requires {@link #hasOperation}. */
    long peekSeqNo() {
        return batches.getFirst().getSeqNo(index);
    }

    /** Returns the sequence number after the last parsed operation; initially the start of the range. */
    long getNextSeqNo() {
        return nextSeqNo;
    }
}
