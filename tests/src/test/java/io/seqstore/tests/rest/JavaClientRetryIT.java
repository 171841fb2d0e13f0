package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import co.elastic.clients.elasticsearch.ElasticsearchAsyncClient;
import co.elastic.clients.elasticsearch.core.BulkRequest;
import co.elastic.clients.json.jackson.JacksonJsonpMapper;
import co.elastic.clients.transport.rest_client.RestClientTransport;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.apache.http.HttpHost;
import org.apache.http.impl.nio.conn.PoolingNHttpClientConnectionManager;
import org.apache.http.impl.nio.reactor.DefaultConnectingIOReactor;
import org.apache.http.impl.nio.reactor.IOReactorConfig;
import org.apache.http.nio.NHttpClientConnection;
import org.apache.http.nio.protocol.HttpAsyncRequestExecutor;
import org.elasticsearch.client.RestClient;
import org.junit.jupiter.api.Test;

/**
 * The Java client resends a bulk to a second address. The hooks only fix the order of its threads: it releases the failed attempt
 * while the second one is being sent.
 */
class JavaClientRetryIT {
    /** The bulk exceeds the socket buffers. */
    private static final int DOCUMENT_COUNT = 500;

    private static final String MESSAGE = "x".repeat(100_000);
    private static final long BULK_BYTES =
            (long) DOCUMENT_COUNT * ("{\"create\":{}}\n{\"message\":\"" + MESSAGE + "\"}\n").getBytes(UTF_8).length;

    private final CompletableFuture<Boolean> retryStarted = createSignal();
    private final CompletableFuture<Boolean> failedAttemptReleased = createSignal();

    @Test
    void resendsTheSameBulkWithTheDocumentedConfiguration() throws Exception {
        assertThat(countResentBytes(/* isCompressed= */ true)).isEqualTo(BULK_BYTES);
    }

    /** The reason for the documented configuration. No server can repair this body. */
    @Test
    void corruptsTheResentBulkWithTheDefaultConfiguration() throws Exception {
        long byteCount = countResentBytes(/* isCompressed= */ false);

        assertThat(byteCount).isNotEqualTo(BULK_BYTES);
    }

    private long countResentBytes(boolean isCompressed) throws Exception {
        CompletableFuture<Long> byteCount = createSignal();
        CompletableFuture<Boolean> firstAttemptFailed = createSignal();
        HttpHandler handler = exchange -> {
            try (exchange) {
                InputStream body =
                        isCompressed ? new GZIPInputStream(exchange.getRequestBody()) : exchange.getRequestBody();
                long prefixBytes = body.readNBytes(MESSAGE.length()).length;
                if (!firstAttemptFailed.complete(true)) {
                    retryStarted.complete(true);
                    failedAttemptReleased.join();
                    byteCount.complete(prefixBytes + body.transferTo(OutputStream.nullOutputStream()));
                }
            }
        };
        HttpServer firstServer = startServer(handler);
        HttpServer secondServer = startServer(handler);
        try (RestClientTransport transport =
                createTransport(isCompressed, getHost(firstServer), getHost(secondServer))) {
            var bulk = new BulkRequest.Builder().index("logs");
            for (int number = 0; number < DOCUMENT_COUNT; number++) {
                bulk.operations(operation -> operation.create(create -> create.document(Map.of("message", MESSAGE))));
            }
            var _ = new ElasticsearchAsyncClient(transport).bulk(bulk.build());
            return byteCount.join();
        } finally {
            firstServer.stop(0);
            secondServer.stop(0);
        }
    }

    private RestClientTransport createTransport(boolean isCompressed, HttpHost... hosts) throws IOException {
        var reactor = new DefaultConnectingIOReactor(
                IOReactorConfig.custom().setIoThreadCount(2).build());
        var connections = new PoolingNHttpClientConnectionManager(reactor) {
            @Override
            public void releaseConnection(
                    NHttpClientConnection connection, Object state, long keepAlive, TimeUnit unit) {
                retryStarted.join();
                super.releaseConnection(connection, state, keepAlive, unit);
            }
        };
        var events = new HttpAsyncRequestExecutor() {
            @Override
            public void closed(NHttpClientConnection connection) {
                super.closed(connection);
                failedAttemptReleased.complete(true);
            }
        };
        return new RestClientTransport(
                RestClient.builder(hosts)
                        .setCompressionEnabled(isCompressed)
                        .setHttpClientConfigCallback(builder ->
                                builder.setConnectionManager(connections).setEventHandler(events))
                        .build(),
                new JacksonJsonpMapper());
    }

    private static HttpServer startServer(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.start();
        return server;
    }

    private static HttpHost getHost(HttpServer server) {
        return new HttpHost(
                server.getAddress().getAddress(), server.getAddress().getPort());
    }

    private static <T> CompletableFuture<T> createSignal() {
        return new CompletableFuture<T>().orTimeout(2, TimeUnit.MINUTES);
    }
}
