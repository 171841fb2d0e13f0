package io.seqstore.search.index.segment;

import io.seqstore.common.batch.Batch;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The sources from which segments read their values. Thread-safe. */
public interface SourceStore {
    /** While it is bound, segments read this store instead of their copy's, which closes when the copy moves. */
    ScopedValue<SourceStore> OF_CURRENT_VIEW = ScopedValue.newInstance();

    /**
     * Passes {@code reader} the first batch that ends at or after {@code seqNo}, or null. The batch loads its pages on use, and only
     * during the call. {@code reader} can run twice, and must not read a segment: an I/O error or corruption in it fails the copy.
     */
    <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader);

    /** Returns the values that indexing gives the field {@code indexedName} for an operation, or none if the store has no mappings. */
    default Set<BytesRef> parseIndexedValues(Batch batch, int operationIndex, String indexedName) {
        return Set.of();
    }

    /** Announces reads of one value of each of the ascending {@code seqNos}. A remote store starts them in parallel. */
    default void prefetchValues(long[] seqNos) {}
}
