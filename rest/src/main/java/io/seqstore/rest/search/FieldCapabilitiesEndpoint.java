package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** {@code _field_caps}. */
record FieldCapabilitiesEndpoint(SearchService service, Catalog catalog) {
    private static final int MAX_FIELDS_PER_SEARCH = 1000;

    void register(Router router) {
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET,POST", "/_field_caps", "/{index}/_field_caps")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("fields", "include_unmapped", "include_empty_fields", "types")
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
        Map<String, MappedFields> catalogs = service.collectFieldCatalogs(
                indexFilter == null ? indices : filterIndices(indices, indexFilter, request));
        boolean includesUnmapped = request.getBooleanParameter("include_unmapped", false);
        FieldCapabilities capabilities = new FieldCapabilities(
                catalogs, patterns, byteCount -> LargeResponses.reserveMemory(request, byteCount));
        if (!request.getBooleanParameter("include_empty_fields", true) && mayReadAll(indices, request)) {
            for (List<String> names : capabilities.listMappedFields().stream()
                    .gather(Gatherers.windowFixed(MAX_FIELDS_PER_SEARCH))
                    .toList()) {
                capabilities.removeFields(listEmptyFields(names, indexFilter, request));
            }
        }
        return LargeResponses.generateJson(
                request, generator -> capabilities.writeResponse(generator, types, includesUnmapped));
    }

    private boolean mayReadAll(List<IndexMetadata> indices, RestRequest request) {
        return !indices.isEmpty()
                && indices.stream()
                        .allMatch(index -> IndexResources.isResolvedIndexAllowed(
                                catalog.getMetadataAccess().getMetadata(),
                                name -> request.getAuthorizer().isAllowed(Privilege.READ, name),
                                index.name()));
    }

    private List<String> listEmptyFields(List<String> names, @Nullable JsonNode filter, RestRequest request)
            throws IOException, InterruptedException {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", 0)
                .put("track_total_hits", false)
                .set("query", filter);
        ObjectNode filters =
                body.putObject("aggs").putObject("fields").putObject("filters").putObject("filters");
        names.forEach(name -> filters.putObject(name).putObject("exists").put("field", name));
        JsonNode buckets =
                new SearchTargets(catalog, request).fetchResponse(service, body).at("/aggregations/fields/buckets");
        return names.stream()
                .filter(name -> buckets.path(name).path("doc_count").asLong() == 0)
                .toList();
    }

    /** Keeps the indices in which a document matches. That reveals content, so it keeps all for a user who cannot read one. */
    private List<IndexMetadata> filterIndices(List<IndexMetadata> indices, JsonNode filter, RestRequest request)
            throws IOException, InterruptedException {
        if (!mayReadAll(indices, request)) {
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
