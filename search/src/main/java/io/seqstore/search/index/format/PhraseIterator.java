package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.search.AbstractDocIdSetIterator;

/** Iterates the documents that contain an exact phrase. Its cost is the document count of the rarest term. */
public abstract class PhraseIterator extends AbstractDocIdSetIterator {
    /**
     * Each of {@code terms} is on the term that the phrase has at the corresponding one of {@code positions}.
     *
     * @param allocationListener receives the byte count by which a buffer is about to grow
     */
    public static PhraseIterator create(TermCursor[] terms, int[] positions, LongConsumer allocationListener) {
        return Arrays.stream(terms).anyMatch(term -> term.entry.hasTemplates)
                ? new TemplatePhraseCursor(terms, positions, allocationListener)
                : new PhraseCursor(terms, positions, allocationListener);
    }

    /** Returns how often the current document contains the phrase. */
    public abstract int getFrequency();
}
