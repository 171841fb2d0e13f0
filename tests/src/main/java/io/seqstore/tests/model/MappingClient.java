package io.seqstore.tests.model;

import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.Map;

/**
 * A sequential client that maps a new keyword field, writes it, and searches for a term that only this mapping
 * produces. A write must be indexed under every mapping update that was acknowledged before it.
 */
public final class MappingClient {
    /** Below the default {@code index.mapping.total_fields.limit}. Later updates repeat a field and change nothing. */
    private static final int MAX_FIELD_COUNT = 900;

    private static final int STEPS_PER_FIELD = 3;
    private static final String VALUE = "Two Words";

    private final Recorder recorder;
    private final String index;
    private int finishedStepCount;

    public MappingClient(Recorder recorder, String index) {
        this.recorder = recorder;
        this.index = index;
    }

    /** Returns whether the request was answered. Otherwise the next call repeats it. */
    public boolean sendNextRequest(JsonClient client) {
        String field = "field_" + finishedStepCount / STEPS_PER_FIELD % MAX_FIELD_COUNT;
        boolean answered = switch (finishedStepCount % STEPS_PER_FIELD) {
            case 0 -> sendPut(client, "/_mapping", Map.of("properties", Map.of(field, Map.of("type", "keyword"))));
            case 1 -> sendPut(client, "/_doc/" + field + "?refresh=true", Map.of(field, VALUE));
            default -> checkCount(client, field);
        };
        if (answered) {
            finishedStepCount++;
        }
        return answered;
    }

    private boolean sendPut(JsonClient client, String endpoint, Object body) {
        Exchange exchange = recorder.sendRequest(client, "PUT", "/" + index + endpoint, body);
        recorder.recordFailure(exchange);
        return exchange.status() / 100 == 2;
    }

    private boolean checkCount(JsonClient client, String field) {
        Exchange exchange = recorder.sendRequest(
                client, "POST", "/" + index + "/_count", Map.of("query", Map.of("term", Map.of(field, VALUE))));
        return recorder.checkResponse(
                exchange,
                "mapping updates",
                body -> Differences.compareMaps(
                        Map.of(field, 1), Map.of(field, body.required("count").asInt())));
    }
}
