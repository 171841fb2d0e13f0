package io.seqstore.node.snapshot.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** The real client against a local server. */
class S3ClientFaultTest {
    /** Of a lock. A socket times out only after 30 s. */
    private static final Duration EXPIRY = Duration.ofSeconds(20);

    private static final Duration SHORT_DELAY = Duration.ofMillis(100);
    private static final Duration LONG_DELAY = Duration.ofMinutes(1);

    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private HttpServer server;

    @AfterEach
    void stopServer() {
        stallEnd.complete(true);
        server.stop(0);
    }

    @Test
    void renewsALockBesideAStalledRenewal() throws IOException {
        AtomicBoolean isStalled = new AtomicBoolean();
        S3BlobStore store = startStore(SHORT_DELAY, exchange -> {
            if (exchange.getRequestMethod().equals("GET")) {
                sendError(exchange, 404, "NoSuchKey");
            } else if (exchange.getRequestHeaders().containsKey("If-Match")) {
                if (isStalled.compareAndSet(false, true)) {
                    stallEnd.join();
                }
                sendResponse(exchange, 200, "");
            } else if (requestCount.getAndIncrement() == 0) {
                sendResponse(exchange, 200, "");
            } else {
                sendError(exchange, 412, "PreconditionFailed");
            }
        });

        try (BlobStore.Lock lock = store.tryLock()) {
            assertTimeout(EXPIRY, lock::confirmOwnership);
            assertThat(isStalled).isTrue();
        }
    }

    @Test
    void readsBesideAStalledRead() throws IOException {
        S3BlobStore store = startStore(SHORT_DELAY, exchange -> {
            if (requestCount.getAndIncrement() == 0) {
                stallEnd.join();
            }
            sendResponse(exchange, 200, "content");
        });

        assertThat(assertTimeout(EXPIRY, () -> store.readBlob("id")))
                .asString(UTF_8)
                .isEqualTo("content");
    }

    @Test
    void acceptsTheLateResponseOfASlowServer() throws IOException {
        CompletableFuture<Boolean> repetition = new CompletableFuture<>();
        S3BlobStore store = startStore(SHORT_DELAY, exchange -> {
            if (requestCount.getAndIncrement() > 0) {
                repetition.complete(true);
                stallEnd.join();
            }
            repetition.join();
            sendResponse(exchange, 200, "content");
        });

        assertThat(assertTimeout(EXPIRY, () -> store.readBlob("id")))
                .asString(UTF_8)
                .isEqualTo("content");
    }

    @ParameterizedTest
    @CsvSource({
        "500,InternalError",
        "503,SlowDown",
        "503,ServiceUnavailable",
        "400,RequestTimeout",
        "409,ConditionalRequestConflict",
        "409,OperationAborted"
    })
    void retriesATransientError(int status, String errorCode) throws IOException {
        S3BlobStore store = startStore(LONG_DELAY, exchange -> {
            if (requestCount.getAndIncrement() == 0) {
                sendError(exchange, status, errorCode);
            } else {
                sendResponse(exchange, 200, "");
            }
        });

        store.createBlob("blob", output -> output.write(1));

        assertThat(requestCount).hasValue(2);
    }

    @Test
    void completesAnUploadWhoseResponseWasLost() throws IOException {
        byte[] part = new byte[5 << 20];
        AtomicInteger storedBytes = new AtomicInteger(part.length + 1);
        S3BlobStore store = startStore(LONG_DELAY, exchange -> {
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", storedBytes.toString());
                sendResponse(exchange, 200, "");
            } else if (!exchange.getRequestMethod().equals("POST")) {
                sendResponse(exchange, 200, "");
            } else if (exchange.getRequestURI().getQuery().startsWith("uploadId=")) {
                sendError(exchange, 404, "NoSuchUpload");
            } else {
                sendResponse(
                        exchange,
                        200,
                        "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
            }
        });
        IOConsumer<OutputStream> writer = output -> {
            output.write(part);
            output.write(1);
        };

        store.createBlob("blob", writer);

        storedBytes.decrementAndGet();
        assertThatThrownBy(() -> store.createBlob("blob", writer)).hasMessageContaining("NoSuchUpload");
    }

    private S3BlobStore startStore(Duration hedgingDelay, HttpHandler handler) throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                handler.handle(exchange);
            }
        });
        server.start();
        return new S3BlobStore(
                BlobStores.createS3Builder(hedgingDelay)
                        .endpointOverride(URI.create(
                                "http://127.0.0.1:" + server.getAddress().getPort()))
                        .region(Region.US_EAST_1)
                        .forcePathStyle(true)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")))
                        .build(),
                new S3Location("bucket", ""));
    }

    private static void sendError(HttpExchange exchange, int status, String errorCode) throws IOException {
        sendResponse(exchange, status, "<Error><Code>%s</Code><Message>%1$s</Message></Error>".formatted(errorCode));
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        // The client compares the entity tag of an unencrypted object with the digest of its content.
        exchange.getResponseHeaders().set("x-amz-server-side-encryption", "aws:kms");
        exchange.getResponseHeaders().set("ETag", "tag");
        exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
}
