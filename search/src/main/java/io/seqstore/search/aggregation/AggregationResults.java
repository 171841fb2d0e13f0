package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** One partial result for each of a group of {@link Aggregations}. Not thread-safe. */
public final class AggregationResults {
    private static final int TREE_BYTES_PER_JSON_BYTE = 12;

    private final Aggregations aggregations;
    private final AggregationResult[] results;

    AggregationResults(Aggregations aggregations, AggregationResult[] results) {
        this.aggregations = aggregations;
        this.results = results;
    }

    public AggregationResult getResult(int index) {
        return results[index];
    }

    /** Passes the key and document count of each bucket of the first aggregation, which is a terms or histogram aggregation. */
    public void forEachBucket(ObjLongConsumer<TypedValue> consumer) {
        ((KeyedResult<?>) results[0]).buckets.forEach((key, bucket) -> consumer.accept(key, bucket.documentCount));
    }

    public void writeTo(WireWriter writer) {
        for (AggregationResult result : results) {
            result.writeTo(writer);
        }
    }

    public void mergeFrom(WireReader reader, SearchTask task) {
        for (AggregationResult result : results) {
            result.mergeFrom(reader, task);
        }
    }

    /** Writes one JSON field for each top-level aggregation, after running the pipelines. */
    public void renderResponseFields(RenderContext context) throws IOException {
        SearchTask task = context.task;
        if (!aggregations.hasPipelines()) {
            renderFields(context);
            return;
        }
        byte[] json = RawJson.renderObject(
                task,
                generator -> renderFields(
                        new RenderContext(generator, context.typedKeys, context.fieldTypes, context.positions, task)));
        task.reserveBytes((long) TREE_BYTES_PER_JSON_BYTE * json.length);
        ObjectNode tree = ResultTree.parse(json);
        aggregations.applyPipelines(List.of(tree), context.typedKeys, task);
        for (Map.Entry<String, JsonNode> entry : tree.properties()) {
            context.generator.writeObjectField(entry.getKey(), entry.getValue());
        }
    }

    /** Writes one JSON field per aggregation. */
    public void renderFields(RenderContext context) throws IOException {
        for (int index = 0; index < results.length; index++) {
            Aggregations.Entry entry = aggregations.entries.get(index);
            if (entry.aggregation() instanceof KeyListAggregation keyList) {
                context.keysByTerms.put(keyList.owner(), ((KeyedResult<?>) results[index]).buckets.keySet());
                continue;
            }
            context.generator.writeObjectFieldStart(
                    context.typedKeys
                            ? results[index].getTypeName(context.fieldTypes) + "#" + entry.name()
                            : entry.name());
            if (entry.meta() != null) {
                context.generator.writeObjectField("meta", entry.meta());
            }
            results[index].renderFields(context);
            context.generator.writeEndObject();
        }
    }

    double getOrderValue(List<String> path) {
        for (int index = 0; index < results.length; index++) {
            if (aggregations.entries.get(index).name().equals(path.getFirst())) {
                return results[index].getOrderValue(path.subList(1, path.size()));
            }
        }
        throw StoreException.ofIllegalArgument(
                "[order] refers to the unknown sub-aggregation [" + path.getFirst() + "]");
    }
}
