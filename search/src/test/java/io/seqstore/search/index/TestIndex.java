package io.seqstore.search.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The production index of one shard, over a history in memory. */
public final class TestIndex implements AutoCloseable {
    private final MemoryOperationSource history;
    private final Path directory;
    private final long bufferBytes;
    private ShardIndex index;
    private boolean keepsTail;

    public TestIndex(Path directory, String mappingJson) throws IOException {
        this(directory, mappingJson, 16 << 20);
    }

    public TestIndex(Path directory, String mappingJson, long bufferBytes) throws IOException {
        history = new MemoryOperationSource(mappingJson);
        this.directory = directory;
        this.bufferBytes = bufferBytes;
        index = openIndex();
    }

    private ShardIndex openIndex() throws IOException {
        return new ShardIndex(directory, history, new IndexResources(bufferBytes, Runnable::run));
    }

    /** Commits the segments and opens them again, so that no cache has an entry for them. */
    public void reopenIndex() throws IOException {
        index.commit();
        index.close();
        index = openIndex();
    }

    /** Adds or replaces a document and returns the operation's sequence number. */
    public long index(String id, String json) {
        return history.appendOperation(id, json);
    }

    public long delete(String id) {
        return history.appendOperation(id, null);
    }

    public MemoryOperationSource getHistory() {
        return history;
    }

    public String getSource(long seqNo) {
        return history.getSource(seqNo);
    }

    public String getId(long seqNo) {
        return history.getId(seqNo);
    }

    /** Makes later views append to the tail instead of writing a segment. */
    public void keepTail() {
        keepsTail = true;
    }

    /** Indexes the new operations as one segment and returns a view, which the caller must close. */
    public SearchView acquireView() {
        try {
            if (keepsTail) {
                index.appendOperations(history.getMaxSeqNo());
            } else {
                index.indexOperations(history.getMaxSeqNo());
            }
            return index.acquireView();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Indexes the new operations, and then the unsettled segments again. Throws if that does not settle them. */
    public void reindexDocuments() throws IOException {
        acquireView().close();
        for (int roundCount = 0; index.hasUnsettledDocuments(); roundCount++) {
            if (roundCount == 100) {
                throw new AssertionError("segments are unsettled after roundCount=" + roundCount);
            }
            index.reindexDocuments();
        }
    }

    public void mergeSegments() throws IOException {
        index.getMerger().forceMerge();
    }

    @Override
    public void close() throws IOException {
        index.close();
    }
}
