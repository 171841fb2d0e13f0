package io.seqstore.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.Unpooled;
import io.seqstore.cli.ingest.LogFileReader.SourceLine;
import io.seqstore.client.BulkResponseParser;
import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.ConnectException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends documents in concurrent bulks. Each has an id that is unique to this run, so a resent bulk stores no duplicate. */
final class BulkUploader {
    private static final int CONCURRENT_BULK_COUNT = 4;
    private static final int MAX_BULK_DOCUMENTS = 5_000;
    private static final int MAX_BULK_CHARACTERS = 2 << 20;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private record Item(String id, SourceLine line) {}

    /** @param isOutcomeUnknown whether an item that is to be resent may have been stored */
    private record Retry(String reason, boolean isOutcomeUnknown) {}

    private final List<RestClient> clients;
    private final String indexPath;
    private final Duration retryTimeout;
    private final IngestProgress progress;
    private final String idPrefix = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    private final Semaphore permits = new Semaphore(CONCURRENT_BULK_COUNT);
    private final AtomicInteger nextClientIndex = new AtomicInteger();

    /** The items of the bulks whose every item was stored or reported as rejected. */
    private final AtomicLong completedCount = new AtomicLong();

    private volatile @Nullable IOException failure;
    private List<Item> items = new ArrayList<>();
    private int characterCount;
    private long nextItemNumber;

    BulkUploader(List<RestClient> clients, String index, Duration retryTimeout, IngestProgress progress) {
        this.clients = clients;
        this.indexPath = "/" + RestClient.encodeComponent(index);
        this.retryTimeout = retryTimeout;
        this.progress = progress;
    }

    /** Blocks while all bulks are in flight. Throws if an earlier bulk failed. */
    synchronized void addDocument(SourceLine line) throws IOException {
        throwIfFailed();
        if (items.size() == MAX_BULK_DOCUMENTS || characterCount + line.json().length() > MAX_BULK_CHARACTERS) {
            startBulk();
        }
        items.add(new Item(idPrefix + "." + nextItemNumber++, line));
        characterCount += line.json().length();
    }

    /** Starts to send the documents added so far. */
    synchronized void startBulk() {
        List<Item> bulk = items;
        if (bulk.isEmpty() || failure != null) {
            return;
        }
        items = new ArrayList<>();
        characterCount = 0;
        permits.acquireUninterruptibly();
        Thread.startVirtualThread(() -> {
            try {
                sendWithRetries(new ArrayList<>(bulk));
                completedCount.addAndGet(bulk.size());
            } catch (IOException | InterruptedException | RuntimeException e) {
                failure = new IOException(
                        "cannot store the lines from " + bulk.getFirst().line.location() + ": " + e.getMessage(), e);
            } finally {
                permits.release();
            }
        });
    }

    synchronized void awaitCompletion() throws IOException {
        startBulk();
        permits.acquireUninterruptibly(CONCURRENT_BULK_COUNT);
        permits.release(CONCURRENT_BULK_COUNT);
        throwIfFailed();
        // An Error, such as OutOfMemoryError, ends the thread of a bulk without a recorded failure.
        long missingCount = nextItemNumber - completedCount.get();
        if (missingCount > 0) {
            throw new IOException(missingCount + " lines may not have been stored, because of the errors above");
        }
    }

    void throwIfFailed() throws IOException {
        IOException currentFailure = failure;
        if (currentFailure != null) {
            throw currentFailure;
        }
    }

