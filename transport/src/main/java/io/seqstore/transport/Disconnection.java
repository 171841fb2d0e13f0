package io.seqstore.transport;

import io.seqstore.common.Endpoint;

/**
 * A connection closed, or could not be opened. Messages that were queued on it may be lost.
 *
 * @param endpoint the published endpoint of the peer
 * @param inbound whether the peer had opened the connection
 */
public record Disconnection(Endpoint endpoint, Lane lane, boolean inbound) {}
