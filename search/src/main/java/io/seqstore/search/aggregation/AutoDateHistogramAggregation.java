package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;

/**
 * The {@code auto_date_histogram} aggregation. Its unit is the finest one that covers all matches with few enough buckets.
 * Each segment is counted in the unit for the matches up to and including its own, which is never coarser and bounds the keys of
 * each unit. Those buckets are combined while rendering.
 */
final class AutoDateHistogramAggregation implements Aggregation {
    static final String TYPE = "auto_date_histogram";

    private static final int MAX_TARGET_COUNT = 2000;

    /** @param multiples the numbers of consecutive buckets that can become one */
    private record Unit(String name, String symbol, List<Integer> multiples) {}

    private static final List<Unit> UNITS = List.of(
            new Unit("second", "s", List.of(1, 5, 10, 30)),
            new Unit("minute", "m", List.of(1, 5, 10, 30)),
            new Unit("hour", "h", List.of(1, 3, 12)),
            new Unit("day", "d", List.of(1, 7)),
            new Unit("month", "M", List.of(1, 3)),
            new Unit("year", "y", List.of(1, 5, 10, 20, 50, 100)));

    private final Aggregations children;
    private final int targetCount;
    private final int minUnit;

    /** One per unit. */
    private final List<HistogramAggregation> histograms = new ArrayList<>();

