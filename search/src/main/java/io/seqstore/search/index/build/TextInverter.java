package io.seqstore.search.index.build;

import static io.seqstore.search.index.format.TemplateAssigner.RARE_CLASS;
import static io.seqstore.search.index.format.TemplateAssigner.WORD_CLASS;

import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.Occurrences;
import io.seqstore.search.index.format.OrdinalRuns;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TemplateAssigner;
import io.seqstore.search.index.format.TextWriter;
import java.io.IOException;
import org.apache.lucene.util.LongsRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * Finds the templates of a collected text field, and sorts the remaining occurrences by term. A text that several values
 * share is read once, unless it has direct occurrences. Per token, it reads only arrays by term id: common terms have low ids,
 * and the ids of rare ones ascend with the tokens, so neither misses the cache.
 */
final class TextInverter {
    private static final int NORM_COUNT = 256;
    private static final int CLASS_BITS = 2;
    private static final int CLASS_MASK = (1 << CLASS_BITS) - 1;

    /** The only negative code. Its class is that of rare terms. */
    private static final int HASHED_CODE = -1;

    private final CollectedField.Text field;
    private final SortedTerms terms;
    private final @Nullable RareTokens rareTokens;
    private final BuildBuffers buffers;
    private final int segmentDocumentCount;
    private final int valueCount;
    private final int textCount;
    private final int[] tokens;
    private final int[] textStarts;

    /** The number of values with each text. */
    private final int[] weights;

    private final TemplateAssigner assigner;
    private final byte[] textNorms;

    /** By term id: first its number of occurrences, and then its ordinal and class. */
    private final int[] codes;

    private final int[] occurrenceCounts;

    /** The term ids that are not hashed. */
    private final int[] keptIds;

    private final int keptCount;

    /** The document and term id of each hashed occurrence, and room for one more. */
    private final long[] hashedOccurrences;

    private int hashedCount;

    /** {@code isHashing} permits hashed tokens. */
    TextInverter(
            CollectedField.Text field,
            TermTable table,
            BuildBuffers buffers,
            int segmentDocumentCount,
            boolean isHashing) {
        this.field = field;
        this.buffers = buffers;
        this.segmentDocumentCount = segmentDocumentCount;
        valueCount = field.documents().valueCount();
        textCount = field.texts().textCount();
        tokens = field.texts().tokens();
        textStarts = field.texts().starts();
        weights = buffers.acquireZeros(textCount);
        OrdinalRuns.countValues(field.textIndices(), valueCount, weights);
        assigner = new TemplateAssigner(textCount, weights, valueCount, NORM_COUNT);
        textNorms = buffers.bytes.acquireArray(textCount);
        codes = buffers.acquireZeros(field.terms().idCount());
        countOccurrences();
        rareTokens = isHashing ? RareTokens.selectTokens(field, codes, buffers, segmentDocumentCount) : null;
        hashedOccurrences = buffers.longs.acquireArray(rareTokens == null ? 1 : rareTokens.getOccurrenceCount() + 1);
        keptIds = buffers.ints.acquireArray(field.terms().idCount());
        keptCount = selectKeptIds();
        terms = new SortedTerms(table, keptIds, keptCount, buffers);
        occurrenceCounts = buffers.acquireZeros(terms.termCount);
    }

    /**
     * Assumes that every token is a direct occurrence. Seven arrays of this class, {@link SortedTerms} and the two {@link
     * OccurrenceSorter}s are indexed by term, and three of a sorter by occurrence.
     */
    static long estimateScratchBytes(int idCount, int tokenCount, int valueCount) {
        return 7 * Integer.BYTES * ArrayPool.getArrayLength(idCount + 1)
                + (Integer.BYTES + 2 * Long.BYTES) * ArrayPool.getArrayLength(tokenCount)
                + (2 * Integer.BYTES + 2 * Byte.BYTES) * ArrayPool.getArrayLength(valueCount);
    }

