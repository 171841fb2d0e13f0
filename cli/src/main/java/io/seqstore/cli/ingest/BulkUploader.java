package io.seqstore.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends documents in concurrent bulks. Each has an id that is unique to this run, and each bulk is pinned to one index of the
 * target, so a resent bulk stores no duplicate.
 */
final class BulkUploader {
    private static final int CONCURRENT_BULK_COUNT = 4;
    private static final int MAX_BULK_DOCUMENTS = 5_000;
    private static final int MAX_BULK_CHARACTERS = 2 << 20;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    /** A lost response pins a bulk to the cached index. If that rolled over long ago, its policy would delete the lines early. */
    private static final Duration WRITE_INDEX_LIFETIME = Duration.ofSeconds(10);

    private static final Pattern INDEX_MISMATCH =
            Pattern.compile("write_index_mismatch_exception: [^\\[]*\\[(.*)]", Pattern.DOTALL);

    /** Part of a mismatch after the node has looked the item up in the pinned index. Nodes before 0.5.0 do not look. */
    private static final String ABSENCE_PROOF = "the item is not stored";

    private record Item(String id, SourceLine line) {}

    /**
     * @param isOutcomeUnknown whether an item that is to be resent may have been stored
     * @param writeIndex null unless the pinned index was refused, and holds none of the items that are to be resent
     */
    private record Retry(
            String reason,
            boolean isOutcomeUnknown,
            @Nullable String writeIndex) {
        Retry(String reason, boolean isOutcomeUnknown) {
            this(reason, isOutcomeUnknown, null);
        }
    }

    /** The index of a bulk's attempts. */
    private static final class Pin {
        final String index;
        boolean mayBeStored;

        Pin(String index) {
            this.index = index;
        }

        void recordAttempt(Retry retry) {
            mayBeStored |= retry.isOutcomeUnknown && !index.isEmpty();
        }
    }

    private final List<RestClient> clients;
    private final String indexPath;
    private final Duration retryTimeout;
    private final IngestProgress progress;
    private final String idPrefix = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    private final Semaphore permits = new Semaphore(CONCURRENT_BULK_COUNT);
    private final AtomicInteger nextClientIndex = new AtomicInteger();
    private final Set<RestClient> failedClients = ConcurrentHashMap.newKeySet();

    /** The items of the bulks whose every item was stored or reported as rejected. */
    private final AtomicLong completedCount = new AtomicLong();

    private volatile @Nullable IOException failure;
    /** Empty until a node has named it. A bulk that is pinned to the empty name stores nothing. */
    private volatile String writeIndex = "";

    private volatile long writeIndexNanos;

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
        Pin pin = new Pin(System.nanoTime() - writeIndexNanos < WRITE_INDEX_LIFETIME.toNanos() ? writeIndex : "");
        for (long delayMillis = 50; ; delayMillis = Math.min(2 * delayMillis, 2_000)) {
            RestClient client = selectClient();
            Retry retry = sendBulk(client, remaining, pin);
            pin.recordAttempt(retry);
            String newIndex = retry.writeIndex;
            if (newIndex != null) {
                writeIndex = newIndex;
                writeIndexNanos = System.nanoTime();
                pin = new Pin(newIndex);
                retry = sendBulk(client, remaining, pin);
                pin.recordAttempt(retry);
            }
            if (remaining.isEmpty()) {
                return;
            }
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException(retry.reason
                        + (pin.mayBeStored ? "; their outcome in index [" + pin.index + "] is unknown" : ""));
            }
            if (delayMillis >= 800) {
                progress.printNotice(remaining.getFirst().line.location(), "retrying: " + retry.reason);
            }
            Thread.sleep(delayMillis);
        }
    }

    private RestClient selectClient() {
        List<RestClient> answering = clients.stream()
                .filter(client -> !failedClients.contains(client))
                .toList();
        List<RestClient> candidates = answering.isEmpty() ? clients : answering;
        return candidates.get(Math.floorMod(nextClientIndex.getAndIncrement(), candidates.size()));
    }

    /** Removes {@code client} from {@link #failedClients} once its node answers. */
    private void scheduleProbe(RestClient client) {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> {
            var _ = client.startRequest("GET", "/_health/live", Unpooled.EMPTY_BUFFER, false, REQUEST_TIMEOUT)
                    .whenComplete((_, probeFailure) -> {
                        if (probeFailure == null) {
                            failedClients.remove(client);
                        } else {
                            scheduleProbe(client);
                        }
                    });
        });
    }

    /** Leaves in {@code remaining} the items to resend, and returns the reason for them. */
    private Retry sendBulk(RestClient client, List<Item> remaining, Pin pin) throws IOException {
        StringBuilder body = new StringBuilder();
        for (Item item : remaining) {
            body.append("{\"create\":{\"_id\":\"")
                    .append(item.id)
                    .append("\"}}\n")
                    .append(item.line.json())
                    .append('\n');
        }
        String pinParameter = pin.mayBeStored ? "resend_index" : "write_index";
        String path = indexPath + "/_bulk?filter_path=errors,items.*.error,items.*.status&" + pinParameter + "="
                + RestClient.encodeComponent(pin.index);
        ClientResponse response;
        try {
            response = client.sendRequest(
                    "POST", path, Unpooled.wrappedBuffer(body.toString().getBytes(UTF_8)), false, REQUEST_TIMEOUT);
        } catch (IOException e) {
            if (failedClients.add(client)) {
                scheduleProbe(client);
            }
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
        boolean mayHoldRemainingItem = false;
        String newIndex = null;
        for (int index = 0; index < sent.size(); index++) {
            ItemResult result = results.get(index);
            Matcher mismatch = INDEX_MISMATCH.matcher(String.valueOf(result.error()));
            if (result.isAcknowledged()
                    || String.valueOf(result.error()).startsWith("version_conflict_engine_exception")) {
                progress.storedCount.increment();
            } else if (mismatch.matches()) {
                remaining.add(sent.get(index));
                retryReason = mismatch.group();
                newIndex = mismatch.group(1);
                mayHoldRemainingItem |= pin.mayBeStored && !retryReason.contains(ABSENCE_PROOF);
            } else if (isRetryable(result.status())) {
                remaining.add(sent.get(index));
                retryReason = String.valueOf(result.error());
                isOutcomeUnknown |= result.status() != 429;
                mayHoldRemainingItem |= pin.mayBeStored || isOutcomeUnknown;
            } else if (String.valueOf(result.error()).startsWith("invalid_index_name_exception")) {
                throw new IOException(result.error());
            } else {
                progress.rejectLine(sent.get(index).line.location(), String.valueOf(result.error()));
            }
        }
        return new Retry(retryReason, isOutcomeUnknown, mayHoldRemainingItem ? null : newIndex);
    }

    private static boolean isRetryable(int status) {
        return status == 429 || status >= 500;
    }
}
