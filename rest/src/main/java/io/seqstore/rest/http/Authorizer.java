package io.seqstore.rest.http;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.CommitGuard;

/** The index permissions of one request's caller. Implementations must not block. */
@FunctionalInterface
public interface Authorizer extends CommitGuard {
    Authorizer ALLOW_ALL = (privilege, indexName) -> true;

    /**
     * @param privilege an index privilege
     * @param indexName a concrete index name, or the data stream name for a backing index; never an alias or pattern
     */
    boolean isAllowed(Privilege privilege, String indexName);

    @Override
    default void requireValid(ClusterMetadata metadata) {}
}
