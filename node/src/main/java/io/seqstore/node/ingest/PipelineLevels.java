package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds the options of a pipeline that release 0.4.0 cannot compile, and that so need feature level 4. */
public final class PipelineLevels {
    private static final List<String> NEW_GROK_NAMES = List.of(
            "HAPROXYHTTPBASE",
            "ISO8601_HOUR",
            "MONGO_LOG",
            "MONGO_QUERY",
            "MONGO_SLOWQUERY",
            "MONGO_WORDDASH",
            "REDISMONLOG");

    private PipelineLevels() {}

    /** Passes a description of each such option. {@code definition} is a pipeline, or the options of a processor. */
    public static void forEachNewFeature(JsonNode definition, Consumer<String> consumer) {
        for (String key : List.of("processors", "processor", "on_failure")) {
            for (JsonNode step : JsonFields.toElements(definition.get(key))) {
                step.forEachEntry((type, options) -> {
                    switch (type) {
                        case "date" -> checkDate(options, consumer);
                        case "grok" -> checkGrok(options, consumer);
                        case "kv", "split" -> checkSeparators(options, consumer);
                        default -> {}
                    }
                    forEachNewFeature(options, consumer);
                });
            }
        }
    }

    private static void checkDate(JsonNode options, Consumer<String> consumer) {
        for (JsonNode format : JsonFields.toElements(options.get("formats"))) {
            if (format.asText().equals("TAI64N") || format.asText().equals("iso8601")) {
                consumer.accept("date format [" + format.asText() + "]");
            }
        }
        if (options.path("locale").asText().contains("{{")) {
            consumer.accept("a template in [locale]");
        }
    }

    private static void checkGrok(JsonNode options, Consumer<String> consumer) {
        JsonNode definitions = options.path("pattern_definitions");
        String patterns = options.path("patterns").toString() + definitions;
        for (String name : NEW_GROK_NAMES) {
            if (!definitions.has(name)
                    && Pattern.compile("%\\{" + name + "[:}]").matcher(patterns).find()) {
                consumer.accept("grok pattern [" + name + "]");
            }
        }
    }

    private static void checkSeparators(JsonNode options, Consumer<String> consumer) {
        for (String key : List.of("separator", "field_split", "value_split")) {
            try {
                var _ = new BoundedRegex(options.path(key).asText());
            } catch (StoreException _) {
                consumer.accept("Java's syntax in [" + key + "]");
            }
        }
    }
}
