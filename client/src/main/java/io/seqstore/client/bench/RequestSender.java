package io.seqstore.client.bench;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seqstore.client.BulkResponseParser;
import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.TextBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Builds and sends the requests of one writer, and records those that fail. Owned by that writer's thread. */
final class RequestSender {
    private static final ItemResult UNKNOWN_OUTCOME = new ItemResult(503, -1, null, "request failed");

    private static final long BUILD_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long BUILD_NANOS_PER_DOCUMENT = 5_000;
    private static final int MAX_REUSED_BODY_BYTES = 1 << 22;

    private final RunContext context;
    private final int writerIndex;
    private TextBuffer body = new TextBuffer();
    private RequestOutcome outcome = RequestOutcome.OK;
    private String nodeAddress = "";
    private String trace = "";
    private int itemCount;
    private long sendNanos;
    private long responseNanos;
    private long intendedSendNanos = System.nanoTime();

    RequestSender(RunContext context, int writerIndex) {
        this.context = context;
        this.writerIndex = writerIndex;
    }

    /**
     * The next request is not sent before {@code nanos}. This call returns shortly before then: if all writers built their
     * first requests at once, the earliest responses would wait for a core of the client.
     */
    void waitForBuildTime(long nanos, int documentCount) {
        intendedSendNanos = nanos;
        LockSupport.parkNanos(nanos - BUILD_LEAD_NANOS - documentCount * BUILD_NANOS_PER_DOCUMENT - System.nanoTime());
    }

    long getSendNanos() {
        return sendNanos;
    }

    long getResponseNanos() {
        return responseNanos;
    }

    RequestOutcome getOutcome() {
        return outcome;
    }

    /** Returns the outcome, node and trace of the last attempt as CSV. */
    String formatLogColumns(long latencyMicros) {
        return outcome.formatColumns(nodeAddress, latencyMicros, trace);
    }

    void addAscii(String text) {
        body.appendAscii(text);
    }

    void addDocument(long documentNumber) {
        context.documents().appendDocument(body, documentNumber);
    }

    /** Adds a bulk item; a negative {@code documentNumber} adds a delete. */
    void addItem(@Nullable String id, long documentNumber) {
        addItem(null, id, documentNumber);
    }

    void addItem(@Nullable String indexName, @Nullable String id, long documentNumber) {
        body.appendAscii(documentNumber < 0 ? "{\"delete\":{" : "{\"index\":{");
        if (indexName != null) {
            body.appendAscii("\"_index\":\"").appendAscii(indexName).appendAscii(id == null ? "\"" : "\",");
        }
        if (id != null) {
            body.appendAscii("\"_id\":\"").appendAscii(id).appendAscii("\"");
        }
        body.appendAscii("}}\n");
        if (documentNumber >= 0) {
            addDocument(documentNumber);
            body.appendAscii("\n");
        }
        itemCount++;
    }

    /** Sends the added items and returns one result for each. */
    List<ItemResult> sendBulk(String path) throws IOException {
        int sentCount = itemCount;
        itemCount = 0;
        ClientResponse response = sendRequest("POST", path, sentCount, context.options().gzip);
        if (response == null) {
            return Collections.nCopies(sentCount, UNKNOWN_OUTCOME);
        }
        RunLedger ledger = context.ledger();
        List<ItemResult> items = BulkResponseParser.parseItems(response.body(), sentCount);
        for (ItemResult item : items) {
            if (!item.isAcknowledged()) {
                outcome = RequestOutcome.FAILED;
                ledger.recordFailure(
                        item.status() == 429 ? ledger.rejectedDocumentCount : ledger.failedDocumentCount,
                        1,
                        "item status " + item.status() + ": " + item.error());
            }
        }
        return items;
    }

    /** Resends while the request certainly had no effect. Returns a response with status 2xx or 404, or null on failure. */
    @Nullable
    ClientResponse sendRequest(String method, String path, int documentCount, boolean gzip) throws IOException {
        return RestClient.awaitResult(startRequest(method, path, documentCount, gzip))
                .orElse(null);
    }

    /** As {@link #sendRequest}, but blocks only until the intended send time. The future completes on an I/O thread. */
    CompletableFuture<Optional<ClientResponse>> startRequest(
            String method, String path, int documentCount, boolean gzip) {
        ByteBuf content = gzip ? compressBody() : Unpooled.wrappedBuffer(body.getBytes(), 0, body.getLength());
        if (body.getLength() > MAX_REUSED_BODY_BYTES && context.options().bulkSizeSigma > 0) {
            body = new TextBuffer();
        }
        body.clear();
        while ((sendNanos = System.nanoTime()) < intendedSendNanos) {
            LockSupport.parkNanos(intendedSendNanos - sendNanos);
        }
        RunLedger ledger = context.ledger();
        return sendWithRetries(method, path, content, gzip, 1).handle((response, failure) -> {
            responseNanos = System.nanoTime();
            trace = failure == null ? response.trace() : "";
            if (failure == null && (response.isSuccessful() || response.status() == 404)) {
                outcome = RequestOutcome.OK;
                return Optional.of(response);
            }
            // The connection of an aborted request may still read the old buffer.
            body = new TextBuffer();
            outcome = failure == null ? RequestOutcome.FAILED : RequestOutcome.fromFailure(failure.getCause());
            ledger.recordFailure(
                    outcome == RequestOutcome.UNREACHABLE
                            ? ledger.unreachableDocumentCount
                            : failure == null && response.status() == 429
                                    ? ledger.rejectedDocumentCount
                                    : ledger.failedDocumentCount,
                    documentCount,
                    failure == null ? response.describeError() : String.valueOf(failure.getCause()));
            return Optional.empty();
        });
    }

    private CompletableFuture<ClientResponse> sendWithRetries(
            String method, String path, ByteBuf content, boolean gzip, int attemptNumber) {
        Duration timeout = Duration.ofSeconds(context.options().requestTimeoutSeconds);
        boolean lastAttempt = System.nanoTime() - sendNanos > timeout.toNanos();
        LoadBalancer.Endpoint endpoint = context.loadBalancer().selectEndpoint(writerIndex);
        nodeAddress = endpoint.getAddress();
        CompletableFuture<ClientResponse> attempt = endpoint.startRequest(method, path, content, gzip, timeout);
        return attempt.handle((response, failure) -> {
                    boolean rejected = failure == null && response.status() == 429;
                    context.ledger().rejectedRequestCount.add(rejected ? 1 : 0);
                    if (lastAttempt || !(rejected || failure instanceof ConnectException)) {
                        return attempt;
                    }
                    long delayMillis =
                            rejected ? Math.min(500, 20L * attemptNumber) : Math.min(100, attemptNumber - 1L);
                    return CompletableFuture.completedFuture(attemptNumber + 1)
                            .thenComposeAsync(
                                    nextNumber -> sendWithRetries(method, path, content, gzip, nextNumber),
                                    CompletableFuture.delayedExecutor(
                                            delayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
                })
                .thenCompose(Function.identity());
    }

    private ByteBuf compressBody() {
        ByteArrayOutputStream output = new ByteArrayOutputStream(body.getLength() / 3);
        try (OutputStream compressor = new GZIPOutputStream(output, 1 << 16) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            compressor.write(body.getBytes(), 0, body.getLength());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Unpooled.wrappedBuffer(output.toByteArray());
    }
}
