package io.seqstore.common.batch;

import io.seqstore.common.column.SplitSources;
import org.jspecify.annotations.Nullable;

/** Collects sources into blocks, on the calling thread. */
public interface SourceAppender {
    /**
     * Returns an appender of column blocks, which need feature level 3. Sources that columns do not suit stay rows.
     *
     * @param known sources that need no scan or copy; their array must not change until {@link #build} returns
     */
    static SourceAppender ofColumns(long expectedSourceBytes, @Nullable SplitSources known) {
        return known == null
                ? new ColumnBlocksBuilder(expectedSourceBytes)
                : new SplitSourceSelector(known, expectedSourceBytes);
    }

    /** Returns the index of the source. */
    int addSource(byte[] bytes, int offset, int length);

    /** Leaves the appender empty and reusable. */
    SourceBlocks build();
}
