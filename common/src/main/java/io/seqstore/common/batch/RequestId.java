package io.seqstore.common.batch;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * Identifies one shard request across its retries, and is the prefix of the ids that it generates.
 *
 * @param high 44 bits of epoch milliseconds, then 12 check bits that tell generated ids from look-alike client ids
 * @param low 63 random bits, congruent to the shard number modulo the shard count
 */
public record RequestId(long high, long low) implements Comparable<RequestId> {
    private static final int CHECK_BITS = 12;
    private static final long TIME_MASK = (1L << 44) - 1;

    /** The sequence of {@code random} must differ between processes: uniqueness rests on it, not on the clock. */
    public static RequestId generate(long nowMillis, RandomGenerator random, int shardNumber, int shardCount) {
        long low = random.nextLong(Long.MAX_VALUE / shardCount) * shardCount + shardNumber;
        return of(nowMillis & TIME_MASK, low);
    }

    /** Returns the id that {@link #generate} makes from these values. */
    public static RequestId of(long timestampMillis, long low) {
        return new RequestId(computeHigh(timestampMillis, low), low);
    }

    public static RequestId readFrom(WireReader reader) {
        return new RequestId(reader.readLong(), reader.readLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeLong(high).writeLong(low);
    }

    public long getTimestampMillis() {
        return high >>> CHECK_BITS;
    }

    public int getShardNumber(int shardCount) {
        return Math.floorMod(low, shardCount);
    }

    boolean hasValidCheckBits() {
        return low >= 0 && high == computeHigh(getTimestampMillis(), low);
    }

    private static long computeHigh(long timestampMillis, long low) {
        long hash = (timestampMillis * 0x9E3779B97F4A7C15L + low) * 0xBF58476D1CE4E5B9L;
        return (timestampMillis << CHECK_BITS) | (hash >>> (Long.SIZE - CHECK_BITS));
    }

    @Override
    public int compareTo(RequestId other) {
        int order = Long.compare(high, other.high);
        return order != 0 ? order : Long.compare(low, other.low);
    }
}
