package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.Occurrences.getDocument;
import static io.seqstore.search.index.format.Occurrences.getPosition;
import static io.seqstore.search.index.format.PostingsBlock.MAX_DOCUMENTS;
import static io.seqstore.search.index.format.TemplateAssigner.RARE_CLASS;
import static io.seqstore.search.index.format.TemplateAssigner.WORD_CLASS;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Merges a text field in two passes over its terms. The first finds the templates of the merged segment, in which more
 * values repeat than in any input, and the second writes the postings.
 */
final class TextMerger {
    /** Smaller blocks are decoded and combined, so that merging small segments does not fragment postings. */
    private static final int MIN_COPIED_OCCURRENCES = 12;

    /** If an input of this size has no templates, nor any other, then the merge does not look for them. */
    private static final int MIN_PROSE_VALUE_COUNT = 4096;

    private static final int INPUT_BITS = 6;
    private static final int INPUT_MASK = (1 << INPUT_BITS) - 1;

    private final List<MergeInput> inputs;
    private final byte[] norms;

    /** Null if the merged field is dense. */
    private final int @Nullable [] valuesByDocument;

    /** Null if all tokens keep their terms. */
    private final @Nullable MergedTokenHashes hashes;

    private final TemplateAssigner assigner;
    private final PostingsBlock[] blocks;

    // The templates of each input are consecutive bases of the assigner.
    private final int[] firstBases;
    private final int[] valueCountsByBase;

    // Linked lists of the new templates whose first value had a base.
    private final int[] firstTemplatesByBase;
    private int[] nextTemplates = IntsRef.EMPTY_INTS;

    /** The input of each term in merged order. The first byte of each distinct term has its class in the high bits. */
    private final BytesRefBuilder termOrder = new BytesRefBuilder();

    private final int[] documents = new int[MAX_DOCUMENTS];
    private long[] occurrences = new long[MAX_DOCUMENTS];

    // Hashes are added in batches, so that the cache misses overlap. The value of a word is stored as its complement.
    private final int[] pendingValues = new int[2 * MAX_DOCUMENTS];
    private final long[] pendingHashes = new long[pendingValues.length];
    private int pendingCount;

    // The unwritten output for the current term.
    private final LongsRef direct = new LongsRef(2 * MAX_DOCUMENTS);
    private final LongsRef inTemplates = new LongsRef(MAX_DOCUMENTS);
    private long constantCount;

    /** {@code norms} and {@code valuesByDocument} are buffers with an element for each document of the merged segment. */
    TextMerger(
            List<MergeInput> inputs,
            int valueCount,
            byte[] norms,
            int @Nullable [] valuesByDocument,
            @Nullable MergedTokenHashes hashes) {
        this.inputs = inputs;
        this.hashes = hashes;
        this.norms = norms;
        this.valuesByDocument = valuesByDocument;
        blocks =
                inputs.stream().map(input -> new PostingsBlock(input.segment())).toArray(PostingsBlock[]::new);
        firstBases = new int[inputs.size() + 1];
        for (int input = 0; input < inputs.size(); input++) {
            firstBases[input + 1] =
                    firstBases[input] + inputs.get(input).field().templates().count();
        }
        int baseCount = firstBases[inputs.size()];
        valueCountsByBase = new int[baseCount];
        firstTemplatesByBase = new int[baseCount];
        assigner = new TemplateAssigner(valueCount, null, valueCount, baseCount);
    }

    FieldValues mergeValues(SegmentWriter writer) throws IOException {
        if (hashes != null) {
            inputs.forEach(hashes::addInput);
        }
        readBases();
        hashTerms();
        addPendingHashes();
        assigner.assignTemplates();
        linkTemplates();
        TextWriter textWriter = new TextWriter(writer, assigner, norms, norms.length);
        writeTerms(textWriter);
        return textWriter.finishField(
                assigner.getTemplates(), () -> hashes != null && hashes.isUsed() ? hashes.writeHashes(writer) : null);
    }