    private void sendWithRetries(List<Item> remaining) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        boolean mayBeStored = false;
        for (long delayMillis = 50; ; delayMillis = Math.min(2 * delayMillis, 2_000)) {
            Retry retry = mayBeStored ? removeStoredItems(remaining) : null;
            if (retry == null && !remaining.isEmpty()) {
                retry = sendBulk(remaining);
            }
            if (retry == null || remaining.isEmpty()) {
                return;
            }
            mayBeStored |= retry.isOutcomeUnknown;
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException(retry.reason);
            }
            if (delayMillis >= 800) {
                progress.printNotice(remaining.getFirst().line.location(), "retrying: " + retry.reason);
            }
            Thread.sleep(delayMillis);
        }
    }

    /**
     * Finds the items that an earlier attempt stored. After a rollover their ids would not conflict. Returns null unless the
     * look-up must be repeated; it skips what cannot be searched, which must not stop writes to a healthy index.
     */
    private @Nullable Retry removeStoredItems(List<Item> remaining) {
        ObjectNode body = RestClient.MAPPER
                .createObjectNode()
                .put("size", remaining.size())
                .put("_source", false);
        remaining.forEach(item -> body.withArray("/query/ids/values").add(item.id));
        RestClient client = selectClient();
        try {
            sendRequest(client, "/_refresh", "");
            ClientResponse response = sendRequest(
                    client, "/_search?allow_partial_search_results=true&filter_path=hits.hits._id", body.toString());
            if (response.status() == 429) {
                return new Retry(response.describeError(), true);
            }
            Set<String> storedIds =
                    response.isSuccessful() ? Set.copyOf(response.parseJson().findValuesAsText("_id")) : Set.of();
            remaining.removeIf(item -> storedIds.contains(item.id));
            progress.storedCount.add(storedIds.size());
            return null;
        } catch (IOException e) {
            return new Retry(String.valueOf(e.getMessage()), true);
        }
    }

    private RestClient selectClient() {
        return clients.get(Math.floorMod(nextClientIndex.getAndIncrement(), clients.size()));
    }

    private ClientResponse sendRequest(RestClient client, String pathSuffix, String body) throws IOException {
        return client.sendRequest(
                "POST", indexPath + pathSuffix, Unpooled.wrappedBuffer(body.getBytes(UTF_8)), false, REQUEST_TIMEOUT);
    }

    /** Leaves in {@code remaining} the items to resend, and returns the reason for them. */
    private Retry sendBulk(List<Item> remaining) throws IOException {
        StringBuilder body = new StringBuilder();
        for (Item item : remaining) {
            body.append("{\"create\":{\"_id\":\"")
                    .append(item.id)
                    .append("\"}}\n")
                    .append(item.line.json())
                    .append('\n');
        }
        ClientResponse response;
        try {
            response = sendRequest(
                    selectClient(), "/_bulk?filter_path=errors,items.*.error,items.*.status", body.toString());
        } catch (IOException e) {
            return new Retry(String.valueOf(e.getMessage()), !(e instanceof ConnectException));
        }
        if (isRetryable(response.status())) {
            return new Retry(response.describeError(), response.status() != 429);
        }
        if (response.status() == 413 && remaining.size() == 1) {
            progress.rejectLine(remaining.removeFirst().line.location(), response.describeError());
            return new Retry("", false);
        }
        if (!response.isSuccessful()) {
            throw new IOException(response.describeError());
        }
        List<Item> sent = List.copyOf(remaining);
        List<ItemResult> results = BulkResponseParser.parseItems(response.body(), sent.size());
        remaining.clear();
        String retryReason = "";
        boolean isOutcomeUnknown = false;
        for (int index = 0; index < sent.size(); index++) {
            ItemResult result = results.get(index);
            if (result.isAcknowledged()
                    || String.valueOf(result.error()).startsWith("version_conflict_engine_exception")) {
                progress.storedCount.increment();
            } else if (isRetryable(result.status())) {
                remaining.add(sent.get(index));
                retryReason = String.valueOf(result.error());
                isOutcomeUnknown |= result.status() != 429;
            } else if (String.valueOf(result.error()).startsWith("invalid_index_name_exception")) {
                throw new IOException(result.error());
            } else {
                progress.rejectLine(sent.get(index).line.location(), String.valueOf(result.error()));
            }
        }
        return new Retry(retryReason, isOutcomeUnknown);
    }

    private static boolean isRetryable(int status) {
        return status == 429 || status >= 500;
    }
}
