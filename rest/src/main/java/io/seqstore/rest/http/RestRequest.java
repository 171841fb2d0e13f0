package io.seqstore.rest.http;

import static io.seqstore.common.Json.TREE_BYTES_PER_JSON_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.common.RequestTrace;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One HTTP request. Path variables and query parameters share one namespace; an invalid value throws a 400. */
public final class RestRequest {

    private static final Duration DISCONNECT_CHECK_INTERVAL = Duration.ofMillis(500);

    private static final long MIN_MEMORY_RETRY_MILLIS = 10;
    private static final long MAX_MEMORY_RETRY_MILLIS = 500;

    private final HttpRequest head;
    private final RequestBody body;
    private final Executor eventLoop;
    private final String path;
    private final Map<String, String> parameters = new HashMap<>();
    private final CompletableFuture<Boolean> disconnect = new CompletableFuture<>();
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    private final RequestTrace trace = new RequestTrace();
    private Supplier<CompletableFuture<?>> responseLossListener = () -> CompletableFuture.completedFuture(true);
    private Privilege privilege = Privilege.ADMIN;
    private volatile Duration waitTime = Duration.ZERO;
    private volatile @Nullable Integer interimStatus;
    private volatile @Nullable Function<RestRequest, Duration> memoryWaitPolicy;
    private volatile Predicate<String> isIndexWritable = _ -> true;
    private int memoryRetryCount;
    private RequestFilter filter = RequestFilter.ALLOW_ALL;
    private Authorizer authorizer = (requiredPrivilege, indexName) -> false;

    RestRequest(HttpRequest head, RequestBody body, Executor eventLoop) {
        this.eventLoop = eventLoop;
        this.head = head;
        this.body = body;
        int queryIndex = head.uri().indexOf('?');
        path = queryIndex < 0 ? head.uri() : head.uri().substring(0, queryIndex);
    }

    /** Returns a request with the same content and caller, but without a connection. The caller must release its body. */
    RestRequest createDetachedCopy() {
        RestRequest copy = new RestRequest(head, body.createCopy(), eventLoop);
        copy.parameters.putAll(parameters);
        copy.setFilter(filter, privilege);
        copy.authorizer = authorizer;
        return copy;
    }

    /** Returns the thread that writes this request's response. Its tasks must not block. */
    public Executor getEventLoop() {
        return eventLoop;
    }

    public String getMethod() {
        return head.method().name();
    }

    /** Returns the path as it was sent, without percent-decoding. */
    public String getPath() {
        return path;
    }

    public @Nullable String getHeader(CharSequence name) {
        return head.headers().get(name);
    }

    /** Returns the Content-Type in lowercase and without parameters, or the empty string. */
    public String getMediaType() {
        CharSequence mediaType = HttpUtil.getMimeType(head);
        return mediaType == null ? "" : mediaType.toString().trim().toLowerCase(Locale.ROOT);
    }

    /**
     * Returns whether the sender is the bulk helper of the JavaScript client, which pino uses. It resends items with status 429
     * and requests with status 503, but ends permanently on a request with status 429.
     */
    public boolean isJavaScriptBulkHelper() {
        String clientMetadata = getHeader("x-elastic-client-meta");
        return clientMetadata != null && clientMetadata.contains(",js=") && clientMetadata.contains(",h=bp");
    }

    public @Nullable String getParameter(String name) {
        return parameters.get(name);
    }

    public String getParameter(String name, String defaultValue) {
        return parameters.getOrDefault(name, defaultValue);
    }

    public String getRequiredParameter(String name) {
        String value = parameters.get(name);
        if (value == null) {
            throw StoreException.ofIllegalArgument("parameter [" + name + "] is required");
        }
        return value;
    }

    /** A parameter without a value, as in {@code ?pretty}, is true. */
    public boolean getBooleanParameter(String name, boolean defaultValue) {
        return parseParameter(name, defaultValue, text -> text.isEmpty() || Quantities.parseBoolean(text));
    }

    public int getIntParameter(String name, int defaultValue) {
        return parseParameter(name, defaultValue, Integer::parseInt);
    }

    public long getLongParameter(String name, long defaultValue) {
        return parseParameter(name, defaultValue, Long::parseLong);
    }

    public Duration getDurationParameter(String name, Duration defaultValue) {
        return parseParameter(name, defaultValue, Quantities::parseDuration);
    }

    /** Records how long the request was held back before its handler. */
    public void setWaitTime(Duration duration) {
        waitTime = duration;
    }