    /**
     * As {@link #estimateScratchBytes}, without the rounding of arrays, and assuming that templates cover two fifths of the repeated
     * tokens. They cover more in typical logs, whose batches this estimate must not cut short.
     */
    static long estimateInversionBytes(int idCount, int tokenCount) {
        return 36L * idCount + 12L * tokenCount;
    }

    /** Call it once. It releases the inverter's arrays. */
    FieldValues writeField(SegmentWriter writer) throws IOException {
        classifyTerms();
        for (int text = 0; text < textCount; text++) {
            hashText(text);
        }
        assigner.assignTemplates();
        OccurrenceSorter direct = new OccurrenceSorter(buffers, terms.termCount);
        OccurrenceSorter inTemplates = new OccurrenceSorter(buffers, terms.termCount);
        for (int text = 0; text < textCount; text++) {
            if (assigner.getLevel(text) > 0 && assigner.isFirstValue(text) && weights[text] > 0) {
                collectConstants(text, inTemplates);
            }
        }
        byte[] norms = buffers.bytes.acquireArray(segmentDocumentCount);
        collectDirectOccurrences(direct, norms);
        TextWriter textWriter = new TextWriter(writer, assigner, norms, segmentDocumentCount);
        writeTerms(textWriter, direct, inTemplates);
        int[] templates = buffers.ints.acquireArray(valueCount);
        OrdinalRuns.mapValues(field.textIndices(), valueCount, assigner.getTemplates(), templates);
        FieldValues written = textWriter.finishField(
                templates, () -> rareTokens == null ? null : rareTokens.writeHashes(writer, hashedOccurrences));
        terms.close();
        buffers.longs.releaseArray(hashedOccurrences);
        buffers.bytes.releaseArray(norms);
        buffers.bytes.releaseArray(textNorms);
        for (int[] array : new int[][] {templates, weights, codes, occurrenceCounts, keptIds}) {
            buffers.ints.releaseArray(array);
        }
        return written;
    }

    private void countOccurrences() {
        int text = 0;
        while (text < textCount) {
            int weight = weights[text];
            int start = textStarts[text];
            do {
                text++;
            } while (text < textCount && weights[text] == weight);
            countOccurrences(start, textStarts[text], weight);
        }
    }

    private void countOccurrences(int start, int end, int weight) {
        for (int index = start; index < end; index++) {
            if (tokens[index] >= 0) {
                codes[tokens[index]] += weight;
            }
        }
    }

    /** Fills {@link #keptIds}, returns their number, and gives the other ids {@link #HASHED_CODE}. */
    private int selectKeptIds() {
        int count = 0;
        for (int id = 0; id < field.terms().idCount(); id++) {
            int hashedMask = rareTokens == null ? 0 : rareTokens.getHashedMask(id);
            codes[id] |= HASHED_CODE & hashedMask;
            keptIds[count] = id;
            count += 1 + hashedMask;
        }
        return count;
    }

    private void classifyTerms() {
        CollectedField.TermIds ids = field.terms();
        for (int index = 0; index < keptCount; index++) {
            occurrenceCounts[terms.getOrdinal(keptIds[index])] += codes[keptIds[index]];
        }
        for (int index = 0; index < keptCount; index++) {
            int id = keptIds[index];
            int ordinal = terms.getOrdinal(id);
            int start = ids.offsets()[id];
            codes[id] = (ordinal << CLASS_BITS)
                    | assigner.classifyTerm(
                            occurrenceCounts[ordinal], ids.bytes(), start, ids.offsets()[id + 1] - start);
        }
    }

