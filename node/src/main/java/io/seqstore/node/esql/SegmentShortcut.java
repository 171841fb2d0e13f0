package io.seqstore.node.esql;

import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;

/** Computes a grouping for some segments without reading their rows. One instance serves one slice of a shard. */
interface SegmentShortcut {
    /** Returns false if the caller has to read the segment's rows. */
    boolean tryCollectSegment(SegmentMatches matches, GroupCollector collector) throws IOException;

    /** Call after the last segment. */
    default void finishCollection(GroupCollector collector) throws IOException {}
}
