package io.seqstore.rest.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time, so pipelined responses keep their order. Reading stops while
 * decoded input waits. All state belongs to the channel's event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    static final Object DRAIN_EVENT = new Object();

    /** Closing an idle connection races with its next request, so a client first gets this long to use up its pool. */
    private static final long DRAIN_GRACE_MILLIS = 2_000;

    /** The first interim response and each interval stay below 30 s, the shortest default read timeout of the clients that get them. */
    private static final Duration INTERIM_RESPONSE_DELAY = Duration.ofSeconds(20);

    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    private enum State {
        IDLE,
        READING_HEADERS,
        AUTHENTICATING,
        READING_BODY,
        /** The body stays in the socket, because its client would discard a refused request. */
        WAITING_FOR_MEMORY,
        /** The request is refused. Its body is read and dropped, because most clients read only after they write. */
        DISCARDING_BODY,
        HANDLING,
        WRITING
    }

    private final HttpServices services;
    private final ArrayDeque<HttpObject> pendingInput = new ArrayDeque<>(2);
    private State state = State.IDLE;
    private long stateStartNanos = System.nanoTime();
    private long requestStartNanos;
    private boolean isOverConnectionLimit;
    private boolean isDraining;
    private boolean hasDecodedInput;
    private boolean isProcessingInput;
    private @Nullable HttpExchange exchange;
    private @Nullable Future<?> timeoutCheck;

    /** Set while the response is, or is about to be, among the {@link UnsentResponses}. */
    private @Nullable Future<?> gracePeriodEnd;

    HttpConnection(HttpServices services) {
        this.services = services;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        services.statistics().acceptedConnections.increment();
        int connectionCount = services.statistics().openConnections.incrementAndGet();
        int maxConnections = services.limits().maxConnections();
        // A few connections past the limit stay open long enough to be told why they are refused.
        isOverConnectionLimit = connectionCount > maxConnections;
        if (connectionCount > maxConnections + 64L) {
            context.close();
            return;
        }
        long periodNanos = Math.min(services.limits().transferTimeout().toNanos() / 4, MAX_CHECK_INTERVAL.toNanos());
        timeoutCheck = PeriodicTasks.scheduleTask(context.executor(), Duration.ofNanos(periodNanos), () -> {
            closeIfTimedOut(context);
            sendInterimResponseIfDue(context);
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        hasDecodedInput = true;
        pendingInput.add((HttpObject) message);
        processInput(context);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (state == State.IDLE && !hasDecodedInput) {
            enterState(State.READING_HEADERS);
        }
        hasDecodedInput = false;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        services.statistics().openConnections.decrementAndGet();
        if (timeoutCheck != null) {
            timeoutCheck.cancel(false);
        }
        pendingInput.forEach(ReferenceCountUtil::release);
        pendingInput.clear();
        if (exchange != null && state == State.HANDLING) {
            exchange.request.notifyDisconnect();
        } else if (exchange != null) {
            if (state == State.AUTHENTICATING) {
                exchange.request.notifyDisconnect();
            }
            exchange.request.getBody().release();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event.equals(DRAIN_EVENT)) {
            isDraining = true;
            Runnable closeIfIdle = () -> {
                if (state == State.IDLE) {
                    context.close();
                }
            };
            context.executor().schedule(closeIfIdle, DRAIN_GRACE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOGGER.debug("closing HTTP connection from {}", context.channel().remoteAddress(), failure);
        context.close();
    }

    private void enterState(State next) {
        state = next;
        stateStartNanos = System.nanoTime();
    }

    private void closeIfTimedOut(ChannelHandlerContext context) {
        HttpLimits limits = services.limits();
        boolean isIdle = state == State.IDLE && !isOverConnectionLimit;
        long timeoutNanos = (isIdle ? limits.idleTimeout() : limits.transferTimeout()).toNanos();
        if (state != State.HANDLING
                && findInterimStatus() == null
                && System.nanoTime() - stateStartNanos > timeoutNanos) {
            context.close();
        }
    }

    /** Returns null unless the client waits for this node, which may hold its request. */
    private @Nullable Integer findInterimStatus() {
        return exchange != null
                        && (state == State.AUTHENTICATING
                                || state == State.WAITING_FOR_MEMORY
                                || state == State.HANDLING)
                ? exchange.request.getInterimStatus()
                : null;
    }

    private void sendInterimResponseIfDue(ChannelHandlerContext context) {
        Integer status = findInterimStatus();
        if (status != null && System.nanoTime() - requestStartNanos > INTERIM_RESPONSE_DELAY.toNanos()) {
            sendInterimResponse(context, HttpResponseStatus.valueOf(status));
        }
    }

    private static void sendInterimResponse(ChannelHandlerContext context, HttpResponseStatus status) {
        context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.EMPTY_BUFFER));
    }

    private void processInput(ChannelHandlerContext context) {
        if (isProcessingInput) {
            return;
        }
        isProcessingInput = true;
        try {
            while (!pendingInput.isEmpty()
                    && state != State.AUTHENTICATING
                    && state != State.WAITING_FOR_MEMORY
                    && state != State.HANDLING
                    && state != State.WRITING) {
                HttpObject message = pendingInput.remove();
                try {
                    processMessage(context, message);
                } finally {
                    ReferenceCountUtil.release(message);
                }
            }
        } finally {
            isProcessingInput = false;
        }
        if (context.channel().config().isAutoRead() != pendingInput.isEmpty()) {
            context.channel().config().setAutoRead(pendingInput.isEmpty());
        }
    }

    private void processMessage(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest head) {
            exchange = new HttpExchange(services, head, context.executor());
        }
        HttpExchange current = exchange;
        if (current == null) {
            context.close();
        } else if (message.decoderResult().isFailure()) {
            current.isKeepAlive = false;
            String reason = message.decoderResult().cause().getMessage();
            sendResponse(
                    context, current, current.renderError(StoreException.ofIllegalArgument("invalid HTTP: " + reason)));
        } else if (message instanceof HttpContent content) {
            receiveContent(context, current, content);
        } else {
            admitRequest(context, current);
        }
    }

    private void admitRequest(ChannelHandlerContext context, HttpExchange current) {
        if (isOverConnectionLimit) {
            current.isKeepAlive = false;
            String reason = "open connections exceed http.max_connections="
                    + services.limits().maxConnections();
            refuseRequest(context, current, StoreException.ofOverload(reason));
            return;
        }
        enterState(State.AUTHENTICATING);
        requestStartNanos = stateStartNanos;
        current.admitRequest()
                .whenComplete((ignored, failure) -> runOnEventLoop(context, () -> {
                    if (failure != null) {
                        refuseRequest(context, current, failure);
                    } else {
                        enterState(State.READING_BODY);
                        if (current.isContinueExpected) {
                            current.isContinueExpected = false;
                            sendInterimResponse(context, HttpResponseStatus.CONTINUE);
                        }
                    }
                    processInput(context);
                }));
    }

    private void refuseRequest(ChannelHandlerContext context, HttpExchange current, Throwable failure) {
        current.request.getBody().release();
        RestResponse refusal = current.renderError(failure);
        enterState(State.DISCARDING_BODY);
        if (current.isContinueExpected) {
            current.isKeepAlive = false;
            sendResponse(context, current, refusal);
        } else if (refusal.status() == 413) {
            // The body may be arbitrarily long, so this response does not wait for its end.
            context.writeAndFlush(encodeResponse(current, refusal));
        } else {
            current.deferredRefusal = refusal;
        }
    }

    private void receiveContent(ChannelHandlerContext context, HttpExchange current, HttpContent content) {
        if (state == State.READING_BODY) {
            try {
                long retryDelayMillis = current.tryAppendChunk(content.content(), content instanceof LastHttpContent);
                if (retryDelayMillis > 0) {
                    waitForMemory(context, content, retryDelayMillis);
                    return;
                }
            } catch (StoreException failure) {
                refuseRequest(context, current, failure);
            }
        }
        if (!(content instanceof LastHttpContent)) {
            return;
        }
        if (state == State.READING_BODY) {
            state = State.HANDLING;
            current.executeRequest()
                    .thenAccept(response -> runOnEventLoop(context, () -> sendResponse(context, current, response)));
        } else if (current.deferredRefusal != null) {
            sendResponse(context, current, current.deferredRefusal);
        } else {
            finishExchange(context, current.isKeepAlive);
        }
    }

    private void waitForMemory(ChannelHandlerContext context, HttpContent content, long delayMillis) {
        pendingInput.addFirst(content.retain());
        enterState(State.WAITING_FOR_MEMORY);
        Runnable resumeReading = () -> {
            enterState(State.READING_BODY);
            processInput(context);
        };
        context.executor().schedule(resumeReading, delayMillis, TimeUnit.MILLISECONDS);
    }

    private HttpResponse encodeResponse(HttpExchange current, RestResponse response) {
        services.statistics().recordResponse(response.status());
        current.isKeepAlive &= !isDraining;
        return current.encodeResponse(response);
    }

    private void sendResponse(ChannelHandlerContext context, HttpExchange current, RestResponse response) {
        enterState(State.WRITING);
        ChannelFuture write = context.writeAndFlush(encodeResponse(current, response));
        CompressedBody remainder = response.remainder();
        if (remainder != null || !write.isDone()) {
            trackUnsentResponse(
                    context, current, response.length() + (remainder == null ? 0 : remainder.getMemoryBytes()));
        }
        continueResponse(
                context,
                current,
                remainder,
                remainder == null
                        ? write
                        : context.writeAndFlush(
                                new DefaultHttpContent(Unpooled.wrappedBuffer(response.body(), 0, response.length()))));
    }

    private void trackUnsentResponse(ChannelHandlerContext context, HttpExchange current, long byteCount) {
        if (current.getUnsentResponses().tryAddResponse(context.channel(), byteCount)) {
            current.request.getBody().release();
        }
        Runnable markAsSlow = () -> {
            for (Channel evicted : current.getUnsentResponses().addSlowResponse(context.channel(), byteCount)) {
                LOGGER.info(
                        "closing HTTP connection from {}: unread responses exceed their memory",
                        evicted.remoteAddress());
                evicted.close();
            }
            current.request.getBody().release();
        };
        gracePeriodEnd = UnsentResponses.runAfterGracePeriod(context.executor(), markAsSlow);
    }

    /** Sends the next chunk of {@code remainder} once {@code write} is complete, so that only one is expanded at a time. */
    private void continueResponse(
            ChannelHandlerContext context,
            HttpExchange current,
            @Nullable CompressedBody remainder,
            ChannelFuture write) {
        write.addListener(_ -> {
            if (write.isSuccess() && remainder != null) {
                context.executor().execute(() -> {
                    byte[] chunk = remainder.pollChunk();
                    Object content = chunk == null
                            ? LastHttpContent.EMPTY_LAST_CONTENT
                            : new DefaultHttpContent(Unpooled.wrappedBuffer(chunk));
                    continueResponse(
                            context, current, chunk == null ? null : remainder, context.writeAndFlush(content));
                });
                return;
            }
            if (!write.isSuccess()) {
                current.request.notifyResponseLoss();
            }
            if (gracePeriodEnd != null) {
                gracePeriodEnd.cancel(false);
                gracePeriodEnd = null;
                current.getUnsentResponses().removeResponse(context.channel());
            }
            current.request.getBody().release();
            finishExchange(context, write.isSuccess() && current.isKeepAlive);
        });
    }

    private void finishExchange(ChannelHandlerContext context, boolean isKeepAlive) {
        exchange = null;
        if (isKeepAlive) {
            enterState(State.IDLE);
            processInput(context);
        } else {
            state = State.WRITING;
            context.close();
        }
    }

    private static void runOnEventLoop(ChannelHandlerContext context, Runnable task) {
        if (context.executor().inEventLoop()) {
            task.run();
        } else {
            context.executor().execute(task);
        }
    }
}
