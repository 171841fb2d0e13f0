package io.seqstore.search.index.format;

import org.apache.lucene.index.FreqAndNormBuffer;

/**
 * An upper bound on the scores of some postings, in one int. Bytes 0 to 2 hold the lowest norm among the postings with
 * a frequency of at least 1, 2 and 3. Byte 3 holds the highest frequency, where 255 means unbounded.
 */
final class PackedImpacts {
    static final int MAX_BYTE = 0xFF;
    static final int EMPTY = 0x00FFFFFF;
    static final int UNBOUNDED = 0xFF010101;

    private PackedImpacts() {}

    static int packImpact(int firstNorm, int secondNorm, int thirdNorm, int maxFrequency) {
        return firstNorm | (secondNorm << 8) | (thirdNorm << 16) | (Math.min(maxFrequency, MAX_BYTE) << 24);
    }

    /** Returns the bound of postings that all have a frequency of 1. */
    static int packImpact(int minimumNorm) {
        return packImpact(minimumNorm, MAX_BYTE, MAX_BYTE, 1);
    }

    static int packPosting(int frequency, int norm) {
        return packImpact(norm, frequency >= 2 ? norm : MAX_BYTE, frequency >= 3 ? norm : MAX_BYTE, frequency);
    }

    static int combineImpacts(int left, int right) {
        return packImpact(
                Math.min(getNorm(left, 0), getNorm(right, 0)),
                Math.min(getNorm(left, 1), getNorm(right, 1)),
                Math.min(getNorm(left, 2), getNorm(right, 2)),
                Math.max(left >>> 24, right >>> 24));
    }

    /** Fills {@code target} with the pairs that no other pair dominates, in ascending order. */
    static void unpackImpact(int impact, FreqAndNormBuffer target) {
        int maxFrequency = impact >>> 24;
        int lastIndex = Math.min(maxFrequency, 3) - 1;
        target.size = 0;
        for (int index = 0; index < lastIndex; index++) {
            if (getNorm(impact, index) < getNorm(impact, index + 1)) {
                target.add(index + 1, getNorm(impact, index));
            }
        }
        target.add(maxFrequency == MAX_BYTE ? Integer.MAX_VALUE : maxFrequency, getNorm(impact, lastIndex));
    }

    static int getNorm(int impact, int index) {
        return (impact >>> (8 * index)) & MAX_BYTE;
    }
}
