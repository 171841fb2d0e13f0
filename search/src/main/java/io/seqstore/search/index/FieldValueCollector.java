package io.seqstore.search.index;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.mapping.FieldMapping;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;

/** Keeps the values of one text or keyword field, and discards all others. */
final class FieldValueCollector implements DocumentSink {
    final Set<BytesRef> values = new HashSet<>();

    private final String indexedName;

    FieldValueCollector(String indexedName) {
        this.indexedName = indexedName;
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        return _ -> {};
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        return field.getIndexedName().equals(indexedName)
                ? (bytes, offset, length) -> values.add(BytesRef.deepCopyOf(new BytesRef(bytes, offset, length)))
                : (_, _, _) -> {};
    }

    @Override
    public void finishDocument() {}
}
