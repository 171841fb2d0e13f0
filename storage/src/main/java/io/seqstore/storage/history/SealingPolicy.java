package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchSealer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which consecutive stable batches become one sealed batch, and when. It is pure.
 *
 * @param limit the largest total of the inputs of one sealed batch
 * @param idleMillis a copy whose checkpoint has not advanced for this long merges an incomplete group
 * @param encoderTimeoutMillis how long a replica waits for its primary's sealed batch before it encodes its own
 * @param compactionPauseMillis how long sealing waits after an automatic compaction, unless the copy is idle. While compactions
 *     follow each other sooner, they drop most operations, and seal the others.
 */
public record SealingPolicy(Size limit, long idleMillis, long encoderTimeoutMillis, long compactionPauseMillis) {
    /**
     * From this share of the limit on, a group is sealed with all that it holds. A coordinator's turn of 200,000 operations thus
     * leaves no remainder, which would wait for the next turn.
     */
    private static final double FULL_RATIO = 0.85;

    /** Longer than the pauses between the turns of a shard that is still being filled, whose merges would all be repeated. */
    private static final long IDLE_MILLIS = 300_000;

    /** @param metadataBytes what a get must read before any source */
    public record Size(long operationCount, long sourceBytes, long encodedBytes, long metadataBytes) {
        /** The metadata of an unmerged batch, so that a request counts the same before and after a merge. */
        private static final int REQUEST_BYTES = 64;

        /** The input, the blocks of the output, and the output. */
        private static final int ENCODED_COPY_COUNT = 3;

        /** A decoded row block, the payload that it joins, and the output of the compressor. */
        private static final int ROW_BLOCK_COPY_COUNT = 3;

        static Size of(Batch batch) {
            return new Size(
                    batch.getOperationCount(),
                    batch.getSources().getRawBytes(),
                    batch.getEncodedLength(),
                    Math.max(
                            batch.getMetadataLength(),
                            (long) REQUEST_BYTES * batch.getRequestIds().size()));
        }

        Size plus(Size other) {
            return new Size(
                    operationCount + other.operationCount,
                    sourceBytes + other.sourceBytes,
                    encodedBytes + other.encodedBytes,
                    metadataBytes + other.metadataBytes);
        }

        long estimateEncodingBytes(int maxRowBlockBytes) {
            return ENCODED_COPY_COUNT * encodedBytes
                    + (long) ROW_BLOCK_COPY_COUNT * maxRowBlockBytes
                    + BatchSealer.estimateHeapBytes(operationCount, sourceBytes);
        }

        /** Returns the highest ratio of a component to that of {@code limit}. */
        double computeRatio(Size limit) {
            return Math.max(
                    Math.max((double) operationCount / limit.operationCount, (double) sourceBytes / limit.sourceBytes),
                    Math.max((double) encodedBytes / limit.encodedBytes, (double) metadataBytes / limit.metadataBytes));
        }
    }

    /**
     * Consecutive batches of one term and mapping version, of which the last ends at {@code lastSeqNo}.
     *
     * @param mergedOperationCount the operations of the first batch if an earlier merge produced it, and otherwise 0
     * @param maxRowBlockBytes the largest decoded row block, which one large source can make exceed every limit
     */
    public record Group(
            long term,
            long mappingVersion,
            long lastSeqNo,
            Size size,
            int mergedOperationCount,
            int maxRowBlockBytes,
            State state) {
        /** Returns the heap for reading the group and encoding it. */
        public long estimateEncodingBytes() {
            return size.estimateEncodingBytes(maxRowBlockBytes);
        }

        public boolean isClosed() {
            return state != State.OPEN;
        }

        private Group withState(State newState) {
            return new Group(term, mappingVersion, lastSeqNo, size, mergedOperationCount, maxRowBlockBytes, newState);
        }
    }

    public enum State {
        OPEN,
        CLOSED,
        /** One batch that is stored as it is. */
        FINISHED
    }

    public enum Action {
        WAIT,
        /** Replace the group with one batch that a later group includes again. */
        MERGE,
        /** Replace the group with one batch that only a compaction rewrites. */
        SEAL
    }

    /** The memory of an encoder grows with the limits on bytes, so they follow the heap. */
    public static SealingPolicy ofHeap(long maxHeapBytes) {
        return new SealingPolicy(
                new Size(
                        230_000,
                        Math.min(maxHeapBytes / 8, 256L << 20),
                        Math.min(maxHeapBytes / 64, 32L << 20),
                        256 << 10),
                IDLE_MILLIS,
                60_000,
                60_000);
    }

    /** Returns the heap for another copy's batch, its restored form, and the inputs that it spans, which can take twice the limit. */
    public long estimateAdoptionBytes(Group group) {
        return 4 * limit.encodedBytes + group.maxRowBlockBytes;
    }

    /** Returns the heap for reading {@code batch} and encoding it alone. */
    static long estimateEncodingBytes(Batch batch) {
        return Size.of(batch).estimateEncodingBytes(batch.getSources().getMaxRowBlockBytes());
    }

    /**
     * Returns the open or absent {@code group} with {@code batch}, or closed without it.
     *
     * @param sparseSeqNo a gap is allowed before a batch that starts at or below it, where compaction has dropped operations
     */
    public Group extendGroup(@Nullable Group group, Batch batch, long sparseSeqNo) {
        Size size = group == null ? Size.of(batch) : group.size.plus(Size.of(batch));
        if (group != null
                && (isFinished(batch)
                        || size.computeRatio(limit) > 1
                        || batch.getTerm() != group.term
                        || batch.getMappingVersion() != group.mappingVersion
                        || batch.getFirstSeqNo() > Math.max(group.lastSeqNo + 1, sparseSeqNo))) {
            return group.withState(State.CLOSED);
        }
        return new Group(
                batch.getTerm(),
                batch.getMappingVersion(),
                batch.getLastSeqNo(),
                size,
                group != null ? group.mergedOperationCount : batch.isSealed() ? batch.getOperationCount() : 0,
                Math.max(
                        group == null ? 0 : group.maxRowBlockBytes,
                        batch.getSources().getMaxRowBlockBytes()),
                isFinished(batch) ? State.FINISHED : size.computeRatio(limit) >= 1 ? State.CLOSED : State.OPEN);
    }

    /**
     * A merge must add half as many operations as the previous one produced, so all merges of a group together encode each
     * operation at most three times on average.
     *
     * @param isIdle whether no operation has arrived for {@link #idleMillis}, and every copy holds all of them. The catch-up of
     *     an absent copy would have to cut a batch that spans its checkpoint.
     * @param compactionAgeMillis the time since the last automatic compaction
     */
    public Action selectAction(Group group, boolean isIdle, boolean isForced, long compactionAgeMillis) {
        if (compactionAgeMillis < compactionPauseMillis && !isIdle && !isForced) {
            return Action.WAIT;
        }
        if (group.isClosed()
                || group.size.computeRatio(limit) >= FULL_RATIO
                || ((isIdle || isForced) && isLarge(group.size))) {
            return Action.SEAL;
        }
        long addedCount = group.size.operationCount - group.mergedOperationCount;
        return (isForced && addedCount > 0) || (isIdle && 2 * addedCount >= group.mergedOperationCount)
                ? Action.MERGE
                : Action.WAIT;
    }

    /** Encoding a batch above the limit would take too much memory. */
    boolean isFinished(Batch batch) {
        return (batch.isSealed() && isLarge(Size.of(batch))) || batch.getEncodedLength() > limit.encodedBytes;
    }

    private boolean isLarge(Size size) {
        return size.computeRatio(limit) >= 0.5;
    }
}
