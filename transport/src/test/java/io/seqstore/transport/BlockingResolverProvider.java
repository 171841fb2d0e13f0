package io.seqstore.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The name service of this module's tests. A lookup of {@link #HOST} blocks until {@link #RELEASE} completes, then fails. */
public final class BlockingResolverProvider extends InetAddressResolverProvider {
    static final String HOST = "blocking.test";
    static final CompletableFuture<Boolean> LOOKUP_STARTED = new CompletableFuture<>();
    static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                if (!host.equals(HOST)) {
                    return configuration.builtinResolver().lookupByName(host, policy);
                }
                LOOKUP_STARTED.complete(true);
                RELEASE.join();
                throw new UnknownHostException(host);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return HOST;
    }
}
