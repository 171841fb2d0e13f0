package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * Groups the values of a text field into templates. A template is a norm and a set of terms with their positions. Those
 * terms are <i>constant</i> in its values, and are indexed once per template; the others have <i>direct</i> postings.
 *
 * <p>Each value starts from a base: its norm in a new segment, or its former template in a merge. It then makes as many
 * classes of its direct terms constant as enough other values share with it. In one value, a term is never both.
 *
 * <p>In a new segment, equal values are passed as one with a weight.
 *
 * <p>A set of terms is identified by the sum of their hashes, so occurrences can arrive in any order. The hashes have a
 * random seed, and the {@link TextWriter} refuses templates that do not account for each term's occurrences.
 */
public final class TemplateAssigner {
    // The classes of terms. A value at a level has the terms of that class and the lower ones as constants.
    public static final int WORD_CLASS = 1;
    public static final int NUMBER_CLASS = 2;
    public static final int RARE_CLASS = 3;

    /** With fewer values, a template takes more space than the postings that it saves (journal/810-index-bytes.md). */
    private static final int MIN_VALUE_COUNT = 4;

    /** Direct postings are searched and merged faster, so new constants must cover this fraction of the text. */
    private static final int MIN_COVERAGE_DIVISOR = 16;

    /** Stored with the level of a value, so that one load finds both. */
    private static final byte FIRST_VALUE_FLAG = 4;

    /** The sum of the weights. */
    final int totalWeight;

    private final int valueCount;

    /** Null if each is 1. */
    private final int @Nullable [] weights;

    // The results: for each value, and for each template.
    private final int[] templates;
    int[] bases = IntsRef.EMPTY_INTS;
    int[] valueCounts = IntsRef.EMPTY_INTS;
    final BitSet emptyTemplates = new BitSet();

    private final long seed = ThreadLocalRandom.current().nextLong();

    /** As {@link #sums}, for the constants of each base. The second sum includes rare terms. */
    private final long[] baseSums;

    private final byte[] baseNorms;
    private final byte[] levels;

    /** For each value: the sum of the hashes of its direct words, and that of its direct words and numbers. */
    private final long[] sums;

    /** The first value of each run with equal bases and hashes, and then the value count. */
    private int[] runStarts = IntsRef.EMPTY_INTS;

    private int runCount;
    private boolean addingConstants;

    public TemplateAssigner(int valueCount, int @Nullable [] weights, int totalWeight, int baseCount) {
        this.weights = weights;
        this.totalWeight = totalWeight;
        this.valueCount = valueCount;
        templates = new int[valueCount];
        levels = new byte[valueCount];
        sums = new long[Math.multiplyExact(2, valueCount)];
        baseSums = new long[2 * baseCount];
        baseNorms = new byte[baseCount];
    }

    /** A term with a digit is a number, unless it is as common as the year of a timestamp. */
    public int classifyTerm(long occurrenceCount, byte[] bytes, int offset, int length) {
        if (occurrenceCount < MIN_VALUE_COUNT) {
            return RARE_CLASS;
        }
        for (int index = offset; index < offset + length && occurrenceCount < totalWeight; index++) {
            if (bytes[index] >= '0' && bytes[index] <= '9') {
                return NUMBER_CLASS;
            }
        }
        return WORD_CLASS;
    }

