package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.field.ExistsQueries;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;

/**
 * The {@code filters} aggregation, and its single-bucket forms {@code filter} and {@code missing}.
 *
 * @param names one per filter, and one more if there is a bucket for documents that match no filter
 */
record FiltersAggregation(
        String type, List<QueryDefinition> filters, List<String> names, Layout layout, Aggregations children)
        implements Aggregation {
    /** Testing one match against a filter costs about as much as running the filter on this many documents. */
    private static final int DOCUMENTS_PER_LOOKUP = 32;

    enum Layout {
        SINGLE_BUCKET,
        ANONYMOUS_ARRAY,
        NAMED_ARRAY,
        OBJECT
    }

    static FiltersAggregation ofSingleBucket(String type, QueryDefinition filter, Aggregations children) {
        return new FiltersAggregation(type, List.of(filter), List.of(""), Layout.SINGLE_BUCKET, children);
    }

    static FiltersAggregation ofMissingField(String field, Aggregations children) {
        return ofSingleBucket(
                "missing", context -> Queries.negate(ExistsQueries.createQuery(context, field)), children);
    }

    static FiltersAggregation parse(JsonFields fields, Aggregations children, QueryParser queryParser) {
        JsonNode definitions = fields.requireNode("filters");
        if (definitions.isEmpty()) {
            throw StoreException.ofIllegalArgument("[filters] requires at least one filter");
        }
        List<String> names = new ArrayList<>(
                definitions.isArray()
                        ? Collections.nCopies(definitions.size(), "")
                        : definitions
                                .propertyStream()
                                .map(Map.Entry::getKey)
                                .sorted()
                                .toList());
        List<QueryDefinition> filters = (definitions.isArray()
                        ? definitions.valueStream()
                        : names.stream().map(definitions::get))
                .map(queryParser::parseQuery)
                .toList();
        if (fields.getBoolean("other_bucket", fields.getNode("other_bucket_key") != null)) {
            names.add(fields.getString("other_bucket_key", "_other_"));
        }
        Layout namedLayout = fields.getBoolean("keyed", true) ? Layout.OBJECT : Layout.NAMED_ARRAY;
        return new FiltersAggregation(
                "filters", filters, names, definitions.isArray() ? Layout.ANONYMOUS_ARRAY : namedLayout, children);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        List<Weight> weights = new ArrayList<>();
        for (QueryDefinition filter : filters) {
            weights.add(context.getShard().createWeight(filter, ScoreMode.COMPLETE_NO_SCORES));
        }
        return new BucketAggregator(children, context, topLevel) {
            private final Bits[] matches = new Bits[weights.size()];

            @Override
            void openSegment(LeafReaderContext segment) throws IOException {
                if (!topLevel) {
                    openFilters(segment);
                }
            }

            private void openFilters(LeafReaderContext segment) throws IOException {
                for (int key = 0; key < matches.length; key++) {
                    matches[key] = new SegmentMatches(context.getShard(), segment, weights.get(key)).toSequentialBits();
                }
            }

            @Override
            public void collectSegment(SegmentMatches queryMatches) throws IOException {
                LeafReaderContext segment = queryMatches.getSegment();
                if (isCountOnly()
                        && queryMatches.getKnownCount() > segment.reader().maxDoc() / DOCUMENTS_PER_LOOKUP) {
                    countIntersections(segment, queryMatches.toBitSet());
                } else {
                    openFilters(segment);
                    queryMatches.forEachBatch(this::collectBatch);
                }
            }

            private void countIntersections(LeafReaderContext segment, FixedBitSet queryBits) throws IOException {
                FixedBitSet otherBits = queryBits.clone();
                for (int key = 0; key < matches.length; key++) {
                    FixedBitSet filterBits =
                            new SegmentMatches(context.getShard(), segment, weights.get(key)).toBitSet();
                    addCount(key, FixedBitSet.intersectionCount(queryBits, filterBits));
                    otherBits.andNot(filterBits);
                }
                addCount(matches.length, otherBits.cardinality());
            }

            @Override
            void assignKeys(DocumentBatch batch) throws IOException {
                for (int position = 0; position < batch.count; position++) {
                    boolean isOther = names.size() > matches.length;
                    for (int key = 0; key < matches.length; key++) {
                        if (matches[key].get(batch.documents[position])) {
                            isOther = false;
                            addDocument(batch, position, key);
                        }
                    }
                    if (isOther) {
                        addDocument(batch, position, matches.length);
                    }
                }
            }

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                return new Result(
                        NumberedBuckets.build(FiltersAggregation.this.children, this, parentBucket, names.size()));
            }
        };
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
            return type;
        }

        @Override
        public double getOrderValue(List<String> path) {
            return layout == Layout.SINGLE_BUCKET
                    ? buckets.getBucket(0).getOrderValue(path)
                    : AggregationResult.super.getOrderValue(path);
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (layout == Layout.SINGLE_BUCKET) {
                buckets.getBucket(0).renderFields(context);
                return;
            }
            context.startBuckets(layout == Layout.OBJECT);
            for (int index = 0; index < names.size(); index++) {
                context.startBucket(names.get(index));
                if (layout == Layout.NAMED_ARRAY) {
                    context.generator.writeStringField("key", names.get(index));
                }
                context.endBucket(buckets.getBucket(index));
            }
            context.endBuckets();
        }
    }
}
