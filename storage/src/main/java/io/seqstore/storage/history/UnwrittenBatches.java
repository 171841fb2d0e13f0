package io.seqstore.storage.history;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.storage.sealed.RangeRows;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.sealed.SegmentKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stable batches of a copy that are in no file yet, in sequence order. They stay for about a minute. Not thread-safe. */
final class UnwrittenBatches {
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    /** What a decoded batch takes beyond its encoding, in about 20 objects that the collector has to copy. */
    private static final int DECODED_OVERHEAD_BYTES = 768;

    private final ArrayList<Entry> entries = new ArrayList<>();
    private long removedRawBytes;
    private long encodedBytes;
    private long overheadBytes;
    private long operationCount;

    /**
     * A small batch is kept only as its bytes.
     *
     * @param rawEndOffset the raw bytes of this batch and all that were ever added before it
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(
            long firstSeqNo,
            long lastSeqNo,
            int operationCount,
            long rawEndOffset,
            byte @Nullable [] encoded,
            @Nullable Batch decoded) {
        /** The entry does not keep the whole message or log frame that the batch came in. */
        static Entry of(Batch batch, long rawEndOffset) {
            int length = batch.getEncodedLength();
            boolean small = length < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
            byte[] copy = small || batch.getBuffer().length - length > length / 4 ? batch.toByteArray() : null;
            return new Entry(
                    batch.getFirstSeqNo(),
                    batch.getLastSeqNo(),
                    batch.getOperationCount(),
                    rawEndOffset,
                    small ? copy : null,
                    small ? null : copy == null ? batch : Batch.wrap(copy));
        }

        Batch getBatch() {
            return decoded != null ? decoded : Batch.wrap(requireNonNull(encoded));
        }

        int getLength() {
            return decoded != null ? decoded.getEncodedLength() : requireNonNull(encoded).length;
        }
    }

    void addBatch(Batch batch) {
        Entry entry = Entry.of(batch, removedRawBytes + getRawBytes() + RangeRows.estimateRawBytes(batch));
        entries.add(entry);
        countEntry(entry, 1);
    }

    /** Removes the operations through {@code seqNo}. */
    void removeThrough(long seqNo) {
        List<Entry> removed = entries.subList(0, findIndexAfter(seqNo));
        for (Entry entry : removed) {
            countEntry(entry, -1);
            removedRawBytes = entry.rawEndOffset;
        }
        removed.clear();
        if (entries.isEmpty()) {
            entries.trimToSize();
        } else if (entries.getFirst().firstSeqNo <= seqNo) {
            Entry cut = entries.getFirst();
            Batch rest = BatchBuilder.sliceBatch(cut.getBatch(), seqNo + 1, Long.MAX_VALUE);
            entries.set(0, Entry.of(rest, cut.rawEndOffset));
            removedRawBytes = cut.rawEndOffset - RangeRows.estimateRawBytes(rest);
            countEntry(cut, -1);
            countEntry(entries.getFirst(), 1);
        }
    }

    /** Returns the entries that overlap an inclusive range, stopping once they total {@code maxBytes}. */
    List<Entry> findEntries(long fromSeqNo, long toSeqNo, long maxBytes) {
        List<Entry> found = new ArrayList<>();
        long remainingBytes = Math.max(1, maxBytes);
        for (int index = findIndexAfter(fromSeqNo - 1);
                index < entries.size() && entries.get(index).firstSeqNo <= toSeqNo && remainingBytes > 0;
                index++) {
            found.add(entries.get(index));
            remainingBytes -= entries.get(index).getLength();
        }
        return found;
    }

    /** Returns the batches that end at or before {@code limitSeqNo}, or null if there are none. */
    SealingPolicy.@Nullable Extent findExtent(long limitSeqNo) {
        int endIndex = findIndexAfter(limitSeqNo);
        if (endIndex == 0) {
            return null;
        }
        Entry last = entries.get(endIndex - 1);
        return new SealingPolicy.Extent(last.lastSeqNo, last.rawEndOffset - removedRawBytes, SegmentKind.ROWS);
    }

    long getRawBytes() {
        return entries.isEmpty() ? 0 : entries.getLast().rawEndOffset - removedRawBytes;
    }

    long getEncodedBytes() {
        return encodedBytes;
    }

    long getHeapBytes() {
        return encodedBytes + overheadBytes;
    }

    long getOperationCount() {
        return operationCount;
    }

    /** Returns the index of the first entry that ends after {@code seqNo}, or the entry count. */
    private int findIndexAfter(long seqNo) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.get(middle).lastSeqNo <= seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void countEntry(Entry entry, long sign) {
        encodedBytes += sign * entry.getLength();
        overheadBytes += sign * (ENTRY_OVERHEAD_BYTES + (entry.decoded == null ? 0 : DECODED_OVERHEAD_BYTES));
        operationCount += sign * entry.operationCount;
    }
}
