package io.seqstore.common;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A set of sequence numbers as sorted, disjoint, non-adjacent inclusive ranges. It is the gap tracker: its size follows
 * the number of gaps, not of operations, and a void of any length is one entry. Not thread-safe.
 */
public final class RangeSet {
    private static final long[] NO_BOUNDS = new long[0];

    // Nearly every set has at most one range, which then needs no array and no second cache line.
    private long firstFrom;
    private long firstTo;

    /** Range {@code i + 1} is {@code laterBounds[2 * i]..laterBounds[2 * i + 1]}. */
    private long[] laterBounds = NO_BOUNDS;

    private int rangeCount;

    /** Receives an inclusive range. */
    public interface RangeConsumer {
        void accept(long from, long to);
    }

    /** Returns the set of one range, which is empty if {@code from > to}. */
    public static RangeSet of(long from, long to) {
        RangeSet set = new RangeSet();
        set.addRange(from, to);
        return set;
    }

    public static RangeSet copyOf(RangeSet other) {
        RangeSet set = new RangeSet();
        other.forEachRange(set::addRange);
        return set;
    }

    public static RangeSet readFrom(WireReader reader) {
        RangeSet set = new RangeSet();
        long previous = 0;
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            long from = previous + reader.readVarLong();
            previous = from + reader.readVarLong();
            set.addRange(from, previous);
        }
        return set;
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarInt(rangeCount);
        for (int index = 0; index < rangeCount; index++) {
            writer.writeVarLong(getFrom(index) - (index == 0 ? 0 : getTo(index - 1)))
                    .writeVarLong(getTo(index) - getFrom(index));
        }
    }

    public void addRange(long from, long to) {
        if (from > to) {
            return;
        }
        int start = findCeilingIndex(from - 1);
        int end = start;
        while (end < rangeCount && getFrom(end) - 1 <= to) {
            end++;
        }
        long mergedFrom = start < end ? Math.min(from, getFrom(start)) : from;
        long mergedTo = start < end ? Math.max(to, getTo(end - 1)) : to;
        resizeSpan(start, end, 1);
        setRange(start, mergedFrom, mergedTo);
    }

    public void removeRange(long from, long to) {
        int start = findCeilingIndex(from);
        int end = start;
        while (end < rangeCount && getFrom(end) <= to) {
            end++;
        }
        if (from > to || start == end) {
            return;
        }
        long outerFrom = getFrom(start);
        long outerTo = getTo(end - 1);
        int lowerCount = outerFrom < from ? 1 : 0;
        resizeSpan(start, end, lowerCount + (outerTo > to ? 1 : 0));
        if (outerFrom < from) {
            setRange(start, outerFrom, from - 1);
        }
        if (outerTo > to) {
            setRange(start + lowerCount, to + 1, outerTo);
        }
    }

    /** Returns the members within an inclusive range. */
    public RangeSet findOverlap(long from, long to) {
        RangeSet overlap = new RangeSet();
        for (int index = findCeilingIndex(from); index < rangeCount && getFrom(index) <= to; index++) {
            overlap.addRange(Math.max(from, getFrom(index)), Math.min(to, getTo(index)));
        }
        return overlap;
    }

    /** Returns the numbers of an inclusive range that are not members. */
    public RangeSet findGaps(long from, long to) {
        RangeSet gaps = of(from, to);
        for (int index = findCeilingIndex(from); index < rangeCount && getFrom(index) <= to; index++) {
            gaps.removeRange(getFrom(index), getTo(index));
        }
        return gaps;
    }

    public boolean containsRange(long from, long to) {
        int index = findCeilingIndex(from);
        return index < rangeCount && getFrom(index) <= from && to <= getTo(index);
    }

    /** Returns the highest {@code n} for which {@code 0..n} are all members, or -1. */
    public long getCheckpoint() {
        return rangeCount > 0 && firstFrom == 0 ? firstTo : -1;
    }

    /** Visits the ranges in order. The consumer must not modify this set. */
    public void forEachRange(RangeConsumer consumer) {
        for (int index = 0; index < rangeCount; index++) {
            consumer.accept(getFrom(index), getTo(index));
        }
    }

    public boolean isEmpty() {
        return rangeCount == 0;
    }

    public int getRangeCount() {
        return rangeCount;
    }

    public long getFrom(int rangeIndex) {
        return rangeIndex == 0 ? firstFrom : laterBounds[2 * rangeIndex - 2];
    }

    public long getTo(int rangeIndex) {
        return rangeIndex == 0 ? firstTo : laterBounds[2 * rangeIndex - 1];
    }

    public long countMembers() {
        return sumOverRanges((from, to) -> to - from + 1);
    }

    /** Applies {@code function} to the bounds of each range, in order, and adds up the results. */
    public long sumOverRanges(LongBinaryOperator function) {
        long sum = 0;
        for (int index = 0; index < rangeCount; index++) {
            sum += function.applyAsLong(getFrom(index), getTo(index));
        }
        return sum;
    }

    /** Returns the index of the first range that ends at or above {@code value}, or the range count. */
    private int findCeilingIndex(long value) {
        int low = 0;
        int high = rangeCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getTo(middle) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Replaces the ranges from {@code start} up to, but excluding, {@code end} by {@code newCount} unset ones. */
    private void resizeSpan(int start, int end, int newCount) {
        int growth = newCount - (end - start);
        if (2 * (rangeCount + growth - 1) > laterBounds.length) {
            laterBounds = Arrays.copyOf(laterBounds, 4 * (rangeCount + growth));
        }
        if (growth != 0 && end < rangeCount) {
            // Only the range at end can move from or to the fields.
            long from = getFrom(end);
            long to = getTo(end);
            System.arraycopy(laterBounds, 2 * end, laterBounds, 2 * (end + growth), 2 * (rangeCount - end - 1));
            setRange(end + growth, from, to);
        }
        rangeCount += growth;
    }

    private void setRange(int rangeIndex, long from, long to) {
        if (rangeIndex == 0) {
            firstFrom = from;
            firstTo = to;
        } else {
            laterBounds[2 * rangeIndex - 2] = from;
            laterBounds[2 * rangeIndex - 1] = to;
        }
    }

    private long[] listBounds() {
        long[] bounds = new long[2 * rangeCount];
        Arrays.setAll(bounds, index -> index % 2 == 0 ? getFrom(index / 2) : getTo(index / 2));
        return bounds;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RangeSet set
                && rangeCount == set.rangeCount
                && (rangeCount == 0 || Arrays.equals(listBounds(), set.listBounds()));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(listBounds());
    }

    @Override
    public String toString() {
        StringJoiner joiner = new StringJoiner(", ", "[", "]");
        forEachRange((from, to) -> joiner.add(from + ".." + to));
        return joiner.toString();
    }
}
