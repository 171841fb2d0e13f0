package io.seqstore.search.index;

import io.seqstore.search.index.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which segments of another copy's listing replace or extend the local ones. Copies that built for themselves have other
 * segment boundaries, so a listed segment is narrowed to the part of its range that no remaining local segment covers.
 *
 * @param resumeSeqNo above the local segments if this copy must index up to it before it can import; else -1
 * @param privateSeqNo the end of the last listed segment that may not be fetched, or -1. This copy merges up to it for itself.
 */
public record ImportPlan(List<Step> steps, long resumeSeqNo, long privateSeqNo) {
    /** The file of {@code entry} replaces the local segments within {@code narrowed}. */
    public record Step(SegmentListing.Entry entry, SegmentInfo narrowed) {}

    /** @param importable whether the file of a listed segment may be fetched */
    public static ImportPlan create(
            List<SegmentInfo> local, long sealedSeqNo, SegmentListing listing, Predicate<SegmentInfo> importable) {
        List<Step> steps = new ArrayList<>();
        long privateSeqNo = -1;
        for (SegmentListing.Entry entry : listing.entries()) {
            SegmentInfo listed = entry.file().info();
            SegmentInfo narrowed = narrowRange(listed, local);
            boolean required = listed.lastSeqNo() > sealedSeqNo;
            if (!importable.test(listed)) {
                privateSeqNo = listed.lastSeqNo();
            } else if (2 * getRangeLength(narrowed) >= getRangeLength(listed)
                    && (required || isMergeOf(narrowed, local))) {
                steps.add(new Step(entry, narrowed));
                continue;
            }
            if (required) {
                return new ImportPlan(List.of(), listed.lastSeqNo(), privateSeqNo);
            }
        }
        return new ImportPlan(steps, -1, privateSeqNo);
    }

    boolean replacesSegment(SegmentInfo segment) {
        return steps.stream().anyMatch(step -> containsRange(step.narrowed, segment));
    }

    private static SegmentInfo narrowRange(SegmentInfo listed, List<SegmentInfo> local) {
        long firstSeqNo = listed.firstSeqNo();
        long lastSeqNo = listed.lastSeqNo();
        for (SegmentInfo segment : local) {
            if (segment.firstSeqNo() < listed.firstSeqNo()) {
                firstSeqNo = Math.max(firstSeqNo, segment.lastSeqNo() + 1);
            }
            if (segment.lastSeqNo() > listed.lastSeqNo()) {
                lastSeqNo = Math.min(lastSeqNo, segment.firstSeqNo() - 1);
            }
        }
        return new SegmentInfo(listed.fileName(), listed.documentCount(), firstSeqNo, lastSeqNo);
    }

    /** Returns whether {@code listed} combines local segments, or drops at least half of the documents of one. */
    private static boolean isMergeOf(SegmentInfo listed, List<SegmentInfo> local) {
        List<SegmentInfo> inputs =
                local.stream().filter(segment -> containsRange(listed, segment)).toList();
        return inputs.size() > 1
                || (inputs.size() == 1 && inputs.getFirst().documentCount() >= 2L * listed.documentCount());
    }

    private static boolean containsRange(SegmentInfo outer, SegmentInfo inner) {
        return inner.firstSeqNo() >= outer.firstSeqNo() && inner.lastSeqNo() <= outer.lastSeqNo();
    }

    private static long getRangeLength(SegmentInfo segment) {
        return segment.lastSeqNo() - segment.firstSeqNo() + 1;
    }
}
