package io.seqstore.benchmarks.experiments.indexing;

import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.ParallelLeafReader;
import org.apache.lucene.index.SlowCodecReaderWrapper;

/** Inverts each batch as production does, then has {@code IndexWriter.addIndexes} write it in Lucene's format. */
final class AddIndexesDesign extends LuceneDesign {
    private final IndexDirectory temporaryDirectory;
    private final long bufferBytes;

    AddIndexesDesign(Path directory, Corpus corpus, long bufferBytes) throws IOException {
        super(directory, corpus, bufferBytes);
        this.bufferBytes = bufferBytes;
        temporaryDirectory = new IndexDirectory(directory);
    }

    @Override
    void addRange(long firstSeqNo, long lastSeqNo) throws IOException {
        try (SegmentBuilder builder = new SegmentBuilder(bufferBytes)) {
            parseRange(firstSeqNo, lastSeqNo, builder);
            SegmentLeaf segment = temporaryDirectory.writeSegment(
                    builder.getDocumentCount(), firstSeqNo, lastSeqNo, builder::writeFields);
            try (LeafReader withoutStoredFields =
                    new ParallelLeafReader(true, new LeafReader[] {segment}, new LeafReader[0])) {
                writer.addIndexes(SlowCodecReaderWrapper.wrap(withoutStoredFields));
            }
            temporaryDirectory.deleteFile(segment.getInfo().fileName());
        }
    }
}
