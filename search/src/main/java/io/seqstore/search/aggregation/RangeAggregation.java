package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The {@code range} and {@code date_range} aggregations. A range includes {@code from} and excludes {@code to}. */
final class RangeAggregation implements Aggregation {
    private record Definition(
            @Nullable String key,
            @Nullable JsonNode from,
            @Nullable JsonNode to) {}

    private record Range(int index, double from, double to) {
        /** Tests the signs of differences, because branches on unsorted values are mispredicted. */
        long countValues(ValueType type, long[] values, int valueCount) {
            long count = 0;
            for (int valueIndex = 0; valueIndex < valueCount; valueIndex++) {
                double value = type.toDouble(values[valueIndex]) + 0.0; // Turns -0.0 into 0.0.
                count += (~Double.doubleToRawLongBits(value - from) & Double.doubleToRawLongBits(value - to)) >>> 63;
            }
            return count;
        }
    }

    private final FieldOptions options;
    private final Aggregations children;
    private final long nowMillis;
    private final ValueType unmappedType;
    private final boolean keyed;
    private final List<Definition> definitions = new ArrayList<>();

    RangeAggregation(String type, JsonFields fields, Aggregations children, long nowMillis) {
        this.options = FieldOptions.parse(type, fields);
        this.children = children;
        this.nowMillis = nowMillis;
        this.unmappedType = type.equals("range") ? ValueType.DOUBLE : ValueType.DATE;
        this.keyed = fields.getBoolean("keyed", false);
        for (JsonNode element : JsonFields.toElements(fields.getNode("ranges"))) {
            JsonFields range = new JsonFields("ranges", element);
            definitions.add(new Definition(range.getString("key"), range.getScalar("from"), range.getScalar("to")));
            range.rejectUnreadKeys();
        }
        if (definitions.isEmpty()) {
            throw StoreException.ofIllegalArgument("[" + type + "] requires at least one element in [ranges]");
        }
        RenderContext.checkBucketCount(definitions.size());
    }

    private List<Range> resolveRanges(ValueFormat format) {
        return IntStream.range(0, definitions.size())
                .mapToObj(index -> new Range(
                        index,
                        parseBound(format, definitions.get(index).from, Double.NEGATIVE_INFINITY),
                        parseBound(format, definitions.get(index).to, Double.POSITIVE_INFINITY)))
                .sorted(Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to))
                .toList();
    }

    /** In a {@code date_range}, a number is in epoch milliseconds only if the date format has no other meaning for it. */
    private double parseBound(ValueFormat format, @Nullable JsonNode bound, double defaultValue) {
        return bound != null && unmappedType == ValueType.DATE && format.acceptsDate(bound.asText())
                ? format.parseValue(bound, nowMillis).toDouble()
                : format.parseBound(bound, nowMillis, defaultValue);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        ValueSource source = options.resolveNumbers(context, unmappedType);
        ValueType type = source.getType();
        ValueColumn column = new ValueColumn(source);
        Range[] ranges = (source.isMapped()
                        ? resolveRanges(options.createFormat(selectFormat(source, context)))
                        : List.<Range>of())
                .stream()
                        .map(range -> type == ValueType.FLOAT
                                ? new Range(range.index, (float) range.from, (float) range.to)
                                : range)
                        .toArray(Range[]::new);
        return new BucketAggregator(children, context, topLevel) {
            private final int[] lastPositions = new int[ranges.length];

            @Override
            void openSegment(LeafReaderContext segment) throws IOException {
                column.openSegment(segment);
            }

            @Override
            void assignKeys(DocumentBatch batch) throws IOException {
                int valueCount = column.readValues(batch);
                if (isCountOnly() && column.isDense()) {
                    for (Range range : ranges) {
                        addCount(range.index, range.countValues(type, column.values, valueCount));
                    }
                    return;
                }
                Arrays.fill(lastPositions, -1);
                for (int index = 0; index < valueCount; index++) {
                    if (index % DocumentBatch.CAPACITY == 0) {
                        context.getShard().getTask().checkActive();
                    }
                    double value = type.toDouble(column.values[index]);
                    int position = column.positions[index];
                    for (Range range : ranges) {
                        if (value >= range.from && value < range.to && lastPositions[range.index] != position) {
                            lastPositions[range.index] = position;
                            addDocument(batch, position, range.index);
                        }
                    }
                }
            }

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                return new Result(NumberedBuckets.build(children, this, parentBucket, definitions.size()));
            }
        };
    }

    /** A number has a meaning in each date format, so all shards read the bounds in the format that labels the buckets. */
    private FieldFormat selectFormat(ValueSource source, AggregationContext context) {
        FieldTypes types = context.getShard().getFieldTypes();
        FieldFormat shared = types.findFormat(options.field());
        boolean hasNumericBound = definitions.stream()
                .flatMap(definition -> Stream.of(definition.from, definition.to))
                .anyMatch(bound -> bound != null && bound.asText().matches("-?[\\d.]+"));
        if (shared == null || !shared.type().isDate() || !source.getType().isDate() || !hasNumericBound) {
            return source.getFormat();
        }
        types.assumeFormat(options.field(), shared);
        return shared;
    }

    @Override
    public AggregationResult createResult() {
        return new Result(new NumberedBuckets(children));
    }

    private final class Result implements AggregationResult {
        private final NumberedBuckets buckets;

        Result(NumberedBuckets buckets) {

            this.buckets = buckets;
        }

        @Override
        public void writeTo(WireWriter writer) {
            buckets.writeTo(writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            buckets.mergeFrom(reader, task);
        }

        @Override
        public String getTypeName() {
            return options.aggregationType();
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            ValueFormat format = options.resolveFormat(context.fieldTypes, unmappedType);
            context.startBuckets(keyed);
            for (Range range : resolveRanges(format)) {
                String key = Objects.requireNonNullElse(
                        definitions.get(range.index).key,
                        formatBound(range.from, format) + "-" + formatBound(range.to, format));
                context.startBucket(key);
                if (!keyed) {
                    context.generator.writeStringField("key", key);
                }
                if (Double.isFinite(range.from)) {
                    context.writeMetric("from", range.from, format);
                }
                if (Double.isFinite(range.to)) {
                    context.writeMetric("to", range.to, format);
                }
                context.endBucket(buckets.getBucket(range.index));
            }
            context.endBuckets();
        }

        private static String formatBound(double bound, ValueFormat format) {
            return Double.isFinite(bound) ? format.formatDouble(bound) : "*";
        }
    }
}
