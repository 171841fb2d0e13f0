package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The terms of a text or keyword field in one segment. */
final class SegmentTerms extends Terms {
    private final FieldEntry field;
    private final Supplier<TermsEnum> iterators;

    SegmentTerms(SegmentData data, FieldEntry field) {
        this(field, () -> new TermCursor(data, field));
    }

    SegmentTerms(FieldEntry field, Supplier<TermsEnum> iterators) {
        this.field = field;
        this.iterators = iterators;
    }

    @Override
    public TermsEnum iterator() {
        return iterators.get();
    }

    @Override
    public TermsEnum intersect(CompiledAutomaton compiled, @Nullable BytesRef startTerm) throws IOException {
        return startTerm == null && compiled.runAutomaton != null && !compiled.finite
                ? new PatternTermsEnum(iterator(), compiled)
                : super.intersect(compiled, startTerm);
    }

    @Override
    public long size() {
        return field.hashes() == null && field.hashedTokens() == null
                ? field.terms().termCount()
                : -1;
    }

    @Override
    public long getSumTotalTermFreq() {
        return field.terms().occurrenceCount() + countHashedOccurrences();
    }

    @Override
    public long getSumDocFreq() {
        // No score depends on it, so a hashed token that repeats in a document counts each time.
        return field.terms().postingCount() + countHashedOccurrences();
    }

    private long countHashedOccurrences() {
        return field.hashedTokens() == null ? 0 : field.hashedTokens().occurrenceCount();
    }

    @Override
    public int getDocCount() {
        return field.terms().documentCount();
    }

    @Override
    public boolean hasFreqs() {
        return hasPositions();
    }

    @Override
    public boolean hasPositions() {
        return field.layout() == FieldLayout.TEXT;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }
}
