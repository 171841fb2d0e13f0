package io.seqstore.search.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Adds one Lucene document at a time to an {@link IndexWriter} that merges on the calling thread. */
final class LuceneDocumentSink implements DocumentSink {
    private static final String SEQ_NO_FIELD = MappedFields.SEQ_NO.getIndexedName();

    private final Map<String, FieldMapping> textFields = new HashMap<>();
    private final List<Field> document = new ArrayList<>();
    private final IndexWriter writer;

    LuceneDocumentSink(Directory directory, long bufferBytes) throws IOException {
        Analyzer analyzer = new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String name) {
                return Analyzers.getAnalyzer(
                        Objects.requireNonNull(textFields.get(name)).getAnalyzerName());
            }

            @Override
            public int getPositionIncrementGap(String name) {
                return Objects.requireNonNull(textFields.get(name)).getPositionGap();
            }
        };
        writer = new IndexWriter(
                directory,
                new IndexWriterConfig(analyzer)
                        .setRAMBufferSizeMB(bufferBytes / 1048576.0)
                        .setMergeScheduler(new SerialMergeScheduler())
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setCommitOnClose(false));
    }

    IndexWriter getWriter() {
        return writer;
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        String name = field.getIndexedName();
        // No skip index: with one, Lucene 10.6 misses range matches in a sparse column of multiple 64-bit values.
        LongConsumer column = value -> document.add(new SortedNumericDocValuesField(name, value));
        return name.equals(SEQ_NO_FIELD) ? column.andThen(value -> document.add(new LongPoint(name, value))) : column;
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        String name = field.getIndexedName();
        if (field.kind() == FieldKind.TEXT) {
            textFields.put(name, field);
            return (bytes, offset, length) ->
                    document.add(new TextField(name, new String(bytes, offset, length, UTF_8), Field.Store.NO));
        }
        return (bytes, offset, length) -> document.add(new KeywordField(
                name, new BytesRef(Arrays.copyOfRange(bytes, offset, offset + length)), Field.Store.NO));
    }

    @Override
    public void finishDocument() {
        try {
            writer.addDocument(document);
            document.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void deleteDocument(long seqNo) {
        try {
            writer.deleteDocuments(LongPoint.newExactQuery(SEQ_NO_FIELD, seqNo));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
