package io.seqstore.rest.http;

import java.util.Set;

/** A registered endpoint, with the query parameters that it accepts. */
record Route(
        Privilege privilege,
        Set<String> parameters,
        Protocol protocol,
        boolean acceptsBody,
        boolean isDocumentWrite,
        boolean isTraced,
        RestHandler handler) {}
