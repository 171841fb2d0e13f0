package io.seqstore.search.aggregation;

import io.seqstore.common.Json;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The aggregations {@code terms} and {@code rare_terms}. Each shard, and then each node, passes on its first {@code shard_size} buckets. */
final class TermsAggregation implements Aggregation {
    final FieldOptions options;
    final Aggregations children;
    final BucketOrder order;
    final int shardSize;
    final int minDocumentCount;
    final @Nullable KeyFilter include;
    final @Nullable KeyFilter exclude;
    private final int size;

    /** 0, unless this is {@code rare_terms}. */
    private final int maxDocumentCount;

    TermsAggregation(JsonFields fields, Aggregations children) {
        this.options = FieldOptions.parse("terms", fields);
        this.children = children;
        this.order = new BucketOrder(fields.getNode("order"), children);
        this.size = fields.getInt("size", 10, 1);
        // The lower bound makes counts exact for fields with few values, at little cost.
        int defaultShardSize = Math.max(children.isEmpty() ? 256 : 64, (int) (size * 1.5 + 10));
        this.shardSize = Math.max(size, fields.getInt("shard_size", defaultShardSize, 1));
        this.minDocumentCount = parseMinDocumentCount(fields, 0);
        this.maxDocumentCount = 0;
        this.include = KeyFilter.parse(fields, "include");
        this.exclude = KeyFilter.parse(fields, "exclude");
        fields.getChoice("show_term_doc_count_error", "false");
        fields.ignoreKeys("collect_mode", "execution_hint");
    }

    private TermsAggregation(TermsAggregation owner) {
        this.options = owner.options;
        this.children = Aggregations.NONE;
        this.order = owner.order.getKeyOrder();
        this.size = owner.size;
        this.shardSize = owner.shardSize;
        this.minDocumentCount = 0;
        this.maxDocumentCount = 0;
        this.include = owner.include;
        this.exclude = owner.exclude;
    }

    private TermsAggregation(JsonFields fields, Aggregations children, int maxDocumentCount) {
        this.options = FieldOptions.parse("rare_terms", fields);
        this.children = children;
        this.order = new BucketOrder(Json.MAPPER.createObjectNode().put("_count", "asc"), children);
        // A term is rare only if no shard has it often, so every shard returns all its terms.
        this.size = Integer.MAX_VALUE;
        this.shardSize = Integer.MAX_VALUE;
        this.minDocumentCount = 1;
        this.maxDocumentCount = maxDocumentCount;
        this.include = KeyFilter.parse(fields, "include");
        this.exclude = KeyFilter.parse(fields, "exclude");
    }

    static TermsAggregation parseRareTerms(JsonFields fields, Aggregations children) {
        fields.ignoreKeys("precision");
        return new TermsAggregation(fields, children, fields.getInt("max_doc_count", 1, 1));
    }

    /** Up to {@code min_doc_count}, {@code shard_min_doc_count} only permits an approximation of the same result. */
    static int parseMinDocumentCount(JsonFields fields, int minimum) {
        int count = fields.getInt("min_doc_count", 1, minimum);
        if (fields.getInt("shard_min_doc_count", 0, 0) > count) {
            throw JsonFields.createError("[shard_min_doc_count] must not exceed [min_doc_count] of [" + count + "]");
        }
        return count;
    }

