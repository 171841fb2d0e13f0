package io.seqstore.search.index.build;

import static io.seqstore.search.index.format.TemplateAssigner.RARE_CLASS;
import static io.seqstore.search.index.format.TemplateAssigner.WORD_CLASS;

import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.Occurrences;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TemplateAssigner;
import io.seqstore.search.index.format.TextWriter;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.LongsRef;
import org.apache.lucene.util.SmallFloat;

/**
 * Finds the templates of a collected text field, and sorts the remaining occurrences by term. A run of equal values is
 * processed once. It replaces the term ids in the field's tokens by ordinals.
 */
final class TextInverter {
    private static final int NORM_COUNT = 256;
    private static final int DISCARDED_INDEX = 0;

    private final CollectedField.Text text;
    private final SortedTerms terms;
    private final BuildBuffers buffers;
    private final int segmentDocumentCount;
    private final int[] tokens;
    private final TemplateAssigner assigner;
    private final byte[] norms;
    private final byte[] termClasses;

    /** The first value of each run, and then the value count. */
    private final IntArrayList runStarts = new IntArrayList();

    private final int[] occurrenceCounts;

    /** Two per term: its direct occurrences fill its range from the start, and those in templates from the end. */
    private final int[] cursors;

    TextInverter(CollectedField.Text text, SortedTerms terms, BuildBuffers buffers, int segmentDocumentCount) {
        this.text = text;
        this.terms = terms;
        this.buffers = buffers;
        this.segmentDocumentCount = segmentDocumentCount;
        tokens = text.tokens();
        assigner = new TemplateAssigner(text.documents().valueCount(), NORM_COUNT);
        norms = buffers.bytes.acquireArray(segmentDocumentCount);
        termClasses = buffers.bytes.acquireArray(terms.termCount);
        occurrenceCounts = buffers.acquireZeros(terms.termCount);
        cursors = buffers.ints.acquireArray(2 * terms.termCount);
    }

    /** Call it once. It releases the inverter's arrays. */
    FieldValues writeField(SegmentWriter writer) throws IOException {
        findRuns();
        countOccurrences();
        for (int ordinal = 0; ordinal < terms.termCount; ordinal++) {
            termClasses[ordinal] = (byte) terms.classifyTerm(ordinal, occurrenceCounts[ordinal], assigner);
        }
        for (int run = 0; run + 1 < runStarts.size(); run++) {
            hashRun(runStarts.get(run), runStarts.get(run + 1));
        }
        assigner.assignTemplates();
        long[] occurrences = buffers.longs.acquireArray(allocateOccurrences());
        for (int run = 0; run + 1 < runStarts.size(); run++) {
            invertRun(runStarts.get(run), runStarts.get(run + 1), occurrences);
        }
        FieldValues written = writeTerms(new TextWriter(writer, assigner, norms, segmentDocumentCount), occurrences);
        buffers.bytes.releaseArray(norms);
        buffers.bytes.releaseArray(termClasses);
        buffers.ints.releaseArray(occurrenceCounts);
        buffers.ints.releaseArray(cursors);
        buffers.longs.releaseArray(occurrences);
        return written;
    }

    private int getTokensStart(int value) {
        return value == 0 ? 0 : text.documentEnds()[value - 1];
    }

    private void findRuns() {
        int valueCount = text.documents().valueCount();
        runStarts.add(0);
        for (int value = 1; value < valueCount; value++) {
            int start = getTokensStart(value);
            if (!Arrays.equals(tokens, getTokensStart(value - 1), start, tokens, start, text.documentEnds()[value])) {
                runStarts.add(value);
            }
        }
        runStarts.add(valueCount);
    }

    private void countOccurrences() {
        for (int run = 0; run + 1 < runStarts.size(); run++) {
            int value = runStarts.get(run);
            int runLength = runStarts.get(run + 1) - value;
            int end = text.documentEnds()[value];
            for (int index = getTokensStart(value); index < end; index++) {
                if (tokens[index] >= 0) {
                    int ordinal = terms.getOrdinal(tokens[index]);
                    tokens[index] = ordinal;
                    occurrenceCounts[ordinal] += runLength;
                }
            }
        }
    }

