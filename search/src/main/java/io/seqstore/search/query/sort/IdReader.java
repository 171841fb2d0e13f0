package io.seqstore.search.query.sort;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;

/**
 * Reads {@code _id}, which has no column, from the stored documents. It reads on demand, because a tiebreaker is needed for
 * few documents, and reads further ahead while the demand is consecutive. Not thread-safe.
 */
final class IdReader {
    private static final int MAX_WINDOW_SIZE = 256;
    private static final int TARGET_WINDOW_BYTES = 1 << 20;

    private final QueryContext context;
    private final Column seqNos;
    private final Function<long[], List<StoredDocument>> documentLoader;
    private List<BytesRef> window = List.of();
    private int windowStart;
    private int nextWindowSize = 1;
    private int documentCount;

    IdReader(QueryContext context, Function<long[], List<StoredDocument>> documentLoader) {
        this.context = context;
        this.seqNos = new Column(ValueSource.resolve(context, "_seq_no", ValueType.LONG));
        this.documentLoader = documentLoader;
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        seqNos.openSegment(segment);
    }

    void startBatch(DocumentBatch batch) throws IOException {
        documentCount = seqNos.readValues(batch);
        window = List.of();
    }

    BytesRef readId(int position) {
        int windowEnd = windowStart + window.size();
        if (position < windowStart || position >= windowEnd) {
            context.getTask().checkActive();
            boolean isDescending = !window.isEmpty() && position == windowStart - 1;
            int size = isDescending || (!window.isEmpty() && position == windowEnd) ? nextWindowSize : 1;
            windowStart = isDescending ? Math.max(0, position + 1 - size) : position;
            List<StoredDocument> documents = documentLoader.apply(Arrays.copyOfRange(
                    seqNos.values,
                    windowStart,
                    isDescending ? position + 1 : Math.min(documentCount, position + size)));
            window = documents.stream()
                    .map(document -> new BytesRef(document.operation().getId()))
                    .toList();
            int largestBytes = documents.stream()
                    .mapToInt(document -> document.source().length + 1)
                    .max()
                    .orElseThrow();
            nextWindowSize = Math.clamp(TARGET_WINDOW_BYTES / largestBytes, 1, Math.min(MAX_WINDOW_SIZE, 2 * size));
        }
        return window.get(position - windowStart);
    }
}
