package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A client that refreshes the first value of each new field before it writes values of every type to all shards. Unlike
 * in {@link FieldTypeWorkload}, each field therefore has exactly one correct type.
 */
final class FirstValueWorkload implements AutoCloseable {
    static final String INDEX = "first-values";

    private static final int LATER_VALUE_COUNT = 20;
    private static final List<TypedValue> VALUES = List.of(
            new TypedValue("1", "long"),
            new TypedValue("2.5", "float"),
            new TypedValue("\"word\"", "text"),
            new TypedValue("true", "boolean"));

    private record TypedValue(String json, String type) {}

    private final TestCluster cluster;
    private final Random random;
    private final CompletableFuture<Map<Integer, String>> expectedTypes;
    private volatile boolean stopped;

    FirstValueWorkload(TestCluster cluster, long seed) {
        this.cluster = cluster;
        random = new Random(seed);
        expectedTypes = CompletableFuture.supplyAsync(this::writeFields, Thread::startVirtualThread);
    }

    /** Waits until every write is acknowledged, and returns the expected type of each field {@code fN} by N. */
    Map<Integer, String> finishWrites() {
        stopped = true;
        assertThat(expectedTypes.join()).isNotEmpty();
        return expectedTypes.join();
    }

    @Override
    public void close() {
        stopped = true;
    }

    private Map<Integer, String> writeFields() {
        Map<Integer, String> types = new TreeMap<>();
        for (int fieldNumber = 0; !stopped; fieldNumber++) {
            TypedValue firstValue = VALUES.get(random.nextInt(VALUES.size()));
            writeAndRefresh(formatItem(fieldNumber, "first", firstValue));
            types.put(fieldNumber, firstValue.type);
            StringBuilder laterItems = new StringBuilder();
            for (int index = 0; index < LATER_VALUE_COUNT; index++) {
                laterItems.append(formatItem(fieldNumber, "later-" + index, VALUES.get(index % VALUES.size())));
            }
            writeAndRefresh(laterItems.toString());
            Polling.sleepMillis(100);
        }
        return types;
    }

    /** With {@code create}, an abandoned attempt cannot write the first value again at a later time. */
    private static String formatItem(int fieldNumber, String idSuffix, TypedValue value) {
        return "{\"create\":{\"_id\":\"%d-%s\"}}\n{\"f%1$d\":%s}\n".formatted(fieldNumber, idSuffix, value.json);
    }

    private void writeAndRefresh(String items) {
        Polling.waitUntil(
                "every document of a bulk exists",
                () -> selectClient().post("/" + INDEX + "/_bulk", items).requireSuccess().findValues("status").stream()
                        .map(JsonNode::asInt)
                        .allMatch(status -> status == 201 || status == 409));
        Polling.waitUntil(
                "every shard is refreshed",
                () -> selectClient()
                                .post("/" + INDEX + "/_refresh")
                                .requireSuccess()
                                .requiredAt("/_shards/failed")
                                .asInt()
                        == 0);
    }

    private JsonClient selectClient() {
        List<String> names = cluster.getDataNodeNames();
        return cluster.getClient(names.get(random.nextInt(names.size()))).withTimeout(Duration.ofSeconds(5));
    }
}
