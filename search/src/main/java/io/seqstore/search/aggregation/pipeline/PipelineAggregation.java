package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One pipeline aggregation. It edits rendered JSON, so it works below and beside every kind of bucket aggregation.
 *
 * @param inputs the paths that it reads
 */
public record PipelineAggregation(
        String name,
        String type,
        List<BucketPath> inputs,
        Operation operation,
        @Nullable JsonNode meta,
        @Nullable String numberPattern) {
    /** The types that read and write the objects beside them. The others process the buckets of their parent. */
    private static final Set<String> SIBLING_TYPES =
            Set.of("avg_bucket", "sum_bucket", "min_bucket", "max_bucket", "stats_bucket");

    private static final Set<String> SERIES_TYPES = Set.of("derivative", "cumulative_sum", "serial_diff", "moving_fn");
    private static final Set<String> BUCKET_TYPES = Set.of("bucket_script", "bucket_selector", "bucket_sort");

    private static final int RESULT_BYTES = 256;

    interface Operation {
        /** @param objects the parent's buckets, which it may reorder and remove, or the one object that holds the siblings */
        void apply(List<ObjectNode> objects, Output output);
    }

    /** Adds the result of the pipeline to a bucket. */
    record Output(PipelineAggregation pipeline, boolean typedKeys, SearchTask task) {
        ObjectNode addResult(ObjectNode bucket, String typeName) {
            task.reserveBytes(RESULT_BYTES);
            if (!typedKeys && bucket.has(pipeline.name)) {
                throw StoreException.ofIllegalArgument(
                        "the name of pipeline aggregation [" + pipeline.name + "] is a field of its bucket");
            }
            ObjectNode result = bucket.putObject(typedKeys ? typeName + "#" + pipeline.name : pipeline.name);
            return pipeline.meta == null ? result : result.set("meta", pipeline.meta);
        }

        void addValue(ObjectNode bucket, double value) {
            putNumber(addResult(bucket, "simple_value"), "value", value);
        }

        void putNumber(ObjectNode result, String key, double value) {
            result.put(key, Double.isFinite(value) ? Double.valueOf(value) : null);
            if (pipeline.numberPattern != null && Double.isFinite(value)) {
                result.put(
                        key + "_as_string",
                        new ValueFormat(FieldFormat.ofType(ValueType.DOUBLE), pipeline.numberPattern, ZoneOffset.UTC)
                                .formatDouble(value));
            }
        }
    }

    public static boolean isPipelineType(String type) {
        return SIBLING_TYPES.contains(type) || SERIES_TYPES.contains(type) || BUCKET_TYPES.contains(type);
    }

    /** @param parentType the type of the enclosing aggregation, or "" at the top level */
    public static PipelineAggregation parse(
            String name, String type, JsonNode body, @Nullable JsonNode meta, String parentType, PathScope scope) {
        if (SERIES_TYPES.contains(type)
                ? !parentType.endsWith("histogram")
                : BUCKET_TYPES.contains(type) && Set.of("", "filter", "missing").contains(parentType)) {
            throw StoreException.ofIllegalArgument("[" + type + "] aggregation [" + name + "] must be inside "
                    + (SERIES_TYPES.contains(type)
                            ? "a histogram or date_histogram"
                            : "an aggregation with several buckets"));
        }
        JsonFields fields = new JsonFields(type, body);
        String gapPolicy = type.equals("cumulative_sum")
                ? "insert_zeros"
                : fields.getChoice("gap_policy", "skip", "insert_zeros", "keep_values");
        List<BucketPath> inputs = new ArrayList<>();
        Function<String, BucketPath> paths = text -> {
            inputs.add(BucketPath.parse(text, gapPolicy, scope, SIBLING_TYPES.contains(type)));
            return inputs.getLast();
        };
        Operation operation = BUCKET_TYPES.contains(type)
                ? BucketOperations.parse(type, fields, paths)
                : SeriesOperations.parse(
                        type, fields, paths.apply(String.join(",", fields.getStrings("buckets_path"))));
        PipelineAggregation pipeline =
                new PipelineAggregation(name, type, inputs, operation, meta, fields.getString("format"));
        fields.rejectUnreadKeys();
        return pipeline;
    }

    /** Returns {@code pipelines} so that each follows those that it reads. Throws status 400 for a cycle. */
    public static List<PipelineAggregation> orderByDependency(List<PipelineAggregation> pipelines) {
        List<PipelineAggregation> ordered = new ArrayList<>();
        pipelines.forEach(pipeline -> pipeline.addAfterInputs(pipelines, ordered, 0));
        return ordered;
    }

    private void addAfterInputs(List<PipelineAggregation> pipelines, List<PipelineAggregation> ordered, int depth) {
        if (depth > pipelines.size()) {
            throw StoreException.ofIllegalArgument("[buckets_path] of [" + name + "] is part of a cycle");
        }
        if (!ordered.contains(this)) {
            for (BucketPath input : inputs) {
                pipelines.stream()
                        .filter(pipeline -> pipeline.name.equals(input.getFirstName()))
                        .findFirst()
                        .ifPresent(pipeline -> pipeline.addAfterInputs(pipelines, ordered, depth + 1));
            }
            ordered.add(this);
        }
    }

    /** @param buckets see {@link Operation#apply} */
    public void applyTo(List<ObjectNode> buckets, boolean typedKeys, SearchTask task) {
        task.checkActive();
        Output output = new Output(this, typedKeys, task);
        if (SIBLING_TYPES.contains(type)) {
            buckets.forEach(bucket -> operation.apply(List.of(bucket), output));
        } else {
            operation.apply(buckets, output);
        }
    }
}
