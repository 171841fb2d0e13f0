package io.seqstore.search.query.sort;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The exact lowest or highest value of each document in a field with several numeric variants. Not thread-safe. */
final class VariantExtremes {
    private final List<ValueSource> sources;
    private final List<Column> columns;
    private final boolean selectsMinimum;
    private final @Nullable TypedValue[] extremes = new TypedValue[DocumentBatch.CAPACITY];

    VariantExtremes(List<ValueSource> sources, boolean selectsMinimum) {
        this.sources = sources;
        this.columns = sources.stream().map(Column::new).toList();
        this.selectsMinimum = selectsMinimum;
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        for (Column column : columns) {
            column.openSegment(segment);
        }
    }

    void readValues(DocumentBatch batch) throws IOException {
        Arrays.fill(extremes, 0, batch.count, null);
        for (int variant = 0; variant < columns.size(); variant++) {
            Column column = columns.get(variant);
            int valueCount = column.readValues(batch);
            for (int index = 0; index < valueCount; index++) {
                TypedValue value = TypedValue.ofNumber(sources.get(variant).getType(), column.values[index]);
                TypedValue extreme = extremes[column.positions[index]];
                if (extreme == null || (value.compareTo(extreme) < 0) == selectsMinimum) {
                    extremes[column.positions[index]] = value;
                }
            }
        }
    }

    /** The document at {@code position} of the last batch must have a value. */
    TypedValue getValue(int position) {
        return requireNonNull(extremes[position]);
    }
}
