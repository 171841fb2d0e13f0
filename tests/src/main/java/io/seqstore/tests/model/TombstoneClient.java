package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A sequential client that indexes and deletes with external versions: even versions are documents of up to 350 KB, and
 * odd versions are tombstones. Within {@code index.gc_deletes}, no failover, compaction or file copy may let an older
 * version through.
 */
public final class TombstoneClient {
    private static final int KEY_COUNT = 40;

    private final Recorder recorder;
    private final String index;

    /** Per key, the highest version that a response has confirmed, or 0. */
    private final long[] confirmedVersions = new long[KEY_COUNT];

    /** Per key, the highest version that was sent with a delete, or 0. */
    private final long[] maxTombstoneVersions = new long[KEY_COUNT];

    private long maxSentVersion;

    public TombstoneClient(Recorder recorder, JsonClient client, String index) {
        this.recorder = recorder;
        this.index = index;
        client.put("/" + index + "/_settings", Map.of("index.gc_deletes", "12h"))
                .requireSuccess();
    }

    /** Returns whether the request was answered. */
    public boolean sendNextRequest(JsonClient writer, JsonClient reader) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int key = ModelSources.selectSkewedIndex(KEY_COUNT);
        return switch (confirmedVersions[key] == 0 ? 0 : random.nextInt(3)) {
            case 0 -> {
                maxSentVersion += random.nextInt(1, 3);
                yield writeVersion(writer, key, maxSentVersion);
            }
            case 1 -> writeVersion(writer, key, 1 + random.nextLong(confirmedVersions[key]));
            default -> checkGet(reader, key);
        };
    }

    private boolean writeVersion(JsonClient client, int key, long version) {
        String path = formatPath(key) + "?version_type=external&version=" + version;
        Exchange exchange = isTombstone(version)
                ? recorder.sendRequest(client, "DELETE", path, null)
                : recorder.sendRequest(client, "PUT", path, Map.of("message", generateMessage(version)));
        if (isTombstone(version)) {
            maxTombstoneVersions[key] = Math.max(maxTombstoneVersions[key], version);
        }
        Outcome outcome = recorder.classifyResponse(exchange);
        if (!outcome.isAnswer()) {
            return false;
        }
        boolean conflictExpected = version <= confirmedVersions[key];
        int minCopyCount = Math.clamp(recorder.getHeader().replicaCount(), 1, 2);
        recordCheck(
                exchange,
                key,
                conflictExpected
                        ? outcome == Outcome.CONFLICT
                        : exchange.body().path("_version").asLong() == version
                                && exchange.body().at("/_shards/successful").asInt() >= minCopyCount);
        confirmedVersions[key] = Math.max(confirmedVersions[key], version);
        return true;
    }

    private boolean checkGet(JsonClient client, int key) {
        Exchange exchange = recorder.sendRequest(client, "GET", formatPath(key), null);
        Outcome outcome = recorder.classifyResponse(exchange);
        if (outcome == Outcome.FOUND) {
            JsonNode document = exchange.body();
            long version = document.required("_version").asLong();
            boolean intact = document.requiredAt("/_source/message").asText().equals(generateMessage(version));
            recordCheck(exchange, key, intact && version >= confirmedVersions[key]);
            confirmedVersions[key] = Math.max(confirmedVersions[key], version);
        } else if (outcome == Outcome.NOT_FOUND) {
            recordCheck(exchange, key, maxTombstoneVersions[key] >= confirmedVersions[key]);
        }
        return outcome.isAnswer();
    }

    private void recordCheck(Exchange exchange, int key, boolean correct) {
        String difference = correct
                ? null
                : "status=%d, body=%.300s after confirmedVersion=%d"
                        .formatted(exchange.status(), exchange.body(), confirmedVersions[key]);
        recorder.recordEvent(new Event.ModelCheck(exchange.call(), "external versions", difference));
    }

    private String formatPath(int key) {
        return "/" + index + "/_doc/" + key;
    }

    private static boolean isTombstone(long version) {
        return version % 2 == 1;
    }

    private static String generateMessage(long version) {
        SplittableRandom random = new SplittableRandom(version);
        byte[] bytes = new byte[1 << random.nextInt(4, 19)];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
