package io.seqstore.search.index.format;

import org.apache.lucene.util.BytesRef;

/**
 * A loser tree that yields the terms of several cursors in order, and equal terms in cursor order. It compares the first
 * 14 bytes as two numbers, without branches, because the outcome of a comparison is unpredictable.
 */
final class TermTournament {
    private static final int KEY_BYTES = 7;
    private static final int INPUT_BITS = 6;
    static final int MAX_INPUT_COUNT = 1 << INPUT_BITS;
    private static final int INPUT_MASK = MAX_INPUT_COUNT - 1;
    private static final long INEXACT_FLAG = 1 << INPUT_BITS;
    private static final long EXHAUSTED = 1L << 62;

    private final TermCursor[] cursors;

    // Node n has the children 2n and 2n + 1. Each node holds the loser of its match, and node 0 the overall winner.
    private final long[] highKeys;

    /** Bytes 7 to 13 of the term, whether the keys fail to determine the term, and the input. */
    private final long[] lowKeys;

    TermTournament(TermCursor[] cursors) {
        this.cursors = cursors;
        highKeys = new long[cursors.length];
        lowKeys = new long[cursors.length];
        // Placeholders win every match, so the inputs displace them one by one.
        for (int input = 0; input < cursors.length; input++) {
            highKeys[input] = -1L - input;
        }
        for (int input = 0; input < cursors.length; input++) {
            advanceInput(input);
        }
    }

    boolean hasTerm() {
        return highKeys[0] != EXHAUSTED;
    }

    int getSmallestInput() {
        return (int) lowKeys[0] & INPUT_MASK;
    }

    /** Replaces the contents of {@code term}, which is then padded. */
    void copySmallestTerm(BytesRef term) {
        BytesRef smallest = cursors[getSmallestInput()].term();
        TermBytes.copyTerm(smallest.bytes, 0, smallest.length, term);
    }

    /** Moves past the smallest term, of which {@code term} is a copy, and returns whether the next one equals it. */
    boolean advanceToEqualTerm(BytesRef term) {
        long high = highKeys[0];
        long low = lowKeys[0];
        advanceInput(getSmallestInput());
        return ((high ^ highKeys[0]) | ((low ^ lowKeys[0]) >>> INPUT_BITS)) == 0
                && ((low & INEXACT_FLAG) == 0 || term.bytesEquals(cursors[getSmallestInput()].term()));
    }

    private void advanceInput(int input) {
        BytesRef term = cursors[input].next();
        long high = EXHAUSTED;
        long low = input;
        if (term != null) {
            boolean inexact = term.length > 2 * KEY_BYTES || (term.length > 0 && term.bytes[term.length - 1] == 0);
            high = loadKey(term, 0);
            low |= (loadKey(term, KEY_BYTES) << (INPUT_BITS + 1)) | (inexact ? INEXACT_FLAG : 0);
        }
        for (int node = (input + cursors.length) >>> 1; node > 0; node >>>= 1) {
            long otherHigh = highKeys[node];
            long otherLow = lowKeys[node];
            long highChange = otherHigh ^ high;
            long lowChange = otherLow ^ low;
            long swapMask = (otherHigh - high + ((otherLow - low) >> 63)) >> 63;
            if ((highChange | (lowChange >>> INPUT_BITS) | (~low & INEXACT_FLAG)) == 0) {
                int order =
                        cursors[(int) otherLow & INPUT_MASK].term().compareTo(cursors[(int) low & INPUT_MASK].term());
                swapMask = order == 0 ? swapMask : order >> 31;
            }
            highKeys[node] = otherHigh ^ (highChange & swapMask);
            lowKeys[node] = otherLow ^ (lowChange & swapMask);
            high ^= highChange & swapMask;
            low ^= lowChange & swapMask;
        }
        highKeys[0] = high;
        lowKeys[0] = low;
    }

    private static long loadKey(BytesRef term, int offset) {
        return Long.reverseBytes(TermBytes.loadWord(term.bytes, offset, Math.max(0, term.length - offset)))
                >>> Byte.SIZE;
    }
}
