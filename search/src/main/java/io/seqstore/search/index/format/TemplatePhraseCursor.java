package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Matches a phrase with terms that templates have. The phrase is matched once per template, and only the documents with a
 * direct occurrence are checked one by one. If those outnumber the documents of the rarest term, it checks these instead.
 */
final class TemplatePhraseCursor extends PhraseIterator {
    private final TermCursor[] termCursors;
    private final int[] phrasePositions;
    private final TermCursor rarest;
    private final LongConsumer allocationListener;

    /** Null until the first move, since a caller may need only the cost. */
    private @Nullable Matcher matcher;

    TemplatePhraseCursor(TermCursor[] termCursors, int[] phrasePositions, LongConsumer allocationListener) {
        this.allocationListener = allocationListener;
        this.termCursors = termCursors;
        this.phrasePositions = phrasePositions;
        rarest = Collections.min(Arrays.asList(termCursors), Comparator.comparingInt(TermCursor::docFreq));
    }

    @Override
    public int getFrequency() {
        return Objects.requireNonNull(matcher).getFrequency();
    }

    @Override
    public int nextDoc() throws IOException {
        return advance(doc + 1);
    }

    @Override
    public int advance(int target) throws IOException {
        if (matcher == null) {
            matcher = new Matcher();
        }
        doc = matcher.findMatch(target);
        return doc;
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) throws IOException {
        if (doc < upTo) {
            Objects.requireNonNull(matcher).collectMatches(upTo, bitSet, offset);
            advance(upTo);
        }
    }

    @Override
    public long cost() {
        return rarest.docFreq();
    }

    private final class Matcher {
        /** The rarest term is first. */
        private final TermPositions[] terms = new TermPositions[termCursors.length];

        private final ColumnReader templates = new ColumnReader(rarest.segment, rarest.field.values());
        private final ColumnReader documents = new ColumnReader(rarest.segment, rarest.field.documents());
        private final DocIdSetIterator candidates;
        private DocIdSetIterator templateMatches = DocIdSetIterator.empty();
        private TemplateOccurrences.@Nullable Decoded inTemplates;
        private int valueIndex;

        // The first candidate with the phrase that the iterator has not passed.
        private int checkedDocument = -1;
        private int checkedFrequency;

        Matcher() {
            Arrays.setAll(terms, number -> new TermPositions(termCursors[number], phrasePositions[number]));
            Arrays.sort(terms, Comparator.comparingInt(term -> term.documentCount));
            long directCount = Arrays.stream(termCursors)
                    .mapToLong(term -> term.entry.direct.documentCount)
                    .sum();
            if (directCount >= rarest.docFreq()
                    || !Arrays.stream(termCursors).allMatch(term -> term.entry.hasTemplates)) {
                candidates = rarest.postings(null, PostingsEnum.NONE);
                return;
            }
            candidates = Arrays.stream(termCursors)
                    .filter(term -> term.entry.direct.documentCount > 0)
                    .<DocIdSetIterator>map(term -> new PostingsCursor(term).reset())
                    .reduce(UnionIterator::new)
                    .orElse(DocIdSetIterator.empty());
            long[] occurrences = matchTemplates();
            if (occurrences.length > 0) {
                inTemplates = new TemplateOccurrences(rarest.field, () -> occurrences).decode();
                long matchCount =
                        (long) rarest.docFreq() * inTemplates.ordinals.size() / rarest.entry.inTemplates.documentCount;
                templateMatches = new OrdinalMatches(rarest.segment, rarest.field, inTemplates.ordinals, matchCount);
            }
        }

        /** Returns the occurrences of the rarest term that are part of the phrase in their template. */
        private long[] matchTemplates() {
            TermPositions lead = terms[0];
            LongArrayList matches = new LongArrayList();
            for (long occurrence : Objects.requireNonNull(lead.inTemplates).occurrences) {
                int template = Occurrences.getDocument(occurrence);
                int number = 1;
                while (number < terms.length
                        && terms[number].loadConstantPositions(template)
                        && terms[number].hasPhraseStart(Occurrences.getPosition(occurrence) - lead.phrasePosition)) {
                    number++;
                }
                if (number == terms.length) {
                    matches.add(occurrence);
                }
            }
            return matches.toArray();
        }

        void collectMatches(int upTo, FixedBitSet bitSet, int offset) throws IOException {
            templateMatches.intoBitSet(upTo, bitSet, offset);
            while (checkedDocument < upTo) {
                bitSet.set(checkedDocument - offset);
                checkCandidatesFrom(candidates.nextDoc());
            }
        }

