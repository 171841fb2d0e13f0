package io.seqstore.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The destination of one response's aggregations. It enforces the bucket limit. */
public final class RenderContext {
    public static final int MAX_BUCKET_COUNT = 65_536;

    final JsonGenerator generator;
    final boolean typedKeys;
    final FieldTypes fieldTypes;
    final DocumentPositions positions;
    final SearchTask task;

    /** See {@link KeyListAggregation}. */
    final Map<TermsAggregation, Set<TypedValue>> keysByTerms = new HashMap<>();

    /** As in Elasticsearch, {@code terms} lists no keys within a bucket that fills a gap of a histogram. */
    boolean isInGapBucket;

    /** The product over the enclosing random samples. */
    double samplingProbability = 1;

    private int bucketCount;

    public RenderContext(
            JsonGenerator generator,
            boolean typedKeys,
            FieldTypes fieldTypes,
            DocumentPositions positions,
            SearchTask task) {
        this.generator = generator;
        this.typedKeys = typedKeys;
        this.fieldTypes = fieldTypes;
        this.positions = positions;
        this.task = task;
    }

    static void checkBucketCount(long count) {
        if (count > MAX_BUCKET_COUNT) {
            throw new StoreException(
                    400,
                    "too_many_buckets_exception",
                    "the aggregations would return more than the limit of [" + MAX_BUCKET_COUNT + "] buckets");
        }
    }

    /** Estimates a count of all documents from that of the enclosing random samples. */
    long scaleCount(long count) {
        return samplingProbability == 1 ? count : Math.round(count / samplingProbability);
    }

    void startBuckets(boolean keyed) throws IOException {
        if (keyed) {
            generator.writeObjectFieldStart("buckets");
        } else {
            generator.writeArrayFieldStart("buckets");
        }
    }

    /** @param key used only if the buckets are keyed */
    void startBucket(String key) throws IOException {
        checkBucketCount(++bucketCount);
        if (generator.getOutputContext().inObject()) {
            generator.writeFieldName(key);
        }
        generator.writeStartObject();
    }

    void endBucket(Bucket bucket) throws IOException {
        bucket.renderFields(this);
        generator.writeEndObject();
    }

    void endBuckets() throws IOException {
        if (generator.getOutputContext().inObject()) {
            generator.writeEndObject();
        } else {
            generator.writeEndArray();
        }
    }

    /** Writes a value that is not finite as null, and adds {@code <name>_as_string} if the format has a text form. */
    void writeMetric(String name, double value, ValueFormat format) throws IOException {
        if (!Double.isFinite(value)) {
            generator.writeNullField(name);
            return;
        }
        generator.writeNumberField(name, value);
        if (format.hasTextForm()) {
            generator.writeStringField(name + "_as_string", format.formatDouble(value));
        }
    }
}