    public Duration getWaitTime() {
        return waitTime;
    }

    /** Adds a later wait of the request for its turn. */
    public void addWaitTime(Duration duration) {
        setWaitTime(waitTime.plus(duration));
    }

    /** Returns what the {@link #setWaitTime wait} has left of the parameter {@code timeout}. */
    public Duration getRemainingTimeout(Duration defaultValue) {
        Duration remaining = getDurationParameter("timeout", defaultValue).minus(waitTime);
        return remaining.isNegative() ? Duration.ZERO : remaining;
    }

    /** @param policy returns for how much longer a request waits for memory instead of getting status 429; it may read the body's start */
    public void setMemoryWaitPolicy(Function<RestRequest, Duration> policy) {
        memoryWaitPolicy = policy;
    }

    boolean hasMemoryWaitPolicy() {
        return memoryWaitPolicy != null;
    }

    boolean waitsForMemory() {
        Function<RestRequest, Duration> policy = memoryWaitPolicy;
        return policy != null && policy.apply(this).isPositive();
    }

    /** @param check tells whether an index, alias or data stream accepts writes now; it must not block */
    public void setWritabilityCheck(Predicate<String> check) {
        isIndexWritable = check;
    }

    boolean isFirstIndexWritable() {
        return isIndexWritable.test(findFirstIndex());
    }

    /** Returns the index in the path, or else the first one in the body, or else the empty string. */
    String findFirstIndex() {
        String index = getParameter("index");
        return index != null ? index : FairWorkers.findFirstIndex(body.getStart());
    }

    /** Returns the time until the next attempt to reserve memory, and counts it as waited. Throws {@code shortage} if there is none. */
    long planMemoryRetry(MemoryBudget.ShortageException shortage) {
        if (isDisconnected() || !waitsForMemory()) {
            throw shortage;
        }
        long delayMillis = Math.min(MAX_MEMORY_RETRY_MILLIS, MIN_MEMORY_RETRY_MILLIS * ++memoryRetryCount);
        addWaitTime(Duration.ofMillis(delayMillis));
        return delayMillis;
    }

