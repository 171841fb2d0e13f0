package io.seqstore.storage.view;

import io.seqstore.columnar.FieldCursor;
import io.seqstore.common.batch.Operation;
import java.util.Arrays;

/**
 * The operations of a batch or a sealed range, in ascending sequence order. It holds whole requests. Reads may throw
 * {@code UncheckedIOException} and {@code CorruptDataException}. Not thread-safe.
 */
public interface OperationView {
    /** The bytes of a document, which are valid until the next read through the same {@link Decoder}. */
    record Source(byte[] buffer, int offset, int length) {
        public static final Source EMPTY = new Source(new byte[0], 0, 0);

        public byte[] toByteArray() {
            return Arrays.copyOfRange(buffer, offset, offset + length);
        }

        public boolean hasSameBytes(Source other) {
            return Arrays.equals(
                    buffer, offset, offset + length, other.buffer, other.offset, other.offset + other.length);
        }
    }

    /** Returns the inclusive end of the slots that the view covers. */
    long getLastSeqNo();

    int getOperationCount();

    /** Returns whether no operation is a delete or supersedes a live version. */
    boolean isAppendOnly();

    /** Returns the index of the first operation at or above {@code seqNo}, or the operation count. */
    int findCeilingIndex(long seqNo);

    Operation getOperation(int index);

    long getTerm(int index);

    long getMappingVersion(int index);

    /** Returns no bytes for a delete. Ascending indexes are the cheapest order. */
    Source readSource(int index);

    /** Moves {@code cursor} to the source of an operation, and returns its value count. */
    default int seekField(FieldCursor cursor, int index) {
        Source source = readSource(index);
        return cursor.seek(source.buffer, source.offset, source.length);
    }

    /** Returns whether {@code index}, which may be the operation count, is not within a request. */
    default boolean isRequestBoundary(int index) {
        return index == 0
                || index == getOperationCount()
                || !getOperation(index - 1)
                        .requestId()
                        .equals(getOperation(index).requestId());
    }

    /** Returns the index of the operation with {@code seqNo}, or -1. */
    default int findOperationIndex(long seqNo) {
        int index = findCeilingIndex(seqNo);
        return index < getOperationCount() && getOperation(index).seqNo() == seqNo ? index : -1;
    }
}