    /** {@code termNumber} is any number that identifies the term. */
    public long hashOccurrence(int termNumber, int position) {
        long hash = (Occurrences.packOccurrence(termNumber, position) ^ seed) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 32)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 29);
    }

    public void setBaseNorm(int base, byte norm) {
        baseNorms[base] = norm;
    }

    void addBaseConstant(int base, long wordHash, long hash) {
        baseSums[2 * base] += wordHash;
        baseSums[2 * base + 1] += hash;
    }

    public void setBase(int value, int base) {
        templates[value] = base;
    }

    /** Adds the hashes of direct occurrences. {@code totalSum} includes {@code wordSum}, and neither has rare terms. */
    public void addHashes(int value, long wordSum, long totalSum) {
        sums[2 * value] += wordSum;
        sums[2 * value + 1] += totalSum;
    }

    /** Call it once, after all bases and hashes are set. */
    public void assignTemplates() {
        findRuns();
        if (totalWeight >= MIN_VALUE_COUNT) {
            byte[] counts = new byte[2 * Integer.highestOneBit(2 * runCount + 1024)];
            selectLevel(NUMBER_CLASS, counts);
            Arrays.fill(counts, (byte) 0);
            selectLevel(WORD_CLASS, counts);
            addingConstants = hasEnoughCoverage();
        }
        if (!addingConstants) {
            Arrays.fill(levels, (byte) 0);
        }
        LongIntHashMap numbersByKey = new LongIntHashMap();
        IntArrayList firstValues = new IntArrayList();
        BitSet withoutConstants = new BitSet();
        for (int run = 0; run < runCount; run++) {
            int value = runStarts[run];
            long key = getKey(value, levels[value]);
            int number = numbersByKey.getOrDefault(key, firstValues.size());
            if (number == firstValues.size()) {
                numbersByKey.put(key, number);
                firstValues.add(value);
                withoutConstants.set(number, key == baseNorms[templates[value]]);
            }
            // The value no longer needs its second sum.
            sums[2 * value + 1] = number;
        }
        storeTemplates(createTemplates(firstValues, withoutConstants));
        for (int number = 0; number < firstValues.size(); number++) {
            levels[firstValues.get(number)] |= FIRST_VALUE_FLAG;
        }
    }

    private void findRuns() {
        runStarts = new int[valueCount + 1];
        runCount = 1;
        for (int value = 1; value < valueCount; value++) {
            long change = (templates[value] ^ templates[value - 1]) | (sums[2 * value + 1] ^ sums[2 * value - 1]);
            runStarts[runCount] = value;
            runCount += (int) ((change | -change) >>> 63);
        }
        runStarts[runCount] = valueCount;
    }

    private int getRunWeight(int run) {
        if (weights == null) {
            return runStarts[run + 1] - runStarts[run];
        }
        int weight = weights[runStarts[run]];
        for (int value = runStarts[run] + 1; value < runStarts[run + 1]; value++) {
            weight += weights[value];
        }
        return weight;
    }

    private void storeTemplates(int[] templatesByNumber) {
        for (int run = 0; run < runCount; run++) {
            int start = runStarts[run];
            int end = runStarts[run + 1];
            int template = templatesByNumber[(int) sums[2 * start + 1]];
            for (int value = start; value < end; value++) {
                templates[value] = template;
                levels[value] = levels[start];
            }
            valueCounts[template] += getRunWeight(run);
        }
    }

    /** Returns whether some direct occurrences become constants. */
    boolean isAddingConstants() {
        return addingConstants;
    }

    /** Returns the highest class of the terms that become constant in {@code value}, or 0. */
    public int getLevel(int value) {
        return levels[value] & ~FIRST_VALUE_FLAG;
    }

    public int[] getTemplates() {
        return templates;
    }

    public int getTemplate(int value) {
        return templates[value];
    }

    /** Returns whether {@code value} is the one that supplies the constants of its template. */
    public boolean isFirstValue(int value) {
        return (levels[value] & FIRST_VALUE_FLAG) != 0;
    }

    byte[] getTemplateNorms() {
        byte[] norms = new byte[bases.length];
        for (int template = 0; template < norms.length; template++) {
            norms[template] = baseNorms[bases[template]];
        }
        return norms;
    }

    /**
     * Creates the template of each of {@code values}, and returns their ordinals. Templates with the same words become
     * adjacent, so that a word has runs of templates, and their lists in the group index are read together.
     */
    private int[] createTemplates(IntArrayList values, BitSet withoutConstants) {
        int count = values.size();
        LongIntHashMap firstNumbersByWords = new LongIntHashMap();
        long[] order = new long[count];
        for (int number = 0; number < count; number++) {
            int value = values.get(number);
            long wordKey = baseSums[2 * templates[value]] + (levels[value] == 0 ? 0 : sums[2 * value]);
            firstNumbersByWords.putIfAbsent(wordKey, number);
            order[number] = (long) firstNumbersByWords.get(wordKey) << Integer.SIZE | number;
        }
        Arrays.sort(order);
        int[] templatesByNumber = new int[count];
        bases = new int[count];
        valueCounts = new int[count];
        for (int template = 0; template < count; template++) {
            int number = (int) order[template];
            templatesByNumber[number] = template;
            bases[template] = templates[values.get(number)];
            emptyTemplates.set(template, withoutConstants.get(number));
        }
        return templatesByNumber;
    }

    private long getKey(int value, int level) {
        int base = templates[value];
        return baseNorms[base] + baseSums[2 * base + 1] + (level == 0 ? 0 : sums[2 * value + level - 1]);
    }

    /** Gives {@code level} to the values without one whose key is common. Keys that share a counter only waste a template. */
    private void selectLevel(int level, byte[] counts) {
        int mask = counts.length - 1;
        for (int run = 0; run < runCount; run++) {
            int value = runStarts[run];
            if (levels[value] == 0) {
                int slot = (int) getKey(value, level) & mask;
                counts[slot] = (byte) Math.min(MIN_VALUE_COUNT, counts[slot] + getRunWeight(run));
            }
        }
        for (int run = 0; run < runCount; run++) {
            int value = runStarts[run];
            if (levels[value] == 0 && counts[(int) getKey(value, level) & mask] == MIN_VALUE_COUNT) {
                levels[value] = (byte) level;
            }
        }
    }

    private boolean hasEnoughCoverage() {
        long totalLength = 0;
        long coveredLength = 0;
        for (int run = 0; run < runCount; run++) {
            int value = runStarts[run];
            long length = (long) SmallFloat.byte4ToInt(baseNorms[templates[value]]) * getRunWeight(run);
            totalLength += length;
            coveredLength += levels[value] > 0 && sums[2 * value + levels[value] - 1] != 0 ? length : 0;
        }
        return coveredLength > totalLength / MIN_COVERAGE_DIVISOR;
    }
}
