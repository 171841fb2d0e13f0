package io.seqstore.tests.model;

import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Overwrites a large group of documents in passes at full speed, so that the model index builds, delegates and merges
 * large index segments. A document's value and external version are its pass number. A bulk is therefore idempotent and
 * is resent until it is acknowledged, which keeps the count and the sum of the values exactly known.
 */
public final class VolumeClient {
    private static final int BULK_SIZE = 2_000;
    private static final int BULKS_PER_SEARCH = 20;
    private static final int DOCUMENT_COUNT = 70_000;

    private final Recorder recorder;
    private final String index;
    private final long group;
    private long acknowledgedCount;

    public VolumeClient(Recorder recorder, String index) {
        this.recorder = recorder;
        this.index = index;
        group = recorder.reserveValues(1);
    }

    /** Returns whether the bulk was acknowledged. */
    public boolean writeAndSearch(JsonClient writer, JsonClient reader) {
        if (!writeBulk(writer)) {
            return false;
        }
        acknowledgedCount += BULK_SIZE;
        if (acknowledgedCount / BULK_SIZE % BULKS_PER_SEARCH == 0 && recorder.refreshIndex(writer, index)) {
            checkTotals(reader);
        }
        return true;
    }

    private boolean writeBulk(JsonClient client) {
        StringBuilder body = new StringBuilder();
        for (long position = acknowledgedCount; position < acknowledgedCount + BULK_SIZE; position++) {
            long pass = 1 + position / DOCUMENT_COUNT;
            body.append("{\"index\":{\"_id\":\"" + group + "-" + position % DOCUMENT_COUNT
                            + "\",\"version_type\":\"external_gte\",\"version\":" + pass + "}}\n")
                    .append(ModelSources.generateSource(group, pass))
                    .append('\n');
        }
        Exchange bulk = recorder.sendRequest(client, "POST", "/" + index + "/_bulk", body.toString());
        return IntStream.range(0, BULK_SIZE)
                .allMatch(itemIndex ->
                        recorder.classifyResponse(bulk.getBulkItem(itemIndex)).isAcknowledged());
    }

    private void checkTotals(JsonClient client) {
        Exchange search = recorder.sendRequest(
                client,
                "POST",
                "/" + index + "/_search" + (ThreadLocalRandom.current().nextBoolean() ? "?preference=_local" : ""),
                """
                {"size":0,"query":{"term":{"group":%d}},"aggs":{"values":{"stats":{"field":"value"}}}}""".formatted(group));
        recorder.checkResponse(
                search,
                "volume totals",
                body -> Differences.compareMaps(
                        Map.of("count", Math.min(acknowledgedCount, DOCUMENT_COUNT), "sum", acknowledgedCount),
                        Map.of(
                                "count",
                                body.requiredAt("/aggregations/values/count").asLong(),
                                "sum",
                                body.requiredAt("/aggregations/values/sum").asLong())));
    }
}
