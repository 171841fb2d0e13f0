package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random sources with explicit, dynamic, optional and multi-valued fields. */
final class ModelSources {
    static final String MAPPING = """
            {"properties":{"group":{"type":"long"},"@timestamp":{"type":"date"},"level":{"type":"keyword"},
                           "tags":{"type":"keyword"},"latency":{"type":"double"},"address":{"type":"ip"}}}""";

    static final List<String> LEVELS = List.of("INFO", "DEBUG", "WARN", "ERROR", "FATAL");
    static final int MAX_LATENCY = 250;
    static final int MAX_LABEL = 20;

    private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;
    private static final int WORD_COUNT = 300;
    private static final int LABEL_NAME_COUNT = 60;

    /** The values of the dynamic field {@code mixed}. */
    private static final List<Object> CONFLICTING_VALUES = List.of(5, 7.5, "5", "text", true, "true", "2027-01-01");

    private ModelSources() {}

    /** Numbers have the node types that parsing gives them, so that the result equals the source in a response. */
    static ObjectNode generateSource(long group, long value) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        ObjectNode source = generatePatch(value)
                .put("group", Math.toIntExact(group))
                .put("@timestamp", START_EPOCH_MILLIS + value * 10 + random.nextInt(5_000))
                .put("address", "10.0." + random.nextInt(4) + "." + random.nextInt(256))
                .put(
                        "message",
                        Stream.generate(ModelSources::selectWord)
                                .limit(random.nextInt(1, 20))
                                .collect(Collectors.joining(" ")));
        if (random.nextInt(4) > 0) {
            // Sums of multiples of 0.25 are exact in any order.
            source.put("latency", random.nextInt(4 * MAX_LATENCY) / 4.0);
        }
        Stream.generate(ModelSources::selectWord).limit(random.nextInt(4)).forEach(source.putArray("tags")::add);
        if (random.nextInt(8) == 0) {
            source.set("mixed", Json.MAPPER.valueToTree(selectUniform(CONFLICTING_VALUES)));
        }
        return source;
    }

    static ObjectNode generatePatch(long value) {
        ObjectNode patch = Json.MAPPER
                .createObjectNode()
                .put("value", Math.toIntExact(value))
                .put("level", selectSkewed(LEVELS));
        patch.putObject("labels")
                .put(selectLabelName(), ThreadLocalRandom.current().nextInt(MAX_LABEL))
                .put("owner", selectWord());
        return patch;
    }

    /** Merges as {@code _update} does. Only {@code labels} is an object. */
    static JsonNode applyPatch(JsonNode source, ObjectNode patch) {
        ObjectNode merged = source.deepCopy();
        ObjectNode labels = merged.withObjectProperty("labels");
        patch.path("labels").forEachEntry(labels::set);
        merged.setAll(patch);
        return merged.set("labels", labels);
    }

    static String selectWord() {
        return "w" + selectSkewedIndex(WORD_COUNT);
    }

    static String selectLabelName() {
        return "label" + selectSkewedIndex(LABEL_NAME_COUNT);
    }

    static <T> T selectUniform(List<T> candidates) {
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    static <T> T selectSkewed(List<T> candidates) {
        return candidates.get(selectSkewedIndex(candidates.size()));
    }

    static int selectSkewedIndex(int count) {
        return (int) (Math.pow(ThreadLocalRandom.current().nextDouble(), 3) * count);
    }
}
