package io.seqstore.tests.workload;

import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.history.Version;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Appends log documents as shippers do, and reads them back. Each method returns whether it was answered. */
final class LogClient {
    private final Recorder recorder;
    private final CopyLocations locations;
    private final Progress progress;
    private final String index;
    private final List<Version> sampledVersions = Collections.synchronizedList(new ArrayList<>());
    private final AtomicLong rejectedBulkCount = new AtomicLong();

    LogClient(Recorder recorder, CopyLocations locations, Progress progress) {
        this.recorder = recorder;
        this.locations = locations;
        this.progress = progress;
        this.index = recorder.getHeader().logIndex();
    }

    /** Uses generated ids, or client ids with one retry on {@code retryClient}, where 409 means "already stored". */
    boolean writeBulk(JsonClient client, JsonClient retryClient, WorkloadOptions options) {
        int size = 1 + ThreadLocalRandom.current().nextInt(options.maxBulkSize);
        boolean clientIds = ThreadLocalRandom.current().nextInt(3) == 0;
        long firstValue = recorder.reserveValues(size);
        String body = formatBulk(firstValue, size, clientIds, options.paddingBytes);
        Event.Bulk bulk = sendBulk(client, "", body, firstValue, size);
        boolean acknowledged = bulk.acknowledgedVersions().size() == size;
        progress.reportAttempt(
                clientIds ? "bulk with client ids" : "bulk with generated ids", bulk.call(), acknowledged);
        if (clientIds && bulk.outcomes().contains(Outcome.UNKNOWN)) {
            sendBulk(retryClient, "", body, firstValue, size);
        }
        return acknowledged;
    }

    /** The server's {@code timeout} expires at any stage of the write, after which a 429 must still mean no effect. */
    boolean writeBulkWithShortTimeout(JsonClient client) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int size = random.nextInt(1, 10);
        long firstValue = recorder.reserveValues(size);
        String body = formatBulk(firstValue, size, random.nextBoolean(), 0);
        String parameters = "?timeout=" + (1 << random.nextInt(11)) + "ms";
        return sendBulk(client, parameters, body, firstValue, size)
                        .acknowledgedVersions()
                        .size()
                == size;
    }

    private static String formatBulk(long firstValue, int size, boolean clientIds, int paddingBytes) {
        StringBuilder body = new StringBuilder();
        for (long value = firstValue; value < firstValue + size; value++) {
            body.append(clientIds ? "{\"create\":{\"_id\":\"log-" + value + "\"}}\n" : "{\"index\":{}}\n");
            String source = Documents.formatSource(value, firstValue);
            body.append('{')
                    .repeat(' ', paddingBytes)
                    .append(source, 1, source.length())
                    .append('\n');
        }
        return body.toString();
    }

    private Event.Bulk sendBulk(JsonClient client, String parameters, String body, long firstValue, int size) {
        Exchange exchange = recorder.sendRequest(client, "POST", "/" + index + "/_bulk" + parameters, body);
        List<Outcome> outcomes = new ArrayList<>();
        List<Version> versions = new ArrayList<>();
        for (int itemIndex = 0; itemIndex < size; itemIndex++) {
            Exchange item = exchange.getBulkItem(itemIndex);
            outcomes.add(recorder.classifyResponse(item));
            if (outcomes.getLast().isAcknowledged()) {
                versions.add(Documents.parseVersion(item.body(), firstValue + itemIndex, firstValue + itemIndex));
            }
        }
        Event.Bulk bulk = new Event.Bulk(exchange.call(), firstValue, outcomes, versions);
        recorder.recordEvent(bulk);
        if (outcomes.contains(Outcome.REJECTED)) {
            rejectedBulkCount.incrementAndGet();
        }
        if (!versions.isEmpty()) {
            sampledVersions.add(versions.get(ThreadLocalRandom.current().nextInt(versions.size())));
        }
        return bulk;
    }

    /** Gets a document of the latest bulk or of a random one. */
    boolean readDocument(JsonClient client, boolean preferLocal) {
        int sampleCount = sampledVersions.size();
        if (sampleCount == 0) {
            return false;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Version expected = sampledVersions.get(random.nextBoolean() ? sampleCount - 1 : random.nextInt(sampleCount));
        Exchange exchange = recorder.sendRequest(
                client, "GET", locations.formatPinnedGetPath(index, expected.id(), client, preferLocal), null);
        boolean answered = recorder.classifyResponse(exchange).isAnswer();
        if (answered) {
            recorder.recordEvent(
                    new Event.LogGet(exchange.call(), expected, Documents.parseGetResult(exchange.body())));
        }
        return answered;
    }

    long getRejectedBulkCount() {
        return rejectedBulkCount.get();
    }

    /** Returns a value of the latest acknowledged bulk. */
    long getLatestValue() {
        return sampledVersions.isEmpty() ? 0 : sampledVersions.getLast().value();
    }
}
