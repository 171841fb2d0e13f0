package io.seqstore.search.index.segment;

import java.util.Arrays;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.apache.lucene.util.RamUsageEstimator;

/** One block that {@link SourceNumbers} has read, for the {@link SegmentCache}. Immutable. */
final class DecodedNumbers implements Accountable {
    /** @param start the index of the block's first value, or -1 for the whole field */
    record Key(String field, int start) implements SegmentCache.Key<DecodedNumbers> {
        @Override
        public Class<DecodedNumbers> getValueClass() {
            return DecodedNumbers.class;
        }

        @Override
        public long ramBytesUsed() {
            return 0; // The name is that of the segment's field directory.
        }
    }

    private final long minimum;

    /** The values less {@link #minimum}. It is empty if they do not fit, and {@link #wideValues} is otherwise. */
    private final int[] offsets;

    private final long[] wideValues;

    DecodedNumbers(long[] values, int count, long minimum, long maximum) {
        this.minimum = minimum;
        boolean isWide = Long.compareUnsigned(maximum - minimum, Integer.MAX_VALUE) > 0;
        wideValues = isWide ? Arrays.copyOf(values, count) : LongsRef.EMPTY_LONGS;
        offsets = isWide ? IntsRef.EMPTY_INTS : new int[count];
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = (int) (values[index] - minimum);
        }
    }

    void copyValues(long[] target) {
        System.arraycopy(wideValues, 0, target, 0, wideValues.length);
        for (int index = 0; index < offsets.length; index++) {
            target[index] = minimum + offsets[index];
        }
    }

    @Override
    public long ramBytesUsed() {
        return RamUsageEstimator.sizeOf(offsets) + RamUsageEstimator.sizeOf(wideValues);
    }
}
