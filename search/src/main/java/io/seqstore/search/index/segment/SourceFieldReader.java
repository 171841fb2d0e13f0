package io.seqstore.search.index.segment;

/** Reads one JSON path of a shard's sources. Thread-safe. */
public interface SourceFieldReader {
    /** Receives the JSON text of a scalar, which is valid only during the call. */
    interface ValueVisitor {
        void visitValue(int seqNoIndex, byte[] buffer, int offset, int length);
    }

    /**
     * Visits, in order, the scalars at {@code path} in the source of each of the ascending {@code seqNos}. The path joins
     * keys with dots and ignores arrays. An operation that compaction has removed has no values.
     */
    void readFieldValues(String path, long[] seqNos, ValueVisitor visitor);
}
