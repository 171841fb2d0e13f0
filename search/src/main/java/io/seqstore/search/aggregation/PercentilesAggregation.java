package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.DoubleArrayList;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.TextNode;
import com.tdunning.math.stats.MergingDigest;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@code percentiles} aggregation: exact, with linear interpolation, for few values, and a t-digest for more. */
final class PercentilesAggregation implements Aggregation {
    private static final int MAX_EXACT_VALUE_COUNT = 2000;
    private static final double DEFAULT_COMPRESSION = 200;
    private static final double MAX_COMPRESSION = 1000;

    private final FieldOptions options;
    private final boolean keyed;
    private final double[] percents;
    private final double compression;

    PercentilesAggregation(JsonFields fields) {
        options = FieldOptions.parse("percentiles", fields);
        keyed = fields.getBoolean("keyed", true);
        percents = fields.getNode("percents") == null
                ? new double[] {1, 5, 25, 50, 75, 95, 99}
                : fields.getStrings("percents").stream()
                        .mapToDouble(PercentilesAggregation::parsePercent)
                        .sorted()
                        .distinct()
                        .toArray();
        if (percents.length == 0) {
            throw StoreException.ofIllegalArgument("[percents] must not be empty");
        }
        JsonFields digest = new JsonFields(
                "tdigest", Objects.requireNonNullElse(fields.getNode("tdigest"), Json.MAPPER.createObjectNode()));
        compression = Math.clamp(digest.getInt("compression", 0, 0), DEFAULT_COMPRESSION, MAX_COMPRESSION);
        digest.rejectUnreadKeys();
    }

    private static double parsePercent(String text) {
        double percent = TextNode.valueOf(text).asDouble(-1);
        if (percent >= 0 && percent <= 100) {
            return percent;
        }
        throw StoreException.ofIllegalArgument("a percent must be a number from 0 to 100, but is [" + text + "]");
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) {
        ValueSource source = options.resolveNumbers(context, ValueType.DOUBLE);
        return new MetricAggregator<Result>(context, topLevel, source, () -> new Result(source.getResultFormat())) {
            @Override
            void addValues(Result result, int start, int end) {
                long previousBytes = result.getHeapBytes();
                for (int index = start; index < end; index++) {
                    result.addValue(source.getType().toDouble(column.values[index]));
                }
                context.reserveBytes(result.getHeapBytes() - previousBytes);
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return new Result(null);
    }

    private final class Result extends FormattedResult {
        private final DoubleArrayList values = new DoubleArrayList();
        private @Nullable MergingDigest digest;
        // Merging digests loses their exact extremes.
        private double minimum = Double.POSITIVE_INFINITY;
        private double maximum = Double.NEGATIVE_INFINITY;

        Result(@Nullable FieldFormat fieldFormat) {
            super(PercentilesAggregation.this.options, fieldFormat);
        }

        void addValue(double value) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            if (digest == null && values.size() < MAX_EXACT_VALUE_COUNT) {
                values.add(value);
            } else {
                getOrCreateDigest().add(value);
            }
        }

        private MergingDigest getOrCreateDigest() {
            if (digest == null) {
                digest = new MergingDigest(compression);
                for (double value : values.toArray()) {
                    digest.add(value);
                }
                values.release();
            }
            return digest;
        }

        long getHeapBytes() {
            return digest == null ? 20L * values.size() : (long) (compression * 160);
        }

        @Override
        void writeState(WireWriter writer) {
            ByteBuffer encodedDigest = ByteBuffer.allocate(digest == null ? 0 : digest.byteSize());
            if (digest != null) {
                digest.asBytes(encodedDigest);
            }
            writer.writeDouble(minimum)
                    .writeDouble(maximum)
                    .writeByteArray(encodedDigest.array())
                    .writeVarInt(values.size());
            for (double value : values.toArray()) {
                writer.writeDouble(value);
            }
        }

        @Override
        void mergeState(WireReader reader, SearchTask task) {
            long previousBytes = getHeapBytes();
            minimum = Math.min(minimum, reader.readDouble());
            maximum = Math.max(maximum, reader.readDouble());
            byte[] encodedDigest = reader.readByteArray();
            if (encodedDigest.length > 0) {
                getOrCreateDigest().add(List.of(MergingDigest.fromBytes(ByteBuffer.wrap(encodedDigest))));
            }
            for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
                addValue(reader.readDouble());
            }
            task.reserveBytes(Math.max(0, getHeapBytes() - previousBytes));
        }

        private double getPercentile(double percent) {
            if (digest != null) {
                return percent == 0 ? minimum : percent == 100 ? maximum : digest.quantile(percent / 100);
            }
            if (values.isEmpty()) {
                return Double.NaN;
            }
            Arrays.sort(values.buffer, 0, values.size());
            double rank = percent / 100 * (values.size() - 1);
            double lower = values.get((int) rank);
            return lower + (rank - Math.floor(rank)) * (values.get((int) Math.ceil(rank)) - lower);
        }

        @Override
        public String getTypeName() {
            return "tdigest_percentiles";
        }

        @Override
        public double getOrderValue(List<String> path) {
            return getPercentile(parsePercent(String.join(".", path)));
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            ValueFormat format = getFormat(ValueType.DOUBLE);
            JsonGenerator generator = context.generator;
            if (keyed) {
                generator.writeObjectFieldStart("values");
                for (double percent : percents) {
                    context.writeMetric(String.valueOf(percent), getPercentile(percent), format);
                }
                generator.writeEndObject();
                return;
            }
            generator.writeArrayFieldStart("values");
            for (double percent : percents) {
                generator.writeStartObject();
                generator.writeNumberField("key", percent);
                context.writeMetric("value", getPercentile(percent), format);
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }
    }
}
