package io.seqstore.rest.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.PriorityThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 listener. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
    private static final int MAX_HEADER_BYTES = 16 * 1024;
    private static final int MAX_READ_BYTES = 128 * 1024;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private final EventLoopGroup eventLoops;
    private final ChannelGroup connections;
    private final Channel listener;

    /**
     * Binds {@code address} and starts serving.
     *
     * @param tls returns the context of each new connection; null for plain HTTP
     */
    public HttpServer(
            InetSocketAddress address, int processorCount, @Nullable Supplier<SslContext> tls, HttpServices services)
            throws IOException {
        // More threads would need more wake-ups, and fewer are saturated by gets. See journal/271-get-variance.md.
        eventLoops = new MultiThreadIoEventLoopGroup(
                Math.max(1, processorCount / 2),
                PriorityThreads.wrapFactory(new DefaultThreadFactory("http-io", true)),
                services.busyPolling().createIoHandlerFactory());
        connections = new DefaultChannelGroup(eventLoops.next(), true);
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_READ_BYTES);
        ChannelFuture bind = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 4096, MAX_READ_BYTES))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        connections.add(channel);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.get().newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpRequestDecoder(decoderConfig),
                                        new HttpResponseEncoder(),
                                        new HttpConnection(services));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bind.isSuccess()) {
            stopEventLoops();
            throw new IOException(
                    "cannot listen for HTTP on " + address + ": " + bind.cause().getMessage(), bind.cause());
        }
        listener = bind.channel();
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    public Iterable<? extends Executor> getEventLoops() {
        return eventLoops;
    }

    /** Stops accepting, lets each request in progress finish with {@code Connection: close}, and closes the rest. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.DRAIN_EVENT));
        connections.newCloseFuture().awaitUninterruptibly(DRAIN_TIMEOUT.toMillis());
        connections.close().awaitUninterruptibly();
        stopEventLoops();
    }

    private void stopEventLoops() {
        eventLoops
                .shutdownGracefully(0, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .awaitUninterruptibly();
    }
}
