package io.seqstore.storage.sealed;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.view.BatchView;
import io.seqstore.storage.view.OperationView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** A copy's own operations, decompressed: the input of a sealed range and the reference for its verification. */
public final class RangeRows implements OperationView {
    /** What an operation counts besides its source, which bounds the operations in a range of deletes. */
    private static final int OPERATION_BYTES = 32;

    private final List<Operation> operations = new ArrayList<>();
    private final WireWriter sources = new WireWriter();
    private int[] sourceOffsets = new int[64];
    private long[] terms = new long[64];
    private long[] mappingVersions = new long[64];
    private boolean appendOnly = true;
    private long storedDigest;

    /** Returns about what {@code batch} adds to {@link #getRawBytes}. */
    public static long estimateRawBytes(Batch batch) {
        return batch.getSources().getRawBytes() + (long) OPERATION_BYTES * batch.getOperationCount();
    }

    /**
     * Appends the operations of {@code view} in an inclusive range that {@code seqNoFilter} accepts.
     *
     * @param readsSources false leaves their sources empty
     */
    public void addOperations(
            OperationView view, long fromSeqNo, long toSeqNo, LongPredicate seqNoFilter, boolean readsSources) {
        int checksum = view instanceof RangeView range
                ? range.getHeader().payloadChecksum()
                : ((BatchView) view).batch().getChecksum();
        storedDigest = DataFile.extendDigest(storedDigest, checksum);
        for (int index = view.findCeilingIndex(fromSeqNo); index < view.getOperationCount(); index++) {
            Operation operation = view.getOperation(index);
            if (operation.seqNo() > toSeqNo) {
                break;
            }
            if (seqNoFilter.test(operation.seqNo())) {
                addOperation(
                        operation,
                        view.getTerm(index),
                        view.getMappingVersion(index),
                        readsSources ? view.readSource(index) : Source.EMPTY);
            }
        }
    }

    public void addOperation(Operation operation, long term, long mappingVersion, Source source) {
        int index = operations.size();
        if (index + 1 == sourceOffsets.length) {
            sourceOffsets = Arrays.copyOf(sourceOffsets, 2 * sourceOffsets.length);
            terms = Arrays.copyOf(terms, sourceOffsets.length);
            mappingVersions = Arrays.copyOf(mappingVersions, sourceOffsets.length);
        }
        operations.add(operation);
        terms[index] = term;
        mappingVersions[index] = mappingVersion;
        sourceOffsets[index + 1] = sources.writeRawBytes(source.buffer(), source.offset(), source.length())
                .getLength();
        appendOnly &= operation.type() == OperationType.INDEX && operation.previousSeqNo() < 0;
    }

    /** Removes the operations and keeps the buffers. */
    public void clear() {
        operations.clear();
        sources.clear();
        appendOnly = true;
        storedDigest = 0;
    }

    /** Returns a digest of the checksums of the batches and ranges that the operations came from, which cover their sources. */
    public long getStoredDigest() {
        return storedDigest;
    }

    /** Returns the measure by which ranges are cut: the bytes of the sources, and a constant per operation. */
    public long getRawBytes() {
        return sources.getLength() + (long) OPERATION_BYTES * operations.size();
    }

    int getCapacityBytes() {
        return sources.getBuffer().length;
    }

    @Override
    public long getLastSeqNo() {
        return operations.getLast().seqNo();
    }

    @Override
    public int getOperationCount() {
        return operations.size();
    }

    @Override
    public boolean isAppendOnly() {
        return appendOnly;
    }

    @Override
    public int findCeilingIndex(long seqNo) {
        return findCeilingIndex(operations, seqNo);
    }

    static int findCeilingIndex(List<Operation> operations, long seqNo) {
        int low = 0;
        int high = operations.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (operations.get(middle).seqNo() < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public Operation getOperation(int index) {
        return operations.get(index);
    }

    @Override
    public long getTerm(int index) {
        return terms[index];
    }

    @Override
    public long getMappingVersion(int index) {
        return mappingVersions[index];
    }

    @Override
    public Source readSource(int index) {
        return new Source(sources.getBuffer(), sourceOffsets[index], sourceOffsets[index + 1] - sourceOffsets[index]);
    }
}
