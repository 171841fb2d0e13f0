package io.seqstore.rest.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.seqstore.common.StoreException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes one request through routing, authentication, decompression and its handler, and encodes its response. */
final class HttpExchange {
    private static final AsciiString PRODUCT_HEADER = AsciiString.cached("X-Elastic-Product");
    private static final AsciiString TIMING_HEADER = AsciiString.cached("Server-Timing");
    private static final AsciiString PRODUCT = AsciiString.cached("Elasticsearch");

    /** What a waiting handler retains: its channel, exchange, and futures or stack. */
    private static final int HANDLER_BYTES = 5 * 1024;

    private static final int HEADER_OVERHEAD_BYTES = 128;
    private static final int MAX_EMPTY_BODY_BYTES = 16;

    final RestRequest request;
    boolean isKeepAlive;
    boolean isContinueExpected;

    @Nullable
    RestResponse deferredRefusal;

    private final HttpServices services;
    private final HttpRequest head;
    private final long contentLengthBytes;
    private RequestResources resources;
    private @Nullable Route route;

    /** Set only for a request that may wait for memory, until its first bytes are part of the body. */
    private @Nullable BodyPrefix prefix;

    private boolean isClassified;

    HttpExchange(HttpServices services, HttpRequest head, Executor eventLoop) {
        this.services = services;
        this.head = head;
        resources = services.readResources();
        contentLengthBytes = head.decoderResult().isSuccess() ? HttpUtil.getContentLength(head, 0L) : 0;
        request = new RestRequest(
                head,
                new RequestBody(resources.budget(), services.limits().maxContentBytes(), contentLengthBytes),
                eventLoop);
        isKeepAlive = HttpUtil.isKeepAlive(head);
        isContinueExpected = HttpUtil.is100ContinueExpected(head);
    }

    UnsentResponses<Channel> getUnsentResponses() {
        return resources.unsentResponses();
    }

