package io.seqstore.search.index.segment;

import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Reads the values of a hashed keyword, or of a text with hashed tokens, from the sources of its segment. Not thread-safe. */
final class SourceColumn {
    final SegmentLeaf leaf;
    final FieldEntry field;
    private @Nullable SourcePathReader sources;

    SourceColumn(SegmentLeaf leaf, FieldEntry field) {
        this.leaf = leaf;
        this.field = field;
    }

    /** Returns the field with all its terms. The first call for a segment reads all of its values. */
    RestoredField restoreField() {
        try {
            return leaf.segment.restoredFields.restoreField(leaf, field);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Requires {@link FieldEntry#hasTextParent}. */
    FieldEntry getTextParent() {
        return Objects.requireNonNull(leaf.findField(FieldMapping.getIndexedTextName(field.getSourcePath())));
    }

    DocIdSetIterator createIterator(int[] documents) throws IOException {
        DocIdSetBuilder builder = new DocIdSetBuilder(leaf.maxDoc());
        builder.grow(documents.length).add(new IntsRef(documents, 0, documents.length));
        return builder.build().iterator();
    }

    /** As {@link #readValues}, for the {@code candidates} in {@code [start, end)}, or all if that is null. Returns their number. */
    int readRange(int start, int end, @Nullable FixedBitSet candidates, Consumer<ValueList> consumer) {
        int[] documents = new int[candidates == null ? end - start : candidates.cardinality(start, end)];
        if (candidates == null) {
            Arrays.setAll(documents, index -> start + index);
        } else {
            candidates.intoArray(start, end, 0, documents);
        }
        readValues(documents, consumer);
        return documents.length;
    }

    /**
     * Reads the value of each of the ascending {@code candidates} that has the field, except deleted documents whose sources are
     * gone. The owners of the lists are documents. A list is valid only during the call, which may change it.
     */
    void readValues(int[] candidates, Consumer<ValueList> consumer) {
        int[] documents = selectDocuments(candidates);
        if (documents.length == 0) {
            return;
        }
        if (sources == null) {
            sources = openSources();
        }
        long[] seqNos = leaf.readSeqNos(documents);
        for (int start = 0, end; start < documents.length; start = end) {
            end = sources.readValues(seqNos, start);
            Cancellation.recordWork(sources.values.length);
            selectValues(sources.values, documents, start, end);
            consumer.accept(sources.values);
        }
    }

    SourcePathReader openSources() {
        return new SourcePathReader(leaf.segment.directory.getSources(), field.getSourcePath());
    }

    private int[] selectDocuments(int[] candidates) {
        if (field.isDense()) {
            return candidates;
        }
        ColumnCursor cursor = new ColumnCursor(leaf.segment.data, field);
        int[] documents = new int[candidates.length];
        int count = 0;
        for (int candidate : candidates) {
            int document = cursor.docID() < candidate ? cursor.advance(candidate) : cursor.docID();
            documents[count] = candidate;
            count += document == candidate ? 1 : 0;
        }
        return Arrays.copyOf(documents, count);
    }

    /** Replaces the owners, which are indices, by their documents. It keeps one scalar of each. */
    private void selectValues(ValueList values, int[] documents, int start, int end) {
        int keptCount = 0;
        int next = 0;
        for (int index = start; index < end; index++) {
            int first = next;
            while (next < values.count && values.owners[next] == index) {
                next++;
            }
            if (next > first) {
                values.moveValue(
                        next == first + 1 ? first : selectScalar(values, first, next, documents[index]), keptCount);
                values.owners[keptCount++] = documents[index];
            } else if (leaf.isLive(documents[index])) {
                throw StoreException.ofUnavailableShard(
                        "history has no value at path=" + field.getSourcePath() + " for document=" + documents[index]
                                + " of " + leaf.getInfo().fileName());
            }
        }
        values.count = keptCount;
    }

    private int selectScalar(ValueList values, int start, int end, int document) {
        if (field.hashes() == null && field.hashedTokens() == null) {
            throw new IllegalStateException("document=" + document + " of "
                    + leaf.getInfo().fileName() + " has several scalars at path=" + field.getSourcePath());
        }
        return new ScalarSelector(this, document).selectScalar(values, start, end);
    }
}
