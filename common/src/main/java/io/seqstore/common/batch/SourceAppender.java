package io.seqstore.common.batch;

/** Collects sources into blocks, on the calling thread. */
public interface SourceAppender {
    /** Returns an appender of column blocks, which need feature level 3. Sources that columns do not suit stay rows. */
    static SourceAppender ofColumns(long expectedSourceBytes) {
        return new ColumnBlocksBuilder(expectedSourceBytes);
    }

    /** Copies the bytes and returns the index of the source. */
    int addSource(byte[] bytes, int offset, int length);

    /** Leaves the appender empty and reusable. */
    SourceBlocks build();
}
