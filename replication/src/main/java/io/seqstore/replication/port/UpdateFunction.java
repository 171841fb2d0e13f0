package io.seqstore.replication.port;

import io.seqstore.common.metadata.IndexMetadata;
import org.jspecify.annotations.Nullable;

/** Applies the body of an update request to a document. */
public interface UpdateFunction {
    /**
     * Returns the new source, or null for a no-op.
     *
     * @param currentSource null if the document does not exist
     * @throws io.seqstore.common.StoreException to fail the item, for example with a 404 when there is no upsert
     */
    byte @Nullable [] applyUpdate(String id, byte @Nullable [] currentSource, byte[] updateBody);

    /** Returns whether both sources have the same timestamp, and its estimate can depend on the time of its write. */
    default boolean needsOriginalWriteTime(IndexMetadata index, byte[] currentSource, byte[] updatedSource) {
        return false;
    }
}
