package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.search.aggregation.pipeline.BucketPath;
import io.seqstore.search.aggregation.pipeline.PathScope;
import io.seqstore.search.aggregation.pipeline.PipelineAggregation;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.task.SearchTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The named aggregations of a request, or those nested in a bucket aggregation. Immutable. */
public final class Aggregations {
    private static final int MAX_AGGREGATION_COUNT = 256;

    record Entry(
            String name, Aggregation aggregation, @Nullable JsonNode meta, Aggregations children) {}

    /** @param dateHistogram the definition of the nearest enclosing one, or a missing node */
    private record Parent(String type, JsonNode dateHistogram) {}

    final List<Entry> entries;

    static final Aggregations NONE = new Aggregations(List.of(), List.of());

    private final List<PipelineAggregation> pipelines;
    private final boolean hasPipelines;

    private Aggregations(List<Entry> entries, List<PipelineAggregation> pipelines) {
        this.entries = entries;
        this.pipelines = pipelines;
        this.hasPipelines = !pipelines.isEmpty() || entries.stream().anyMatch(entry -> entry.children.hasPipelines);
    }

    /** Wraps an aggregation that is not part of the request's JSON. */
    public static Aggregations ofSingle(Aggregation aggregation) {
        return new Aggregations(List.of(new Entry("", aggregation, null, NONE)), List.of());
    }

    /** Parses the {@code aggs} or {@code aggregations} key of {@code parent}. */
    public static Aggregations parse(JsonFields parent, QueryParser queryParser) {
        List<Entry> parsed = new ArrayList<>();
        Aggregations topLevel = parse(parent, new Parent("", MissingNode.getInstance()), queryParser, parsed);
        List<Entry> entries = new ArrayList<>();
        // These come first, because rendering the others needs them.
        for (Entry entry : parsed) {
            if (entry.aggregation instanceof TermsAggregation terms
                    && terms.minDocumentCount == 0
                    && !topLevel.entries.contains(entry)) {
                entries.add(new Entry(entry.name, new KeyListAggregation(terms, terms.createKeyListing()), null, NONE));
            }
        }
        entries.addAll(topLevel.entries);
        return new Aggregations(entries, topLevel.pipelines);
    }

    /** @param parsed receives the aggregations of all levels */
    private static Aggregations parse(JsonFields owner, Parent parent, QueryParser queryParser, List<Entry> parsed) {
        JsonNode definitions = owner.getNode(owner.getNode("aggs") != null ? "aggs" : "aggregations");
        if (definitions == null) {
            return NONE;
        }
        List<Entry> entries = new ArrayList<>();
        List<PipelineAggregation> pipelines = new ArrayList<>();
        for (String name : new JsonFields("aggregations", definitions).getUnreadKeys()) {
            JsonFields definition = new JsonFields(name, definitions.get(name));
            JsonNode meta = definition.getNode("meta");
            definition.ignoreKeys(definition.getNode("aggs") != null ? "aggs" : "aggregations");
            List<String> types = definition.getUnreadKeys();
            if (types.size() != 1) {
                throw JsonFields.createError("aggregation [" + name + "] must have exactly one type, but has " + types);
            }
            String type = types.getFirst();
            JsonNode body = definition.requireNode(type);
            Aggregations children = parse(
                    definition,
                    new Parent(type, type.equals("date_histogram") ? body : parent.dateHistogram),
                    queryParser,
                    parsed);
            if (PipelineAggregation.isPipelineType(type)) {
                requireNoChildren(type, children);
                pipelines.add(PipelineAggregation.parse(
                        name, type, body, meta, parent.type, PathScope.ofBucket(definitions)));
            } else {
                entries.add(
                        new Entry(name, parseAggregation(type, body, parent, children, queryParser), meta, children));
                parsed.add(entries.getLast());
            }
            if (parsed.size() + pipelines.size() > MAX_AGGREGATION_COUNT) {
                throw JsonFields.createError(
                        "the request has more than the limit of [" + MAX_AGGREGATION_COUNT + "] aggregations");
            }
        }
        return new Aggregations(entries, PipelineAggregation.orderByDependency(pipelines));
    }

