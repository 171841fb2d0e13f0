package io.seqstore.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.Endpoint;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Opens the listening socket and the outbound sockets of a {@link Transport}, with TLS if that is configured. Thread-safe. */
final class SocketChannels implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

    /**
     * An idle connection sends no pings. The probes keep its entry in a firewall, which would otherwise drop the next frames
     * silently, and close the connection of a peer that lost power. The values are seconds.
     */
    private static final Map<ChannelOption<?>, Object> KEEPALIVE_OPTIONS = Map.of(
            ChannelOption.SO_KEEPALIVE,
            true,
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
            30,
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            10);

    private final @Nullable TransportTls tls;

    /** At most one thread per route. They are platform threads because a name lookup pins a virtual one. */
    private final ExecutorService connectExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("connect", true));

    /** The cryptography of hundreds of TLS handshakes would delay heartbeats. A connection has at most one task. */
    private final ThreadPoolExecutor handshakeExecutor;

    SocketChannels(@Nullable TransportTls tls, int processorCount) {
        this.tls = tls;
        handshakeExecutor = (ThreadPoolExecutor) Executors.newFixedThreadPool(
                Math.clamp(processorCount / 2, 1, 8), new DefaultThreadFactory("tls-handshake", true));
    }

    /** Returns the completed attempt. Its channel accepts no connection until the caller enables {@code AUTO_READ}. */
    ChannelFuture bindServer(Transport transport, EventLoopGroup group, Endpoint endpoint) {
        var pendingHandshakes = new PendingHandshakes(PendingHandshakes.DEFAULT_MAX_COUNT);
        return new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(createInitializer(channel -> {
                    if (tls != null) {
                        channel.pipeline()
                                .addLast(tls.serverContext()
                                        .get()
                                        .newHandler(
                                                channel.alloc(),
                                                PendingHandshakes.createExecutor(channel, handshakeExecutor)));
                    }
                    channel.pipeline().addLast(new InboundConnection(transport, channel, pendingHandshakes));
                }))
                .bind(endpoint.host(), endpoint.port())
                .awaitUninterruptibly();
    }

    /** Does not block. {@code closeListener} runs when the attempt has failed or the channel has closed. */
    void openChannel(Endpoint endpoint, OutboundConnection connection, EventLoop eventLoop, Runnable closeListener) {
        try {
            connectExecutor.execute(() -> connectChannel(endpoint, connection, eventLoop, closeListener));
        } catch (OutOfMemoryError noThread) {
            connection.setCloseReason(noThread);
            closeListener.run();
        }
    }

    /** Blocks on the name lookup, which on an I/O thread would delay heartbeats and writes to other peers. */
    private void connectChannel(
            Endpoint endpoint, OutboundConnection connection, EventLoop eventLoop, Runnable closeListener) {
        InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
        if (address.isUnresolved()) {
            connection.setCloseReason(new UnknownHostException("cannot resolve host [" + endpoint.host() + "]"));
            closeListener.run();
            return;
        }
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(channel -> {
                    if (tls != null) {
                        channel.pipeline()
                                .addLast(tls.clientContext()
                                        .get()
                                        .newHandler(
                                                channel.alloc(), endpoint.host(), endpoint.port(), handshakeExecutor));
                    }
                    channel.pipeline().addLast(connection);
                }))
                .connect(address);
        connected.addListener(ignored -> {
            if (connected.isSuccess()) {
                connection.startWriting(connected.channel());
                connected.channel().closeFuture().addListener(closeFuture -> closeListener.run());
            } else {
                connection.setCloseReason(connected.cause());
                closeListener.run();
            }
        });
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> pipelineBuilder) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config()
                        .setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 1 << 20))
                        .setRecvByteBufAllocator(
                                new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 256 << 10).maxMessagesPerRead(16));
                channel.config().setOptions(KEEPALIVE_OPTIONS);
                pipelineBuilder.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        connectExecutor.shutdown();
        handshakeExecutor.shutdownNow();
    }
}
