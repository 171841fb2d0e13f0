package io.seqstore.transport;

import io.seqstore.common.NodeAddress;

/**
 * A connection closed, or could not be opened. Messages that were queued on it may be lost.
 *
 * @param peer the name and published endpoint of the other node
 * @param inbound whether the peer had opened the connection
 */
public record Disconnection(NodeAddress peer, Lane lane, boolean inbound) {}
