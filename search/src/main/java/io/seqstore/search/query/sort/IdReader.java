package io.seqstore.search.query.sort;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.ArrayList;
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

    private final QueryContext context;
    private final ValueColumn seqNos;
    private final Function<long[], List<StoredDocument>> documentLoader;
    private List<BytesRef> window = List.of();
    private int windowStart;
    private int nextWindowSize = 1;
    private int documentCount;

    IdReader(QueryContext context, Function<long[], List<StoredDocument>> documentLoader) {
        this.context = context;
        this.seqNos = new ValueColumn(ValueSource.resolve(context, "_seq_no", ValueType.LONG));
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
            boolean isDescending = !window.isEmpty() && position == windowStart - 1;
            int size = isDescending || (!window.isEmpty() && position == windowEnd) ? nextWindowSize : 1;
            windowStart = isDescending ? Math.max(0, position + 1 - size) : position;
            window = readIds(windowStart, isDescending ? position + 1 : Math.min(documentCount, position + size));
            nextWindowSize = Math.min(MAX_WINDOW_SIZE, 2 * size);
        }
        return window.get(position - windowStart);
    }

    private List<BytesRef> readIds(int start, int end) {
        List<BytesRef> ids = new ArrayList<>(end - start);
        while (start + ids.size() < end) {
            context.getTask().checkActive();
            for (StoredDocument document :
                    StoredDocument.loadChunk(documentLoader, seqNos.values, start + ids.size(), end)) {
                ids.add(new BytesRef(document.operation().getId()));
            }
        }
        return ids;
    }
}
