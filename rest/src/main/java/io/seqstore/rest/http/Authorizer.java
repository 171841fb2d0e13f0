package io.seqstore.rest.http;

/** The index permissions of one request's caller. Implementations must not block. */
@FunctionalInterface
public interface Authorizer {
    Authorizer ALLOW_ALL = (privilege, indexName) -> true;

    /**
     * @param privilege an index privilege
     * @param indexName a concrete index name, or the data stream name for a backing index; never an alias or pattern
     */
    boolean isAllowed(Privilege privilege, String indexName);
}
