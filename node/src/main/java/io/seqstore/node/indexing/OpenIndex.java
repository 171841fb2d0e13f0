package io.seqstore.node.indexing;

import io.seqstore.common.FileLookups;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.ShardIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A search index that history can extend.
 *
 * @param minimumVisibleSeqNo below this number, compacted history does not describe a state that the shard had
 * @param lost whether the index was empty when it was opened, although the copy had files of one
 */
record OpenIndex(ShardIndex index, long minimumVisibleSeqNo, boolean lost) {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenIndex.class);

    /**
     * Opens the index in {@code directory}, or an empty one if {@code discard} is set or compaction has dropped operations
     * that it lacks. The caller holds a history lease. Sibling directories belong to other histories or formats, and are deleted.
     */
    static OpenIndex open(Path directory, HistorySource source, IndexResources resources, boolean discard)
            throws IOException {
        Path parent = Objects.requireNonNull(directory.getParent());
        boolean hadFiles = discard || FileLookups.exists(parent);
        IndexLocation.renameMarkedDirectory(directory);
        if (discard || !FileLookups.exists(directory)) {
            IOUtils.rm(parent);
        }
        long compactedSeqNo = source.history().getCompactedSeqNo();
        ShardIndex index = new ShardIndex(directory, source, resources);
        if (index.getIndexedSeqNo() < 0 || index.getIndexedSeqNo() >= compactedSeqNo) {
            return new OpenIndex(index, compactedSeqNo, hadFiles && index.getIndexedSeqNo() < 0);
        }
        LOGGER.info(
                "rebuilding search index {}: indexedSeqNo={} is below compactedSeqNo={}",
                directory,
                index.getIndexedSeqNo(),
                compactedSeqNo);
        index.close();
        return open(directory, source, resources, true);
    }

    /**
     * Returns the highest number for which a view may be served, or {@link Long#MIN_VALUE}. After a restart the index can be
     * ahead of the lazily persisted checkpoint, and its hits could not be fetched.
     */
    long getVisibleSeqNo(HistorySource source) {
        long indexedSeqNo = index.getIndexedSeqNo();
        boolean visible = indexedSeqNo >= minimumVisibleSeqNo
                && indexedSeqNo <= source.history().getStableCheckpoint()
                && index.getCorruption() == null;
        return visible ? indexedSeqNo : Long.MIN_VALUE;
    }
}