    AutoDateHistogramAggregation(JsonNode body, Aggregations children, long nowMillis) {
        JsonFields fields = JsonFields.ofSupportedKeys(
                TYPE, body, "field", "format", "missing", "time_zone", "buckets", "minimum_interval");
        this.children = children;
        targetCount = fields.getInt("buckets", 10, 1);
        if (targetCount > MAX_TARGET_COUNT) {
            throw StoreException.ofIllegalArgument(
                    "[buckets] must be at most " + MAX_TARGET_COUNT + ", but is " + targetCount);
        }
        List<String> unitNames = UNITS.stream().map(Unit::name).toList();
        minUnit = unitNames.indexOf(fields.getChoice("minimum_interval", unitNames.toArray(String[]::new)));
        for (String unitName : unitNames) {
            JsonFields options =
                    new JsonFields(TYPE, ((ObjectNode) body.deepCopy()).put("calendar_interval", unitName));
            histograms.add(
                    new HistogramAggregation(TYPE, HistogramScale.parseDate(options), options, children, nowMillis));
        }
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        // The sub-aggregators are created too late to add their own conditions.
        context.sliceConditions.add(() -> false);
        return new SegmentAggregator(context);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private int selectUnit(long minMillis, long maxMillis) {
        int unit = minUnit;
        while (unit < UNITS.size() - 1 && listKeys(unit, minMillis, maxMillis).size() > getMaxKeyCount(unit)) {
            unit++;
        }
        return unit;
    }

    private int getMaxKeyCount(int unit) {
        return targetCount * UNITS.get(unit).multiples.getLast();
    }

    /** Stops after one key more than the unit may have. */
    private List<Long> listKeys(int unit, long minMillis, long maxMillis) {
        HistogramScale scale = histograms.get(unit).scale;
        List<Long> keys = new ArrayList<>();
        for (long key = scale.getKey(ValueType.DATE, minMillis);
                key <= maxMillis && keys.size() <= getMaxKeyCount(unit);
                key = scale.getNextKey(key)) {
            keys.add(key);
        }
        return keys;
    }

    private final class SegmentAggregator implements Aggregator {
        private final AggregationContext context;
        private final ValueSource source;
        private final ValueColumn column;
        private final Map<Integer, Aggregator> aggregatorsByUnit = new TreeMap<>();

        /** By segment ordinal, the aggregator that needs the segment in the current pass. */
        private final Map<Integer, Aggregator> aggregatorsBySegment = new HashMap<>();

        /** Of the matches in all segments so far. */
        private final LongSummaryStatistics range = new LongSummaryStatistics();

        private boolean isFirstPass = true;

        SegmentAggregator(AggregationContext context) throws IOException {
            this.context = context;
            source = histograms.getFirst().options.resolveNumbers(context, ValueType.DATE);
            column = new ValueColumn(source);
        }

        @Override
        public void startSegment(LeafReaderContext segment) throws IOException {
            column.openSegment(segment);
        }

        @Override
        public void collectBatch(DocumentBatch batch) {
            throw new IllegalStateException("only a top-level aggregation receives whole segments");
        }

        @Override
        public void collectSegment(SegmentMatches matches) throws IOException {
            if (isFirstPass) {
                assignAggregator(matches);
            }
            Aggregator aggregator = aggregatorsBySegment.get(matches.getSegment().ord);
            if (aggregator != null) {
                aggregator.startSegment(matches.getSegment());
                aggregator.collectSegment(matches);
            }
        }

        @Override
        public boolean hasDeferredBuckets() {
            return aggregatorsByUnit.values().stream().anyMatch(Aggregator::hasDeferredBuckets);
        }

        @Override
        public boolean startNextPass() throws IOException {
            isFirstPass = false;
            for (Aggregator aggregator : aggregatorsByUnit.values()) {
                if (aggregatorsBySegment.containsValue(aggregator) && !aggregator.startNextPass()) {
                    aggregatorsBySegment.values().removeIf(aggregator::equals);
                }
            }
            return !aggregatorsBySegment.isEmpty();
        }

        private void assignAggregator(SegmentMatches matches) throws IOException {
            long previousCount = range.getCount();
            matches.forEachBatch(batch -> {
                for (int index = column.readValues(batch) - 1; index >= 0; index--) {
                    range.accept(column.values[index]);
                }
            });
            if (range.getCount() == previousCount) {
                return;
            }
            ValueType type = source.getType();
            int unit = selectUnit((long) type.toDouble(range.getMin()), (long) type.toDouble(range.getMax()));
            Aggregator aggregator = aggregatorsByUnit.get(unit);
            if (aggregator == null) {
                aggregator = histograms.get(unit).createAggregator(context, true);
                aggregatorsByUnit.put(unit, aggregator);
            }
            aggregatorsBySegment.put(matches.getSegment().ord, aggregator);
        }

        @Override
        public AggregationResult buildResult(int parentBucket) throws IOException {
            Result result = new Result();
            for (Map.Entry<Integer, Aggregator> entry : aggregatorsByUnit.entrySet()) {
                WireWriter writer = new WireWriter().writeVarInt(entry.getKey());
                entry.getValue().buildResult(parentBucket).writeTo(writer);
                result.mergeFrom(writer.toReader(), context.getShard().getTask());
            }
            return result;
        }
    }

    /** Its buckets have {@code coarsestUnit} or finer ones. */
    private final class Result extends KeyedResult<NavigableMap<TypedValue, Bucket>> {
        private int coarsestUnit = minUnit;

        Result() {
            super(children, new TreeMap<>());
        }

        @Override
        public void writeTo(WireWriter writer) {
            writeBuckets(buckets.entrySet(), writer.writeVarInt(coarsestUnit));
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            coarsestUnit = Math.max(coarsestUnit, reader.readVarInt());
            mergeBuckets(reader, task);
        }

        @Override
        public String getTypeName() {
            return TYPE;
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            int unit = coarsestUnit;
            int multiple = 1;
            TreeMap<TypedValue, Bucket> combined = new TreeMap<>();
            if (!buckets.isEmpty()) {
                long minMillis = buckets.firstKey().number();
                long maxMillis = buckets.lastKey().number();
                unit = Math.max(unit, selectUnit(minMillis, maxMillis));
                List<Long> keys = listKeys(unit, minMillis, maxMillis);
                multiple = UNITS.get(unit).multiples.stream()
                        .filter(candidate -> Math.ceilDiv(keys.size(), candidate) <= targetCount)
                        .findFirst()
                        .orElseThrow(() -> StoreException.ofIllegalArgument(
                                "the dates span more than " + targetCount + " centuries"));
                for (int index = 0; index < keys.size(); index += multiple) {
                    combined.put(TypedValue.ofNumber(ValueType.DATE, keys.get(index)), Bucket.createEmpty(children));
                }
                buckets.forEach((key, bucket) -> {
                    WireWriter writer = new WireWriter();
                    bucket.writeTo(writer);
                    combined.floorEntry(key).getValue().mergeFrom(writer.toReader(), context.task);
                });
            }
            histograms.get(unit).renderBuckets(List.copyOf(combined.entrySet()), context);
            context.generator.writeStringField("interval", multiple + UNITS.get(unit).symbol);
        }
    }
}
