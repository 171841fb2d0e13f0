package io.seqstore.rest.http;

import io.seqstore.common.StoreException;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * The bodies that a route accepts, and the form of its errors.
 *
 * @param mediaTypes none that an HTML form can send, so that a web page cannot submit a body without a CORS preflight
 * @param mediaTypeStatus the status for any other media type
 */
public record Protocol(
        Set<String> mediaTypes,
        int mediaTypeStatus,
        BiFunction<RestRequest, StoreException, RestResponse> errorRenderer) {
    static final Protocol ELASTICSEARCH = new Protocol(
            Set.of(
                    "application/json",
                    "application/x-ndjson",
                    "application/vnd.elasticsearch+json",
                    "application/vnd.elasticsearch+x-ndjson"),
            406,
            (_, error) -> RestResponse.ofJson(error.getStatus(), RestResponse.createErrorBody(error)));
}
