package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent clients that write new fields with values of conflicting types, overwrite them, and search every copy. The
 * responses are recorded, because they can be compared with a model only when the types are known.
 */
final class FieldTypeWorkload implements AutoCloseable {
    static final String INDEX = "fields";

    /** A template makes each object {@code oN} a flattened field. */
    static final String MAPPINGS = """
            {"properties":{"writer":{"type":"integer"}},"dynamic_templates":[
              {"objects":{"match":"o*","match_mapping_type":"object","mapping":{"type":"flattened"}}}]}""";

    private static final int WRITER_COUNT = 12;
    private static final int BULK_SIZE = 12;
    private static final int IDS_PER_WRITER = 300;
    private static final long FIELD_INTERVAL_MILLIS = 400;
    private static final List<Object> VALUES = List.of(1, 7, "7", "12", 2.5, "3.5", "word", true);

    /** The source is <code>{"fN": value, "oN": {"key": "label"}}</code>, with {@code fieldNumber} as N. */
    private record Document(int fieldNumber, Object value) {}

    /** @param documents all documents that match the query and have the field */
    private record Observation(int fieldNumber, List<Document> documents, JsonResponse response) {}

    private final TestCluster cluster;
    private final long startMillis = System.currentTimeMillis();
    private final Map<String, Document> documentsById = new ConcurrentHashMap<>();
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final List<CompletableFuture<Void>> writers = new ArrayList<>();
    private volatile boolean stopped;

    FieldTypeWorkload(TestCluster cluster, long seed) {
        this.cluster = cluster;
        IntStream.range(0, WRITER_COUNT)
                .forEach(writer -> writers.add(CompletableFuture.runAsync(
                        () -> runWriter(writer, new Random(seed * WRITER_COUNT + writer)),
                        Thread::startVirtualThread)));
    }

    /** Returns when every write is acknowledged. */
    void finishWrites() {
        stopped = true;
        writers.forEach(CompletableFuture::join);
    }

    /** Returns the type of each field {@code fN} by N. */
    Map<Integer, String> readTypes(String index) {
        Map<Integer, String> types = new TreeMap<>();
        Polling.retryUntilSuccess(
                        "every field of " + index + " has a type",
                        () -> cluster.getClient().get("/" + index + "/_mapping").requireSuccess())
                .at("/" + index + "/mappings/properties")
                .forEachEntry((name, definition) -> {
                    if (name.startsWith("f")) {
                        types.put(
                                Integer.parseInt(name.substring(1)),
                                definition.get("type").asText());
                    }
                });
        return types;
    }

    /** Compares the responses that the clients received during the faults with the model. */
    void checkObservations(Map<Integer, String> types) {
        assertThat(observations).hasSizeGreaterThan(50);
        for (Observation observation : observations) {
            JsonNode aggregations = observation.response.getJson().get("aggregations");
            String description = observation.toString();
            if (aggregations.has("values")) {
                assertThat(readBuckets(aggregations.get("values")))
                        .as(description)
                        .isEqualTo(countValues(observation.documents, types.get(observation.fieldNumber)));
            } else {
                assertCounts(aggregations, observation.documents, description);
            }
        }
    }

    /** Compares every field of every copy with the model. No field may be past the limit. */
    void checkCopies(String index, Map<Integer, String> types) {
        Map<Integer, List<Document>> documentsByField =
                documentsById.values().stream().collect(Collectors.groupingBy(Document::fieldNumber));
        assertThat(types).containsKeys(documentsByField.keySet().toArray(Integer[]::new));
        for (String nodeName : cluster.getDataNodeNames()) {
            documentsByField.forEach((number, documents) -> {
                String type = types.get(number);
                String body = """
                        {"size":0,"aggs":{%s,"values":{"terms":{"field":"%s"}},
                          "strings":{"terms":{"field":"f%d.keyword"}},"labels":{"filter":{"term":{"o%3$d":"label"}}}}}""".formatted(
                                createCountAggregations(number), type.equals("text") ? "absent" : "f" + number, number);
                JsonNode aggregations = Polling.retryUntilSuccess(
                                "the values of f" + number + " are indexed under their type",
                                () -> cluster.getClient()
                                        .post("/" + index + "/_search?preference=_only_nodes:" + nodeName, body)
                                        .requireSuccess())
                        .get("aggregations");
                String description = index + " on " + nodeName + ", f" + number + " of type " + type;
                assertCounts(aggregations, documents, description);
                assertThat(aggregations.at("/labels/doc_count").asInt())
                        .as(description)
                        .isEqualTo(documents.size());
                assertThat(readBuckets(aggregations.get("values")))
                        .as(description)
                        .isEqualTo(countValues(documents, type));
                assertThat(readBuckets(aggregations.get("strings")))
                        .as(description)
                        .isEqualTo(countKeys(documents, value -> toKeyword(value, type)));
            });
        }
    }

    @Override
    public void close() {
        stopped = true;
    }

    private void runWriter(int writer, Random random) {
        for (int version = 1; !stopped; version++) {
            int newestField = (int) ((System.currentTimeMillis() - startMillis) / FIELD_INTERVAL_MILLIS);
            Map<String, Document> bulk = new TreeMap<>();
            while (bulk.size() < BULK_SIZE) {
                bulk.put(
                        writer + "-" + random.nextInt(IDS_PER_WRITER),
                        new Document(
                                random.nextInt(4) == 0 ? random.nextInt(newestField + 1) : newestField,
                                VALUES.get(random.nextInt(VALUES.size()))));
            }
            boolean refresh = random.nextInt(3) > 0;
            writeUntilAcknowledged(writer, bulk, version, refresh, random);
            documentsById.putAll(bulk);
            if (refresh) {
                searchField(writer, newestField, random);
                searchField(writer, random.nextInt(newestField + 1), random);
            }
            Polling.sleepMillis(50);
        }
    }

