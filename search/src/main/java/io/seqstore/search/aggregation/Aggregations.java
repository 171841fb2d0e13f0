package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.QueryParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The named aggregations of a request, or those nested in a bucket aggregation. Immutable. */
public final class Aggregations {
    private static final int MAX_AGGREGATION_COUNT = 256;

    record Entry(
            String name, Aggregation aggregation, @Nullable JsonNode meta) {}

    final List<Entry> entries;

    static final Aggregations NONE = new Aggregations(List.of());

    private Aggregations(List<Entry> entries) {
        this.entries = entries;
    }

    /** Parses the {@code aggs} or {@code aggregations} key of {@code parent}. */
    public static Aggregations parse(JsonFields parent, QueryParser queryParser) {
        List<Entry> parsed = new ArrayList<>();
        List<Entry> topLevel = parse(parent, queryParser, parsed).entries;
        List<Entry> entries = new ArrayList<>();
        // These come first, because rendering the others needs them.
        for (Entry entry : parsed) {
            if (entry.aggregation instanceof TermsAggregation terms
                    && terms.minDocumentCount == 0
                    && !topLevel.contains(entry)) {
                entries.add(new Entry(entry.name, new KeyListAggregation(terms, terms.createKeyListing()), null));
            }
        }
        entries.addAll(topLevel);
        return new Aggregations(entries);
    }

    /** @param parsed receives the aggregations of all levels */
    private static Aggregations parse(JsonFields parent, QueryParser queryParser, List<Entry> parsed) {
        JsonNode definitions = parent.getNode(parent.getNode("aggs") != null ? "aggs" : "aggregations");
        List<Entry> entries = new ArrayList<>();
        if (definitions == null) {
            return new Aggregations(entries);
        }
        for (String name : new JsonFields("aggregations", definitions).getUnreadKeys()) {

            JsonFields definition = new JsonFields(name, definitions.get(name));
            Aggregations children = parse(definition, queryParser, parsed);
            JsonNode meta = definition.getNode("meta");
            List<String> types = definition.getUnreadKeys();
            if (types.size() != 1) {
                throw JsonFields.createError("aggregation [" + name + "] must have exactly one type, but has " + types);
            }
            String type = types.getFirst();
            entries.add(
                    new Entry(name, parseAggregation(type, definition.requireNode(type), children, queryParser), meta));
            parsed.add(entries.getLast());
            if (parsed.size() > MAX_AGGREGATION_COUNT) {
                throw JsonFields.createError(
                        "the request has more than the limit of [" + MAX_AGGREGATION_COUNT + "] aggregations");
            }
        }
        return new Aggregations(entries);
    }

    private static Aggregation parseAggregation(
            String type, JsonNode body, Aggregations children, QueryParser queryParser) {
        if (type.equals("filter")) {
            return FiltersAggregation.ofSingleBucket(type, queryParser.parseQuery(body), children);
        }
        JsonFields fields = new JsonFields(type, body);
        long nowMillis = queryParser.getNowMillis();
        Aggregation aggregation = switch (type) {
            case "terms" -> new TermsAggregation(fields, children);
            case "histogram" ->
                new HistogramAggregation(type, HistogramScale.parseNumeric(fields), fields, children, nowMillis);
            case "date_histogram" ->
                new HistogramAggregation(type, HistogramScale.parseDate(fields), fields, children, nowMillis);
            case "range", "date_range" -> new RangeAggregation(type, fields, children, nowMillis);
            case "composite" -> CompositeAggregation.parse(fields, children);
            case "filters" -> FiltersAggregation.parse(fields, children, queryParser);
            case "missing" -> FiltersAggregation.ofMissingField(fields.requireString("field"), children);
            default -> parseMetric(type, fields, children);
        };
        fields.rejectUnreadKeys();
        return aggregation;
    }

    private static Aggregation parseMetric(String type, JsonFields fields, Aggregations children) {
        Aggregation metric = switch (type) {
            case "min", "max", "sum", "avg", "stats", "extended_stats", "value_count" ->
                StatsAggregation.parse(type, fields);
            case "top_hits" -> TopHitsAggregation.parse(fields);
            case "cardinality" -> new CardinalityAggregation(fields);
            case "percentiles", "percentile_ranks" -> new PercentilesAggregation(type, fields);
            default -> throw JsonFields.createError("aggregation type [" + type + "] is not supported");
        };
        if (!children.isEmpty()) {
            throw JsonFields.createError("aggregation type [" + type + "] cannot have sub-aggregations");
        }
        return metric;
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
