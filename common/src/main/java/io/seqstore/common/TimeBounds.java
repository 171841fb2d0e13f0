package io.seqstore.common;

/** An inclusive interval of epoch milliseconds. It is empty if {@code minMillis} exceeds {@code maxMillis}. */
public record TimeBounds(long minMillis, long maxMillis) {
    public static final TimeBounds EMPTY = new TimeBounds(Long.MAX_VALUE, Long.MIN_VALUE);
    public static final TimeBounds ALL = new TimeBounds(Long.MIN_VALUE, Long.MAX_VALUE);

    public boolean overlaps(TimeBounds other) {
        return Math.max(minMillis, other.minMillis) <= Math.min(maxMillis, other.maxMillis);
    }

    /** Returns the smallest bounds that cover both. An empty operand must be {@link #EMPTY}. */
    public TimeBounds computeUnion(TimeBounds other) {
        return new TimeBounds(Math.min(minMillis, other.minMillis), Math.max(maxMillis, other.maxMillis));
    }
}
