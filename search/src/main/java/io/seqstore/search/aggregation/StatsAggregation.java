package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;

/** The {@code extended_stats} aggregation and its parts: {@code stats}, {@code min}, {@code max}, {@code sum}, {@code avg} and {@code value_count}.
 *
 * @param rateFactor NaN, unless this is a {@code rate}: a sum or count times this factor
 */
record StatsAggregation(String type, FieldOptions options, double sigma, double rateFactor) implements Aggregation {
    private static final String EXTENDED_TYPE = "extended_stats";

    private static final String MONTH_UNITS = "month|quarter|year|1[Mqy]";

    /** A double holds the sum of a batch of smaller integers exactly. */
    private static final long MAX_EXACT_ADDEND = (1L << 53) / DocumentBatch.CAPACITY;

    static StatsAggregation parse(String type, JsonFields fields) {
        double sigma = type.equals(EXTENDED_TYPE) ? fields.getDouble("sigma", 2) : 0;
        if (sigma < 0) {
            throw StoreException.ofIllegalArgument("[sigma] must be at least [0], but is [" + sigma + "]");
        }
        return new StatsAggregation(type, FieldOptions.parse(type, fields), sigma, Double.NaN);
    }

    /** Without a field, the rate is that of documents, each of which has one sequence number. */
    static StatsAggregation parseRate(JsonFields fields, JsonNode dateHistogram) {
        if (dateHistogram.isMissingNode()) {
            throw StoreException.ofIllegalArgument("[rate] must be inside a [date_histogram]");
        }
        JsonFields parent = new JsonFields("date_histogram", dateHistogram);
        String intervalKey = dateHistogram.has("calendar_interval") ? "calendar_interval" : "fixed_interval";
        String interval = parent.requireString(intervalKey);
        String unit = fields.getString("unit", interval);
        if (interval.matches(MONTH_UNITS) != unit.matches(MONTH_UNITS)) {
            throw StoreException.ofIllegalArgument("[rate] cannot convert between [" + interval + "] and [" + unit
                    + "], because months differ in length");
        }
        long intervalMillis = parent.getParsed(intervalKey, 0L, DateRounding::parseUnitMillis);
        double factor =
                (double) fields.getParsed("unit", intervalMillis, DateRounding::parseUnitMillis) / intervalMillis;
        return fields.getNode("field") == null
                ? new StatsAggregation(
                        "value_count", new FieldOptions("rate", "_seq_no", null, null, ZoneOffset.UTC, null), 0, factor)
                : new StatsAggregation(
                        fields.getChoice("mode", "sum", "value_count"), FieldOptions.parse("rate", fields), 0, factor);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) {
        ValueSource source = type.equals("value_count")
                ? options.resolveValues(context)
                : options.resolveNumbers(context, ValueType.DOUBLE);
        boolean isExtended = type.equals(EXTENDED_TYPE);
        return new MetricAggregator<Result>(context, topLevel, new ValueColumn(source), Result::new) {
            private final ValueType valueType = applyScript(options, source, context);
            private final boolean isInteger = valueType == ValueType.LONG || valueType == ValueType.DATE;

            @Override
            public void collectSegment(SegmentMatches matches) throws IOException {
                DocValuesSkipper bounds = column.getSkipper();
                if ((type.equals("min") || type.equals("max"))
                        && bounds != null
                        && options.missing() == null
                        && options.script() == null) {
                    Result result = results.getOrCreate(0);
                    double minimum = valueType.toDouble(bounds.minValue());
                    double maximum = valueType.toDouble(bounds.maxValue());
                    if (matches.isWholeSegment()) {
                        result.addExtremes(bounds.docCount(), minimum, maximum);
                    }
                    if (type.equals("min") ? minimum >= result.minimum : maximum <= result.maximum) {
                        return;
                    }
                }
                matches.forEachBatch(this::collectBatch);
            }

            @Override
            void addValues(Result result, int start, int end) {
                long minimum = Long.MAX_VALUE;
                long maximum = Long.MIN_VALUE;
                long integerSum = 0;
                for (int index = start; index < end; index++) {
                    long value = column.values[index];
                    minimum = Math.min(minimum, value);
                    maximum = Math.max(maximum, value);
                    integerSum += value;
                }
                if (isInteger
                        && minimum > -MAX_EXACT_ADDEND
                        && maximum < MAX_EXACT_ADDEND
                        && end - start <= DocumentBatch.CAPACITY) {
                    result.sum.addValue((double) integerSum);
                } else {
                    for (int index = start; index < end; index++) {
                        result.sum.addValue(valueType.toDouble(column.values[index]));
                    }
                }
                result.addExtremes(end - start, valueType.toDouble(minimum), valueType.toDouble(maximum));
                for (int index = start; isExtended && index < end; index++) {
                    double value = valueType.toDouble(column.values[index]);
                    result.sumOfSquares.addValue(value * value);
                }
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private final class Result implements AggregationResult {
        private long count;
        private double minimum = Double.POSITIVE_INFINITY;
        private double maximum = Double.NEGATIVE_INFINITY;
        private final CompensatedSum sum = new CompensatedSum();
        private final CompensatedSum sumOfSquares = new CompensatedSum();

        void addExtremes(long valueCount, double otherMinimum, double otherMaximum) {
            count += valueCount;
            minimum = Math.min(minimum, otherMinimum);
            maximum = Math.max(maximum, otherMaximum);
        }

        private Variance computeVariance() {
            return Variance.compute(count, sum.getValue(), sumOfSquares.getValue(), sigma);
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(count).writeDouble(minimum).writeDouble(maximum);
            sum.writeTo(writer);
            sumOfSquares.writeTo(writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            addExtremes(reader.readVarLong(), reader.readDouble(), reader.readDouble());
            sum.mergeFrom(reader);
            sumOfSquares.mergeFrom(reader);
        }

        @Override
        public String getTypeName() {
            return options.aggregationType();
        }

        private double getMetric(String name) {
            return switch (name) {
                case "count", "value_count" -> (double) count;
                case "min" -> minimum;
                case "max" -> maximum;
                case "avg" -> sum.getValue() / count;
                case "sum" -> sum.getValue();
                default -> {
                    Double value =
                            type.equals(EXTENDED_TYPE) ? computeVariance().findMetric(name) : null;
                    if (value == null) {
                        throw StoreException.ofIllegalArgument(
                                "[order] selects [" + name + "], which is not a metric of [" + type + "]");
                    }
                    yield value;
                }
            };
        }

        private double estimateMetric(String name, RenderContext context) {
            return getMetric(name) / (name.equals("sum") ? context.samplingProbability : 1);
        }

        @Override
        public double getOrderValue(List<String> path) {
            if (type.endsWith("stats") && path.size() == 1) {
                return getMetric(path.getFirst());
            }
            return AggregationResult.selectsSingleValue(path)
                    ? getMetric(type)
                    : AggregationResult.super.getOrderValue(path);
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (!Double.isNaN(rateFactor)) {
                context.writeMetric(
                        "value",
                        rateFactor * getMetric(type) / context.samplingProbability,
                        options.createFormat(FieldFormat.ofType(ValueType.DOUBLE)));
                return;
            }
            if (type.equals("value_count")) {
                context.generator.writeNumberField("value", context.scaleCount(count));
                return;
            }
            ValueFormat format =
                    count == 0 ? ValueFormat.RAW : options.resolveFormat(context.fieldTypes, ValueType.DOUBLE);
            if (type.endsWith("stats")) {
                context.generator.writeNumberField("count", context.scaleCount(count));
                for (String name : List.of("min", "max", "avg", "sum")) {
                    context.writeMetric(name, estimateMetric(name, context), format);
                }
                if (type.equals(EXTENDED_TYPE)) {
                    computeVariance().renderFields(context.generator, format);
                }
            } else {
                context.writeMetric("value", estimateMetric(type, context), format);
            }
        }
    }
}
