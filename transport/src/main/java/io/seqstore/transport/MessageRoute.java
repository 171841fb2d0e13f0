package io.seqstore.transport;

import io.seqstore.common.NodeAddress;

/** The subject of the fault point {@code transport.send}. {@code messageType} is 0 for a ping or a pong. */
public record MessageRoute(NodeAddress destination, Lane lane, int messageType) {}
