package io.seqstore.tests.workload;

import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.history.Version;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    private static final int BULK_SIZE = 5;

    private final Recorder recorder;
    private final CopyLocations locations;
    private final Progress progress;
    private final String index;
    private final Map<String, Version> lastSeenVersions = new ConcurrentHashMap<>();

    private record Write(
            String key, Action action, long value, @Nullable Version expected) {
        String formatBody() {
            return action == Action.UPDATE ? "{\"doc\":{\"value\":" + value + "}}" : Documents.formatSource(value, 0);
        }

        String formatBulkItem() {
            String name = expected == null ? action.name().toLowerCase(Locale.ROOT) : "index";
            String condition = expected == null
                    ? ""
                    : ",\"if_seq_no\":" + expected.seqNo() + ",\"if_primary_term\":" + expected.term();
            return "{\"" + name + "\":{\"_id\":\"" + key + "\"" + condition + "}}\n"
                    + (action == Action.DELETE ? "" : formatBody() + "\n");
        }
    }

    RegisterClient(Recorder recorder, CopyLocations locations, Progress progress) {
        this.recorder = recorder;
        this.locations = locations;
        this.progress = progress;
        this.index = recorder.getHeader().registerIndex();
    }

    /** Sends one write, or a bulk of several, in which a key may repeat. */
    boolean writeRegister(JsonClient client) {
        if (ThreadLocalRandom.current().nextInt(5) == 0) {
            return writeBulk(client);
        }
        Write write = selectWrite();
        Version expected = write.expected;
        String path = "/" + index + "/_doc/" + write.key
                + (expected == null ? "" : "?if_seq_no=" + expected.seqNo() + "&if_primary_term=" + expected.term());
        return recordWrite(
                write,
                switch (write.action) {
                    case DELETE -> recorder.sendRequest(client, "DELETE", path, null);
                    case CREATE -> recorder.sendRequest(client, "PUT", path + "?op_type=create", write.formatBody());
                    case UPDATE ->
                        recorder.sendRequest(client, "POST", "/" + index + "/_update/" + write.key, write.formatBody());
                    default -> recorder.sendRequest(client, "PUT", path, write.formatBody());
                });
    }

    private boolean writeBulk(JsonClient client) {
        List<Write> writes = Stream.generate(this::selectWrite).limit(BULK_SIZE).toList();
        String body = writes.stream().map(Write::formatBulkItem).collect(Collectors.joining());
        Exchange exchange = recorder.sendRequest(client, "POST", "/" + index + "/_bulk", body);
        for (int itemIndex = 0; itemIndex < writes.size(); itemIndex++) {
            recordWrite(writes.get(itemIndex), exchange.getBulkItem(itemIndex));
        }
        return exchange.status() == 200;
    }

    private Write selectWrite() {
        String key = selectKey();
        Action action = WRITE_MIX[ThreadLocalRandom.current().nextInt(WRITE_MIX.length)];
        Version expected = action == Action.COMPARE_AND_SET ? lastSeenVersions.get(key) : null;
        if (action == Action.COMPARE_AND_SET && expected == null) {
            action = Action.INDEX;
        }
        return new Write(
                key, action, action == Action.DELETE ? Version.TOMBSTONE : recorder.reserveValues(1), expected);
    }

    private boolean recordWrite(Write write, Exchange exchange) {
        Outcome outcome = recorder.classifyResponse(exchange);
        Version result = outcome.isAcknowledged()
                ? Documents.parseVersion(
                        exchange.body(), write.value, write.action == Action.UPDATE ? Version.UNKNOWN : write.value)
                : null;
        progress.reportAttempt(
                "write to register shard " + locations.getShardNumber(write.key),
                exchange.call(),
                outcome.isAcknowledged());
        return recordRequest(new Event.RegisterRequest(
                exchange.call(), write.key, write.action, write.value, write.expected, outcome, result));
    }

    boolean readRegister(JsonClient client, boolean preferLocal) {
        String key = selectKey();
        return sendGet(client, key, locations.formatPinnedGetPath(index, key, client, preferLocal));
    }

    /** The server selects the copy, and moves to another if it fails. */
    boolean readRegisterWithoutPreference(JsonClient client) {
        String key = selectKey();
        return sendGet(client, key, "/" + index + "/_doc/" + key);
    }

    private boolean sendGet(JsonClient client, String key, String path) {
        Exchange exchange = recorder.sendRequest(client, "GET", path, null);
        Outcome outcome = recorder.classifyResponse(exchange);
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
