package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.KeyedFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Visits each untyped path of a view once, those of deleted documents included, with no heap per path. Not thread-safe. */
public final class UntypedPathCursor {
    private static final class SegmentCursor {
        private final TermsEnum paths;
        private final TermsEnum tokens;
        private final TermsEnum values;
        private BytesRef path = new BytesRef();

        SegmentCursor(IndexLeaf segment) throws IOException {
            paths = Terms.getTerms(segment, KeyedFields.UNTYPED_PATHS.getIndexedName())
                    .iterator();
            tokens = new SeekCachingTermsEnum(
                    Terms.getTerms(segment, KeyedFields.TOKENS.getIndexedName()).iterator());
            values = new SeekCachingTermsEnum(
                    Terms.getTerms(segment, KeyedFields.VALUES.getIndexedName()).iterator());
        }
    }

    private final Queue<SegmentCursor> laterSegments = new PriorityQueue<>(Comparator.comparing(cursor -> cursor.path));

    /** The segments that have the current path. */
    private final List<SegmentCursor> currentSegments = new ArrayList<>();

    private String path = "";

    // The last name that was hashed for the current path.
    private @Nullable String hashedSuffix;
    private byte[] nameHash = new byte[0];

    public UntypedPathCursor(ViewFields fields) {
        try {
            for (IndexLeaf segment : fields.untypedSegments()) {
                currentSegments.add(new SegmentCursor(segment));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns false after the last path. */
    public boolean nextPath() {
        try {
            for (SegmentCursor cursor : currentSegments) {
                BytesRef next = cursor.paths.next();
                if (next != null) {
                    cursor.path = next;
                    laterSegments.add(cursor);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        currentSegments.clear();
        if (laterSegments.isEmpty()) {
            return false;
        }
        BytesRef first = laterSegments.element().path;
        while (!laterSegments.isEmpty() && laterSegments.element().path.equals(first)) {
            currentSegments.add(laterSegments.remove());
        }
        path = first.utf8ToString();
        hashedSuffix = null;
        return true;
    }

    public String getPath() {
        return path;
    }

    /**
     * Returns, for each segment with the current path, the terms of one of its fields without their prefix. They share
     * their cursors with the results of later calls. Calls in the order of suffix and kind save most seeks.
     *
     * @param suffix empty for the path itself, or a dot and the name of a multi-field
     */
    public List<Terms> getTerms(String suffix, FieldKind kind) {
        if (!suffix.equals(hashedSuffix)) {
            hashedSuffix = suffix;
            nameHash = KeyedFields.hashName(path + suffix);
        }
        BytesRef prefix = new BytesRef(KeyedFields.withKind(nameHash, kind));
        List<Terms> terms = new ArrayList<>(currentSegments.size());
        for (SegmentCursor cursor : currentSegments) {
            terms.add(new UnprefixedTerms(kind == FieldKind.TEXT ? cursor.tokens : cursor.values, prefix));
        }
        return terms;
    }
}
