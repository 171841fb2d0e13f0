package io.seqstore.common.column;

import java.util.zip.CRC32C;

/**
 * A polynomial hash of a sequence of sources, which does not depend on how they are encoded or divided into blocks. It detects
 * faults, not forgeries. Not thread-safe.
 */
public final class SourceDigest {
    private static final long MULTIPLIER = 0xD1342543DE82EF95L;

    private final CRC32C checksum = new CRC32C();
    private long value;

    public void addSource(byte[] bytes, int offset, int length) {
        checksum.reset();
        checksum.update(bytes, offset, length);
        long mixed = ((length + 1L) << Integer.SIZE | checksum.getValue()) * MULTIPLIER;
        value = value * MULTIPLIER + (mixed ^ (mixed >>> Integer.SIZE));
    }

    /** Appends {@code sourceCount} sources that have {@code digest}. */
    public void addDigest(long digest, int sourceCount) {
        long power = MULTIPLIER;
        for (int exponent = sourceCount; exponent != 0; exponent >>>= 1, power *= power) {
            value *= (exponent & 1) == 0 ? 1 : power;
        }
        value += digest;
    }

    public long getValue() {
        return value;
    }
}
