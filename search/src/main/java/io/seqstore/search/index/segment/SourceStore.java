package io.seqstore.search.index.segment;

import io.seqstore.common.batch.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sources from which hashed keywords read their values. Thread-safe. */
public interface SourceStore {
    /** While it is bound, segments read this store instead of their copy's, which closes when the copy moves. */
    ScopedValue<SourceStore> OF_CURRENT_VIEW = ScopedValue.newInstance();

    /** Returns the source of each of the ascending {@code seqNos}, or null where compaction has removed it. */
    List<byte @Nullable []> readSources(long[] seqNos);

    /** Returns the first batch that overlaps the inclusive range, or null. */
    @Nullable
    Batch readFirstBatch(long fromSeqNo, long toSeqNo);
}