    /** External versions keep an abandoned attempt from replacing a later document. */
    private void writeUntilAcknowledged(
            int writer, Map<String, Document> bulk, int version, boolean refresh, Random random) {
        StringBuilder body = new StringBuilder();
        bulk.forEach((id, document) -> {
            ObjectNode source = Json.MAPPER.createObjectNode().put("writer", writer);
            source.putPOJO("f" + document.fieldNumber, document.value);
            source.putObject("o" + document.fieldNumber).put("key", "label");
            body.append("{\"index\":{\"_id\":\"%s\",\"version\":%d,\"version_type\":\"external_gte\"}}\n%s\n"
                    .formatted(id, version, source));
        });
        Polling.waitUntil(
                "a bulk is acknowledged",
                () -> !selectClient(random)
                        .post("/" + INDEX + "/_bulk?refresh=" + refresh, body.toString())
                        .requireSuccess()
                        .get("errors")
                        .asBoolean());
        if (refresh) {
            // An earlier bulk can have written shards that this one did not refresh.
            Polling.retryUntilSuccess(
                    "a refresh is answered",
                    () -> selectClient(random).post("/" + INDEX + "/_refresh").requireSuccess());
        }
    }

    private void searchField(int writer, int number, Random random) {
        List<Document> documents = documentsById.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(writer + "-") && entry.getValue().fieldNumber == number)
                .map(Map.Entry::getValue)
                .toList();
        String valuesAggregation = "\"values\":{\"terms\":{\"field\":\"f" + number + "\"}}";
        for (String aggregations : List.of(createCountAggregations(number), valuesAggregation)) {
            try {
                JsonResponse response = selectClient(random)
                        .post(
                                "/" + INDEX + "/_search?preference=_only_nodes:" + selectNode(random),
                                "{\"size\":0,\"query\":{\"term\":{\"writer\":%d}},\"aggs\":{%s}}"
                                        .formatted(writer, aggregations));
                if (response.isSuccessful()) {
                    observations.add(new Observation(number, documents, response));
                } else if (response.status() == 400 && aggregations.equals(valuesAggregation)) {
                    assertThat(response.text()).containsAnyOf("total_fields.limit", "text", "Text");
                } else {
                    assertThat(response.status()).as(response.toString()).isEqualTo(503);
                }
            } catch (UncheckedIOException _) {
                // The coordinating node is down, paused or waiting.
            }
        }
    }

    private JsonClient selectClient(Random random) {
        return cluster.getClient(selectNode(random)).withTimeout(Duration.ofMillis(random.nextInt(300, 5_000)));
    }

    private String selectNode(Random random) {
        List<String> names = cluster.getDataNodeNames();
        return names.get(random.nextInt(names.size()));
    }

    /** Their results depend neither on the type of the field nor on whether it is past the limit. */
    private static String createCountAggregations(int number) {
        return """
                "exists":{"filter":{"exists":{"field":"f%d"}}},"keys":{"filter":{"term":{"o%1$d.key":"label"}}},
                "sevens":{"filter":{"match":{"f%1$d":{"query":"7","lenient":true}}}},
                "words":{"filter":{"term":{"f%1$d.keyword":"word"}}}""".formatted(number);
    }

    private static void assertCounts(JsonNode aggregations, List<Document> documents, String description) {
        Map<String, Long> counts = countKeys(documents, Object::toString);
        assertThat(List.of("exists", "keys", "sevens", "words"))
                .as(description)
                .map(name -> aggregations.get(name).get("doc_count").asLong())
                .containsExactly(
                        (long) documents.size(),
                        (long) documents.size(),
                        counts.getOrDefault("7", 0L),
                        counts.getOrDefault("word", 0L));
    }

    /** Numbers are compared by value, because keys are decimals once any document of the index has had a fraction. */
    private static Map<String, Long> readBuckets(JsonNode aggregation) {
        return aggregation
                .get("buckets")
                .valueStream()
                .collect(Collectors.toMap(
                        bucket -> bucket.get("key").isNumber()
                                ? Double.toString(bucket.get("key").asDouble())
                                : bucket.get("key").asText(),
                        bucket -> bucket.get("doc_count").asLong()));
    }

    private static Map<String, Long> countValues(List<Document> documents, @Nullable String type) {
        return countKeys(documents, value -> {
            if (value instanceof Boolean) {
                return "boolean".equals(type) ? "1.0" : null;
            }
            boolean isNumeric = "long".equals(type) || "float".equals(type);
            return isNumeric && !value.equals("word")
                    ? Double.valueOf(value.toString()).toString()
                    : null;
        });
    }

    /** Returns null unless {@code value} is indexed as text in a field of {@code type}. */
    private static @Nullable String toKeyword(Object value, String type) {
        return type.equals("text") || value.equals("word") || (type.equals("boolean") && value instanceof String)
                ? value.toString()
                : null;
    }

    private static Map<String, Long> countKeys(
            Collection<Document> documents, Function<Object, @Nullable String> toKey) {
        return documents.stream()
                .map(document -> toKey.apply(document.value))
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
    }
}
