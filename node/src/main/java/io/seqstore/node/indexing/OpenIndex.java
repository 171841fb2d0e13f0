package io.seqstore.node.indexing;

import io.seqstore.common.FileLookups;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.ShardIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A search index that history can extend.
 *
 * @param minimumVisibleSeqNo below this number, compacted history does not describe a state that the shard had
 */
record OpenIndex(ShardIndex index, long minimumVisibleSeqNo) {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenIndex.class);

    /**
     * Opens the index in {@code directory}, or an empty one if {@code discard} is set or compaction has dropped operations
     * that it lacks. The caller holds a history lease. Sibling directories belong to other histories or formats, and are deleted.
     */
    static OpenIndex open(Path directory, HistorySource source, IndexResources resources, boolean discard)
            throws IOException {
        if (discard || !FileLookups.exists(directory)) {
            IOUtils.rm(directory.getParent());
        }
        long compactedSeqNo = source.history().getCompactedSeqNo();
        ShardIndex index = new ShardIndex(directory, source, resources);
        if (index.getIndexedSeqNo() < 0 || index.getIndexedSeqNo() >= compactedSeqNo) {
            return new OpenIndex(index, compactedSeqNo);
        }
        LOGGER.info(
                "rebuilding search index {}: indexedSeqNo={} is below compactedSeqNo={}",
                directory,
                index.getIndexedSeqNo(),
                compactedSeqNo);
        index.close();
        return open(directory, source, resources, true);
    }

    ExportedSegments<IndexedRange> buildRange(RangeRequest range) {
        try {
            return index.buildRange(range);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** After a restart the index can be ahead of the lazily persisted checkpoint, and its hits could not be fetched. */
    boolean isVisible(long stableSeqNo) {
        long indexedSeqNo = index.getIndexedSeqNo();
        return indexedSeqNo >= minimumVisibleSeqNo && indexedSeqNo <= stableSeqNo;
    }
}
