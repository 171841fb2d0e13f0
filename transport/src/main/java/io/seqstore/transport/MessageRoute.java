package io.seqstore.transport;

import io.seqstore.common.Endpoint;

/** The subject of the fault point {@code transport.send}. {@code messageType} is 0 for a ping or a pong. */
public record MessageRoute(Endpoint destination, Lane lane, int messageType) {}
