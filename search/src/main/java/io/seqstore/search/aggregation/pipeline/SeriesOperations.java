package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.aggregation.DateRounding;
import io.seqstore.search.json.JsonFields;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** The pipelines that read one number from each of a sequence of buckets. */
final class SeriesOperations {
    private static final Pattern MOVING_FUNCTION =
            Pattern.compile("(?:return)?MovingFunctions\\.(\\w+)\\(values(?:,(.+))?\\);?");

    private SeriesOperations() {}

    static PipelineAggregation.Operation parse(String type, JsonFields fields, BucketPath path) {
        return switch (type) {
            case "derivative" -> createDerivative(path, fields.getParsed("unit", 0L, DateRounding::parseUnitMillis));
            case "cumulative_sum" ->
                (buckets, output) -> {
                    double sum = 0;
                    for (ObjectNode bucket : buckets) {
                        sum += Objects.requireNonNullElse(path.readValue(bucket), 0.0);
                        output.addValue(bucket, sum);
                    }
                };
            case "serial_diff" -> createSerialDifference(path, fields.getInt("lag", 1, 1));
            case "moving_fn" -> {
                fields.requireNode("window");
                yield createMovingFunction(
                        path,
                        fields.getInt("window", 1, 1),
                        fields.getInt("shift", 0, Integer.MIN_VALUE),
                        parseMovingFunction(fields));
            }
            default -> (holders, output) -> summarizeBuckets(type, path, holders.getFirst(), output);
        };
    }

    private static PipelineAggregation.Operation createDerivative(BucketPath path, long unitMillis) {
        return (buckets, output) -> {
            for (int index = 1; index < buckets.size(); index++) {
                Double previous = path.readValue(buckets.get(index - 1));
                Double current = path.readValue(buckets.get(index));
                if (previous != null && current != null) {
                    ObjectNode result = output.addResult(buckets.get(index), "derivative");
                    output.putNumber(result, "value", current - previous);
                    if (unitMillis > 0) {
                        double distance = buckets.get(index).path("key").asDouble()
                                - buckets.get(index - 1).path("key").asDouble();
                        output.putNumber(result, "normalized_value", (current - previous) / (distance / unitMillis));
                    }
                }
            }
        };
    }

    private static PipelineAggregation.Operation createSerialDifference(BucketPath path, int lag) {
        return (buckets, output) -> {
            for (int index = lag; index < buckets.size(); index++) {
                double difference =
                        path.readValueOrNaN(buckets.get(index)) - path.readValueOrNaN(buckets.get(index - lag));
                if (!Double.isNaN(difference)) {
                    output.addValue(buckets.get(index), difference);
                }
            }
        };
    }

    private static PipelineAggregation.Operation createMovingFunction(
            BucketPath path, int window, int shift, ToDoubleFunction<DoubleStream> function) {
        return (buckets, output) -> {
            List<ObjectNode> filled = buckets.stream()
                    .filter(bucket -> !Double.isNaN(path.readValueOrNaN(bucket)))
                    .toList();
            double[] values = filled.stream().mapToDouble(path::readValueOrNaN).toArray();
            for (int index = 0; index < values.length; index++) {
                output.task().checkActive();
                long end = (long) index + shift;
                output.addValue(
                        filled.get(index),
                        function.applyAsDouble(Arrays.stream(
                                values,
                                Math.clamp(end - window, 0, values.length),
                                Math.clamp(end, 0, values.length))));
            }
        };
    }

    private static ToDoubleFunction<DoubleStream> parseMovingFunction(JsonFields fields) {
        JsonNode script = fields.requireNode("script");
        String source = (script.isObject()
                        ? JsonFields.ofSupportedKeys("script", script, "source", "lang")
                                .requireString("source")
                        : script.asText())
                .replaceAll("\\s", "");
        Matcher call = MOVING_FUNCTION.matcher(source);
        String argument = call.matches() ? Objects.requireNonNullElse(call.group(2), "") : "";
        double alpha = TextNode.valueOf(argument).asDouble(Double.NaN);
        return switch (call.matches() ? call.group(1) + (Double.isNaN(alpha) ? argument : "#") : "") {
            case "max" -> values -> values.max().orElse(Double.NaN);
            case "min" -> values -> values.min().orElse(Double.NaN);
            case "sum" -> DoubleStream::sum;
            case "unweightedAvg" -> values -> values.average().orElse(Double.NaN);
            case "ewma#" ->
                values -> values.reduce((average, value) -> value * alpha + average * (1 - alpha))
                        .orElse(Double.NaN);
            case "linearWeightedAvg" -> values -> computeWeightedAverage(values.toArray());
            case "stdDevMovingFunctions.unweightedAvg(values)" -> values -> computeDeviation(values.toArray());
            default ->
                throw JsonFields.createError("[moving_fn] does not support [script] value [" + source
                        + "]; expected one call of MovingFunctions"
                        + " max, min, sum, unweightedAvg, linearWeightedAvg, ewma or stdDev");
        };
    }

    /** As in Elasticsearch, the divisor exceeds the sum of the weights by 1. */
    private static double computeWeightedAverage(double[] values) {
        return values.length == 0
                ? Double.NaN
                : IntStream.range(0, values.length)
                                .mapToDouble(index -> values[index] * (index + 1))
                                .sum()
                        / (1 + values.length * (values.length + 1.0) / 2);
    }

    private static double computeDeviation(double[] values) {
        double average = Arrays.stream(values).average().orElse(Double.NaN);
        return Math.sqrt(Arrays.stream(values)
                        .map(value -> (value - average) * (value - average))
                        .sum()
                / values.length);
    }

    private static void summarizeBuckets(
            String type, BucketPath path, ObjectNode holder, PipelineAggregation.Output output) {
        JsonNode sibling = BucketPath.findResult(holder, path.getFirstName());
        if (!sibling.has("buckets")) {
            throw StoreException.ofIllegalArgument("[buckets_path] of [" + type
                    + "] must start with an aggregation that has several buckets, but starts with ["
                    + path.getFirstName() + "]");
        }
        List<Map.Entry<String, Double>> values = BucketPath.listBuckets(sibling).stream()
                .map(entry -> Map.entry(entry.getKey(), path.dropFirstName().readValueOrNaN(entry.getValue())))
                .filter(entry -> !entry.getValue().isNaN())
                .toList();
        DoubleSummaryStatistics statistics =
                values.stream().mapToDouble(Map.Entry::getValue).summaryStatistics();
        double average = statistics.getSum() / statistics.getCount();
        switch (type) {
            case "avg_bucket" -> output.addValue(holder, average);
            case "sum_bucket" -> output.addValue(holder, statistics.getSum());
            case "stats_bucket" -> {
                ObjectNode result = output.addResult(holder, type).put("count", statistics.getCount());
                output.putNumber(result, "min", statistics.getMin());
                output.putNumber(result, "max", statistics.getMax());
                output.putNumber(result, "avg", average);
                output.putNumber(result, "sum", statistics.getSum());
            }
            default -> {
                double extreme = type.equals("min_bucket") ? statistics.getMin() : statistics.getMax();
                ObjectNode result = output.addResult(holder, "bucket_metric_value");
                output.putNumber(result, "value", extreme);
                values.stream()
                        .filter(entry -> entry.getValue() == extreme)
                        .map(Map.Entry::getKey)
                        .forEach(result.putArray("keys")::add);
            }
        }
    }
}
