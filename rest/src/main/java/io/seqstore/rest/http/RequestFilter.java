package io.seqstore.rest.http;

import java.util.concurrent.CompletableFuture;

/** Authenticates a request from its headers, before its body is buffered and before its handler runs. */
@FunctionalInterface
public interface RequestFilter {
    RequestFilter ALLOW_ALL = (request, privilege) -> CompletableFuture.completedFuture(Authorizer.ALLOW_ALL);

    /**
     * Runs on an event loop, so it must not block. To refuse the request, throw or fail with a {@code StoreException}.
     *
     * @param privilege the privilege of the matched route; {@code AUTHENTICATED} if no route matches
     */
    CompletableFuture<Authorizer> authenticate(RestRequest request, Privilege privilege);
}
