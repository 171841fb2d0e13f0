package io.seqstore.search.index.segment;

import io.seqstore.common.Cancellation;
import io.seqstore.search.index.build.TokenScanner;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.OccurrenceList;
import io.seqstore.search.index.format.TokenHashes;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Finds the hashed tokens of a text field, by analyzing the sources of the documents that may have them. Not thread-safe. */
final class HashedText {
    /** The occurrences of a term in the groups with its hash. */
    private record Key(String field, BytesRef term) implements SegmentCache.Key<Found> {
        @Override
        public Class<Found> getValueClass() {
            return Found.class;
        }

        @Override
        public long ramBytesUsed() {
            return 128L + term.length;
        }
    }

    private record Found(OccurrenceList.Prefix list) implements Accountable {
        @Override
        public long ramBytesUsed() {
            return 64 + RamUsageEstimator.sizeOf(list.occurrences());
        }
    }

    final SourceColumn column;
    final TokenHashes hashes;

    HashedText(SegmentLeaf leaf, FieldEntry field) {
        column = new SourceColumn(leaf, field);
        hashes = new TokenHashes(leaf.segment.data, field);
    }

    /** Returns null unless the field has hashed tokens in {@code reader}. */
    static @Nullable HashedText openField(LeafReader reader, String name) {
        if (!(reader instanceof SegmentLeaf leaf)) {
            return null;
        }
        FieldEntry field = leaf.findField(name);
        return field == null || field.hashedTokens() == null ? null : new HashedText(leaf, field);
    }

    /** Returns false if a lookup of {@code term} reads no source. */
    static boolean mayReadSources(LeafReader reader, Term term) {
        HashedText text = openField(reader, term.field());
        return text != null && text.hashes.findGroups(term.bytes()).length > 0;
    }

    /** Returns the hashed occurrences of {@code term}, and possibly some that have postings, or null if there is none. */
    OccurrenceList.@Nullable Prefix findOccurrences(BytesRef term) throws IOException {
        int[] groups = hashes.findGroups(term);
        if (groups.length == 0) {
            return null;
        }
        Key key = new Key(column.field.name(), BytesRef.deepCopyOf(term));
        Found found = SegmentCache.findValue(column.leaf, key);
        if (found == null) {
            found = SegmentCache.loadValue(column.leaf, key, () -> readOccurrences(term, groups));
        }
        return found.list.occurrenceCount() == 0 ? null : found.list;
    }

    /** As {@link #findOccurrences}, in the live documents, whose sources no compaction removes while a view has them. */
    OccurrenceList.@Nullable Prefix findLiveOccurrences(BytesRef term) throws IOException {
        OccurrenceList.Prefix all = findOccurrences(term);
        OccurrenceList live = new OccurrenceList();
        for (int index = 0; all != null && index < all.occurrenceCount(); index++) {
            if (column.leaf.isLive(OccurrenceList.getDocument(all.occurrences()[index]))) {
                live.addOccurrence(all.occurrences()[index]);
            }
        }
        OccurrenceList.Prefix found = live.getPrefix(Integer.MAX_VALUE);
        return found.occurrenceCount() == 0 ? null : found;
    }

    private Found readOccurrences(BytesRef term, int[] groups) {
        OccurrenceList occurrences = new OccurrenceList();
        RequiredText required = RequiredText.ofTerm(term);
        column.readValues(hashes.listDocuments(groups), values -> {
            if (required != null) {
                required.filterValues(values, /* isAnalyzed= */ true);
            }
            scanTokens(values, (document, position, token) -> {
                if (token.bytesEquals(term)) {
                    occurrences.addOccurrence(OccurrenceList.encode(document, position));
                }
            });
        });
        return new Found(occurrences.getPrefix(Integer.MAX_VALUE));
    }

    /** Returns the documents in which one of {@code terms} is hashed, and possibly some in which it has postings. */
    DocIdSetIterator findDocuments(Set<BytesRef> terms) throws IOException {
        BitSet groups = new BitSet();
        for (BytesRef term : terms) {
            Cancellation.recordWork(term.length);
            Arrays.stream(hashes.findGroups(term)).forEach(groups::set);
        }
        DocIdSetBuilder documents = new DocIdSetBuilder(column.leaf.maxDoc());
        column.readValues(
                hashes.listDocuments(groups.stream().toArray()),
                values -> scanTokens(values, (document, _, token) -> {
                    if (terms.contains(token)) {
                        documents.grow(1).add(document);
                    }
                }));
        return documents.build().iterator();
    }

    /** {@code consumer} receives owners in place of text indices. */
    static void scanTokens(ValueList values, TokenScanner.TokenConsumer consumer) {
        TokenScanner.scanTexts(
                values.bytes,
                values.bounds,
                values.count,
                (index, position, token) -> consumer.accept(values.owners[index], position, token));
    }
}
