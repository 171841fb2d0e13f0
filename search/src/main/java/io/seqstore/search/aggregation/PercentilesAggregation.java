package io.seqstore.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** The {@code percentiles} aggregation and its inverse, {@code percentile_ranks}. */
final class PercentilesAggregation implements Aggregation {
    private static final int DEFAULT_BIN_COUNT = 2000;
    private static final int MAX_BIN_COUNT = 10_000;
    private static final int BINS_PER_COMPRESSION = 10;

    private final FieldOptions options;
    private final boolean computesRanks;
    private final boolean keyed;

    /** The percents, or the values to rank. */
    private final double[] arguments;

    private final int binCount;

    PercentilesAggregation(String type, JsonFields fields) {
        options = FieldOptions.parse(type, fields);
        computesRanks = type.equals("percentile_ranks");
        keyed = fields.getBoolean("keyed", true);
        String key = computesRanks ? "values" : "percents";
        arguments = fields.getNode(key) == null && !computesRanks
                ? new double[] {1, 5, 25, 50, 75, 95, 99}
                : fields.getStrings(key).stream()
                        .mapToDouble(this::parseArgument)
                        .sorted()
                        .distinct()
                        .toArray();
        if (arguments.length == 0) {
            throw StoreException.ofIllegalArgument("[" + key + "] must not be empty");
        }
        JsonFields digest = new JsonFields(
                "tdigest", Objects.requireNonNullElse(fields.getNode("tdigest"), Json.MAPPER.createObjectNode()));
        binCount = Math.clamp(
                (long) BINS_PER_COMPRESSION * digest.getInt("compression", 0, 0), DEFAULT_BIN_COUNT, MAX_BIN_COUNT);
        digest.rejectUnreadKeys();
    }

    private double parseArgument(String text) {
        double number = TextNode.valueOf(text).asDouble(Double.NaN);
        if (computesRanks ? Double.isFinite(number) : number >= 0 && number <= 100) {
            return number;
        }
        throw StoreException.ofIllegalArgument(
                (computesRanks ? "a value to rank must be a number" : "a percent must be a number from 0 to 100")
                        + ", but is [" + text + "]");
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) {
        ValueSource source = options.resolveNumbers(context, ValueType.DOUBLE);
        return new MetricAggregator<Result>(context, topLevel, new ValueColumn(source), Result::new) {
            private final ValueType valueType = applyScript(options, source, context);

            @Override
            void addValues(Result result, int start, int end) {
                for (int index = start; index < end; index++) {
                    long addedBytes = result.sketch.addValue(valueType.toDouble(column.values[index]));
                    if (addedBytes != 0) {
                        context.reserveBytes(addedBytes);
                    }
                }
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private final class Result implements AggregationResult {
        private final QuantileSketch sketch = new QuantileSketch(binCount);

        @Override
        public void writeTo(WireWriter writer) {
            sketch.writeTo(writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            long previousBytes = sketch.getHeapBytes();
            sketch.mergeFrom(reader);
            task.reserveBytes(sketch.getHeapBytes() - previousBytes);
        }

        private double computeValue(double argument) {
            return computesRanks ? 100 * sketch.getRank(argument) : sketch.getQuantile(argument / 100);
        }

        @Override
        public String getTypeName() {
            return "tdigest_" + options.aggregationType();
        }

        @Override
        public double getOrderValue(List<String> path) {
            return computeValue(
                    path.isEmpty() && arguments.length == 1 ? arguments[0] : parseArgument(String.join(".", path)));
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            ValueFormat format =
                    computesRanks ? ValueFormat.RAW : options.resolveFormat(context.fieldTypes, ValueType.DOUBLE);
            JsonGenerator generator = context.generator;
            if (keyed) {
                generator.writeObjectFieldStart("values");
                for (double argument : arguments) {
                    context.writeMetric(String.valueOf(argument), computeValue(argument), format);
                }
                generator.writeEndObject();
                return;
            }
            generator.writeArrayFieldStart("values");
            for (double argument : arguments) {
                generator.writeStartObject();
                generator.writeNumberField("key", argument);
                context.writeMetric("value", computeValue(argument), format);
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }
    }
}