    /** Also computes the norm. A text without values, which was only copied, counts as empty. */
    private void hashText(int text) {
        long wordSum = 0;
        long totalSum = 0;
        int length = 0;
        int position = 0;
        int end = weights[text] == 0 ? 0 : textStarts[text + 1];
        for (int index = textStarts[text]; index < end; index++) {
            int token = tokens[index];
            if (token < 0) {
                position = CollectedField.Text.skipPositions(position, token);
                continue;
            }
            int code = codes[token];
            long hash = assigner.hashOccurrence(code, position++);
            int termClass = code & CLASS_MASK;
            wordSum += hash & ((termClass - WORD_CLASS - 1) >> 31);
            totalSum += hash & ((termClass - RARE_CLASS) >> 31);
            length++;
        }
        byte norm = SmallFloat.intToByte4(Math.min(length, field.maxNormLength()));
        textNorms[text] = norm;
        assigner.setBaseNorm(Byte.toUnsignedInt(norm), norm);
        assigner.setBase(text, Byte.toUnsignedInt(norm));
        assigner.addHashes(text, wordSum, totalSum);
    }

    /** Also fills the norms of the documents that have any. */
    private void collectDirectOccurrences(OccurrenceSorter target, byte[] norms) {
        int[] textIndices = field.textIndices();
        boolean[] isConstant = new boolean[textCount];
        for (int value = 0; value < valueCount; value++) {
            int text = textIndices[value];
            if (!isConstant[text]) {
                int document = field.documents().getDocument(value);
                norms[document] = textNorms[text];
                isConstant[text] = !collectOccurrences(text, document, target);
            }
        }
    }

    /**
     * Adds the direct and the hashed occurrences of a text, and returns whether there are any. It stores the others too, since a branch
     * on them would be unpredictable.
     */
    private boolean collectOccurrences(int text, int document, OccurrenceSorter target) {
        int level = assigner.getLevel(text);
        int end = textStarts[text + 1];
        target.reserveOccurrences(end - textStarts[text]);
        int[] ordinals = target.ordinals;
        long[] occurrences = target.occurrences;
        long[] hashed = hashedOccurrences;
        int count = target.count;
        int newHashedCount = hashedCount;
        long occurrence = Occurrences.packOccurrence(document, 0);
        for (int index = textStarts[text]; index < end; index++) {
            int token = tokens[index];
            if (token < 0) {
                occurrence = Occurrences.packOccurrence(
                        document, CollectedField.Text.skipPositions(Occurrences.getPosition(occurrence), token));
                continue;
            }
            int code = codes[token];
            ordinals[count] = code >>> CLASS_BITS;
            occurrences[count] = occurrence++;
            count += ((level - (code & CLASS_MASK)) & ~code) >>> 31;
            hashed[newHashedCount] = (long) document << Integer.SIZE | token;
            newHashedCount += code >>> 31;
        }
        boolean isFound = count > target.count || newHashedCount > hashedCount;
        target.count = count;
        hashedCount = newHashedCount;
        return isFound;
    }

    /** Adds the constants of the first text of a template. */
    private void collectConstants(int text, OccurrenceSorter target) {
        target.reserveOccurrences(textStarts[text + 1] - textStarts[text]);
        int position = 0;
        for (int index = textStarts[text]; index < textStarts[text + 1]; index++) {
            int token = tokens[index];
            if (token < 0) {
                position = CollectedField.Text.skipPositions(position, token);
                continue;
            }
            target.ordinals[target.count] = codes[token] >>> CLASS_BITS;
            target.occurrences[target.count] = Occurrences.packOccurrence(assigner.getTemplate(text), position++);
            target.count += (codes[token] & CLASS_MASK) <= assigner.getLevel(text) ? 1 : 0;
        }
    }

    private void writeTerms(TextWriter writer, OccurrenceSorter direct, OccurrenceSorter inTemplates)
            throws IOException {
        direct.sortOccurrences();
        inTemplates.sortOccurrences();
        terms.forEachTerm((ordinal, bytes, offset, length) -> {
            LongsRef directRange = direct.getOccurrences(ordinal);
            writer.addTerm(
                    bytes,
                    offset,
                    length,
                    directRange,
                    inTemplates.getOccurrences(ordinal),
                    occurrenceCounts[ordinal] - directRange.length);
        });
        direct.releaseArrays();
        inTemplates.releaseArrays();
    }
}
