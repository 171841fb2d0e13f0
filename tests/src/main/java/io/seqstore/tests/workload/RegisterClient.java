package io.seqstore.tests.workload;

import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Version;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.Recorder.Exchange;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Reads and writes a few contended documents. Each method sends one request and returns whether it was answered. */
final class RegisterClient {
    private static final Action[] WRITE_MIX = {
        Action.INDEX,
        Action.INDEX,
        Action.COMPARE_AND_SET,
        Action.COMPARE_AND_SET,
        Action.UPDATE,
        Action.UPDATE,
        Action.CREATE,
        Action.DELETE
    };

    private final Recorder recorder;
    private final CopyLocations locations;
    private final Progress progress;
    private final String index;
    private final Map<String, Version> lastSeenVersions = new ConcurrentHashMap<>();

    RegisterClient(Recorder recorder, CopyLocations locations, Progress progress) {
        this.recorder = recorder;
        this.locations = locations;
        this.progress = progress;
        this.index = recorder.getHeader().registerIndex();
    }

    boolean writeRegister(JsonClient client) {
        String key = selectKey();
        Action action = WRITE_MIX[ThreadLocalRandom.current().nextInt(WRITE_MIX.length)];
        Version expected = action == Action.COMPARE_AND_SET ? lastSeenVersions.get(key) : null;
        if (action == Action.COMPARE_AND_SET && expected == null) {
            action = Action.INDEX;
        }
        long value = action == Action.DELETE ? Version.TOMBSTONE : recorder.reserveValues(1);
        String source = Documents.formatSource(value, 0);
        String path = "/" + index + "/_doc/" + key
                + (expected == null ? "" : "?if_seq_no=" + expected.seqNo() + "&if_primary_term=" + expected.term());
        Exchange exchange = switch (action) {
            case DELETE -> recorder.sendRequest(client, "DELETE", path, null);
            case CREATE -> recorder.sendRequest(client, "PUT", path + "?op_type=create", source);
            case UPDATE ->
                recorder.sendRequest(
                        client, "POST", "/" + index + "/_update/" + key, "{\"doc\":{\"value\":" + value + "}}");
            default -> recorder.sendRequest(client, "PUT", path, source);
        };
        Outcome outcome = recorder.classifyResponse(exchange.call(), exchange.status(), exchange.body());
        Version result = outcome.isAcknowledged()
                ? Documents.parseVersion(exchange.body(), value, action == Action.UPDATE ? Version.UNKNOWN : value)
                : null;
        progress.reportAttempt(
                "write to register shard " + locations.getShardNumber(key), exchange.call(), outcome.isAcknowledged());
        return recordRequest(new Event.RegisterRequest(exchange.call(), key, action, value, expected, outcome, result));
    }

    boolean readRegister(JsonClient client, boolean preferLocal) {
        String key = selectKey();
        Exchange exchange = recorder.sendRequest(
                client, "GET", locations.formatPinnedGetPath(index, key, client, preferLocal), null);
        Outcome outcome = recorder.classifyResponse(exchange.call(), exchange.status(), exchange.body());
        Version result = outcome.isAnswer() ? Documents.parseGetResult(exchange.body()) : null;
        return recordRequest(
                new Event.RegisterRequest(exchange.call(), key, Action.GET, Version.UNKNOWN, null, outcome, result));
    }

    private boolean recordRequest(Event.RegisterRequest request) {
        recorder.recordEvent(request);
        Version result = request.result();
        if (result != null && !result.deletesDocument()) {
            lastSeenVersions.put(request.key(), result);
        }
        return request.outcome().isAnswer();
    }

    /** The first keys are far busier than the last. */
    private String selectKey() {
        double uniform = ThreadLocalRandom.current().nextDouble();
        return Documents.formatKey(
                (int) (uniform * uniform * recorder.getHeader().keyCount()));
    }
}
