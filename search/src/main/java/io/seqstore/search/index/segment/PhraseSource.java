package io.seqstore.search.index.segment;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.PhraseQuery;

/** A reader that matches exact phrases itself. */
public interface PhraseSource {
    /** Returns the documents that have {@code phrase}, with its frequency in each. Every term of it must be in the reader. */
    PostingsEnum findPhrase(PhraseQuery phrase);
}