    /**
     * Runs {@code step} now. If the request {@link #setMemoryWaitPolicy waits for memory}, it is repeated on {@code executor} while that is
     * short, so it must have no other effect before its last reservation. A revocation ends the wait.
     */
    public <T> CompletableFuture<T> callWithMemory(Supplier<T> step, Executor executor) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attemptWithMemory(step, executor, result);
        return result;
    }

    private <T> void attemptWithMemory(Supplier<T> step, Executor executor, CompletableFuture<T> result) {
        try {
            try {
                result.complete(body.callAtomically(step));
            } catch (MemoryBudget.ShortageException shortage) {
                Executor delayed =
                        CompletableFuture.delayedExecutor(planMemoryRetry(shortage), TimeUnit.MILLISECONDS, eventLoop);
                var _ = CompletableFuture.completedFuture(this)
                        .thenComposeAsync(RestRequest::renewAuthorization, delayed)
                        .thenRunAsync(() -> attemptWithMemory(step, executor, result), executor)
                        .exceptionally(failure -> {
                            result.completeExceptionally(failure);
                            return null;
                        });
            }
        } catch (Throwable failure) {
            result.completeExceptionally(failure);
        }
    }

    /** Has the connection send interim responses with {@code status} while the handler runs for long. Null sends none. */
    public void setInterimStatus(@Nullable Integer status) {
        interimStatus = status;
    }

    /** Returns null also for HTTP/1.0, which has no interim responses. */
    @Nullable
    Integer getInterimStatus() {
        return head.protocolVersion().equals(HttpVersion.HTTP_1_1) ? interimStatus : null;
    }

    /** Returns one of {@code choices}; the first is the default. */
    public String getChoiceParameter(String name, String... choices) {
        String value = parameters.get(name);
        if (value != null && !Arrays.asList(choices).contains(value)) {
            throw StoreException.ofIllegalArgument("value [" + value + "] of parameter [" + name
                    + "] is not supported; expected one of " + Arrays.toString(choices));
        }
        return value == null ? choices[0] : value;
    }

    /** Returns the elements of a comma-separated parameter, or an empty list. */
    public List<String> getListParameter(String name) {
        return parseParameter(
                name,
                List.of(),
                text -> Arrays.stream(text.split(","))
                        .map(String::strip)
                        .filter(element -> !element.isEmpty())
                        .toList());
    }

    /** @param parser throws IllegalArgumentException for an invalid value */
    public <T> T parseParameter(String name, T defaultValue, Function<String, T> parser) {
        String text = parameters.get(name);
        try {
            return text == null ? defaultValue : parser.apply(text);
        } catch (IllegalArgumentException failure) {
            throw StoreException.ofIllegalArgument(
                    "invalid value [" + text + "] for parameter [" + name + "]: " + failure.getMessage());
        }
    }

    public boolean hasBody() {
        return body.getLength() > 0;
    }

    public RequestBody getBody() {
        return body;
    }

    /** Parses the body as a JSON object; no body gives an empty object. */
    public ObjectNode parseJsonBody() {
        return parseJsonBody(UnaryOperator.identity());
    }

    /** As {@link #parseJsonBody()}, but each number becomes a string with its exact text. */
    public ObjectNode parseJsonBodyWithNumbersAsText() {
        return parseJsonBody(parser -> new JsonParserDelegate(parser) {
            @Override
            public @Nullable JsonToken nextToken() throws IOException {
                JsonToken token = super.nextToken();
                return token != null && token.isNumeric() ? JsonToken.VALUE_STRING : token;
            }
        });
    }

    private ObjectNode parseJsonBody(UnaryOperator<JsonParser> decorator) {
        body.reserveMemory(Json.estimateTreeBytes(body.getArray(), body.getOffset(), body.getLength()));
        return parseJsonObject(body.getArray(), body.getOffset(), body.getLength(), decorator);
    }

    /** Parses each line of the body as a JSON object; a blank line gives an empty object. */
    public List<ObjectNode> parseJsonLines() {
        List<ObjectNode> objects = new ArrayList<>();
        int end = body.getOffset() + body.getLength();
        int start = body.getOffset();
        while (start < end) {
            int lineEnd = body.findLineEnd(start);
            body.reserveMemory(
                    Json.estimateTreeBytes(body.getArray(), start, lineEnd - start) + 8L * TREE_BYTES_PER_JSON_BYTE);
            objects.add(parseJsonObject(body.getArray(), start, lineEnd - start, UnaryOperator.identity()));
            start = lineEnd + 1;
        }
        return objects;
    }

    private static ObjectNode parseJsonObject(
            byte[] bytes, int offset, int length, UnaryOperator<JsonParser> decorator) {
        // A tree keeps only the last value of a repeated key, which would silently drop a clause of a query.
        try (JsonParser parser =
                Json.MAPPER.createParser(bytes, offset, length).enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)) {
            JsonNode value = Json.MAPPER.readTree(decorator.apply(parser));
            if (value instanceof ObjectNode object) {
                return object;
            }
            if (value == null) {
                return Json.MAPPER.createObjectNode();
            }
            throw new StoreException(400, "parse_exception", "request body must be a JSON object");
        } catch (JsonProcessingException failure) {
            throw new StoreException(400, "parse_exception", "invalid JSON: " + failure.getOriginalMessage());
        } catch (IOException failure) {
            throw new StoreException(400, "parse_exception", "invalid character encoding: " + failure.getMessage());
        }
    }

    public Authorizer getAuthorizer() {
        return authorizer;
    }

    /** Returns whether the caller has the route's privilege on an index. Pass this to the index resolver. */
    public boolean isIndexAllowed(String indexName) {
        if (privilege == Privilege.ANONYMOUS || privilege == Privilege.AUTHENTICATED) {
            return authorizer.isAllowed(Privilege.VIEW_INDEX_METADATA, indexName)
                    || authorizer.isAllowed(Privilege.CREATE_DATA_STREAM, indexName);
        }
        return privilege.isClusterPrivilege() || authorizer.isAllowed(privilege, indexName);
    }

    /** Makes {@link #isIndexAllowed} test an index privilege that includes the route's. */
    public void requirePrivilege(Privilege higherPrivilege) {
        privilege = higherPrivilege;
    }

    /** Runs {@code listener}, which must not block, if the client disconnects before the response is ready. */
    public void addDisconnectListener(Runnable listener) {
        disconnect.thenRun(listener);
    }

    /** Runs each task on a virtual thread, where a disconnect ends long computations; see {@link Cancellation}. */
    public Executor createCancellableExecutor() {
        return Cancellation.createExecutor(this::checkConnected);
    }

    /** Throws once the client has disconnected. */
    public void checkConnected() {
        if (isDisconnected()) {
            throw new StoreException(503, "task_cancelled_exception", "the client has disconnected");
        }
    }

    public boolean isDisconnected() {
        return disconnect.isDone();
    }

    /**
     * Repeats {@code timedWait}, which blocks for at most its argument, until it returns true. Returns false after {@code timeout},
     * or once the client has disconnected.
     */
    public boolean waitWhileConnected(Duration timeout, Predicate<Duration> timedWait) {
        long startNanos = System.nanoTime();
        Duration remaining = timeout;
        do {
            if (timedWait.test(
                    remaining.compareTo(DISCONNECT_CHECK_INTERVAL) < 0 ? remaining : DISCONNECT_CHECK_INTERVAL)) {
                return true;
            }
            remaining = timeout.minusNanos(System.nanoTime() - startNanos);
        } while (remaining.isPositive() && !isDisconnected());
        return false;
    }

    /** Runs {@code listener}, which must not block, if an operator cancels the request. */
    public void addCancellationListener(Runnable listener) {
        cancellation.thenRun(listener);
    }

    public void cancel() {
        cancellation.complete(true);
    }

    public boolean isCancelled() {
        return cancellation.isDone();
    }

    /** Returns the trace, which began when the headers arrived. */
    public RequestTrace getTrace() {
        return trace;
    }

    void notifyDisconnect() {
        disconnect.complete(true);
    }

    /**
     * Calls {@code listener}, which must not block, if the handler's response cannot be formatted or written. An error
     * response waits for the listener's result, and reports its failure instead if it has one.
     */
    public void setResponseLossListener(Supplier<CompletableFuture<?>> listener) {
        responseLossListener = listener;
    }

    CompletableFuture<?> notifyResponseLoss() {
        return responseLossListener.get();
    }

    void setFilter(RequestFilter requestFilter, Privilege routePrivilege) {
        filter = requestFilter;
        privilege = routePrivilege;
    }

    /** Authenticates the request, and replaces its authorizer. The result fails if its credential has been revoked or has expired. */
    public CompletableFuture<?> renewAuthorization() {
        return filter.authenticate(this, privilege).thenAccept(current -> authorizer = current);
    }

    /** Blocks, and throws unless the caller still has exactly the privileges with which the handler has resolved its indices. */
    public void confirmAuthorization() {
        if (!filter.authenticate(this, privilege).join().equals(authorizer)) {
            throw new StoreException(
                    503,
                    "security_exception",
                    "the password or roles of " + authorizer.describeCaller() + " changed during the request; retry");
        }
    }

    /** Decodes the query string and returns the names in it. A name may be repeated only with the same value. */
    Set<String> decodeQueryParameters() {
        if (path.length() < head.uri().length()) {
            new QueryStringDecoder(decodeRawUtf8(head.uri()), UTF_8, true, Integer.MAX_VALUE, true)
                    .parameters()
                    .forEach((name, values) -> {
                        if (!values.stream().allMatch(values.getFirst()::equals)) {
                            throw StoreException.ofIllegalArgument("parameter [" + name + "] has several values "
                                    + values + "; write a list as one value with commas");
                        }
                        parameters.put(name, values.getFirst());
                    });
        }
        return parameters.keySet();
    }

    public void putParameter(String name, String value) {
        parameters.put(name, value);
    }

    /** Returns the percent-decoded segments. An inner empty segment is kept, so {@code /a//b} is not {@code /a/b}. */
    static List<String> splitPath(String path) {
        List<String> segments = new ArrayList<>(4);
        for (String segment : path.split("/")) {
            if (segment.indexOf('%') >= 0) {
                segments.add(
                        decodeRawUtf8(QueryStringDecoder.decodeComponent(segment.replace("+", "%2B"), ISO_8859_1)));
            } else if (!segment.isEmpty() || !segments.isEmpty()) {
                segments.add(decodeRawUtf8(segment));
            }
        }
        return segments;
    }

    /** Netty reads the request line as ISO-8859-1, but curl sends unescaped UTF-8. */
    private static String decodeRawUtf8(String text) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        String decoded = new String(bytes, UTF_8);
        // Replacing invalid bytes would make different document ids equal.
        if (decoded.indexOf('\uFFFD') >= 0 && !Arrays.equals(bytes, decoded.getBytes(UTF_8))) {
            throw new IllegalArgumentException("[" + decoded + "] in the request line is not valid UTF-8");
        }
        return decoded;
    }
}
