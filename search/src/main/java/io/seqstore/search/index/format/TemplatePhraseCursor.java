package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Matches a phrase with terms that templates have. A document has each term either in its template or directly. The phrase is matched once
 * per template, and by blocks in the direct postings, so only documents with terms of both kinds are checked one by one. If finding those
 * would cost more, it checks the documents of the rarest term instead.
 */
final class TemplatePhraseCursor extends PhraseIterator {
    /** Checking one document costs about as much as passing this many direct postings. */
    private static final int POSTINGS_PER_CHECK = 6;

    private static final int WINDOW_SIZE = 1024;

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
        private final DocIdSetIterator[] candidates;

        /** Whether the other iterators have the matches whose terms are all of one kind. */
        private final boolean checksOnlyMixedDocuments;

        private final FixedBitSet window = new FixedBitSet(WINDOW_SIZE);

        /** The documents before {@link #windowEnd} that are to be checked, each with its template in the low half. */
        private final LongArrayList pendingChecks = new LongArrayList();

        private DocIdSetIterator templateMatches = DocIdSetIterator.empty();
        private DocIdSetIterator directMatches = DocIdSetIterator.empty();
        private TemplateOccurrences.@Nullable Decoded inTemplates;
        private int valueIndex;
        private int windowEnd;
        private int pendingIndex;

        // The latest checked document that has the phrase.
        private int checkedDocument = -1;
        private int checkedFrequency;

        Matcher() {
            Arrays.setAll(terms, number -> new TermPositions(termCursors[number], phrasePositions[number]));
            Arrays.sort(terms, Comparator.comparingInt(term -> term.documentCount));
            // Every match has a term without templates directly.
            Optional<TermCursor> directTerm = Arrays.stream(termCursors)
                    .filter(term -> !term.entry.hasTemplates)
                    .min(Comparator.comparingInt(TermCursor::docFreq));
            List<TermCursor> scannedTerms = directTerm
                    .map(List::of)
                    .orElseGet(() -> Arrays.stream(termCursors)
                            .filter(term -> term.entry.direct.documentCount > 0)
                            .toList());
            long directCount = scannedTerms.stream()
                    .mapToLong(term -> term.entry.direct.documentCount)
                    .sum();
            checksOnlyMixedDocuments = directCount < (long) POSTINGS_PER_CHECK * rarest.docFreq();
            if (!checksOnlyMixedDocuments) {
                candidates = new DocIdSetIterator[] {rarest.postings(null, PostingsEnum.NONE)};
                return;
            }
            candidates = scannedTerms.stream()
                    .map(term -> new PostingsCursor(term).reset())
                    .toArray(DocIdSetIterator[]::new);
            if (Arrays.stream(termCursors).allMatch(term -> term.entry.direct.documentCount > 0)) {
                directMatches = new PhraseCursor(termCursors, phrasePositions, allocationListener);
            }
            long[] occurrences = directTerm.isEmpty() ? matchTemplates() : LongsRef.EMPTY_LONGS;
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
            directMatches.intoBitSet(upTo, bitSet, offset);
            for (int match = findCheckedMatch(doc, upTo); match < upTo; match = findCheckedMatch(match + 1, upTo)) {
                bitSet.set(match - offset);
            }
        }

        int findMatch(int target) throws IOException {
            int limit = Math.min(advanceIterator(templateMatches, target), advanceIterator(directMatches, target));
            return Math.min(limit, findCheckedMatch(target, limit));
        }

        private static int advanceIterator(DocIdSetIterator iterator, int target) throws IOException {
            return iterator.docID() < target ? iterator.advance(target) : iterator.docID();
        }

        /** Returns the first candidate from {@code target} that has the phrase, or any number from {@code limit} if none precedes that. */
        private int findCheckedMatch(int target, int limit) throws IOException {
            while (checkedDocument < target) {
                if (pendingIndex < pendingChecks.size()) {
                    long check = pendingChecks.buffer[pendingIndex++];
                    int document = (int) (check >>> Integer.SIZE);
                    if (document >= target && checkCandidate(document, (int) check)) {
                        checkedDocument = document;
                    }
                } else if (Math.max(target, windowEnd) >= limit) {
                    return limit;
                } else {
                    loadWindow(Math.max(target, windowEnd));
                }
            }
            return checkedDocument;
        }

        private void loadWindow(int target) throws IOException {
            int start = NO_MORE_DOCS;
            for (DocIdSetIterator iterator : candidates) {
                start = Math.min(start, advanceIterator(iterator, target));
            }
            windowEnd = (int) Math.min(NO_MORE_DOCS, (long) start + WINDOW_SIZE);
            pendingChecks.elementsCount = 0;
            pendingIndex = 0;
            for (DocIdSetIterator iterator : candidates) {
                if (iterator.docID() < windowEnd) {
                    iterator.intoBitSet(windowEnd, window, start);
                }
            }
            long[] words = window.getBits();
            for (int index = 0; index < words.length; index++) {
                for (long word = words[index]; word != 0; word &= word - 1) {
                    addCheckIfNeeded(start + index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
                words[index] = 0;
            }
        }

        private void addCheckIfNeeded(int document) {
            valueIndex = rarest.field.isDense() ? document : documents.findCeilingIndex(valueIndex, document);
            int template = (int) templates.getValue(valueIndex);
            boolean isNeeded = !checksOnlyMixedDocuments;
            for (TermPositions term : terms) {
                isNeeded |= term.isInTemplate(template);
            }
            if (isNeeded) {
                pendingChecks.add((long) document << Integer.SIZE | template);
            }
        }

        int getFrequency() {
            if (doc == checkedDocument) {
                return checkedFrequency;
            }
            return doc == directMatches.docID()
                    ? ((PhraseCursor) directMatches).getFrequency()
                    : Objects.requireNonNull(inTemplates)
                            .getFrequency(inTemplates.getRank(((OrdinalMatches) templateMatches).getOrdinal()));
        }

        private boolean checkCandidate(int document, int template) {
            // Most candidates lack a term, so no position is decoded before all terms are found.
            for (TermPositions term : terms) {
                if (!term.isInTemplate(template) && !term.advanceDirectPostings(document)) {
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
