package io.seqstore.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code multi_terms} aggregation. It collects every combination, as a composite aggregation does, so it is exact. */
record MultiTermsAggregation(CompositeAggregation combinations, BucketOrder order, int size, int minDocumentCount)
        implements Aggregation {
    static MultiTermsAggregation parse(JsonFields fields, Aggregations children) {
        List<CompositeSource> sources = JsonFields.toElements(fields.requireNode("terms")).stream()
                .map(term -> new CompositeSource(
                        "",
                        FieldOptions.parse(
                                "multi_terms",
                                JsonFields.ofSupportedKeys("terms", term, "field", "missing", "format", "time_zone")),
                        null,
                        false,
                        false,
                        false))
                .toList();
        if (sources.size() < 2 || sources.size() > CompositeAggregation.MAX_SOURCE_COUNT) {
            throw JsonFields.createError(
                    "[multi_terms] requires 2 to [" + CompositeAggregation.MAX_SOURCE_COUNT + "] [terms]");
        }
        fields.ignoreKeys("shard_size", "collect_mode");
        fields.getChoice("show_term_doc_count_error", "false");
        return new MultiTermsAggregation(
                new CompositeAggregation(sources, RenderContext.MAX_BUCKET_COUNT + 1, null, children),
                new BucketOrder(fields.getNode("order"), children),
                fields.getInt("size", 10, 1),
                TermsAggregation.parseMinDocumentCount(fields, 1));
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        if (!topLevel) {
            throw JsonFields.createError("[multi_terms] is not supported as a sub-aggregation");
        }
        return combinations.createAggregator(context, true);
    }

    @Override
    public AggregationResult createResult() {
        return new OrderedResult(combinations.new Result());
    }

    private final class OrderedResult implements AggregationResult {
        private final CompositeAggregation.Result all;

        OrderedResult(CompositeAggregation.Result all) {
            this.all = all;
        }

        @Override
        public void writeTo(WireWriter writer) {
            all.writeTo(writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            all.mergeFrom(reader, task);
        }

        @Override
        public String getTypeName() {
            return "multi_terms";
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            RenderContext.checkBucketCount(all.buckets.size());
            List<Map.Entry<List<@Nullable TypedValue>, Bucket>> entries = all.buckets.entrySet().stream()
                    .filter(entry -> entry.getValue().documentCount >= minDocumentCount)
                    .toList();
            // The entries are in key order, so the index of each stands for its key.
            List<Map.Entry<TypedValue, Bucket>> sorted = IntStream.range(0, entries.size())
                    .mapToObj(index -> Map.entry(
                            TypedValue.ofNumber(ValueType.LONG, index),
                            entries.get(index).getValue()))
                    .sorted(order)
                    .toList();
            context.generator.writeNumberField("doc_count_error_upper_bound", 0);
            context.generator.writeNumberField(
                    "sum_other_doc_count",
                    context.scaleCount(sorted.stream()
                            .skip(size)
                            .mapToLong(entry -> entry.getValue().documentCount)
                            .sum()));
            List<ValueFormat> formats = combinations.sources().stream()
                    .map(source -> source.options().resolveFormat(context.fieldTypes))
                    .toList();
            context.startBuckets(false);
            for (Map.Entry<TypedValue, Bucket> entry : sorted.subList(0, Math.min(size, sorted.size()))) {
                context.startBucket("");
                renderKey(entries.get((int) entry.getKey().number()).getKey(), formats, context.generator);
                context.endBucket(entry.getValue());
            }
            context.endBuckets();
        }

        private static void renderKey(
                List<@Nullable TypedValue> key, List<ValueFormat> formats, JsonGenerator generator) throws IOException {
            List<String> texts = new ArrayList<>();
            generator.writeArrayFieldStart("key");
            for (int index = 0; index < key.size(); index++) {
                ValueFormat format = formats.get(index);
                TypedValue value = requireNonNull(key.get(index)).castToKeyType(format.getType());
                texts.add(format.formatValue(value));
                if (value.type() == ValueType.BOOLEAN) {
                    generator.writeBoolean(value.number() != 0);
                } else if (format.hasTextForm()) {
                    generator.writeString(texts.getLast());
                } else {
                    ValueFormat.writeRawValue(value, generator);
                }
            }
            generator.writeEndArray();
            generator.writeStringField("key_as_string", String.join("|", texts));
        }
    }
}