    /** Returns an aggregation that selects the same keys as this one does among empty buckets. */
    TermsAggregation createKeyListing() {
        return new TermsAggregation(this);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        return new TermsAggregator(this, context, topLevel);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    final class Result extends KeyedResult<Map<TypedValue, Bucket>> {
        private long otherDocumentCount;
        /** The most by which a bucket's count can be too low, or -1 if that is unknown. */
        private long countError;

        Result() {
            super(children, new HashMap<>());
        }

        /** Records that buckets with {@code documentCount} documents in total, all ordered after {@code lastKept}, were dropped. */
        void recordDroppedBuckets(long documentCount, Bucket lastKept) {
            otherDocumentCount += documentCount;
            // In key order the first buckets are complete, but [min_doc_count] can remove those and expose later ones.
            if (documentCount > 0 && (!order.isByKey() || minDocumentCount > 1)) {
                addCountError(order.isByDescendingCount() ? lastKept.documentCount : -1);
            }
        }

        private void addCountError(long error) {
            countError = error < 0 || countError < 0 ? -1 : countError + error;
        }

        private List<Map.Entry<TypedValue, Bucket>> selectBuckets(int limit, int minimumCount) {
            return buckets.entrySet().stream()
                    .filter(entry -> entry.getValue().documentCount >= minimumCount)
                    .sorted(order)
                    .limit(limit)
                    .toList();
        }

        private long countDocumentsOutside(List<Map.Entry<TypedValue, Bucket>> selected, int minimumCount) {
            return buckets.values().stream()
                            .filter(bucket -> bucket.documentCount >= minimumCount)
                            .mapToLong(bucket -> bucket.documentCount)
                            .sum()
                    - selected.stream()
                            .mapToLong(entry -> entry.getValue().documentCount)
                            .sum();
        }

        @Override
        public void writeTo(WireWriter writer) {
            if (buckets.size() <= shardSize) {
                writeBuckets(buckets.entrySet(), writer);
            } else {
                List<Map.Entry<TypedValue, Bucket>> selected = selectBuckets(shardSize, 0);
                recordDroppedBuckets(
                        countDocumentsOutside(selected, 0), selected.getLast().getValue());
                writeBuckets(selected, writer);
            }
            writer.writeVarLong(otherDocumentCount).writeSignedVarLong(countError);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            mergeBuckets(reader, task);
            otherDocumentCount += reader.readVarLong();
            addCountError(reader.readSignedVarLong());
        }

        @Override
        public String getTypeName() {
            return "terms";
        }

        @Override
        public String getTypeName(FieldTypes types) {
            ValueType type = options.resolveFormat(types).getType();
            // Clients have no type for rare decimals.
            if (maxDocumentCount > 0 && !type.isFloatingPoint()) {
                return type.isBinary() ? "srareterms" : "lrareterms";
            }
            return type.isBinary() ? "sterms" : type.isFloatingPoint() ? "dterms" : "lterms";
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (!context.isInGapBucket) {
                Bucket emptyBucket = Bucket.createEmpty(children);
                context.keysByTerms
                        .getOrDefault(TermsAggregation.this, Set.of())
                        .forEach(key -> buckets.putIfAbsent(key, emptyBucket));
            }
            if (maxDocumentCount > 0) {
                buckets.values().removeIf(bucket -> bucket.documentCount > maxDocumentCount);
            }
            List<Map.Entry<TypedValue, Bucket>> selected = selectBuckets(size, minDocumentCount).stream()
                    .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
                    .toList();

            long omittedCount = countDocumentsOutside(selected, minDocumentCount);
            // Otherwise each parent bucket would keep all listed keys.
            buckets.values().removeIf(bucket -> bucket.documentCount == 0);
            ValueFormat format = options.resolveFormat(context.fieldTypes);
            if (maxDocumentCount == 0) {
                context.generator.writeNumberField("doc_count_error_upper_bound", countError);
                context.generator.writeNumberField(
                        "sum_other_doc_count", context.scaleCount(otherDocumentCount + omittedCount));
            }
            context.startBuckets(false);
            for (Map.Entry<TypedValue, Bucket> entry : selected) {
                context.startBucket("");
                context.generator.writeFieldName("key");
                TypedValue key = entry.getKey().castToKeyType(format.getType());
                ValueFormat.writeRawValue(key, context.generator);
                if (format.hasTextForm()) {
                    context.generator.writeStringField("key_as_string", format.formatValue(key));
                }
                context.endBucket(entry.getValue());
            }
            context.endBuckets();
        }
    }
}
