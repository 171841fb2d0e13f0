package io.seqstore.client.bench;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seqstore.client.BulkResponseParser;
import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.generator.TextBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Builds and sends the requests of one writer, and records those that fail. Owned by that writer's thread. */
final class RequestSender {
    private static final ItemResult UNKNOWN_OUTCOME = new ItemResult(503, -1, null, "request failed");

    private static final long BUILD_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final RunContext context;
    private final TextBuffer body = new TextBuffer();
    private int itemCount;
    private long sendNanos;
    private long responseNanos;
    private long intendedSendNanos = System.nanoTime();

    RequestSender(RunContext context) {
        this.context = context;
    }

    /**
     * The next request is not sent before {@code nanos}. This call returns shortly before then: if all writers built their
     * first requests at once, the earliest responses would wait for a core of the client.
     */
    void waitForBuildTime(long nanos) {
        intendedSendNanos = nanos;
        LockSupport.parkNanos(nanos - BUILD_LEAD_NANOS - System.nanoTime());
    }

    long getSendNanos() {
        return sendNanos;
    }

    long getResponseNanos() {
        return responseNanos;
    }

    void addAscii(String text) {
        body.appendAscii(text);
    }

    void addDocument(long documentNumber) {
        context.generator().appendDocument(body, documentNumber);
    }

    /** Adds a bulk item; a negative {@code documentNumber} adds a delete. */
    void addItem(@Nullable String id, long documentNumber) {
        body.appendAscii(documentNumber < 0 ? "{\"delete\":{" : "{\"index\":{");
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
        ByteBuf content = gzip ? compressBody() : Unpooled.wrappedBuffer(body.getBytes(), 0, body.getLength());
        body.clear();
        while ((sendNanos = System.nanoTime()) < intendedSendNanos) {
            LockSupport.parkNanos(intendedSendNanos - sendNanos);
        }
        RunLedger ledger = context.ledger();
        try {
            ClientResponse response = sendWithRetries(method, path, content, gzip);
            if (response.isSuccessful() || response.status() == 404) {
                return response;
            }
            ledger.recordFailure(ledger.failedDocumentCount, documentCount, response.describeError());
        } catch (IOException e) {
            ledger.recordFailure(ledger.failedDocumentCount, documentCount, e.toString());
        } finally {
            responseNanos = System.nanoTime();
        }
        return null;
    }

    private ClientResponse sendWithRetries(String method, String path, ByteBuf content, boolean gzip)
            throws IOException {
        Duration timeout = Duration.ofSeconds(context.options().requestTimeoutSeconds);
        for (int attempt = 1; ; attempt++) {
            boolean lastAttempt = System.nanoTime() - sendNanos > timeout.toNanos();
            try {
                ClientResponse response =
                        context.cluster().getNextClient().sendRequest(method, path, content, gzip, timeout);
                if (response.status() != 429 || lastAttempt) {
                    return response;
                }
                context.ledger().rejectedRequestCount.increment();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(500, 20L * attempt)));
            } catch (ConnectException e) {
                if (lastAttempt) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(100, attempt - 1L)));
            }
        }
    }

    private ByteBuf compressBody() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream(body.getLength() / 3);
        try (OutputStream compressor = new GZIPOutputStream(output, 1 << 16) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            compressor.write(body.getBytes(), 0, body.getLength());
        }
        return Unpooled.wrappedBuffer(output.toByteArray());
    }
}
