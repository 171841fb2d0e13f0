package io.seqstore.search.index.tail;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.build.CollectedField;
import java.util.function.LongConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * One byte of a term's hash for each id and each token of a field. Computing them takes about as long as one scan of the ids or
 * tokens, and each scan then tests eight of them at a time. They are extended on use. Not thread-safe.
 */
final class TermFingerprints {
    private static final int HASH_MULTIPLIER = 0x9E3779B1;

    private final LongConsumer budget;
    private byte[] byId = BytesRef.EMPTY_BYTES;
    private byte[] byToken = BytesRef.EMPTY_BYTES;
    private int idCount;
    private int tokenCount;
    private int tokenUnion;

    /** @param budget receives the bytes of each allocation that is kept, before it is made */
    TermFingerprints(LongConsumer budget) {
        this.budget = budget;
    }

    /** Returns the ascending ids from {@code start} on that may have {@code fingerprint}. */
    IntArrayList findIds(CollectedField.TermIds terms, int start, byte fingerprint) {
        byId = growArray(byId, terms.idCount() + Long.BYTES);
        byte[] fingerprints = byId;
        byte[] bytes = terms.bytes();
        int[] offsets = terms.offsets();
        int end = terms.idCount();
        for (int id = idCount; id < end; id++) {
            fingerprints[id] = computeFingerprint(bytes, offsets[id], offsets[id + 1] - offsets[id]);
        }
        idCount = Math.max(idCount, end);
        return findIndices(fingerprints, start, end, fingerprint);
    }

    /** Returns the ascending indices in {@code [start, end)} of the tokens that may have {@code fingerprint}. Call {@link #findIds} for their version first. */
    IntArrayList findTokens(int[] tokens, int start, int end, byte fingerprint) {
        byToken = growArray(byToken, end + Long.BYTES);
        byte[] fingerprints = byToken;
        byte[] idFingerprints = byId;
        int union = tokenUnion;
        for (int index = tokenCount; index < end; index++) {
            int token = tokens[index];
            union |= token;
            fingerprints[index] = idFingerprints[Math.max(token, 0)];
        }
        tokenUnion = union;
        tokenCount = Math.max(tokenCount, end);
        return findIndices(fingerprints, start, end, fingerprint);
    }

    /** {@link #findTokens} has read the token at {@code index}. */
    byte getFingerprint(int index) {
        return byToken[index];
    }

    /** Returns whether a token that {@link #findTokens} has read skips positions. */
    boolean hasGaps() {
        return tokenUnion < 0;
    }

    /** Identifiers often share their length and prefix, so it takes the last two bytes. */
    static byte computeFingerprint(byte[] bytes, int offset, int length) {
        if (length == 0) {
            return 0;
        }
        int sample = bytes[offset + length - 1]
                + (bytes[offset + Math.max(0, length - 2)] << 8)
                + (bytes[offset + length / 2] << 16)
                + ((bytes[offset] + length) << 24);
        return (byte) ((sample * HASH_MULTIPLIER) >>> 24);
    }

    private byte[] growArray(byte[] array, int minLength) {
        if (array.length < minLength) {
            budget.accept((long) ArrayUtil.oversize(minLength, Byte.BYTES) - array.length);
        }
        return ArrayUtil.grow(array, minLength);
    }

    private static IntArrayList findIndices(byte[] fingerprints, int start, int end, byte fingerprint) {
        long expected = Byte.toUnsignedLong(fingerprint) * Words.LOW_BITS;
        IntArrayList indices = new IntArrayList();
        for (int index = start; index < end; index += Long.BYTES) {
            long difference = LittleEndian.getLong(fingerprints, index) ^ expected;
            for (long marks = (difference - Words.LOW_BITS) & ~difference & Words.HIGH_BITS;
                    marks != 0;
                    marks &= marks - 1) {
                indices.add(index + Words.findFirstMark(marks));
            }
        }
        while (!indices.isEmpty() && indices.get(indices.size() - 1) >= end) {
            indices.removeLast();
        }
        return indices;
    }
}
