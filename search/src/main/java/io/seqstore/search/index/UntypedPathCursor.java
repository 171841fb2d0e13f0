package io.seqstore.search.index;

import io.seqstore.search.index.segment.SegmentLeaf;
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

/** Visits each untyped path of a view once, those of deleted documents included, with no heap per path. Not thread-safe. */
public final class UntypedPathCursor {
    private static final class SegmentCursor {
        private final TermsEnum paths;
        private final TermsEnum tokens;
        private final TermsEnum values;
        private BytesRef path = new BytesRef();

        SegmentCursor(SegmentLeaf segment) throws IOException {
            paths = Terms.getTerms(segment, KeyedFields.UNTYPED_PATHS.getIndexedName())
                    .iterator();
            tokens =
                    Terms.getTerms(segment, KeyedFields.TOKENS.getIndexedName()).iterator();
            values =
                    Terms.getTerms(segment, KeyedFields.VALUES.getIndexedName()).iterator();
        }
    }

    private final Queue<SegmentCursor> laterSegments = new PriorityQueue<>(Comparator.comparing(cursor -> cursor.path));

    /** The segments that have the current path. */
    private final List<SegmentCursor> currentSegments = new ArrayList<>();

    private String path = "";

    public UntypedPathCursor(ViewFields fields) {
        try {
            for (SegmentLeaf segment : fields.untypedSegments()) {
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
        return true;
    }

    public String getPath() {
        return path;
    }

    /**
     * Returns, for each segment with the current path, the terms of one of its fields without their prefix. They share
     * their cursors with the results of later calls.
     *
     * @param suffix what follows the path in the indexed name of the field
     */
    public List<Terms> getTerms(String suffix, FieldKind kind) {
        BytesRef prefix = new BytesRef(KeyedFields.hashName(path + suffix));
        List<Terms> terms = new ArrayList<>(currentSegments.size());
        for (SegmentCursor cursor : currentSegments) {
            terms.add(new UnprefixedTerms(kind == FieldKind.TEXT ? cursor.tokens : cursor.values, prefix));
        }
        return terms;
    }
}
