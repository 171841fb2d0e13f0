package io.seqstore.cli.demo;

import static java.util.Objects.requireNonNull;

import io.seqstore.client.BulkResponseParser;
import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.client.generator.TextBuffer;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/** Writes generated logs until it is stopped, and remembers the id of every acknowledged document. */
final class DemoWriter implements Callable<Map<String, Long>> {
    private static final int BULK_SIZE = 250;
    private static final int BULK_INTERVAL_MILLIS = 40;

    private final RestClient client;
    private final LogGenerator generator;
    private final Map<String, Long> documentNumbersById = new ConcurrentHashMap<>();
    private volatile long longestBulkMillis;
    private volatile boolean stopped;

    DemoWriter(RestClient client, LogGenerator generator) {
        this.client = client;
        this.generator = generator;
    }

    /** Returns the document number of each id. The cluster retries across a failover, so any failed write is an error. */
    @Override
    public Map<String, Long> call() throws IOException, InterruptedException {
        for (long firstNumber = 0; !stopped; firstNumber += BULK_SIZE) {
            TextBuffer body = new TextBuffer();
            for (int index = 0; index < BULK_SIZE; index++) {
                generator.appendDocument(body.appendAscii("{\"create\":{}}\n"), firstNumber + index);
                body.appendAscii("\n");
            }
            long startNanos = System.nanoTime();
            ClientResponse response = client.sendRequest("POST", "/logs/_bulk", body);
            longestBulkMillis = Math.max(longestBulkMillis, (System.nanoTime() - startNanos) / 1_000_000);
            if (!response.isSuccessful()) {
                throw new IOException("bulk failed with " + response.describeError());
            }
            long documentNumber = firstNumber;
            for (ItemResult item : BulkResponseParser.parseItems(response.body(), BULK_SIZE)) {
                if (item.status() != 201
                        || documentNumbersById.put(requireNonNull(item.id()), documentNumber++) != null) {
                    throw new IOException("expected a new document, found " + item);
                }
            }
            Thread.sleep(BULK_INTERVAL_MILLIS);
        }
        return documentNumbersById;
    }

    int getAcknowledgedCount() {
        return documentNumbersById.size();
    }

    /** Returns the longest bulk latency since the previous call. */
    long takeLongestBulkMillis() {
        long result = longestBulkMillis;
        longestBulkMillis = 0;
        return result;
    }

    void stopWriting() {
        stopped = true;
    }
}
