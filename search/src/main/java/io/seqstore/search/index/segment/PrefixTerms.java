package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.ShapeMatcher;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** Lists the terms of a field that start with a prefix, without restoring hashed tokens. As for {@link ViewSearcher}, those count only in live documents. */
public final class PrefixTerms {
    private static final int WINDOW_SIZE = 8192;

    private PrefixTerms() {}

    /** {@code consumer} can receive a term more than once. It is valid only during the call. */
    public static void visitTerms(LeafReader reader, String name, BytesRef prefix, Consumer<BytesRef> consumer)
            throws IOException {
        HashedText text = HashedText.openField(reader, name);
        if (text == null) {
            visitDictionary(Terms.getTerms(reader, name).iterator(), prefix, consumer);
            return;
        }
        SegmentLeaf leaf = text.column.leaf;
        visitDictionary(new TermCursor(leaf.segment.data, text.column.field), prefix, consumer);
        ByteRunAutomaton automaton = new ByteRunAutomaton(PrefixQuery.toAutomaton(prefix), true);
        FixedBitSet candidates = text.hashes.findCandidates(new ShapeMatcher(automaton));
        if (candidates == null || !candidates.scanIsEmpty()) {
            ValuePattern pattern = ValuePattern.of(automaton);
            for (int start = 0; start < leaf.maxDoc(); start += WINDOW_SIZE) {
                text.column.readRange(
                        start,
                        Math.min(leaf.maxDoc(), start + WINDOW_SIZE),
                        candidates,
                        values -> pattern.findMatches(values, FieldLayout.TEXT, (term, document) -> {
                            if (leaf.isLive(document)) {
                                consumer.accept(term);
                            }
                        }));
            }
        }
    }

    private static void visitDictionary(TermsEnum terms, BytesRef prefix, Consumer<BytesRef> consumer)
            throws IOException {
        BytesRef term = terms.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : terms.term();
        for (; term != null && StringHelper.startsWith(term, prefix); term = terms.next()) {
            consumer.accept(term);
        }
    }
}
