package io.seqstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A thread-safe HTTP client for one node. It never resends a request. */
public final class RestClient implements AutoCloseable {
    public static final ObjectMapper MAPPER = new ObjectMapper();

    private static final long RESPONSE_TIMEOUT_SECONDS = 600;
    private static final AttributeKey<CompletableFuture<ClientResponse>> RESPONSE = AttributeKey.valueOf("response");
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
    /** One loop sends and checks about 50,000 gets per second. */
    private static final EventLoopGroup EVENT_LOOPS = new MultiThreadIoEventLoopGroup(
            Math.clamp(PROCESSOR_COUNT / 2, Math.min(PROCESSOR_COUNT, 4), 8),
            new DefaultThreadFactory("client-io", true),
            NioIoHandler.newFactory());

    private final URI url;
    private final String pathPrefix;
    private final @Nullable String authorization;
    private final Bootstrap bootstrap;
    private final List<ChannelPool> pools = new ArrayList<>();
    private volatile Duration responseTimeout = Duration.ofSeconds(RESPONSE_TIMEOUT_SECONDS);

    /** The idle connections of one event loop, which owns them. A request that starts on that loop changes no thread. */
    private record ChannelPool(EventLoop eventLoop, Deque<Channel> idleChannels) {}

    public RestClient(URI url, ClientCredentials credentials) throws IOException {
        if (String.valueOf(url.getRawAuthority()).contains("@")) {
            throw new IllegalArgumentException("a URL must not contain a user or password; pass --user instead");
        }
        boolean secure = "https".equals(url.getScheme());
        if (url.getHost() == null || !(secure || "http".equals(url.getScheme()))) {
            throw new IllegalArgumentException("expected a URL such as http://127.0.0.1:9200, found [" + url + "]");
        }
        this.url = url;
        EVENT_LOOPS.forEach(eventLoop -> pools.add(new ChannelPool((EventLoop) eventLoop, new ArrayDeque<>())));
        pathPrefix = url.getRawPath().replaceAll("/+$", "");
        authorization = credentials.authorization();
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        Path caCertificate = credentials.caCertificate();
        SslContext sslContext = secure
                ? SslContextBuilder.forClient()
                        .trustManager(caCertificate == null ? null : caCertificate.toFile())
                        .build()
                : null;
        bootstrap = new Bootstrap()
                .group(EVENT_LOOPS)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5_000)
                .remoteAddress(url.getHost(), port)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), url.getHost(), port));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(4096, 65_536, 1 << 20),
                                        new HttpObjectAggregator(1 << 30),
                                        new ResponseHandler());
                    }
                });
    }

    public URI getUrl() {
        return url;
    }

    /** Encodes {@code text} as one path segment or query value. */
    public static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("%2C", ",");
    }

    /** Sets the timeout of the requests that take none. */
    public void setResponseTimeout(Duration timeout) {
        responseTimeout = timeout;
    }

    public JsonNode getJson(String path) throws IOException {
        return requestJson("GET", path, "");
    }

    /** Sends {@code body.toString()} and returns the parsed response, or throws if the status is not 2xx. */
    public JsonNode requestJson(String method, String path, Object body) throws IOException {
        return requestSuccess(method, path, body).parseJson();
    }

    /** Throws unless the status is 2xx. */
    public ClientResponse requestSuccess(String method, String path, Object body) throws IOException {
        return sendRequest(method, path, body).requireSuccess(method, path);
    }

    public ClientResponse sendRequest(String method, String path, Object body) throws IOException {
        return sendRequest(
                method, path, Unpooled.wrappedBuffer(body.toString().getBytes(UTF_8)), false, responseTimeout);
    }

    /**
     * Sends the readable bytes of {@code body}, which stays owned by the caller.
     *
     * @throws ConnectException if the request was not sent; after any other exception its outcome is unknown
     */
    public ClientResponse sendRequest(String method, String path, ByteBuf body, boolean gzipped, Duration timeout)
            throws IOException {
        return awaitResult(startRequest(method, path, body, gzipped, timeout));
    }

    /** As {@link #sendRequest}, without blocking. The future completes on an I/O thread. */
    public CompletableFuture<ClientResponse> startRequest(
            String method, String path, ByteBuf body, boolean gzipped, Duration timeout) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), pathPrefix + path, body.duplicate());
        request.headers()
                .set(HttpHeaderNames.HOST, url.getRawAuthority())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        if (body.isReadable()) {
            request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        }
        if (gzipped) {
            request.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
        }
        if (authorization != null) {
            request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        CompletableFuture<ClientResponse> response = new CompletableFuture<>();
        for (ChannelPool pool : pools) {
            if (pool.eventLoop.inEventLoop()) {
                acquireChannel(pool, request, timeout, response);
                return response;
            }
        }
        ChannelPool pool = pools.get(Math.floorMod(Thread.currentThread().threadId(), pools.size()));
        pool.eventLoop.execute(() -> acquireChannel(pool, request, timeout, response));
        return response;
    }

    /** Blocks until a request, or a stage that depends on one, completes. */
    public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> result) throws IOException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } catch (InterruptedException e) {
            result.cancel(false);
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for a response", e);
        }
    }

    @Override
    public void close() {
        closeIdleConnections();
    }

    public void closeIdleConnections() {
        pools.forEach(pool -> pool.eventLoop.execute(() -> pool.idleChannels.forEach(Channel::close)));
    }

    private void acquireChannel(
            ChannelPool pool, FullHttpRequest request, Duration timeout, CompletableFuture<ClientResponse> response) {
        Future<?> timer = pool.eventLoop.schedule(
                () -> response.completeExceptionally(new SocketTimeoutException(
                        "no response from " + url + " within " + timeout.toMillis() + " ms")),
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
        response.whenComplete((result, failure) -> timer.cancel(false));
        Channel idle;
        while ((idle = pool.idleChannels.pollFirst()) != null) {
            if (idle.isActive()) {
                writeRequest(pool, idle, request, response);
                return;
            }
        }
        ChannelFuture connected = bootstrap.clone(pool.eventLoop).connect();
        connected.addListener(ignored -> {
            if (connected.isSuccess()) {
                writeRequest(pool, connected.channel(), request, response);
            } else {
                response.completeExceptionally(new ConnectException(
                        "cannot connect to " + url + ": " + connected.cause().getMessage()));
            }
        });
    }

    private void writeRequest(
            ChannelPool pool, Channel channel, FullHttpRequest request, CompletableFuture<ClientResponse> response) {
        response.whenComplete((result, failure) -> {
            if (failure != null) {
                channel.close();
            }
        });
        CompletableFuture<ClientResponse> received = new CompletableFuture<>();
        received.whenComplete((result, failure) -> {
            if (failure == null) {
                pool.idleChannels.addFirst(channel);
                response.complete(result);
            } else {
                response.completeExceptionally(new IOException("request to " + url + " failed: " + failure, failure));
            }
        });
        channel.attr(RESPONSE).set(received);
        channel.writeAndFlush(request.retain(), channel.voidPromise());
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            if (message.decoderResult().isFailure()) {
                exceptionCaught(context, message.decoderResult().cause());
                return;
            }
            CompletableFuture<ClientResponse> response =
                    context.channel().attr(RESPONSE).getAndSet(null);
            if (!HttpUtil.isKeepAlive(message)) {
                context.close();
            }
            if (response != null) {
                response.complete(new ClientResponse(
                        message.status().code(),
                        ByteBufUtil.getBytes(message.content()),
                        message.headers().get("Server-Timing", "")));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            exceptionCaught(context, new EOFException("connection closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            CompletableFuture<ClientResponse> response =
                    context.channel().attr(RESPONSE).getAndSet(null);
            context.close();
            if (response != null) {
                response.completeExceptionally(cause);
            }
        }
    }
}
