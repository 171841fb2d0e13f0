package io.seqstore.rest.http;

import java.util.concurrent.CompletableFuture;

/** An endpoint that runs on an event loop and must not block. Exceptions become Elasticsearch error responses. */
@FunctionalInterface
public interface RestHandler {
    CompletableFuture<RestResponse> handleRequest(RestRequest request) throws Exception;

    /** An endpoint that runs on its own virtual thread and may block. */
    @FunctionalInterface
    interface Blocking {
        RestResponse handleRequest(RestRequest request) throws Exception;
    }
}
