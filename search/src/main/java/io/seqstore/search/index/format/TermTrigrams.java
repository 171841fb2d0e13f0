package io.seqstore.search.index.format;

import io.seqstore.common.Cancellation;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** For each hash of three consecutive bytes, the term blocks of a field that have such a trigram in either case. Immutable. */
public final class TermTrigrams implements Accountable {
    public static final int LENGTH = 3;

    private static final int HASH_BITS = 10;
    private static final int HASH_MULTIPLIER = 0x9E3779B1;
    private static final int CASE_BITS = 0x202020;
    private static final int TRIGRAM_MASK = 0xFFFFFF;

    private final int blockCount;
    private final int rowWordCount;

    /** A row of block bits per hash. */
    private final long[] words;

    /** Reads every term. */
    public TermTrigrams(SegmentData segment, FieldEntry field) {
        blockCount = countBlocks(field);
        rowWordCount = FixedBitSet.bits2words(blockCount);
        words = new long[rowWordCount << HASH_BITS];
        int blockShift = TermCursor.getBlockShift(field.layout());
        TermCursor cursor = new TermCursor(segment, field);
        for (int block = 0; block < blockCount; block++) {
            long byteCount = 0;
            for (int index = 0; index < (1 << blockShift) && cursor.next() != null; index++) {
                addTerm(cursor.term(), block);
                byteCount += cursor.term().length;
            }
            Cancellation.recordWork(byteCount);
        }
    }

    public static long computeHeapBytes(FieldEntry field) {
        return ((long) Long.BYTES * FixedBitSet.bits2words(countBlocks(field))) << HASH_BITS;
    }

    private static int countBlocks(FieldEntry field) {
        return Math.ceilDiv(field.terms().termCount(), 1 << TermCursor.getBlockShift(field.layout()));
    }

    private void addTerm(BytesRef term, int block) {
        for (int end = LENGTH; end <= term.length; end++) {
            words[getRowOffset(term.bytes, term.offset + end) + (block >>> 6)] |= 1L << block;
        }
    }

    /** Returns the blocks in which a term may contain {@code text}, for {@link TermCursor#requireBlocks}. */
    public FixedBitSet findBlocks(byte[] text) {
        FixedBitSet blocks = new FixedBitSet(blockCount);
        blocks.set(0, blockCount);
        for (int end = LENGTH; end <= text.length; end++) {
            int rowOffset = getRowOffset(text, end);
            for (int word = 0; word < rowWordCount; word++) {
                blocks.getBits()[word] &= words[rowOffset + word];
            }
        }
        return blocks;
    }

    /** The trigram ends before {@code end}. */
    private int getRowOffset(byte[] bytes, int end) {
        int trigram = (bytes[end - 3] << 16) | ((bytes[end - 2] & 0xFF) << 8) | (bytes[end - 1] & 0xFF);
        return ((((trigram | CASE_BITS) & TRIGRAM_MASK) * HASH_MULTIPLIER) >>> (Integer.SIZE - HASH_BITS))
                * rowWordCount;
    }

    @Override
    public long ramBytesUsed() {
        return (long) Long.BYTES * words.length;
    }
}