    private void readBases() throws IOException {
        int[] nextValue = {0};
        for (int input = 0; input < inputs.size(); input++) {
            TemplateNorms templateNorms = new TemplateNorms(
                    inputs.get(input).segment(), inputs.get(input).field());
            int firstBase = firstBases[input];
            for (int base = firstBase; base < firstBases[input + 1]; base++) {
                assigner.setBaseNorm(base, (byte) templateNorms.getNorm(base - firstBase));
            }
            inputs.get(input).forEachBlock((valueDocuments, templates, count) -> {
                for (int index = 0; index < count; index++) {
                    int template = (int) templates[index];
                    assigner.setBase(nextValue[0] + index, firstBase + template);
                    valueCountsByBase[firstBase + template]++;
                    norms[valueDocuments[index]] = (byte) templateNorms.getNorm(template);
                    if (valuesByDocument != null) {
                        valuesByDocument[valueDocuments[index]] = nextValue[0] + index;
                    }
                }
                nextValue[0] += count;
            });
        }
    }

    private void hashTerms() {
        TermCursor[] cursors = MergeInput.openTerms(inputs);
        TermEntry[] entries =
                Stream.generate(TermEntry::new).limit(cursors.length).toArray(TermEntry[]::new);
        BytesRef term = new BytesRef();
        boolean prose =
                inputs.stream().noneMatch(input -> input.field().templates().hasConstants())
                        && inputs.stream().anyMatch(input -> input.field().documentCount() >= MIN_PROSE_VALUE_COUNT);
        for (TermTournament tournament = new TermTournament(cursors); tournament.hasTerm(); ) {
            tournament.copySmallestTerm(term);
            int start = termOrder.length();
            long occurrenceCount = 0;
            boolean hasTemplates = false;
            do {
                int input = tournament.getSmallestInput();
                entries[input].copyFrom(cursors[input].entry);
                occurrenceCount += entries[input].occurrenceCount;
                hasTemplates |= entries[input].hasTemplates;
                termOrder.append((byte) input);
            } while (tournament.advanceToEqualTerm(term));
            // A term that may be hashed must not become a constant.
            boolean isSelected = hashes != null && !hasTemplates && hashes.offerTerm(start, term, occurrenceCount);
            int termClass = prose || isSelected
                    ? RARE_CLASS
                    : assigner.classifyTerm(occurrenceCount, term.bytes, 0, term.length);
            long wordMask = termClass == WORD_CLASS ? -1 : 0;
            for (int index = start; index < termOrder.length(); index++) {
                int input = termOrder.byteAt(index);
                if (entries[input].hasTemplates) {
                    hashConstants(input, entries[input].inTemplates, start, wordMask);
                }
                if (termClass != RARE_CLASS && entries[input].direct.documentCount > 0) {
                    hashDirectOccurrences(input, entries[input].direct, start, wordMask);
                }
            }
            termOrder.setByteAt(start, (byte) (termOrder.byteAt(start) | (termClass << INPUT_BITS)));
        }
    }

    private void hashConstants(int input, PostingsEntry postings, int termNumber, long wordMask) {
        PostingsBlock block = blocks[input];
        block.reset(postings);
        do {
            decodeBlock(block);
            for (int index = 0; index < block.occurrenceCount; index++) {
                long hash = assigner.hashOccurrence(termNumber, getPosition(occurrences[index]));
                assigner.addBaseConstant(firstBases[input] + getDocument(occurrences[index]), hash & wordMask, hash);
            }
        } while (block.readNextBlock());
    }

    private void hashDirectOccurrences(int input, PostingsEntry postings, int termNumber, long wordMask) {
        DocumentMap documentMap = inputs.get(input).documentMap();
        PostingsBlock block = blocks[input];
        block.reset(postings);
        do {
            decodeBlock(block);
            for (int index = 0; index < block.occurrenceCount; index++) {
                int document = documentMap.mapDocument(getDocument(occurrences[index]));
                if (document >= 0) {
                    long hash = assigner.hashOccurrence(termNumber, getPosition(occurrences[index]));
                    pendingValues[pendingCount] = getValue(document) ^ (int) wordMask;
                    pendingHashes[pendingCount] = hash;
                    if (++pendingCount == pendingHashes.length) {
                        addPendingHashes();
                    }
                }
            }
        } while (block.readNextBlock());
    }

    private void addPendingHashes() {
        for (int index = 0; index < pendingCount; index++) {
            int wordMask = pendingValues[index] >> 31;
            assigner.addHashes(pendingValues[index] ^ wordMask, pendingHashes[index] & wordMask, pendingHashes[index]);
        }
        pendingCount = 0;
    }

    private void linkTemplates() {
        Arrays.fill(firstTemplatesByBase, -1);
        nextTemplates = new int[assigner.bases.length];
        for (int template = nextTemplates.length - 1; template >= 0; template--) {
            int base = assigner.bases[template];
            nextTemplates[template] = firstTemplatesByBase[base];
            firstTemplatesByBase[base] = template;
        }
    }