    /** Decides from the headers alone whether the body is worth buffering. */
    CompletableFuture<?> admitRequest() {
        try {
            Route matched;
            try {
                matched = services.router().matchRoute(request);
            } catch (StoreException noRoute) {
                return services.filter()
                        .authenticate(request, Privilege.AUTHENTICATED)
                        .thenCompose(authorizer -> CompletableFuture.failedFuture(noRoute));
            }
            route = matched;
            request.setFilter(services.filter(), matched.privilege());
            if (matched.isDocumentWrite()) {
                resources = services.writeResources();
                request.getBody().setBudget(resources.budget());
            }
            request.getBody().checkLength(contentLengthBytes);
            return request.renewAuthorization()
                    .thenRun(() -> request.getBody()
                            .setTenant(request.getParameter("index"), name -> Tenant.of(request, name)));
        } catch (IllegalArgumentException failure) {
            return CompletableFuture.failedFuture(
                    StoreException.ofIllegalArgument("invalid request: " + failure.getMessage()));
        } catch (RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    /** Returns 0 once {@code chunk} is part of the body, or else the milliseconds after which to offer it again. */
    long tryAppendChunk(ByteBuf chunk, boolean isLast) {
        RequestBody body = request.getBody();
        if (!isClassified && request.hasMemoryWaitPolicy()) {
            if (prefix == null) {
                prefix = new BodyPrefix(Objects.requireNonNullElse(findEncoding(), ContentEncoding.IDENTITY));
            }
            String start = prefix.appendChunk(chunk, isLast);
            if (start == null) {
                return 0;
            }
            body.setDecodedStart(start);
            isClassified = true;
        }
        // The chunk that completed the prefix is part of it.
        ByteBuf input = prefix == null ? chunk : prefix.getBytes();
        try {
            if (prefix != null && request.waitsForMemory()) {
                body.markAsAbleToWait(request::isFirstIndexWritable);
            }
            body.callAtomically(() -> {
                body.appendChunk(input);
                return true;
            });
            prefix = null;
            return 0;
        } catch (MemoryBudget.ShortageException shortage) {
            return request.planMemoryRetry(shortage);
        }
    }

    private @Nullable ContentEncoding findEncoding() {
        return ContentEncoding.parseHeader(head.headers().get(HttpHeaderNames.CONTENT_ENCODING));
    }

    /** Runs the handler on the complete request. The result never fails: an error becomes an error response. */
    CompletableFuture<RestResponse> executeRequest() {
        request.getTrace().recordSpan("receive", request.getTrace().getElapsedNanos());
        request.getBody().markAsReceived();
        // The liveness probe never waits, and is answered under any load.
        int kibibytes = request.getPath().equals("/_health/live") ? 0 : estimateHandlerKibibytes();
        if (!resources.handlerKibibytes().tryAcquire(kibibytes)) {
            return CompletableFuture.completedFuture(renderError(StoreException.ofOverload(
                    "too many requests are in progress, including those of disconnected clients; retry later")));
        }
        services.statistics().activeRequests.increment();
        // The credential can have been revoked, or have expired, since the headers arrived.
        CompletableFuture<?> authorization =
                CompletableFuture.completedFuture(request).thenCompose(RestRequest::renewAuthorization);
        String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
        CompletableFuture<RestResponse> response = encoding == null || !request.hasBody()
                ? authorization.thenComposeAsync(
                        _ -> invokeHandler(), authorization.isDone() ? Runnable::run : request.getEventLoop())
                : authorization.thenComposeAsync(
                        _ -> decodeAndInvokeHandler(encoding),
                        resources.workers().createExecutor(request));
        return response.thenCompose(this::formatResponse).handle((result, failure) -> {
            services.statistics().activeRequests.decrement();
            resources.handlerKibibytes().release(kibibytes);
            return failure == null ? result : renderError(failure);
        });
    }

    /** The request line is held as sent, as a path and as parameters. */
    private int estimateHandlerKibibytes() {
        int byteCount = HANDLER_BYTES + 3 * head.uri().length();
        for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
            var header = headers.next();
            byteCount += HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return Math.ceilDiv(byteCount, 1024);
    }

    /** Formatting parses the response, which must not occupy the event loop or shard thread that completed it. */
    private CompletableFuture<RestResponse> formatResponse(RestResponse response) {
        FilterPath filter = FilterPath.parse(response.isFiltered() ? "" : request.getParameter("filter_path", ""));
        boolean isPretty = !request.getParameter("pretty", "false").equals("false");
        if ((!isPretty && filter.includesSubtree())
                || !response.contentType().equals(RestResponse.JSON_TYPE)
                || response.length() == 0
                || response.remainder() != null) {
            return CompletableFuture.completedFuture(response);
        }
        // The time of a filter is not bounded by the size of the response.
        Executor executor = filter.includesSubtree() ? resources.workers() : request.createCancellableExecutor();
        return CompletableFuture.supplyAsync(() -> response.applyFormat(filter, isPretty, request.getBody()), executor)
                .exceptionallyCompose(failure ->
                        request.notifyResponseLoss().thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<RestResponse> decodeAndInvokeHandler(String encoding) {
        ContentEncoding format = findEncoding();
        if (format == null) {
            throw StoreException.ofIllegalArgument(
                    "Content-Encoding [" + encoding + "] is not supported; use gzip, deflate or zstd");
        }
        if (format == ContentEncoding.IDENTITY) {
            return invokeHandler();
        }
        Supplier<Boolean> decompression = () -> {
            request.getBody().decompress(format);
            return true;
        };
        return request.callWithMemory(decompression, resources.workers()).thenCompose(_ -> invokeHandler());
    }

    private CompletableFuture<RestResponse> invokeHandler() {
        try {
            if (request.hasBody()) {
                checkContentType();
                checkBodyIsAccepted();
            }
            return Objects.requireNonNull(route).handler().handleRequest(request);
        } catch (Throwable failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    /** Some clients send an empty object with every request. */
    private void checkBodyIsAccepted() {
        if (!Objects.requireNonNull(route).acceptsBody()
                && (request.getBody().getLength() > MAX_EMPTY_BODY_BYTES
                        || !request.parseJsonBody().isEmpty())) {
            throw StoreException.ofIllegalArgument(
                    "request [" + request.getMethod() + " " + request.getPath() + "] does not support having a body");
        }
    }

    private void checkContentType() {
        Protocol protocol = Objects.requireNonNull(route).protocol();
        if (!protocol.mediaTypes().contains(request.getMediaType())) {
            throw new StoreException(
                    protocol.mediaTypeStatus(),
                    "media_type_header_exception",
                    "Content-Type header [" + HttpUtil.getMimeType(head) + "] is not supported; use application/json");
        }
    }

    RestResponse renderError(Throwable failure) {
        return RestResponse.ofError(failure, route == null ? Protocol.ELASTICSEARCH : route.protocol(), request);
    }

    /** The result is complete unless the response has a remainder, in which case it has no body yet. */
    HttpResponse encodeResponse(RestResponse response) {
        CompressedBody remainder = response.remainder();
        HttpHeaders headers = new DefaultHttpHeaders()
                .add(PRODUCT_HEADER, PRODUCT)
                .add(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .add(
                        HttpHeaderNames.CONTENT_LENGTH,
                        Long.toString(response.length() + (remainder == null ? 0 : remainder.getLengthBytes())));
        response.headers().forEach(headers::add);
        // The time of a refusal could tell whether a user exists.
        if (route != null && route.isTraced() && response.status() != 401) {
            headers.add(TIMING_HEADER, request.getTrace().formatSpans());
        }
        HttpResponseStatus status = HttpResponseStatus.valueOf(
                response.status() == 429 && request.isJavaScriptBulkHelper() ? 503 : response.status());
        HttpUtil.setKeepAlive(headers, isKeepAlive ? head.protocolVersion() : HttpVersion.HTTP_1_1, isKeepAlive);
        if (remainder != null) {
            return new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
        }
        return new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                status,
                Unpooled.wrappedBuffer(
                        response.body(), 0, head.method().equals(HttpMethod.HEAD) ? 0 : response.length()),
                headers,
                EmptyHttpHeaders.INSTANCE);
    }
}
