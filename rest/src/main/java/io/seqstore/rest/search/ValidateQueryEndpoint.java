package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** {@code _validate/query}. Every shard builds the query, inside one that matches nothing, so it is valid exactly if a search accepts it. */
record ValidateQueryEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/_validate/query", "/{index}/_validate/query")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters(SearchParameters.QUERY)
                .acceptParameters("explain", "all_shards", "rewrite")
                .handleBlocking(this::validateQuery);
    }

    private RestResponse validateQuery(RestRequest request) throws IOException, InterruptedException {
        request.getChoiceParameter("rewrite", "false");
        boolean explains = request.getBooleanParameter("explain", false);
        ObjectNode body = request.parseJsonBody();
        SearchParameters.mergeQuery(request, body);
        JsonNode query = JsonFields.ofSupportedKeys("validate", body, "query").getNode("query");
        ObjectNode search = Json.MAPPER.createObjectNode().put("size", 0);
        ObjectNode clauses = search.putObject("query").putObject("bool").set("must", query);
        clauses.putObject("filter").putObject("match_none");
        SearchTargets targets = new SearchTargets(catalog, request);
        List<IndexMetadata> indices = targets.resolveIndicesIgnoringFilters();
        ObjectNode response = Json.MAPPER.createObjectNode();
        try {
            response.put("valid", true)
                    .set("_shards", targets.fetchResponse(service, search).get("_shards"));
        } catch (StoreException | CompletionException failure) {
            StoreException error = StoreException.from(failure);
            if (error.getStatus() != 400) {
                throw error;
            }
            response.put("valid", false);
            return RestResponse.ofJson(
                    explains ? response.put("error", error.getType() + ": " + error.getReason()) : response);
        }
        if (explains) {
            LargeResponses.reserveElements(request, 2L * indices.size());
            String explanation = query == null ? "*:*" : query.toString();
            indices.forEach(index -> response.withArrayProperty("explanations")
                    .addObject()
                    .put("index", index.name())
                    .put("valid", true)
                    .put("explanation", explanation));
        }
        return LargeResponses.ofJson(request, 200, response);
    }
}
