package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.search.SearchRequest;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the indices and copies that a request names. {@code parameters} are its query parameters or a multi-search header. */
record SearchTargets(Catalog catalog, RestRequest request, Function<String, @Nullable String> parameters) {
    SearchTargets(Catalog catalog, RestRequest request) {
        this(catalog, request, request::getParameter);
    }

    /** Blocks. */
    List<IndexMetadata> resolveIndices() {
        return catalog
                .resolveIndices(parameters.apply("index"), IndexOptions.parse(parameters), request::isIndexAllowed)
                .join()
                .indices()
                .stream()
                .map(RestoreBlock::requireRestored)
                .toList();
    }

    /** Blocks. */
    SearchRequest createRequest(ObjectNode body, @Nullable Duration scrollKeepAlive) {
        String searchType = parameters.apply("search_type");
        if (searchType != null && !searchType.equals("query_then_fetch")) {
            throw StoreException.ofIllegalArgument("[search_type] does not support [" + searchType + "]");
        }
        if (request.getBooleanParameter("rest_total_hits_as_int", false)) {
            body.putIfAbsent("track_total_hits", body.booleanNode(true));
            if (body.path("track_total_hits").asText().matches("\\d{1,9}")) {
                throw StoreException.ofIllegalArgument(
                        "[rest_total_hits_as_int] cannot show the lower bound that a number in [track_total_hits] gives");
            }
        }
        String routing = parameters.apply("routing");
        String allowPartial = parameters.apply("allow_partial_search_results");
        return new SearchRequest(
                resolveIndices(),
                // A scroll modifies its body, which another attempt may need.
                scrollKeepAlive == null ? body : body.deepCopy(),
                parameters.apply("preference"),
                routing == null || routing.isEmpty() ? List.of() : List.of(routing.split(",")),
                allowPartial == null
                        ? null
                        : (allowPartial.isEmpty()
                                || Setting.ofBoolean("allow_partial_search_results", false)
                                        .parseValue(allowPartial)),
                scrollKeepAlive);
    }
}