    /** Also computes the norms. */
    private void hashRun(int firstValue, int endValue) {
        long wordSum = 0;
        long totalSum = 0;
        int length = 0;
        int position = 0;
        int end = text.documentEnds()[firstValue];
        for (int index = getTokensStart(firstValue); index < end; index++) {
            int ordinal = tokens[index];
            if (ordinal < 0) {
                position = CollectedField.Text.skipPositions(position, ordinal);
                continue;
            }
            long hash = assigner.hashOccurrence(ordinal, position++);
            int termClass = termClasses[ordinal];
            wordSum += hash & ((termClass - WORD_CLASS - 1) >> 31);
            totalSum += hash & ((termClass - RARE_CLASS) >> 31);
            length++;
        }
        byte norm = SmallFloat.intToByte4(Math.min(length, text.maxNormLength()));
        assigner.setBaseNorm(Byte.toUnsignedInt(norm), norm);
        for (int value = firstValue; value < endValue; value++) {
            norms[text.documents().getDocument(value)] = norm;
            assigner.setBase(value, Byte.toUnsignedInt(norm));
            assigner.addHashes(value, wordSum, totalSum);
        }
    }

    /** Returns the length of the array for all occurrences. Those in templates are no more than the constants they replace. */
    private int allocateOccurrences() {
        int end = DISCARDED_INDEX + 1;
        for (int ordinal = 0; ordinal < terms.termCount; ordinal++) {
            cursors[2 * ordinal] = end;
            end += occurrenceCounts[ordinal];
            cursors[2 * ordinal + 1] = end;
        }
        return end;
    }

    private void invertRun(int firstValue, int endValue, long[] occurrences) {
        int level = assigner.getLevel(firstValue);
        int start = getTokensStart(firstValue);
        int end = text.documentEnds()[firstValue];
        if (level > 0 && assigner.isFirstValue(firstValue)) {
            invertConstants(start, end, level, assigner.getTemplate(firstValue), occurrences);
        }
        int value = firstValue;
        while (value < endValue
                && invertDirectTokens(start, end, level, text.documents().getDocument(value), occurrences)) {
            value++;
        }
    }

    private void invertConstants(int start, int end, int level, int template, long[] occurrences) {
        int position = 0;
        for (int index = start; index < end; index++) {
            int ordinal = tokens[index];
            if (ordinal >= 0 && termClasses[ordinal] <= level) {
                occurrences[--cursors[2 * ordinal + 1]] = Occurrences.packOccurrence(template, position);
            }
            position = ordinal < 0 ? CollectedField.Text.skipPositions(position, ordinal) : position + 1;
        }
    }

    /** Returns whether there were any. It stores the constants too, since a branch on them would be unpredictable. */
    private boolean invertDirectTokens(int start, int end, int level, int document, long[] occurrences) {
        int foundMask = 0;
        int position = 0;
        for (int index = start; index < end; index++) {
            int ordinal = tokens[index];
            if (ordinal < 0) {
                position = CollectedField.Text.skipPositions(position, ordinal);
                continue;
            }
            int directMask = (level - termClasses[ordinal]) >> 31;
            int cursor = cursors[2 * ordinal];
            occurrences[cursor & directMask] = Occurrences.packOccurrence(document, position++);
            cursors[2 * ordinal] = cursor - directMask;
            foundMask |= directMask;
        }
        return foundMask != 0;
    }

    private FieldValues writeTerms(TextWriter writer, long[] occurrences) throws IOException {
        LongsRef direct = new LongsRef(occurrences, 0, 0);
        LongsRef inTemplates = new LongsRef(occurrences, DISCARDED_INDEX + 1, 0);
        terms.forEachTerm((ordinal, bytes, offset, length) -> {
            direct.offset = inTemplates.offset + inTemplates.length;
            direct.length = cursors[2 * ordinal] - direct.offset;
            inTemplates.offset = cursors[2 * ordinal + 1];
            inTemplates.length = direct.offset + occurrenceCounts[ordinal] - inTemplates.offset;
            writer.addTerm(bytes, offset, length, direct, inTemplates, occurrenceCounts[ordinal] - direct.length);
        });
        return writer.finishField();
    }
}