    private void writeTerms(TextWriter writer) throws IOException {
        TermCursor[] cursors = MergeInput.openTerms(inputs);
        int index = 0;
        while (index < termOrder.length()) {
            int termClass = Byte.toUnsignedInt(termOrder.byteAt(index)) >>> INPUT_BITS;
            int termNumber = index;
            BytesRef term;
            do {
                int input = termOrder.byteAt(index++) & INPUT_MASK;
                term = Objects.requireNonNull(cursors[input].next());
                TermEntry entry = cursors[input].entry;
                if (entry.hasTemplates) {
                    appendConstants(input, entry.inTemplates);
                }
                if (entry.direct.documentCount > 0) {
                    appendDirectPostings(
                            input,
                            entry.direct,
                            assigner.isAddingConstants() ? termClass : RARE_CLASS,
                            writer.postings);
                }
            } while (index < termOrder.length() && (termOrder.byteAt(index) & ~INPUT_MASK) == 0);
            if (hashes != null && hashes.tryAddTerm(termNumber, term, direct)) {
                direct.length = 0;
            } else if (direct.length > 0 || writer.postings.documentCount > 0 || constantCount > 0) {
                writer.addTerm(term.bytes, 0, term.length, direct, inTemplates, constantCount);
                direct.length = 0;
                inTemplates.length = 0;
                constantCount = 0;
            }
        }
    }

    private void appendConstants(int input, PostingsEntry postings) {
        PostingsBlock block = blocks[input];
        block.reset(postings);
        do {
            decodeBlock(block);
            for (int index = 0; index < block.occurrenceCount; index++) {
                int base = firstBases[input] + getDocument(occurrences[index]);
                constantCount += valueCountsByBase[base];
                for (int template = firstTemplatesByBase[base]; template >= 0; template = nextTemplates[template]) {
                    appendOccurrence(inTemplates, template, getPosition(occurrences[index]));
                }
            }
        } while (block.readNextBlock());
    }

    private void appendDirectPostings(int input, PostingsEntry postings, int termClass, PostingsWriter writer)
            throws IOException {
        DocumentMap documentMap = inputs.get(input).documentMap();
        if (postings.length == 0) {
            appendDirectOccurrence(
                    documentMap.mapDocument(postings.singleDocument), postings.singlePosition, termClass);
            return;
        }
        PostingsBlock block = blocks[input];
        block.reset(postings);
        do {
            if (termClass == RARE_CLASS
                    && documentMap.targets() == null
                    && block.occurrenceCount >= MIN_COPIED_OCCURRENCES) {
                writeDirectOccurrences(writer);
                writer.copyBlock(block, documentMap.base());
                continue;
            }
            if (direct.length >= 8 * MAX_DOCUMENTS) {
                writeDirectOccurrences(writer);
            }
            decodeBlock(block);
            for (int index = 0; index < block.occurrenceCount; index++) {
                appendDirectOccurrence(
                        documentMap.mapDocument(getDocument(occurrences[index])),
                        getPosition(occurrences[index]),
                        termClass);
            }
        } while (block.readNextBlock());
    }

    private void appendDirectOccurrence(int document, int position, int termClass) {
        if (document < 0) {
            return;
        }
        if (termClass == RARE_CLASS || termClass > assigner.getLevel(getValue(document))) {
            appendOccurrence(direct, document, position);
            return;
        }
        constantCount++;
        int value = getValue(document);
        if (assigner.isFirstValue(value)) {
            appendOccurrence(inTemplates, assigner.getTemplate(value), position);
        }
    }

    private static void appendOccurrence(LongsRef target, int document, int position) {
        if (target.length == target.longs.length) {
            target.longs = ArrayUtil.grow(target.longs);
        }
        target.longs[target.length++] = Occurrences.packOccurrence(document, position);
    }

    private void writeDirectOccurrences(PostingsWriter writer) throws IOException {
        writer.writeOccurrences(direct.longs, 0, direct.length);
        direct.length = 0;
    }

    private void decodeBlock(PostingsBlock block) {
        occurrences = ArrayUtil.growNoCopy(occurrences, block.occurrenceCount);
        block.decodeOccurrences(documents, occurrences);
    }

    private int getValue(int document) {
        return valuesByDocument == null ? document : valuesByDocument[document];
    }
}
