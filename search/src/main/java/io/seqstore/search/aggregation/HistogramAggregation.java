package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code histogram} and {@code date_histogram} aggregations. Empty buckets are added only while rendering. */
final class HistogramAggregation implements Aggregation {
    record Bounds(@Nullable JsonNode minimum, @Nullable JsonNode maximum) {
        static Bounds parse(JsonFields parent, String key) {
            JsonNode definition = parent.getNode(key);
            if (definition == null) {
                return new Bounds(null, null);
            }
            JsonFields fields = new JsonFields(key, definition);
            Bounds bounds = new Bounds(fields.getScalar("min"), fields.getScalar("max"));
            fields.rejectUnreadKeys();
            return bounds;
        }
    }

    final HistogramScale scale;
    final FieldOptions options;
    final Aggregations children;
    final Bounds hardBounds;
    final long nowMillis;
    private final Bounds extendedBounds;
    private final int minDocumentCount;
    private final boolean keyed;
    private final @Nullable BucketOrder order;

    HistogramAggregation(String type, HistogramScale scale, JsonFields fields, Aggregations children, long nowMillis) {
        this.scale = scale;
        this.options = FieldOptions.parse(type, fields);
        this.children = children;
        this.nowMillis = nowMillis;
        this.hardBounds = Bounds.parse(fields, "hard_bounds");
        this.extendedBounds = Bounds.parse(fields, "extended_bounds");
        this.minDocumentCount = fields.getInt("min_doc_count", 0, 0);
        this.keyed = fields.getBoolean("keyed", false);
        this.order = fields.getNode("order") == null ? null : new BucketOrder(fields.getNode("order"), children);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        return new HistogramAggregator(this, context, topLevel);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    void renderBuckets(List<Map.Entry<TypedValue, Bucket>> entries, RenderContext context) throws IOException {
        ValueFormat format = options.resolveFormat(context.fieldTypes, scale.getKeyType());
        context.startBuckets(keyed);
        for (Map.Entry<TypedValue, Bucket> entry : entries) {
            String text = format.hasTextForm()
                    ? format.formatDouble(entry.getKey().toDouble())
                    : format.formatValue(entry.getKey());
            context.startBucket(text);
            if (format.hasTextForm()) {
                context.generator.writeStringField("key_as_string", text);
            }
            context.generator.writeFieldName("key");
            ValueFormat.writeRawValue(entry.getKey(), context.generator);
            boolean wasInGapBucket = context.isInGapBucket;
            context.isInGapBucket |= entry.getValue().documentCount == 0;
            context.endBucket(entry.getValue());
            context.isInGapBucket = wasInGapBucket;
        }
        context.endBuckets();
    }

    final class Result extends KeyedResult<NavigableMap<TypedValue, Bucket>> {
        Result() {
            super(children, new TreeMap<>());
        }

        @Override
        public void writeTo(WireWriter writer) {
            writeBuckets(buckets.entrySet(), writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            mergeBuckets(reader, task);
        }

        @Override
        public String getTypeName() {
            return options.aggregationType();
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            ValueFormat format = options.resolveFormat(context.fieldTypes, scale.getKeyType());
            List<Map.Entry<TypedValue, Bucket>> entries =
                    new ArrayList<>((minDocumentCount == 0 ? addEmptyBuckets(format) : buckets).entrySet());
            entries.removeIf(entry -> entry.getValue().documentCount < minDocumentCount);
            if (order != null) {
                entries.sort(order);
            }
            renderBuckets(entries, context);
        }

        private Map<TypedValue, Bucket> addEmptyBuckets(ValueFormat format) {
            long firstKey =
                    buckets.isEmpty() ? Long.MAX_VALUE : buckets.firstKey().number();
            long lastKey =
                    buckets.isEmpty() ? Long.MIN_VALUE : buckets.lastKey().number();
            double minimum = format.parseBound(extendedBounds.minimum, nowMillis, Double.NaN);
            double maximum = format.parseBound(extendedBounds.maximum, nowMillis, Double.NaN);
            if (minimum > maximum) {
                throw StoreException.ofIllegalArgument("[extended_bounds.min] of [" + extendedBounds.minimum
                        + "] exceeds [extended_bounds.max] of [" + extendedBounds.maximum + "]");
            }
            if (minimum < format.parseBound(hardBounds.minimum, nowMillis, Double.NaN)
                    || maximum > format.parseBound(hardBounds.maximum, nowMillis, Double.NaN)) {
                throw StoreException.ofIllegalArgument("[extended_bounds] must lie within [hard_bounds]");
            }
            firstKey = Double.isNaN(minimum) ? firstKey : Math.min(firstKey, scale.getExtendedKey(minimum));
            lastKey = Double.isNaN(maximum) ? lastKey : Math.max(lastKey, scale.getExtendedKey(maximum));
            Bucket emptyBucket = Bucket.createEmpty(children);
            Map<TypedValue, Bucket> allBuckets = new TreeMap<>(buckets);

            for (long key = firstKey; key <= lastKey; key = scale.getNextKey(key)) {
                allBuckets.putIfAbsent(TypedValue.ofNumber(scale.getKeyType(), key), emptyBucket);
                RenderContext.checkBucketCount(allBuckets.size());
                if (key == lastKey) {
                    break; // The next key can overflow.
                }
            }
            return allBuckets;
        }
    }
}
