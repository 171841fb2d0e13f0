package io.seqstore.search.index.format;

import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Maps the document numbers of a merge input to those of the output.
 *
 * @param targets null if no document is deleted, so that each number is raised by {@code base}
 */
public record DocumentMap(int base, int @Nullable [] targets) {
    public static DocumentMap create(int base, @Nullable Bits liveDocuments) {
        if (liveDocuments == null) {
            return new DocumentMap(base, null);
        }
        int[] targets = new int[liveDocuments.length()];
        int next = base;
        for (int document = 0; document < targets.length; document++) {
            targets[document] = liveDocuments.get(document) ? next++ : -1;
        }
        return new DocumentMap(base, targets);
    }

    /** Returns -1 for a deleted document. */
    public int mapDocument(int document) {
        return targets == null ? base + document : targets[document];
    }
}
