package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A sequential client of a data stream or alias whose lifecycle policy rolls over and deletes within seconds. A search
 * must count each recent bulk exactly, whichever indices it went to and whatever one node's clock says.
 */
public final class RolloverClient {
    private static final int BULK_SIZE = 10;
    private static final int DOCUMENTS_PER_INDEX = 100;
    private static final Duration DELETE_AGE = Duration.ofSeconds(40);

    /** Below {@link #DELETE_AGE}, since a node that is cut off can write to an index after its rollover. */
    private static final Duration CHECKED_AGE = Duration.ofSeconds(20);

    /** The kind of name that is written and searched. */
    public enum Target {
        STREAM,
        ALIAS
    }

    private final Recorder recorder;
    private final Target target;
    private final String name;
    private final NavigableMap<Long, Long> acknowledgedBulksByStartNanos = new TreeMap<>();

    public RolloverClient(Recorder recorder, String indexPrefix, Target target) {
        this.recorder = recorder;
        this.target = target;
        name = indexPrefix + "-" + target.name().toLowerCase(Locale.ROOT);
    }

    public void createTarget(JsonClient client, int replicaCount) {
        client.put("/_ilm/policy/" + name, """
                {"policy":{"phases":{"hot":{"actions":{"rollover":{"max_docs":%d}}},
                                     "delete":{"min_age":"%ds","actions":{"delete":{}}}}}}
                """.formatted(DOCUMENTS_PER_INDEX, DELETE_AGE.toSeconds()))
                .requireSuccess();
        ObjectNode template = Json.MAPPER.createObjectNode();
        template.putArray("index_patterns").add(name + "*");
        ObjectNode settings = template.withObject("/template/settings")
                .put("index.number_of_replicas", replicaCount)
                .put("index.lifecycle.name", name);
        switch (target) {
            case STREAM -> template.putObject("data_stream");
            case ALIAS -> settings.put("index.lifecycle.rollover_alias", name);
        }
        client.put("/_index_template/" + name, template).requireSuccess();
        switch (target) {
            case STREAM -> client.put("/_data_stream/" + name, null).requireSuccess();
            case ALIAS ->
                client.put("/" + name + "-000001", Map.of("aliases", Map.of(name, Map.of("is_write_index", true))))
                        .requireSuccess();
        }
    }

    /** Returns whether the search was answered. */
    public boolean writeAndSearch(JsonClient writer, JsonClient reader) {
        writeBulk(writer);
        Exchange search = recorder.sendRequest(reader, "POST", "/" + name + "/_search", """
                {"size":0,"aggs":{"bulks":{"terms":{"field":"bulk","size":10000,"order":{"_key":"desc"}}}}}""");
        acknowledgedBulksByStartNanos
                .headMap(search.call().endNanos() - CHECKED_AGE.toNanos())
                .clear();
        return recorder.checkResponse(search, "rollover searches", body -> {
            Map<String, Integer> expected = new HashMap<>();
            acknowledgedBulksByStartNanos.values().forEach(bulk -> expected.put("bulk " + bulk, BULK_SIZE));
            Map<String, Integer> actual = new HashMap<>();
            for (JsonNode bucket : body.requiredAt("/aggregations/bulks/buckets")) {
                String key = "bulk " + bucket.required("key").asText();
                int count = bucket.required("doc_count").asInt();
                if (expected.containsKey(key) || count > BULK_SIZE) {
                    actual.put(key, count);
                }
            }
            return Differences.compareMaps(expected, actual);
        });
    }

    /** The bulk's number is the recorder's time in milliseconds, which helps to match a violation with a fault. */
    private void writeBulk(JsonClient client) {
        long bulkNumber = recorder.getTimeNanos() / 1_000_000;
        Exchange bulk = recorder.sendRequest(
                client,
                "POST",
                "/" + name + "/_bulk?refresh=true",
                ("{\"create\":{}}\n{\"bulk\":" + bulkNumber + "}\n").repeat(BULK_SIZE));
        if (IntStream.range(0, BULK_SIZE)
                .allMatch(itemIndex ->
                        recorder.classifyResponse(bulk.getBulkItem(itemIndex)).isAcknowledged())) {
            acknowledgedBulksByStartNanos.put(bulk.call().startNanos(), bulkNumber);
        }
    }
}
