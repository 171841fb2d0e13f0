package io.seqstore.columnar;

/** Positional reads of one encoded range. The codec verifies every byte that it reads. */
@FunctionalInterface
public interface RangeInput {
    /** Fills {@code target[0, length)} with the bytes that start {@code offset} bytes after the start of the range. */
    void readFully(int offset, byte[] target, int length);

    static RangeInput wrap(byte[] encoded) {
        return (offset, target, length) -> System.arraycopy(encoded, offset, target, 0, length);
    }
}
