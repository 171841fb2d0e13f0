package io.seqstore.search.query.sort;

import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import java.io.IOException;

/** Compares the documents of a batch with one hit by their ranks, so that losers need no {@link Hit}. Not thread-safe. */
public final class HitBound {
    final Hit hit;
    private final BatchHits batchHits;

    /** The first {@link #resolvedCount} are valid in the segment at {@link #documentBase}. Most comparisons need only one. */
    private final long[] ranks;

    private int resolvedCount;
    private int documentBase = -1;

    public HitBound(Hit hit, BatchHits batchHits) {
        this.hit = hit;
        this.batchHits = batchHits;
        this.ranks = new long[batchHits.columns.length];
    }

    /**
     * Returns a negative number if the document precedes the hit, a positive one if it follows, and 0 if ranks do not decide.
     * The ranks of all keys must have been read for {@code batch}.
     */
    public int compareDocument(DocumentBatch batch, int position) throws IOException {
        if (documentBase != batchHits.documentBase) {
            documentBase = batchHits.documentBase;
            resolvedCount = 0;
        }
        for (int index = 0; index < ranks.length; index++) {
            SortColumn column = batchHits.columns[index];
            TypedValue value = hit.sortValues()[index];
            if (!column.isComparableByRank(value)) {
                return 0;
            }
            if (index == resolvedCount) {
                ranks[resolvedCount++] = column.resolveRank(value);
            }
            int comparison = column.compareDocument(position, value, ranks[index]);
            if (comparison != 0) {
                return comparison;
            }
        }
        return compareTiedDocument(batch.documents[position]);
    }

    /** As {@link #compareDocument}, for a document of the open segment whose sort values equal the hit's. */
    int compareTiedDocument(int document) {
        return batchHits.shardIndex == hit.shardIndex()
                ? Integer.compare(batchHits.documentBase + document, hit.document())
                : Integer.compare(batchHits.shardIndex, hit.shardIndex());
    }
}
