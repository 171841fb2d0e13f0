package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.sealed.RangeHeader;
import io.seqstore.storage.sealed.RangeRows;

/** The encoding of a batch or a sealed range, which start with the same prefix, with what a segment records of it. */
record SegmentEntry(
        byte[] buffer,
        int offset,
        long firstSeqNo,
        long lastSeqNo,
        int operationCount,
        long rawBytes,
        boolean isSealedRange) {
    static SegmentEntry ofBatch(Batch batch) {
        return new SegmentEntry(
                batch.getBuffer(),
                batch.getOffset(),
                batch.getFirstSeqNo(),
                batch.getLastSeqNo(),
                batch.getOperationCount(),
                RangeRows.estimateRawBytes(batch),
                false);
    }

    static SegmentEntry ofRange(byte[] range) {
        RangeHeader header = RangeHeader.decodeHeader(range, 0);
        return new SegmentEntry(
                range, 0, header.firstSeqNo(), header.lastSeqNo(), header.operationCount(), header.rawBytes(), true);
    }

    int getLength() {
        return Batch.peekEncodedLength(buffer, offset);
    }

    int getChecksum() {
        return RangeHeader.peekChecksum(buffer, offset);
    }

    BatchLocation createLocation(int fileOffset) {
        return new BatchLocation(
                firstSeqNo,
                lastSeqNo,
                fileOffset,
                getLength(),
                Batch.peekMetadataLength(buffer, offset),
                isSealedRange);
    }
}
