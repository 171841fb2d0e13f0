package io.seqstore.rest.http;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.CommitGuard;

/** The index permissions of one request's caller. Implementations must not block. */
@FunctionalInterface
public interface Authorizer extends CommitGuard {
    Authorizer ALLOW_ALL = (privilege, indexName) -> true;

    /**
     * @param privilege an index privilege
     * @param indexName a concrete index name, or the data stream name for a backing index; never an alias or pattern
     */
    boolean isAllowed(Privilege privilege, String indexName);

    /** Returns a text that identifies the user or API key, or the empty string while security is off. */
    default String describeCaller() {
        return "";
    }

    /** As {@link #describeCaller}, but the keys that a tenant can create count as that user. */
    default String describeQuotaOwner() {
        return describeCaller();
    }

    /** Returns the heap that a reference to this object can retain once the credential is deleted. */
    default long estimateHeapBytes() {
        return 0;
    }

    @Override
    default void requireValid(ClusterMetadata metadata) {}
}
