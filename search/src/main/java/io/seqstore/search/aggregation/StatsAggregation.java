package io.seqstore.search.aggregation;

import io.seqstore.search.query.SegmentMatches;
import org.apache.lucene.index.DocValuesSkipper;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code stats} aggregation and its parts: {@code min}, {@code max}, {@code sum}, {@code avg} and {@code value_count}. */
record StatsAggregation(String type, FieldOptions options) implements Aggregation {
    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) {
        ValueSource source = type.equals("value_count")
                ? options.resolveValues(context)
                : options.resolveNumbers(context, ValueType.DOUBLE);
        ValueType valueType = source.getType();
        return new MetricAggregator<Result>(context, topLevel, source, () -> new Result(source.getResultFormat())) {
            @Override
public void collectSegment(SegmentMatches matches) throws IOException {
 DocValuesSkipper bounds = column.getSkipper();
 if ((type.equals("min") || type.equals("max")) && bounds != null && options.missing() == null) {
  Result result = results.getOrCreate(0);
  double minimum = valueType.toDouble(bounds.minValue());
  double maximum = valueType.toDouble(bounds.maxValue());
  if (matches.isWholeSegment()) { result.addExtremes(bounds.docCount(), minimum, maximum); }
  if (type.equals("min") ? minimum >= result.minimum : maximum <= result.maximum) { return; }
 }
 matches.forEachBatch(this::collectBatch);
}

@Override void addValues(Result result, int start, int end) {
                long minimum = Long.MAX_VALUE;
                long maximum = Long.MIN_VALUE;
                for (int index = start; index < end; index++) {
                    long value = column.values[index];
                    minimum = Math.min(minimum, value);
                    maximum = Math.max(maximum, value);
                    result.addToSum(valueType.toDouble(value));
                }
                result.addExtremes(end - start, valueType.toDouble(minimum), valueType.toDouble(maximum));
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return new Result(null);
    }

    private final class Result extends FormattedResult {
        private long count;
        private double minimum = Double.POSITIVE_INFINITY;
        private double maximum = Double.NEGATIVE_INFINITY;
        private double sum;
        /** The rounding error of {@code sum} (Neumaier summation). */
        private double compensation;

        Result(@Nullable FieldFormat fieldFormat) {
            super(StatsAggregation.this.options, fieldFormat);
        }

        void addToSum(double value) {
            double newSum = sum + value;
            compensation += Math.abs(sum) >= Math.abs(value) ? sum - newSum + value : value - newSum + sum;
            sum = newSum;
        }

        void addExtremes(long valueCount, double otherMinimum, double otherMaximum) {
            count += valueCount;
            minimum = Math.min(minimum, otherMinimum);
            maximum = Math.max(maximum, otherMaximum);
        }

        private double getSum() {
            return Double.isFinite(sum) ? sum + compensation : sum;
        }

        @Override
        void writeState(WireWriter writer) {
            writer.writeVarLong(count).writeDouble(minimum).writeDouble(maximum).writeDouble(getSum());
        }

        @Override
        void mergeState(WireReader reader, SearchTask task) {
            addExtremes(reader.readVarLong(), reader.readDouble(), reader.readDouble());
            addToSum(reader.readDouble());
        }

        @Override
        public String getTypeName() {
            return type;
        }

        private double getMetric(String name) {
            return switch (name) {
                case "count", "value_count" -> (double) count;
                case "min" -> minimum;
                case "max" -> maximum;
                case "avg" -> getSum() / count;
                case "sum" -> getSum();
                default ->
                    throw StoreException.ofIllegalArgument(
                            "[order] must select one of [count, min, max, avg, sum], but selects [" + name + "]");
            };
        }

        @Override
        public double getOrderValue(List<String> path) {
            return getMetric(type.equals("stats") && !path.isEmpty() ? path.getFirst() : type);
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (type.equals("value_count")) {
                context.generator.writeNumberField("value", count);
                return;
            }
            ValueFormat format = count == 0 ? ValueFormat.RAW : getFormat(ValueType.DOUBLE);
            if (type.equals("stats")) {
                context.generator.writeNumberField("count", count);
                for (String name : List.of("min", "max", "avg", "sum")) {
                    context.writeMetric(name, getMetric(name), format);
                }
            } else {
                context.writeMetric("value", getMetric(type), format);
            }
        }
    }
}
