package io.seqstore.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.fetch.FetchOptions;
import io.seqstore.search.fetch.HitRenderer;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.sort.BatchHits;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitBound;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortValueWriter;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@code top_hits} aggregation, and {@code top_metrics}, which shows only doc values. Each shard renders the hits of
 * the buckets that it returns.
 */
record TopHitsAggregation(int from, int size, HitOrder order, FetchOptions fetchOptions, boolean showsMetrics)
        implements Aggregation {
    private static final int MAX_WINDOW_SIZE = 100;
    private static final byte[] NOT_RENDERED = new byte[0];

    static TopHitsAggregation parse(JsonFields fields) {
        return parse(fields, false);
    }

    static TopHitsAggregation parseTopMetrics(JsonFields fields) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", fields.getInt("size", 1, 1))
                .put("_source", false)
                .set("sort", fields.requireNode("sort"));
        JsonFields.toElements(fields.requireNode("metrics"))
                .forEach(metric -> body.withArrayProperty("docvalue_fields")
                        .add(JsonFields.ofSupportedKeys("metrics", metric, "field")
                                .requireString("field")));
        return parse(new JsonFields("top_metrics", body), true);
    }

    private static TopHitsAggregation parse(JsonFields fields, boolean showsMetrics) {
        fields.rejectKeys(List.of("highlight"));
        TopHitsAggregation aggregation = new TopHitsAggregation(
                fields.getInt("from", 0, 0),
                fields.getInt("size", 3, 1),
                HitOrder.parse(fields.getNode("sort")),
                FetchOptions.parse(fields),
                showsMetrics);
        if ((long) aggregation.from + aggregation.size > MAX_WINDOW_SIZE) {
            throw StoreException.ofIllegalArgument("[from] of [" + aggregation.from + "] plus [size] of ["
                    + aggregation.size + "] in [top_hits] exceeds the limit of [" + MAX_WINDOW_SIZE + "]");
        }
        return aggregation;
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        ScoreReader scores = order.usesScores()
                ? new ScoreReader(context.getShard().createWeight(context.query, ScoreMode.COMPLETE))
                : null;
        context.reserveBytes(20L
                * DocumentBatch.CAPACITY
                * (2L * order.keys().size() + fetchOptions.docValueFields().size()));
        BatchHits batchHits = new BatchHits(order, context.shardIndex, context.getShard(), context.documentLoader);
        HitRenderer renderer = new HitRenderer(fetchOptions, _ -> MatchAllDocsQuery.INSTANCE, context.getShard());
        BucketStates<Result> results = new BucketStates<>(context, 256, Result::new);
        return new Aggregator() {
            @Override
            public void startSegment(LeafReaderContext segment) throws IOException {
                batchHits.openSegment(segment);
                if (scores != null) {
                    scores.openSegment(segment);
                }
            }

            @Override
            public void collectBatch(DocumentBatch batch) throws IOException {
                batchHits.readRanks(batch, 0);
                float[] batchScores = scores == null ? null : scores.readScores(batch);
                boolean reversed = batchHits.isVisitedInReverse();
                for (int index = 0; index < batch.count; index++) {
                    int position = reversed ? batch.count - 1 - index : index;
                    Result result = results.getOrCreate(batch.buckets[position]);
                    result.totalHits++;
                    float score = batchScores == null ? Float.NaN : batchScores[position];
                    if (result.bottom == null || result.bottom.compareDocument(batch, position) <= 0) {
                        context.reserveBytes(
                                result.offerHit(batchHits.createHit(batch, position, score), NOT_RENDERED));
                        result.bottom = result.hits.size() < from + size
                                ? null
                                : new HitBound(result.hits.lastKey(), batchHits);
                    }
                }
            }

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                Result result = results.getOrEmpty(parentBucket);
                renderer.renderHits(List.copyOf(result.hits.keySet()), context.documentLoader, result.hits::put);
                return result;
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private final class Result implements AggregationResult {
        final NavigableMap<Hit, byte[]> hits = new TreeMap<>(order);
        long totalHits;

        /** While a shard collects: the last of {@link #hits}, once they are complete. */
        @Nullable
        HitBound bottom;

        /** Returns the growth in heap bytes. */
        long offerHit(Hit hit, byte[] json) {
            if (hits.size() < from + size) {
                hits.put(hit, json);
                return hit.estimateHeapBytes() + json.length;
            }
            if (order.compare(hit, hits.lastKey()) > 0) {
                return 0;
            }
            hits.put(hit, json);
            return Math.max(0, json.length - hits.pollLastEntry().getValue().length);
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeVarLong(totalHits).writeVarInt(hits.size());
            hits.forEach((hit, json) -> {
                hit.writeTo(writer);
                writer.writeByteArray(json);
            });
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            totalHits += reader.readVarLong();
            for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
                task.reserveBytes(offerHit(Hit.readFrom(reader), reader.readByteArray()));
            }
        }

        @Override
        public String getTypeName() {
            return showsMetrics ? "top_metrics" : "top_hits";
        }

        private void renderMetrics(RenderContext context) throws IOException {
            JsonGenerator generator = context.generator;
            generator.writeArrayFieldStart("top");
            for (Map.Entry<Hit, byte[]> entry : hits.entrySet()) {
                generator.writeStartObject();
                generator.writeArrayFieldStart("sort");
                for (TypedValue value : entry.getKey().sortValues()) {
                    if (value == null || value.type().isDate()) {
                        generator.writeString(
                                value == null
                                        ? null
                                        : new ValueFormat(FieldFormat.ofType(value.type()), null, ZoneOffset.UTC)
                                                .formatValue(value));
                    } else {
                        ValueFormat.writeRawValue(value, generator);
                    }
                }
                generator.writeEndArray();
                generator.writeObjectFieldStart("metrics");
                JsonNode values = Json.MAPPER.readTree(entry.getValue()).path("fields");
                for (FetchOptions.FieldRequest metric : fetchOptions.docValueFields()) {
                    generator.writeObjectField(
                            metric.pattern(), values.path(metric.pattern()).get(0));
                }
                generator.writeEndObject();
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            JsonGenerator generator = context.generator;
            if (showsMetrics) {
                renderMetrics(context);
                return;
            }
            generator.writeObjectFieldStart("hits");
            generator.writeObjectFieldStart("total");
            generator.writeNumberField("value", totalHits);
            generator.writeStringField("relation", "eq");
            generator.writeEndObject();
            generator.writeObjectField(
                    "max_score",
                    order.isByRelevance() && !hits.isEmpty() ? hits.firstKey().score() : null);
            generator.writeArrayFieldStart("hits");
            SortValueWriter writer = new SortValueWriter(order, context.fieldTypes, context.positions);
            for (Map.Entry<Hit, byte[]> entry :
                    hits.entrySet().stream().skip(from).toList()) {
                writer.writeHit(entry.getKey(), new BytesRef(entry.getValue()), generator);
            }
            generator.writeEndArray();
            generator.writeEndObject();
        }
    }
}
