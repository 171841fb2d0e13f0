package io.seqstore.benchmarks.experiments.indexing;

import java.io.Closeable;
import java.io.IOException;
import org.apache.lucene.index.IndexReader;

/** One way to index a {@link Corpus}. All work, merges included, runs on the calling thread. */
interface IndexDesign extends Closeable {
    /** Indexes the inclusive range and makes it searchable. */
    void indexRange(long firstSeqNo, long lastSeqNo) throws IOException;

    /** Commits, and returns a reader that stays open until the design is closed. */
    IndexReader commitIndex() throws IOException;
}
