package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Settings;
import io.seqstore.transport.BusyPolling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private static final String JSON_HEADER = "Content-Type: application/json";
    private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");

    private final CompletableFuture<RestResponse> delayedResponse = new CompletableFuture<>();
    private final CompletableFuture<RestRequest> delayedRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> heldRequest = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();
    private HttpServices services;
    private HttpServer server;

    private final CompletableFuture<Boolean> memoryRetry = new CompletableFuture<>();

    private volatile boolean isRevoked;

    private void startServer(Map<String, String> settings) throws IOException {
        Router router = new Router();
        router.addRoute(Privilege.READ, "GET", "/{index}/_doc/{id}")
                .acceptParameters("routing")
                .handleBlocking(request ->
                        RestResponse.ofText(200, request.getParameter("id") + "|" + request.getParameter("routing")));
        router.addRoute(Privilege.WRITE, "POST", "/_echo")
                .acceptBody()
                .markAsDocumentWrite()
                .handleBlocking(request -> RestResponse.ofJson(request.parseJsonBody()));
        router.addRoute(Privilege.WRITE, "POST", "/_text")
                .acceptBody()
                .markAsDocumentWrite()
                .handleBlocking(request -> {
                    RequestBody body = request.getBody();
                    return RestResponse.ofText(
                            200, new String(body.getArray(), body.getOffset(), body.getLength(), UTF_8));
                });
        router.addRoute(Privilege.CLUSTER_ADMIN, "POST", "/_secret")
                .handleBlocking(request -> RestResponse.ofAcknowledged());
        router.addRoute(Privilege.WRITE, "POST", "/_delayed")
                .acceptBody()
                .markAsDocumentWrite()
                .handleAsync(request -> {
                    delayedRequest.complete(request);
                    return delayedResponse;
                });
        router.addRoute(Privilege.WRITE, "POST", "/{index}/_held")
                .acceptBody()
                .markAsDocumentWrite()
                .handleAsync(_ -> heldRequest.complete(true)
                        ? delayedResponse
                        : CompletableFuture.completedFuture(RestResponse.ofAcknowledged()));
        RequestFilter filter = (request, privilege) -> CompletableFuture.supplyAsync(() -> {
            if (request.getHeader("X-Wait") != null) {
                request.setMemoryWaitPolicy(_ -> {
                    if (request.getWaitTime().isPositive()) {
                        memoryRetry.complete(true);
                    }
                    return Duration.ofHours(1);
                });
            }
            if (privilege == Privilege.CLUSTER_ADMIN || isRevoked) {
                throw new StoreException(401, "security_exception", "missing credential");
            }
            return request.getHeader("X-Unprivileged") == null ? Authorizer.ALLOW_ALL : (_, _) -> false;
        });
        HttpLimits limits = HttpLimits.from(new Settings(settings));
        services = new HttpServices(
                router,
                filter,
                limits,
                RequestResources.createForWrites(limits, 1),
                RequestResources.createForReads(limits, 1),
                new HttpStatistics(),
                new BusyPolling(1, 1));
        server = new HttpServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, null, services);
    }

    @AfterEach
    void stopServerAndCheckBudget() throws IOException {
        delayedResponse.complete(RestResponse.ofAcknowledged());
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();

        for (RequestResources resources : List.of(services.writeResources(), services.readResources())) {
            resources.workers().shutdown();
            assertThat(resources.budget().getReservedBytes()).isZero();
        }
    }

    @Test
    void routesAndDecodesRequests() throws IOException {
        startServer(Map.of());
        Socket socket = openSocket();
        assertThat(sendRequest(socket, "GET /logs/_doc/a%2Fb+c%C3%A9é?routing=x+y;z", ""))
                .contains("X-Elastic-Product: Elasticsearch")
                .endsWith("a/b+céé|x y;z");
        assertThat(sendRequest(socket, "GET /logs/_doc/1?size=1", ""))
                .contains(" 400 ", "unrecognized parameter: [size]");
        assertThat(sendRequest(socket, "GET /logs/_doc/%zz", "")).contains(" 400 ");
        assertThat(sendRequest(socket, "PUT /logs/_doc/1", "{}")).contains(" 405 ", "allowed: [GET]");
        assertThat(sendRequest(socket, "GET /_ingest/_doc/1", "")).contains(" 400 ", "no handler found");
        assertThat(sendRequest(socket, "POST /_secret", "{}")).contains(" 401 ", "WWW-Authenticate");
        assertThat(sendRequest(socket, "POST /_echo", "{}", "Content-Type: text/plain"))
                .contains(" 406 ");
        assertThat(sendRequest(socket, "POST /_echo", "{", JSON_HEADER)).contains(" 400 ", "parse_exception");
        assertThat(sendRequest(socket, "not http", "", "no colon")).contains(" 400 ", "connection: close");
    }

    @Test
    void appliesFilterPath() throws IOException {
        startServer(Map.of());
        String body = "{\"a\":1,\"items\":[{\"index\":{\"status\":201,\"id\":2}},{\"x\":3}],\"b.c\":{}}";
        Map<String, String> expectedByFilter = Map.of(
                "a,items.*.status", "{\"a\":1,\"items\":[{\"index\":{\"status\":201}}]}",
                "**.i*d", "{\"items\":[{\"index\":{\"id\":2}}]}",
                "-items", "{\"a\":1,\"b.c\":{}}",
                "items,-**.index", "{\"items\":[{\"x\":3}]}",
                "b.c", "{\"b.c\":{}}",
                "missing", "{}");
        for (Map.Entry<String, String> entry : expectedByFilter.entrySet()) {
            assertThat(sendRequest(openSocket(), "POST /_echo?filter_path=" + entry.getKey(), body, JSON_HEADER))
                    .endsWith("\r\n" + entry.getValue());
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        startServer(Map.of());
        Socket socket = openSocket();
        writeText(socket, "POST /_delayed HTTP/1.1\r\n\r\nGET /logs/_doc/second HTTP/1.1\r\n\r\n");
        delayedRequest.get();
        delayedResponse.complete(RestResponse.ofText(200, "first"));
        assertThat(readResponse(socket)).endsWith("first");
        assertThat(readResponse(socket)).endsWith("second|null");
    }

    @Test
    void requestWhoseExecutorHasStoppedIsNoInternalError() throws IOException {
        startServer(Map.of());
        delayedResponse.completeExceptionally(new RejectedExecutionException("event executor terminated"));

        assertThat(sendRequest(openSocket(), "POST /_delayed", "{}", JSON_HEADER))
                .contains(" 503 ", "node_closed_exception");
    }

    @Test
    void acceptsChunkedBodyAfterContinue() throws IOException {
        startServer(Map.of());
        Socket socket = openSocket();
        String contentType = "application/vnd.elasticsearch+json; compatible-with=9";
        writeText(
                socket,
                "POST /_echo HTTP/1.1\r\nContent-Type: " + contentType
                        + "\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(readResponse(socket)).contains(" 100 ");
        writeText(socket, "3\r\n{\"a\r\n4\r\n\":1}\r\n0\r\n\r\n");
        assertThat(readResponse(socket)).endsWith("{\"a\":1}");
    }

    @Test
    void limitsDeclaredChunkedAndDecompressedLength() throws IOException {
        startServer(Map.of("http.max_content_length", "100000b"));
        Socket socket = openSocket();
        String largestBody = "{" + " ".repeat(99_998) + "}";
        assertThat(sendRequest(socket, "POST /_echo", largestBody + " ", JSON_HEADER))
                .contains(" 413 ");
        assertThat(sendRequest(socket, "POST /_echo", largestBody, JSON_HEADER)).contains(" 200 ");
        assertThat(sendCompressedBody(socket, largestBody)).contains(" 200 ");
        assertThat(sendCompressedBody(socket, largestBody + " ")).contains(" 413 ", "http.max_content_length");
        assertThat(sendRequest(socket, "POST /_echo", "{}", JSON_HEADER, "Content-Encoding: gzip"))
                .contains(" 400 ");
        writeText(socket, "POST /_echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfffffff\r\n " + largestBody);
        assertThat(readResponse(socket)).contains(" 413 ");
        socket = openSocket();
        writeText(socket, "POST /_echo HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n");
        assertThat(readResponse(socket)).contains(" 413 ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestThatWaitsForMemoryIsServedOnceItIsReleased(boolean isCompressed) throws Exception {
        startServer(Map.of("http.max_in_flight_bytes", "100kb"));
        writeRequest(openSocket(), "POST /_delayed", new byte[80_000], JSON_HEADER);
        delayedRequest.get(30, TimeUnit.SECONDS);

        String text = "0123456789".repeat(4_000);
        Socket waiting = openSocket();
        writeRequest(
                waiting,
                "POST /_text",
                isCompressed ? compressText(text) : text.getBytes(UTF_8),
                JSON_HEADER,
                "X-Wait: true",
                "Content-Encoding: " + (isCompressed ? "gzip" : "identity"));
        memoryRetry.get(30, TimeUnit.SECONDS);
        delayedResponse.complete(RestResponse.ofAcknowledged());

        assertThat(readResponse(waiting)).contains(" 200 ").endsWith("\r\n" + text);
    }

    @Test
    void aRevocationEndsTheWaitForTheMemoryOfDecompression() throws Exception {
        startServer(Map.of("http.max_in_flight_bytes", "100kb"));
        writeRequest(openSocket(), "POST /_delayed", new byte[80_000], JSON_HEADER);
        delayedRequest.get(30, TimeUnit.SECONDS);
        Socket waiting = openSocket();
        byte[] body = compressText("0123456789".repeat(4_000));
        writeRequest(waiting, "POST /_text", body, JSON_HEADER, "X-Wait: true", "Content-Encoding: gzip");
        memoryRetry.get(30, TimeUnit.SECONDS);

        isRevoked = true;

        waiting.setSoTimeout(30_000);
        assertThat(readResponse(waiting)).contains(" 401 ");
    }

    @Test
    void refusesRequestsPastInFlightLimitUntilMemoryIsReleased() throws Exception {
        startServer(Map.of("http.max_in_flight_bytes", "100kb"));
        String body = " ".repeat(60_000);
        Socket first = openSocket();
        writeRequest(first, "POST /_delayed", body.getBytes(UTF_8), JSON_HEADER);
        delayedRequest.get();
        Socket second = openSocket();
        assertThat(sendRequest(second, "POST /_delayed", body, JSON_HEADER)).contains(" 429 ");
        delayedResponse.complete(RestResponse.ofAcknowledged());
        assertThat(readResponse(first)).contains(" 200 ");
        assertThat(sendRequest(second, "POST /_delayed", body, JSON_HEADER)).contains(" 200 ");
    }

    /** The first request fills the budget, and the second is all that one tenant may take from the reserve. */
    @Test
    void requestWithoutThePrivilegeDoesNotTakeTheReserveOfItsIndex() throws Exception {
        startServer(Map.of("http.max_in_flight_bytes", "320kb"));
        writeRequest(openSocket(), "POST /_delayed", new byte[320 << 10], JSON_HEADER);
        delayedRequest.get();
        writeRequest(openSocket(), "POST /second/_held", new byte[10 << 10], JSON_HEADER, "X-Unprivileged: true");
        heldRequest.get();

        assertThat(sendRequest(openSocket(), "POST /second/_held", "{}", JSON_HEADER))
                .contains(" 200 ");
    }

    @Test
    void decompressesWritesWhileAllReadWorkersAreBusy() throws IOException {
        startServer(Map.of());
        services.readResources().workers().execute(delayedResponse::join);
        assertThat(sendCompressedBody(openSocket(), "{}")).contains(" 200 ");
    }

    @Test
    void refusesConnectionsPastLimit() throws IOException {
        startServer(Map.of("http.max_connections", "1"));
        assertThat(sendRequest(openSocket(), "GET /logs/_doc/1", "")).contains(" 200 ");
        assertThat(sendRequest(openSocket(), "GET /logs/_doc/1", "")).contains(" 429 ", "http.max_connections=1");
    }

    @Test
    void disconnectsSlowClients() throws IOException {
        startServer(Map.of("http.transfer_timeout", "200ms"));
        for (String partialRequest : List.of("GET /logs", "POST /_echo HTTP/1.1\r\nContent-Length: 9\r\n\r\n{")) {
            Socket socket = openSocket();
            writeText(socket, partialRequest);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void notifiesHandlerOfDisconnect() throws Exception {
        startServer(Map.of());
        Socket socket = openSocket();
        writeRequest(socket, "POST /_delayed", new byte[0]);
        CompletableFuture<Boolean> disconnected = new CompletableFuture<>();
        delayedRequest.get().addDisconnectListener(() -> disconnected.complete(true));
        socket.close();
        assertThat(disconnected.get()).isTrue();
    }

    /** {@link HttpConnectionTest} has the request that a pooled connection may still send. */
    @Test
    void shutdownClosesAnIdleConnectionAndFinishesABusyOne() throws Exception {
        startServer(Map.of());
        Socket unused = openSocket();
        assertThat(sendRequest(unused, "GET /logs/_doc/1", "")).doesNotContain("connection: close");
        Socket busy = openSocket();
        writeRequest(busy, "POST /_delayed", new byte[0]);
        delayedRequest.get();

        long startNanos = System.nanoTime();
        Thread shutdown = Thread.startVirtualThread(server::close);

        assertThat(unused.getInputStream().read()).isEqualTo(-1);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        delayedResponse.complete(RestResponse.ofAcknowledged());
        assertThat(readResponse(busy)).contains(" 200 ", "connection: close");
        shutdown.join();
    }

    private Socket openSocket() throws IOException {
        Socket socket =
                new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
        socket.setSoTimeout(30_000);
        sockets.add(socket);
        return socket;
    }

    private static String sendCompressedBody(Socket socket, String body) throws IOException {
        writeRequest(socket, "POST /_echo", compressText(body), JSON_HEADER, "Content-Encoding: gzip");
        return readResponse(socket);
    }

    private static byte[] compressText(String body) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(body.getBytes(UTF_8));
        }
        return compressed.toByteArray();
    }

    private static String sendRequest(Socket socket, String target, String body, String... headers) throws IOException {
        writeRequest(socket, target, body.getBytes(UTF_8), headers);
        return readResponse(socket);
    }

    private static void writeRequest(Socket socket, String target, byte[] body, String... headers) throws IOException {
        String headerLines =
                Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining());
        writeText(socket, target + " HTTP/1.1\r\n" + headerLines + "Content-Length: " + body.length + "\r\n\r\n");
        socket.getOutputStream().write(body);
    }

    private static void writeText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    private static String readResponse(Socket socket) throws IOException {
        InputStream input = socket.getInputStream();
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int value = input.read();
            assertThat(value).as("byte after [%s]", head).isNotNegative();
            head.append((char) value);
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        return head + new String(input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), UTF_8);
    }

    @Test
    void refusesTheJavaScriptBulkHelperWithAStatusThatItRetries() throws IOException {
        startServer(Map.of());
        delayedResponse.completeExceptionally(StoreException.ofOverload("no memory"));
        assertThat(sendRequest(
                        openSocket(),
                        "POST /_delayed",
                        "",
                        "x-elastic-client-meta: es=8.19.0,js=20.1.0,t=8.9.6,hc=20.1.0,h=bp"))
                .contains(" 503 ");
        assertThat(sendRequest(
                        openSocket(),
                        "POST /_delayed",
                        "",
                        "x-elastic-client-meta: es=8.19.0,go=1.22.0,t=8.7.0,hc=1.22.0,h=bp"))
                .contains(" 429 ");
    }

    /** A stated limit: a request that the client writes at that moment fails. */
    @Test
    void shutdownClosesAnIdleConnection() throws IOException {
        startServer(Map.of());
        Socket socket = openSocket();
        assertThat(sendRequest(socket, "POST /_echo", "{}", JSON_HEADER)).contains(" 200 ");
        server.close();

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        startServer(Map.of());
    }
}
