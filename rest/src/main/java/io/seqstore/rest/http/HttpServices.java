package io.seqstore.rest.http;

import io.seqstore.transport.BusyPolling;

/**
 * What all connections of one HTTP server share.
 *
 * @param writeResources used only by document writes, so that no other request can delay or displace ingest
 * @param readResources used by all other requests
 */
public record HttpServices(
        Router router,
        RequestFilter filter,
        HttpLimits limits,
        RequestResources writeResources,
        RequestResources readResources,
        HttpStatistics statistics,
        BusyPolling busyPolling) {}
