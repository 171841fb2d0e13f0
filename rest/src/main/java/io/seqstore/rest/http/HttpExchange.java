package io.seqstore.rest.http;

import io.netty.buffer.Unpooled;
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
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes one request through routing, authentication, decompression and its handler, and encodes its response. */
final class HttpExchange {
    private static final AsciiString PRODUCT_HEADER = AsciiString.cached("X-Elastic-Product");
    private static final AsciiString TIMING_HEADER = AsciiString.cached("Server-Timing");
    private static final AsciiString PRODUCT = AsciiString.cached("Elasticsearch");
    /** Up to this size, a write costs its HTTP thread little more than its wake-ups. */
    private static final int MAX_SMALL_WRITE_BYTES = 4096;

    /** An HTML form cannot send any of these, so a web page cannot submit a body without a CORS preflight. */
    private static final Set<String> MEDIA_TYPES = Set.of(
            "application/json",
            "application/x-ndjson",
            "application/vnd.elasticsearch+json",
            "application/vnd.elasticsearch+x-ndjson");

    private static final Pattern INDEX_OF_ACTION = Pattern.compile("\"_index\"\\s*:\\s*\"([^\"]*)");

    /** Covers an action line with an index name of the greatest length. */
    private static final int ACTION_PREFIX_BYTES = 1024;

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
    private boolean isDecoded;

    HttpExchange(HttpServices services, HttpRequest head, Executor eventLoop) {
        this.services = services;
        this.head = head;
        resources = services.readResources();
        contentLengthBytes = head.decoderResult().isSuccess() ? HttpUtil.getContentLength(head, 0L) : 0;
        request = new RestRequest(
                head,
                new RequestBody(resources.budget(), services.limits().maxContentBytes(), contentLengthBytes),
                eventLoop);
        RequestBody body = request.getBody();
        request.setWorkers(task -> resources.workers().execute(body::getTenant, body.getLength(), task));
        isKeepAlive = HttpUtil.isKeepAlive(head);
        isContinueExpected = HttpUtil.is100ContinueExpected(head);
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
            if (matched.isDocumentWrite()) {
                resources = services.writeResources();
                request.getBody().setBudget(resources.budget());
                request.getBody().setTenantSource(this::findFirstIndexName);
            }
            request.getBody().checkLength(contentLengthBytes);
            return services.filter()
                    .authenticate(request, matched.privilege())
                    .thenAccept(authorizer -> request.setAuthorization(matched.privilege(), authorizer));
        } catch (IllegalArgumentException failure) {
            return CompletableFuture.failedFuture(
                    StoreException.ofIllegalArgument("invalid request: " + failure.getMessage()));
        } catch (RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    boolean isSmallWrite() {
        return route != null
                && route.isDocumentWrite()
                && contentLengthBytes <= MAX_SMALL_WRITE_BYTES
                && !HttpUtil.isTransferEncodingChunked(head);
    }

    /** Runs the handler on the complete request. The result never fails: an error becomes an error response. */
    CompletableFuture<RestResponse> executeRequest() {
        services.statistics().activeRequests.increment();
        if (isTraced()) {
            request.getTrace().recordSpan("receive", request.getTrace().getElapsedNanos());
        }
        String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
        CompletableFuture<RestResponse> response = encoding == null || !request.hasBody()
                ? invokeHandler()
                : CompletableFuture.completedFuture(encoding)
                        .thenComposeAsync(this::decodeAndInvokeHandler, request.getWorkers());
        return response.thenCompose(this::formatResponse).handle((result, failure) -> {
            services.statistics().activeRequests.decrement();
            return failure == null ? result : RestResponse.ofError(failure);
        });
    }

    private boolean isTraced() {
        return route != null && route.isTraced();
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
        return CompletableFuture.supplyAsync(
                        () -> response.applyFormat(filter, isPretty, request.getBody()), request.getWorkers())
                .exceptionallyCompose(failure ->
                        request.notifyResponseLoss().thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<RestResponse> decodeAndInvokeHandler(String encoding) {
        RequestBody.Encoding compression = findCompression(encoding);
        isDecoded = true;
        if (compression != null) {
            request.getBody().decompress(compression);
        } else if (!encoding.equalsIgnoreCase("identity")) {
            throw StoreException.ofIllegalArgument(
                    "Content-Encoding [" + encoding + "] is not supported; use gzip, deflate or zstd");
        }
        return invokeHandler();
    }

    private static RequestBody.@Nullable Encoding findCompression(String encoding) {
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            case "gzip", "x-gzip" -> RequestBody.Encoding.GZIP;
            case "deflate" -> RequestBody.Encoding.DEFLATE;
            case "zstd" -> RequestBody.Encoding.ZSTD;
            default -> null;
        };
    }

    /** Returns the index of the path, or else of the first action, as far as it has arrived. Only scheduling uses it. */
    private @Nullable String findFirstIndexName() {
        String indexName = request.getParameter("index");
        if (indexName != null) {
            return indexName;
        }
        String encoding = isDecoded ? "" : head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "");
        Matcher matcher =
                INDEX_OF_ACTION.matcher(request.getBody().peekText(findCompression(encoding), ACTION_PREFIX_BYTES));
        return matcher.find() ? matcher.group(1) : null;
    }

    private CompletableFuture<RestResponse> invokeHandler() {
        try {
            if (request.hasBody()) {
                checkContentType();
            }
            return Objects.requireNonNull(route).handler().handleRequest(request);
        } catch (Throwable failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private void checkContentType() {
        CharSequence mediaType = HttpUtil.getMimeType(head);
        if (mediaType == null
                || !MEDIA_TYPES.contains(mediaType.toString().trim().toLowerCase(Locale.ROOT))) {
            throw new StoreException(
                    406,
                    "media_type_header_exception",
                    "Content-Type header [" + mediaType + "] is not supported; use application/json");
        }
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
        if (isTraced()) {
            headers.add(TIMING_HEADER, request.getTrace().formatSpans());
        }
        HttpUtil.setKeepAlive(headers, isKeepAlive ? head.protocolVersion() : HttpVersion.HTTP_1_1, isKeepAlive);
        if (remainder != null) {
            return new DefaultHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), headers);
        }
        return new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(
                        response.body(), 0, head.method().equals(HttpMethod.HEAD) ? 0 : response.length()),
                headers,
                EmptyHttpHeaders.INSTANCE);
    }
}
