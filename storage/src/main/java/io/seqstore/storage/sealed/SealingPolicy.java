package io.seqstore.storage.sealed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which operations of a copy become the next sealed range. Pure. Rows, and sealed segments that are too small to
 * compress well, are <em>loose</em>; a job turns the start of adjacent loose extents into one range.
 *
 * @param rangeBytes the raw bytes of a full range
 */
public record SealingPolicy(int rangeBytes) {
    /** Why the newest rows may be sealed before they fill a range, or must wait for more. */
    public enum Mode {
        /** Most new operations supersede others, so compaction will drop most rows. Only a large surplus is sealed. */
        OVERWRITING,
        /** Only full ranges are sealed. */
        NORMAL,
        /** The rows must leave the heap or the log soon, and would otherwise be written twice. */
        URGENT,
        /** No further rows are expected. */
        IDLE,
        /** An operator asked for the smallest size. */
        FORCED
    }

    /** A segment, or the unwritten batches, as far as they may be sealed. It starts after the previous extent. */
    public record Extent(long lastSeqNo, long rawBytes, SegmentKind kind) {}

    /**
     * Seal the operations from {@code fromSeqNo} on, until they total {@code targetBytes} or reach {@code maxSeqNo}.
     *
     * @param newest whether later rows can still join these, so that a small range gets a file of its own
     */
    public record Job(long fromSeqNo, long maxSeqNo, long targetBytes, boolean newest) {}

    /** Returns whether a sealed segment is encoded again together with its neighbors. */
    public boolean isSmall(long rawBytes) {
        return rawBytes < getMinRangeBytes();
    }

    /**
     * Returns the job for the newest loose extents that are due, or null. The extents are in sequence order. Adjacent rows are
     * sealed from their start, so that all copies have the same boundaries. Legacy segments are sealed one by one, newest first.
     */
    public @Nullable Job selectJob(List<Extent> extents, Mode mode) {
        for (int endIndex = extents.size(); endIndex > 0; ) {
            int startIndex = endIndex - 1;
            while (startIndex > 0 && canJoin(extents.get(startIndex)) && canJoin(extents.get(startIndex - 1))) {
                startIndex--;
            }
            Extent first = extents.get(startIndex);
            boolean newest = endIndex == extents.size() && canJoin(first);
            if (isLoose(first) && isDue(extents.subList(startIndex, endIndex), newest ? mode : Mode.FORCED)) {
                boolean leavesSmallRest = isSmall(sumBytes(extents.subList(startIndex, endIndex)) - rangeBytes);
                return new Job(
                        startIndex == 0 ? 0 : extents.get(startIndex - 1).lastSeqNo + 1,
                        extents.get(endIndex - 1).lastSeqNo,
                        leavesSmallRest ? 2L * rangeBytes : rangeBytes,
                        newest);
            }
            endIndex = startIndex;
        }
        return null;
    }

    /**
     * Returns the job that covers a range of another copy, or null if those operations are sealed or absent. It starts before
     * the range if rows precede that, and within it if this copy has sealed its start.
     */
    public @Nullable Job selectJobFor(List<Extent> extents, long firstSeqNo, long lastSeqNo) {
        long fromSeqNo = 0;
        for (int index = 0; index < extents.size(); index++) {
            Extent extent = extents.get(index);
            if (extent.lastSeqNo >= lastSeqNo) {
                return isLoose(extent) ? new Job(fromSeqNo, lastSeqNo, rangeBytes, true) : null;
            }
            // The last row segment can still grow, so no job starts at its end.
            boolean hasFixedEnd = extent.kind != SegmentKind.ROWS || index + 2 < extents.size();
            if (!isLoose(extent) || (extent.lastSeqNo < firstSeqNo && hasFixedEnd)) {
                fromSeqNo = extent.lastSeqNo + 1;
            }
        }
        return null;
    }

    private boolean isDue(List<Extent> loose, Mode mode) {
        long totalBytes = sumBytes(loose);
        long rowBytes = sumBytes(loose.stream()
                .filter(extent -> extent.kind != SegmentKind.SEALED)
                .toList());
        return switch (mode) {
            case OVERWRITING -> rowBytes >= 128L * rangeBytes;
            case NORMAL -> totalBytes >= rangeBytes;
            case URGENT -> totalBytes >= rangeBytes || rowBytes >= getMinRangeBytes();
            // A small segment grows by a quarter each time, which bounds the encodings of one document to five.
            case IDLE -> rowBytes > 0 && 5 * rowBytes >= totalBytes;
            case FORCED -> rowBytes > 0 || loose.size() > 1;
        };
    }

    private boolean canJoin(Extent extent) {
        return isLoose(extent) && extent.kind != SegmentKind.LEGACY_ROWS;
    }

    private boolean isLoose(Extent extent) {
        return extent.kind != SegmentKind.SEALED || isSmall(extent.rawBytes);
    }

    private long getMinRangeBytes() {
        return rangeBytes / 4;
    }

    private static long sumBytes(List<Extent> extents) {
        return extents.stream().mapToLong(Extent::rawBytes).sum();
    }
}
