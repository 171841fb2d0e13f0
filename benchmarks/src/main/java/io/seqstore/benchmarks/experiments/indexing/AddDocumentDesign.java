package io.seqstore.benchmarks.experiments.indexing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.util.BytesRef;

/** Passes one document at a time to {@code IndexWriter.addDocument}. */
final class AddDocumentDesign extends LuceneDesign implements DocumentSink {
    private final Document document = new Document();
    private final BiFunction<String, BytesRef, Field> keywordFactory;

    AddDocumentDesign(
            Path directory, Corpus corpus, long bufferBytes, BiFunction<String, BytesRef, Field> keywordFactory)
            throws IOException {
        super(directory, corpus, bufferBytes);
        this.keywordFactory = keywordFactory;
    }

    @Override
    void addRange(long firstSeqNo, long lastSeqNo) {
        parseRange(firstSeqNo, lastSeqNo, this);
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        String name = field.getIndexedName();
        return value -> document.add(SortedNumericDocValuesField.indexedField(name, value));
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        String name = field.getIndexedName();
        return (bytes, offset, length) -> document.add(
                field.kind() == FieldKind.TEXT
                        ? new TextField(name, new String(bytes, offset, length, UTF_8), Field.Store.NO)
                        : keywordFactory.apply(name, BytesRef.deepCopyOf(new BytesRef(bytes, offset, length))));
    }

    @Override
    public void finishDocument() {
        try {
            writer.addDocument(document);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        document.clear();
    }
}