        private void checkCandidatesFrom(int firstCandidate) throws IOException {
            checkedDocument = firstCandidate;
            while (checkedDocument != NO_MORE_DOCS && !checkCandidate()) {
                checkedDocument = candidates.nextDoc();
            }
        }

        int findMatch(int target) throws IOException {
            if (checkedDocument < target) {
                checkCandidatesFrom(candidates.advance(target));
            }
            return Math.min(
                    checkedDocument,
                    templateMatches.docID() < target ? templateMatches.advance(target) : templateMatches.docID());
        }

        int getFrequency() {
            return doc == checkedDocument
                    ? checkedFrequency
                    : Objects.requireNonNull(inTemplates)
                            .getFrequency(inTemplates.getRank(((OrdinalMatches) templateMatches).getOrdinal()));
        }

        private boolean checkCandidate() {
            valueIndex =
                    rarest.field.isDense() ? checkedDocument : documents.findCeilingIndex(valueIndex, checkedDocument);
            int template = (int) templates.getValue(valueIndex);
            // Most candidates lack a term, so no position is decoded before all terms are found.
            for (TermPositions term : terms) {
                if (!term.isInTemplate(template) && !term.advanceDirectPostings(checkedDocument)) {
                    return false;
                }
            }
            for (TermPositions term : terms) {
                if (!term.loadConstantPositions(template)) {
                    term.loadDirectPositions();
                }
            }
            TermPositions lead = terms[0];
            checkedFrequency = 0;
            for (int index = lead.index; index < lead.end; index++) {
                int start = Occurrences.getPosition(lead.occurrences[index]) - lead.phrasePosition;
                int number = 1;
                while (number < terms.length && terms[number].hasPhraseStart(start)) {
                    number++;
                }
                checkedFrequency += number == terms.length ? 1 : 0;
            }
            return checkedFrequency > 0;
        }
    }

    /** The positions of one term in one template or document, as the range {@code [index, end)} of its occurrences. */
    private final class TermPositions {
        final int documentCount;
        final int phrasePosition;
        final TemplateOccurrences.@Nullable Decoded inTemplates;
        long[] occurrences = LongsRef.EMPTY_LONGS;
        int index;
        int end;

        private final @Nullable PostingsCursor direct;
        private long[] directPositions = LongsRef.EMPTY_LONGS;

        TermPositions(TermCursor term, int phrasePosition) {
            this.phrasePosition = phrasePosition;
            documentCount = term.docFreq();
            if (term.entry.hasTemplates) {
                allocationListener.accept(
                        term.getTemplateOccurrences().estimateDecodedBytes(term.entry.inTemplates.occurrenceCount));
            }
            inTemplates =
                    term.entry.hasTemplates ? term.getTemplateOccurrences().decode() : null;
            direct = term.entry.direct.documentCount == 0 ? null : new PostingsCursor(term).reset();
        }

        boolean isInTemplate(int template) {
            return inTemplates != null && inTemplates.templates.get(template);
        }

        boolean loadConstantPositions(int template) {
            if (inTemplates == null || !inTemplates.templates.get(template)) {
                return false;
            }
            occurrences = inTemplates.occurrences;
            int rank = inTemplates.getRank(template);
            index = inTemplates.getStart(rank);
            end = inTemplates.getStart(rank + 1);
            return true;
        }

        /** Returns whether they have {@code document}. The documents of consecutive calls must ascend. */
        boolean advanceDirectPostings(int document) {
            return direct != null
                    && (direct.docID() < document ? direct.advance(document) : direct.docID()) == document;
        }

        /** Call after {@link #advanceDirectPostings} returned true. */
        void loadDirectPositions() {
            index = 0;
            end = Objects.requireNonNull(direct).freq();
            if (end > directPositions.length) {
                allocationListener.accept(
                        (long) Long.BYTES * (ArrayUtil.oversize(end, Long.BYTES) - directPositions.length));
                directPositions = ArrayUtil.growNoCopy(directPositions, end);
            }
            occurrences = directPositions;
            for (int next = 0; next < end; next++) {
                occurrences[next] = direct.nextPosition();
            }
        }

        /** Returns whether the term is where a phrase at {@code start} needs it. The starts of consecutive calls must ascend. */
        boolean hasPhraseStart(int start) {
            while (index < end && Occurrences.getPosition(occurrences[index]) - phrasePosition < start) {
                index++;
            }
            return index < end && Occurrences.getPosition(occurrences[index]) - phrasePosition == start;
        }
    }
}
