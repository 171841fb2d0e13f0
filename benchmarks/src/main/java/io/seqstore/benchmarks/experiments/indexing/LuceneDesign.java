package io.seqstore.benchmarks.experiments.indexing;

import io.seqstore.search.index.OperationCursor;
import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;

/** The designs that use Lucene's file format and merges. They share the production parser. */
abstract class LuceneDesign implements IndexDesign {
    final IndexWriter writer;

    private final Corpus corpus;
    private DirectoryReader reader;

    LuceneDesign(Path directory, Corpus corpus, long bufferBytes) throws IOException {
        this.corpus = corpus;
        writer = new IndexWriter(
                FSDirectory.open(directory),
                new IndexWriterConfig()
                        .setRAMBufferSizeMB((double) bufferBytes / (1 << 20))
                        .setUseCompoundFile(false)
                        .setMergeScheduler(new SerialMergeScheduler()));
        reader = DirectoryReader.open(writer);
    }

    abstract void addRange(long firstSeqNo, long lastSeqNo) throws IOException;

    final void parseRange(long firstSeqNo, long lastSeqNo, DocumentSink sink) {
        OperationParser parser = new OperationParser(
                corpus::getMapping,
                new TypeSelector(new DynamicFieldsBuilder(corpus.getCatalog()), true),
                sink,
                _ -> {});
        new OperationCursor(corpus, firstSeqNo, lastSeqNo).parseRemainingOperations(parser);
    }

    @Override
    public final void indexRange(long firstSeqNo, long lastSeqNo) throws IOException {
        addRange(firstSeqNo, lastSeqNo);
        refreshReader();
    }

    @Override
    public final IndexReader commitIndex() throws IOException {
        writer.commit();
        refreshReader();
        return reader;
    }

    @Override
    public final void close() throws IOException {
        IOUtils.close(reader, writer);
    }

    private void refreshReader() throws IOException {
        try (DirectoryReader _ = reader) {
            reader = DirectoryReader.open(writer);
        }
    }
}
