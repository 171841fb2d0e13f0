package io.seqstore.common.batch;

/** Reads part of a batch of which only the metadata is in memory. */
@FunctionalInterface
public interface BlockLoader {
    /** Returns {@code length} bytes, starting {@code offset} bytes after the start of the encoded batch. */
    byte[] loadBytes(int offset, int length);
}
