package io.seqstore.transport;

import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;

/** The contexts for accepted and for opened connections. The server context must require a client certificate. */
public record TransportTls(Supplier<SslContext> serverContext, Supplier<SslContext> clientContext) {}
