package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Collects uncompressed sample terms of one field, and finds the fragments that later terms share with them. A reader copies
 * those fragments straight from the file, so that, unlike with a block compressor, a seek decompresses nothing else.
 */
final class FragmentDictionary {
    static final int OFFSET_BITS = 18;
    static final int CAPACITY = 1 << OFFSET_BITS;
    static final int MIN_SUFFIX_LENGTH = 24;

    private static final int MIN_FRAGMENT_LENGTH = Long.BYTES;
    private static final int MIN_SLOT_COUNT = 1 << 10;
    private static final int MAX_SLOT_COUNT = 1 << 15;

    /** A term becomes a sample if its unmatched constant bytes exceed both this and a quarter of its saved bytes. */
    private static final int MIN_SAMPLE_GAIN = 16;

    /** After a trial of this many terms has saved nothing, as with random identifiers, the next terms are not searched. */
    private static final int TRIAL_TERM_COUNT = 512;

    private static final int SKIPPED_TERM_COUNT = 15 * TRIAL_TERM_COUNT;

    // These start empty, since most fields have no long terms.
    private byte[] samples = new byte[0];
    private int[] offsetsByHash = new int[0];

    private int samplesLength;
    private boolean full;

    /** For each fragment of the latest term: its start in the term's array, its offset in the samples, and its length. */
    private int[] fragments = new int[0];

    /** Negative while terms are skipped. The first ones are, so that a field with few terms needs no dictionary. */
    private int trialTermCount = -64;

    private int trialSavedBytes;

    /**
     * Finds ascending, disjoint fragments of the padded {@code bytes} in {@code [start, end)} that the samples contain, and
     * returns their number. It may first add the range to the samples.
     */
    int findFragments(byte[] bytes, int start, int end) {
        if (trialTermCount++ < 0) {
            return 0;
        }
        int fragmentCount = matchSamples(bytes, start, end);
        if (trialTermCount == TRIAL_TERM_COUNT) {
            trialTermCount = trialSavedBytes > 0 ? 0 : -SKIPPED_TERM_COUNT;
            trialSavedBytes = 0;
        }
        return fragmentCount;
    }

    int getFragmentStart(int fragment) {
        return fragments[3 * fragment];
    }

    int getFragmentOffset(int fragment) {
        return fragments[3 * fragment + 1];
    }

    int getFragmentLength(int fragment) {
        return fragments[3 * fragment + 2];
    }

    boolean isEmpty() {
        return samplesLength == 0;
    }

    /** Returns whether a sample was refused for lack of capacity. */
    boolean isFull() {
        return full;
    }

    /** Appends the samples to {@code target} and starts a new dictionary. */
    void moveTo(WireWriter target) {
        target.writeRawBytes(samples, 0, samplesLength);
        samplesLength = 0;
        full = false;
        Arrays.fill(offsetsByHash, 0);
    }

    private int matchSamples(byte[] bytes, int start, int end) {
        int fragmentCount = 0;
        int savedBytes = 0;
        int constantBytes = 0;
        int literalStart = start;
        int position = start;
        while (position <= end - MIN_FRAGMENT_LENGTH && samplesLength > 0) {
            long word = LittleEndian.getLong(bytes, position);
            int offset = offsetsByHash[hashWord(word)];
            if (LittleEndian.getLong(samples, offset) != word) {
                position++;
                continue;
            }
            while (position > literalStart && offset > 0 && bytes[position - 1] == samples[offset - 1]) {
                position--;
                offset--;
            }
            int length = TermBytes.findCommonLength(
                    bytes, position, samples, offset, Math.min(end - position, samplesLength - offset));
            setFragment(fragmentCount++, position, offset, length);
            savedBytes += length - Integer.BYTES;
            constantBytes += countConstantBytes(bytes, literalStart, position);
            position += length;
            literalStart = position;
        }
        constantBytes += countConstantBytes(bytes, literalStart, end);
        if (constantBytes > Math.max(MIN_SAMPLE_GAIN, savedBytes / 4) && addSample(bytes, start, end)) {
            setFragment(0, start, samplesLength - (end - start), end - start);
            trialSavedBytes -= Integer.BYTES;
            return 1;
        }
        trialSavedBytes += savedBytes;
        return fragmentCount;
    }

    /** Estimates the bytes that are not part of a number or a hexadecimal identifier, as twice the letters after 'f'. */
    private static int countConstantBytes(byte[] bytes, int start, int end) {
        int count = 0;
        for (int position = start; position < end; position++) {
            count += ('f' - ((bytes[position] & 0xFF) | 0x20)) >>> 31;
        }
        return 2 * count;
    }

    private boolean addSample(byte[] bytes, int start, int end) {
        int newLength = samplesLength + end - start;
        if (newLength > CAPACITY) {
            full = true;
            return false;
        }
        samples = ArrayUtil.grow(samples, newLength + TermBytes.PADDING_BYTES);
        System.arraycopy(bytes, start, samples, samplesLength, end - start);
        int firstOffset = samplesLength;
        if (offsetsByHash.length < Math.min(newLength, MAX_SLOT_COUNT)) {
            offsetsByHash = new int[Math.clamp(8L * Integer.highestOneBit(newLength), MIN_SLOT_COUNT, MAX_SLOT_COUNT)];
            firstOffset = 0;
        }
        for (int offset = firstOffset; offset <= newLength - MIN_FRAGMENT_LENGTH; offset++) {
            offsetsByHash[hashWord(LittleEndian.getLong(samples, offset))] = offset;
        }
        samplesLength = newLength;
        return true;
    }

    private void setFragment(int fragment, int start, int offset, int length) {
        fragments = ArrayUtil.grow(fragments, 3 * fragment + 3);
        fragments[3 * fragment] = start;
        fragments[3 * fragment + 1] = offset;
        fragments[3 * fragment + 2] = length;
    }

    private int hashWord(long word) {
        return (int) ((word * 0x9E3779B97F4A7C15L) >>> 44) & (offsetsByHash.length - 1);
    }
}
