package io.seqstore.rest.http;

import io.seqstore.node.catalog.name.IndexNames;

/**
 * To whom a request's memory and its position in queues are charged, before its body is parsed.
 *
 * @param key equal for the requests that share an index's part
 * @param owner see {@link Authorizer#describeQuotaOwner}
 */
record Tenant(String key, String owner) {
    /** Only a caller with the privilege shares the part of {@code indexName}. Any other name, such as an alias, is a tenant of its owner. */
    static Tenant of(RestRequest request, String indexName) {
        String owner = request.getAuthorizer().describeQuotaOwner();
        // This runs on an event loop, before the name is validated.
        boolean isShared = indexName.length() <= IndexNames.MAX_NAME_BYTES && request.isIndexAllowed(indexName);
        return new Tenant(isShared ? indexName : owner + '\n' + indexName, owner);
    }
}
