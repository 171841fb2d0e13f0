package io.seqstore.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.search.aggregation.Aggregations;
import io.seqstore.search.fetch.FetchOptions;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.query.sort.HitOrder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parsed body of a search. Immutable.
 *
 * @param postFilter restricts the hits and their total, but not the aggregations
 * @param searchAfter empty, or one value per sort key
 * @param totalHitsLimit hits are counted exactly up to this number; -1 omits the total
 * @param terminateAfter the most matches that a shard collects; 0 is unlimited
 */
public record SearchSource(
        QueryDefinition query,
        @Nullable QueryDefinition postFilter,
        QueryDefinition highlightQuery,
        int from,
        int size,
        HitOrder order,
        List<JsonNode> searchAfter,
        long totalHitsLimit,
        int terminateAfter,
        boolean trackScores,
        Aggregations aggregations,
        FetchOptions fetchOptions,
        @Nullable Duration timeout,
        long nowMillis) {
    private static final int DEFAULT_TOTAL_HITS_LIMIT = 10_000;

    /** Throws a status 400 error that names any invalid or unsupported key. */
    public static SearchSource parse(JsonNode body, long nowMillis) {
        JsonFields fields = new JsonFields("search", body);
        QueryParser queryParser = new QueryParser(nowMillis);
        Duration timeout = fields.getParsed("timeout", Duration.ofMillis(-1), Quantities::parseDuration);
        HitOrder order = HitOrder.parse(fields.getNode("sort"));
        FetchOptions fetchOptions = FetchOptions.parse(fields);
        if (fields.getNode("collapse") != null) {
            fields.rejectKeys(List.of("search_after"));
            String field = JsonFields.ofSupportedKeys("collapse", fields.requireNode("collapse"), "field")
                    .requireString("field");
            order = order.withCollapseField(field);
            fetchOptions = fetchOptions.withDocValueField(field);
        }
        QueryDefinition query = queryParser.parseQuery(fields.getNode("query"));
        JsonNode postFilterJson = fields.getNode("post_filter");
        QueryDefinition postFilter = postFilterJson == null ? null : queryParser.parseQuery(postFilterJson);
        if (postFilter != null) {
            fields.rejectKeys(List.of("terminate_after"));
        }
        fetchOptions = fetchOptions.withNamedQueries(queryParser.copyNamedQueries());
        JsonNode highlightQuery = body.path("highlight").get("highlight_query");
        SearchSource source = new SearchSource(
                query,
                postFilter,
                highlightQuery == null || highlightQuery.isNull() ? query : queryParser.parseQuery(highlightQuery),
                fields.getInt("from", 0, 0),
                fields.getInt("size", 10, 0),
                order,
                JsonFields.toElements(fields.getNode("search_after")),
                switch (fields.getString("track_total_hits", "")) {
                    case "true" -> Long.MAX_VALUE;
                    case "false" -> -1;
                    default -> fields.getInt("track_total_hits", DEFAULT_TOTAL_HITS_LIMIT, -1);
                },
                fields.getInt("terminate_after", 0, 0),
                fields.getBoolean("track_scores", false),
                Aggregations.parse(fields, queryParser),
                fetchOptions,
                timeout.isNegative() ? null : timeout,
                nowMillis);
        fields.getChoice("explain", "false");
        fields.getChoice("profile", "false");

        fields.ignoreKeys("stats");
        for (String key : List.of("script_fields", "runtime_mappings")) {
            if (body.path(key).isEmpty()) {
                fields.ignoreKeys(key);
            }
        }
        fields.rejectUnreadKeys();
        if (!source.searchAfter.isEmpty()
                && (source.from > 0
                        || source.searchAfter.size() != source.order.keys().size())) {
            throw StoreException.ofIllegalArgument("[search_after] requires [from] of 0 and ["
                    + source.order.keys().size() + "] values, one per sort key, but [from] is [" + source.from
                    + "] and there are [" + source.searchAfter.size() + "]");
        }
        return source;
    }

    /** Returns the search of a tail or an ES|QL query, whose sort keys are internal; see {@link HitOrder#toInternal}. */
    public SearchSource toInternal(QueryDefinition newQuery, Aggregations newAggregations) {
        return new SearchSource(
                newQuery,
                postFilter,
                highlightQuery,
                from,
                size,
                order.toInternal(),
                searchAfter,
                totalHitsLimit,
                terminateAfter,
                trackScores,
                newAggregations,
                fetchOptions,
                timeout,
                nowMillis);
    }

    /** Returns how many leading hits each shard has to find. */
    public int getWindowSize() {
        return (int) Math.min(Integer.MAX_VALUE, (long) from + size);
    }

    public boolean needsScores() {
        return trackScores || order.usesScores();
    }
}
