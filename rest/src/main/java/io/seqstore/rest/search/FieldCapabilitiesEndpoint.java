package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexNames;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.query.JsonFields;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** {@code _field_caps}. */
record FieldCapabilitiesEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET,POST", "/_field_caps", "/{index}/_field_caps")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("fields", "include_unmapped", "types")
                .handleBlocking(this::getCapabilities);
    }

    private RestResponse getCapabilities(RestRequest request) throws IOException, InterruptedException {
        JsonFields body = new JsonFields("field_caps", request.parseJsonBody());
        List<String> patterns =
                body.getNode("fields") == null ? request.getListParameter("fields") : body.getStrings("fields");
        JsonNode indexFilter = body.getNode("index_filter");
        body.rejectUnreadKeys();
        if (patterns.isEmpty()) {
            throw new StoreException(400, "action_request_validation_exception", "[fields] is required");
        }
        List<String> types = request.getListParameter("types");
        List<IndexMetadata> indices = new SearchTargets(catalog, request).resolveIndicesIgnoringFilters();
        Map<String, FieldCatalog> catalogs = service.collectFieldCatalogs(
                indexFilter == null ? indices : filterIndices(indices, indexFilter, request));
        boolean includesUnmapped = request.getBooleanParameter("include_unmapped", false);
        FieldCapabilities capabilities = new FieldCapabilities(
                catalogs, patterns, byteCount -> LargeResponses.reserveMemory(request, byteCount));
        return LargeResponses.generateJson(
                request, generator -> capabilities.writeResponse(generator, types, includesUnmapped));
    }

    /** Keeps the indices in which a document matches. That reveals content, so it keeps all for a user who cannot read one. */
    private List<IndexMetadata> filterIndices(List<IndexMetadata> indices, JsonNode filter, RestRequest request)
            throws IOException, InterruptedException {
        if (indices.isEmpty()
                || !indices.stream()
                        .allMatch(index -> request.getAuthorizer()
                                .isAllowed(Privilege.READ, IndexNames.getResourceName(index.name())))) {
            return indices;
        }
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", 0)
                .put("terminate_after", 1)
                .set("query", filter);
        body.putObject("aggs")
                .putObject("indices")
                .putObject("terms")
                .put("field", "_index")
                .put("size", indices.size());
        Set<String> names = Set.copyOf(new SearchTargets(catalog, request)
                .fetchResponse(service, body)
                .at("/aggregations/indices/buckets")
                .findValuesAsText("key"));
        return indices.stream().filter(index -> names.contains(index.name())).toList();
    }
}
