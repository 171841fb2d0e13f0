package io.seqstore.search.query.sort;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Turns the documents of a batch into hits with sort values. Not thread-safe. */
public final class BatchHits {
    final SortColumn[] columns;
    int documentBase;
    final int shardIndex;

    public BatchHits(
            HitOrder order,
            int shardIndex,
            QueryContext context,
            Function<long[], List<StoredDocument>> documentLoader) {
        this.columns = order.keys().stream()
                .map(key -> new SortColumn(key, context, documentLoader))
                .toArray(SortColumn[]::new);
        this.shardIndex = shardIndex;
    }

    /** Returns a hit that follows all documents with the values {@code searchAfter} in shards up to {@code lastShardIndex}. */
    public Hit parseSearchAfter(List<JsonNode> searchAfter, int lastShardIndex) {
        @Nullable TypedValue[] values = new TypedValue[columns.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = columns[index].parseSearchAfter(searchAfter.get(index));
        }
        return new Hit(lastShardIndex, Integer.MAX_VALUE, Float.NaN, values);
    }

    public void openSegment(LeafReaderContext segment) throws IOException {
        documentBase = segment.docBase;
        for (SortColumn column : columns) {
            column.openSegment(segment);
        }
    }

    /** Returns whether the best documents tend to come last. Among equal keywords, the second key decides. */
    public boolean isVisitedInReverse() {
        return columns[columns[0].isBinary() && columns.length > 1 ? 1 : 0].isVisitedInReverse();
    }

    public void readRanks(DocumentBatch batch, int firstKeyIndex) throws IOException {
        for (int index = firstKeyIndex; index < columns.length; index++) {
            columns[index].readRanks(batch);
        }
    }

    /** The ranks of all keys must have been read for {@code batch}. */
    public Hit createHit(DocumentBatch batch, int position, float score) throws IOException {
        @Nullable TypedValue[] values = new TypedValue[columns.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = columns[index].key.isScore()
                    ? TypedValue.ofDouble(ValueType.FLOAT, score)
                    : columns[index].getValue(position);
        }
        return new Hit(shardIndex, documentBase + batch.documents[position], score, values);
    }
}