    private static Aggregation parseAggregation(
            String type, JsonNode body, Parent parent, Aggregations children, QueryParser queryParser) {
        if (type.equals("filter")) {
            return FiltersAggregation.ofSingleBucket(type, queryParser.parseQuery(body), children);
        }
        long nowMillis = queryParser.getNowMillis();
        if (type.equals(AutoDateHistogramAggregation.TYPE)) {
            if (!parent.type.isEmpty()) {
                throw JsonFields.createError("[" + type + "] below [" + parent.type + "] is not supported");
            }
            return new AutoDateHistogramAggregation(body, children, nowMillis);
        }
        JsonFields fields = new JsonFields(type, body);
        Aggregation aggregation = switch (type) {
            case "terms" -> new TermsAggregation(fields, children);
            case "rare_terms" -> TermsAggregation.parseRareTerms(fields, children);
            case "sampler" -> SamplerAggregation.parseSampler(fields, children);
            case "random_sampler" ->
                SamplerAggregation.parseRandomSampler(fields, children, nowMillis % Integer.MAX_VALUE);
            case CategorizeTextAggregation.TYPE -> new CategorizeTextAggregation(fields, children);
            case "histogram" ->
                new HistogramAggregation(type, HistogramScale.parseNumeric(fields), fields, children, nowMillis);
            case "date_histogram" ->
                new HistogramAggregation(type, HistogramScale.parseDate(fields), fields, children, nowMillis);
            case "range", "date_range" -> new RangeAggregation(type, fields, children, nowMillis);
            case "composite" -> CompositeAggregation.parse(fields, children);
            case "multi_terms" -> MultiTermsAggregation.parse(fields, children);
            case "filters" -> FiltersAggregation.parse(fields, children, queryParser);
            case "missing" -> FiltersAggregation.ofMissingField(fields.requireString("field"), children);
            default -> {
                Aggregation metric = parseMetric(type, fields, parent);
                requireNoChildren(type, children);
                yield metric;
            }
        };
        fields.rejectUnreadKeys();
        return aggregation;
    }

    private static Aggregation parseMetric(String type, JsonFields fields, Parent parent) {
        return switch (type) {
            case "min", "max", "sum", "avg", "stats", "extended_stats", "value_count" ->
                StatsAggregation.parse(type, fields);
            case "top_hits" -> TopHitsAggregation.parse(fields);
            case "top_metrics" -> TopHitsAggregation.parseTopMetrics(fields);
            case "rate" -> StatsAggregation.parseRate(fields, parent.dateHistogram);
            case "cardinality" -> new CardinalityAggregation(fields);
            case "percentiles", "percentile_ranks" -> new PercentilesAggregation(type, fields);
            default -> throw JsonFields.createError("aggregation type [" + type + "] is not supported");
        };
    }

    private static void requireNoChildren(String type, Aggregations children) {
        if (!children.isEmpty() || children.hasPipelines) {
            throw JsonFields.createError("aggregation type [" + type + "] cannot have sub-aggregations");
        }
    }

    /** Returns whether a node of release 0.3.0 would refuse the request. */
    public boolean hasAutoDateHistogram() {
        return entries.stream().anyMatch(entry -> entry.aggregation instanceof AutoDateHistogramAggregation);
    }

    boolean hasPipelines() {
        return hasPipelines;
    }

    /** Runs the pipelines of these aggregations, innermost first, on the rendered buckets that hold their results. */
    void applyPipelines(List<ObjectNode> buckets, boolean typedKeys, SearchTask task) {
        for (Entry entry : entries) {
            if (entry.children.hasPipelines) {
                buckets.forEach(bucket -> entry.children.applyPipelinesBelow(
                        (ObjectNode) BucketPath.findResult(bucket, entry.name), typedKeys, task));
            }
        }
        pipelines.forEach(pipeline -> pipeline.applyTo(buckets, typedKeys, task));
    }

    private void applyPipelinesBelow(ObjectNode result, boolean typedKeys, SearchTask task) {
        JsonNode container = result.path("buckets");
        List<ObjectNode> buckets = new ArrayList<>();
        (result.has("doc_count") ? List.of(result) : container).forEach(bucket -> buckets.add((ObjectNode) bucket));
        // A bucket of an object may have its key only as its name.
        List<ObjectNode> keylessBuckets = new ArrayList<>();
        if (!result.has("doc_count")) {
            container.forEachEntry((key, bucket) -> {
                if (!bucket.has("key")) {
                    keylessBuckets.add(((ObjectNode) bucket).put("key", key));
                }
            });
        }
        applyPipelines(buckets, typedKeys, task);
        keylessBuckets.forEach(bucket -> bucket.remove("key"));
        if (result.has("doc_count")) {
            return;
        }
        if (container instanceof ObjectNode keyed) {
            IdentityHashMap<JsonNode, String> keys = new IdentityHashMap<>(keyed.size());
            keyed.forEachEntry((key, bucket) -> keys.put(bucket, key));
            keyed.removeAll();
            buckets.forEach(bucket -> keyed.set(keys.get(bucket), bucket));
        } else {
            result.putArray("buckets").addAll(buckets);
        }
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the results over no documents. */
    public AggregationResults createResults() {
        AggregationResult[] results = new AggregationResult[entries.size()];
        Arrays.setAll(results, index -> entries.get(index).aggregation().createResult());
        return new AggregationResults(this, results);
    }

    /** Returns the approximate heap use of a bucket that has these aggregations. */
    long estimateBucketBytes() {
        long byteCount = 192;
        for (Entry entry : entries) {
            byteCount += entry.aggregation().estimateResultBytes();
        }
        return byteCount;
    }
}
