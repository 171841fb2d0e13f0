package io.seqstore.search.index.segment;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.KeywordHashes;
import io.seqstore.search.index.format.TermBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Set;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Reads the values of a hashed keyword field from the sources of its segment. Not thread-safe. */
final class HashedKeyword {
    /** The value is padded, and valid only during the call. */
    interface ValueConsumer {
        void accept(int document, BytesRef value);
    }

    final SegmentLeaf leaf;
    final FieldEntry field;
    final KeywordHashes hashes;

    private @Nullable SourcePathReader sources;

    HashedKeyword(SegmentLeaf leaf, FieldEntry field) {
        this.leaf = leaf;
        this.field = field;
        hashes = new KeywordHashes(leaf.segment.data, field);
    }

    /** Returns the ascending documents with one of {@code terms}. Like postings, they can include deleted documents. */
    int[] findDocuments(Set<BytesRef> terms) {
        int[] candidates = terms.stream()
                .flatMapToInt(term -> Arrays.stream(hashes.findCandidates(term)))
                .sorted()
                .distinct()
                .toArray();
        IntHashSet mismatches = new IntHashSet();
        readValues(candidates, (document, value) -> {
            if (!terms.contains(value)) {
                mismatches.add(document);
            }
        });
        return Arrays.stream(candidates)
                .filter(document -> !mismatches.contains(document))
                .toArray();
    }

    DocIdSetIterator createIterator(int[] documents) throws IOException {
        DocIdSetBuilder builder = new DocIdSetBuilder(leaf.maxDoc());
        builder.grow(documents.length).add(new IntsRef(documents, 0, documents.length));
        return builder.build().iterator();
    }

    /** Returns the field's terms and ordinals. The first call for a segment reads all of its values. */
    RestoredKeyword restoreField() {
        try {
            return leaf.segment.restoredKeywords.restoreKeyword(leaf, field);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the values in {@code [start, end)}, except those of deleted documents whose sources are gone. */
    void readRange(int start, int end, ValueConsumer consumer) {
        ColumnCursor cursor = new ColumnCursor(leaf.segment.data, field);
        IntArrayList documents = new IntArrayList(end - start);
        for (int document = cursor.advance(start); document < end; document = cursor.nextDoc()) {
            documents.add(document);
        }
        readValues(documents.toArray(), consumer);
    }

    /** Each of the ascending {@code documents} must have the field. */
    private void readValues(int[] documents, ValueConsumer consumer) {
        if (documents.length > 0) {
            ValueSelector selector = new ValueSelector(documents, consumer);
            if (sources == null) {
                sources = new SourcePathReader(leaf.segment.directory.getSources(), field.getSourcePath());
            }
            long[] seqNos = leaf.readSeqNos(documents);
            for (int start = 0; start < seqNos.length; ) {
                start = sources.readValues(seqNos, start);
                for (int index = 0; index < sources.values.count; index++) {
                    selector.visitValue(sources.values.owners[index], sources.values.getValue(index));
                }
            }
            selector.finishDocuments(documents.length);
        }
    }

    /** A path can have scalars besides the indexed one, such as a null or a string past ignore_above. The hash selects it. */
    private final class ValueSelector {
        private final int[] documents;
        private final ValueConsumer consumer;
        private final BytesRef selected = new BytesRef();
        private int index;
        private boolean found;

        ValueSelector(int[] documents, ValueConsumer consumer) {
            this.documents = documents;
            this.consumer = consumer;
        }

        void visitValue(int seqNoIndex, BytesRef value) {
            finishDocuments(seqNoIndex);
            if (!found || Arrays.binarySearch(hashes.findCandidates(value), documents[index]) >= 0) {
                TermBytes.copyTerm(value.bytes, value.offset, value.length, selected);
                found = true;
            }
        }

        void finishDocuments(int endIndex) {
            for (; index < endIndex; index++) {
                if (found) {
                    consumer.accept(documents[index], selected);
                } else if (leaf.liveDocuments == null || leaf.liveDocuments.get(documents[index])) {
                    throw StoreException.ofUnavailableShard(
                            "history has no value at path=" + field.getSourcePath() + " for document="
                                    + documents[index] + " of " + leaf.getInfo().fileName());
                }
                found = false;
            }
        }
    }
}
