package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code composite} aggregation: the first {@code size} combinations of its sources' keys that follow {@code after}. */
record CompositeAggregation(
        List<CompositeSource> sources, int size, @Nullable JsonNode after, Aggregations children)
        implements Aggregation {
    static final int MAX_SOURCE_COUNT = 16;

    static CompositeAggregation parse(JsonFields fields, Aggregations children) {
        List<CompositeSource> sources = JsonFields.toElements(fields.requireNode("sources")).stream()
                .map(CompositeSource::parse)
                .toList();
        List<String> names =
                sources.stream().map(CompositeSource::name).distinct().toList();
        if (names.isEmpty() || names.size() > MAX_SOURCE_COUNT || names.size() != sources.size()) {
            throw JsonFields.createError(
                    "[composite] requires 1 to [" + MAX_SOURCE_COUNT + "] [sources] with distinct names");
        }
        JsonNode after = fields.getNode("after");
        if (after != null && (after.size() != names.size() || !names.stream().allMatch(after::has))) {
            throw JsonFields.createError("[after] must have exactly the keys " + names);
        }
        int size = fields.getInt("size", 10, 1);
        RenderContext.checkBucketCount(size);
        return new CompositeAggregation(sources, size, after, children);
    }

    /** Compares the first {@code length} elements. */
    @SuppressWarnings("ReferenceEquality") // Readers reuse their keys, so equal ones are mostly identical.
    int compareKeys(List<@Nullable TypedValue> left, List<@Nullable TypedValue> right, int length) {
        for (int index = 0; index < length; index++) {
            int comparison = left.get(index) == right.get(index)
                    ? 0
                    : sources.get(index).compareValues(left.get(index), right.get(index));
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    int compareKeys(List<@Nullable TypedValue> left, List<@Nullable TypedValue> right) {
        return compareKeys(left, right, sources.size());
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        if (!topLevel) {
            throw JsonFields.createError("[composite] is not supported as a sub-aggregation");
        }
        return new CompositeAggregator(this, context);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    final class Result implements AggregationResult {
        final NavigableMap<List<@Nullable TypedValue>, Bucket> buckets =
                new TreeMap<>(CompositeAggregation.this::compareKeys);

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarInt(buckets.size());
            buckets.forEach((key, bucket) -> {
                for (int index = 0; index < key.size(); index++) {
                    TypedValue.writeOptional(key.get(index), writer);
                }
                bucket.writeTo(writer);
            });
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
                int start = reader.getPosition();
                List<@Nullable TypedValue> key = new ArrayList<>(sources.size());
                sources.forEach(_ -> key.add(TypedValue.readOptional(reader)));
                if (buckets.size() < size && !buckets.containsKey(key)) {
                    task.reserveBytes(children.estimateBucketBytes() + 64L * key.size() + reader.getPosition() - start);
                }
                buckets.computeIfAbsent(key, _ -> Bucket.createEmpty(children)).mergeFrom(reader, task);
                if (buckets.size() > size) {
                    buckets.pollLastEntry();
                }
            }
        }

        @Override
        public String getTypeName() {
            return "composite";
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (!buckets.isEmpty()) {
                renderKey("after_key", buckets.lastKey(), context);
            }
            context.startBuckets(false);
            for (Map.Entry<List<@Nullable TypedValue>, Bucket> entry : buckets.entrySet()) {
                context.startBucket("");
                renderKey("key", entry.getKey(), context);
                context.endBucket(entry.getValue());
            }
            context.endBuckets();
        }

        private void renderKey(String name, List<@Nullable TypedValue> key, RenderContext context) throws IOException {
            context.generator.writeObjectFieldStart(name);
            for (int index = 0; index < key.size(); index++) {
                sources.get(index).renderValue(key.get(index), context);
            }
            context.generator.writeEndObject();
        }
    }
}
