package io.seqstore.benchmarks.experiments.indexing;

import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.IndexReader;

/** The production design. */
final class SegmentDesign implements IndexDesign {
    private final ShardIndex index;

    SegmentDesign(Path directory, Corpus corpus, long bufferBytes) throws IOException {
        index = new ShardIndex(directory, corpus, new IndexResources(bufferBytes, Runnable::run));
    }

    @Override
    public void indexRange(long firstSeqNo, long lastSeqNo) throws IOException {
        // As on a searched primary whose delay ends after an eighth of a batch.
        if (lastSeqNo - index.getSealedSeqNo() < index.getBatchOperationCount() / 8) {
            index.appendOperations(lastSeqNo);
        } else {
            index.indexOperations(lastSeqNo);
        }
        while (index.getMerger().needsMerge(Long.MAX_VALUE)) {
            index.getMerger().mergeSegments(Long.MAX_VALUE);
        }
    }

    @Override
    public IndexReader commitIndex() throws IOException {
        index.indexOperations(index.getIndexedSeqNo());
        index.commit();
        try (SearchView view = index.acquireView()) {
            return view.getReader();
        }
    }

    @Override
    public void close() throws IOException {
        index.close();
    }
}
