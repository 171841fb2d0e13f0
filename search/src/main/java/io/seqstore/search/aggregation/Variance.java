package io.seqstore.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The metrics that {@code extended_stats} adds to {@code stats}, by name. */
record Variance(boolean isEmpty, Map<String, Double> metrics, Map<String, Double> bounds) {
    static Variance compute(long count, double sum, double sumOfSquares, double sigma) {
        Variance result = new Variance(count == 0, new LinkedHashMap<>(), new LinkedHashMap<>());
        result.metrics.put("sum_of_squares", sumOfSquares);
        for (String suffix : List.of("", "_population", "_sampling")) {
            long divisor = suffix.equals("_sampling") ? count - 1 : count;
            double variance = Math.max(0, (sumOfSquares - sum * sum / count) / divisor);
            result.metrics.put("variance" + suffix, variance);
            result.metrics.put("std_deviation" + suffix, Math.sqrt(variance));
            result.bounds.put("upper" + suffix, sum / count + sigma * Math.sqrt(variance));
            result.bounds.put("lower" + suffix, sum / count - sigma * Math.sqrt(variance));
        }
        return result;
    }

    /** A bound is named as in {@code std_upper}. */
    @Nullable
    Double findMetric(String name) {
        return metrics.containsKey(name)
                ? metrics.get(name)
                : name.startsWith("std_") ? bounds.get(name.substring("std_".length())) : null;
    }

    /** As in Elasticsearch, the sampling variance of one value is the string "NaN". */
    void renderFields(JsonGenerator generator, ValueFormat format) throws IOException {
        writeNumbers(metrics, generator);
        generator.writeObjectFieldStart("std_deviation_bounds");
        writeNumbers(bounds, generator);
        generator.writeEndObject();
        if (format.hasTextForm()) {
            writeTexts(metrics, "_as_string", generator, format);
            generator.writeObjectFieldStart("std_deviation_bounds_as_string");
            writeTexts(bounds, "", generator, format);
            generator.writeEndObject();
        }
    }

    private void writeNumbers(Map<String, Double> values, JsonGenerator generator) throws IOException {
        for (Map.Entry<String, Double> entry : values.entrySet()) {
            generator.writeObjectField(entry.getKey(), isEmpty ? null : entry.getValue());
        }
    }

    private static void writeTexts(
            Map<String, Double> values, String suffix, JsonGenerator generator, ValueFormat format) throws IOException {
        for (Map.Entry<String, Double> entry : values.entrySet()) {
            generator.writeStringField(entry.getKey() + suffix, format.formatDouble(entry.getValue()));
        }
    }
}
