package io.seqstore.transport;

import io.netty.handler.ssl.SslContext;

/** The contexts for accepted and for opened connections. The server context must require a client certificate. */
public record TransportTls(SslContext serverContext, SslContext clientContext) {}
