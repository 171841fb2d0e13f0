package io.seqstore.rest.search;

import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.query.JsonFields;
import java.util.List;
import java.util.Map;

/** {@code _field_caps}. */
record FieldCapabilitiesEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET,POST", "/_field_caps", "/{index}/_field_caps")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("fields", "include_unmapped", "types")
                .handleBlocking(this::getCapabilities);
    }

    private RestResponse getCapabilities(RestRequest request) throws InterruptedException {
        JsonFields body = new JsonFields("field_caps", request.parseJsonBody());
        List<String> patterns =
                body.getNode("fields") == null ? request.getListParameter("fields") : body.getStrings("fields");
        body.rejectUnreadKeys();
        if (patterns.isEmpty()) {
            throw new StoreException(400, "action_request_validation_exception", "[fields] is required");
        }
        List<String> types = request.getListParameter("types");
        Map<String, FieldCatalog> catalogs =
                service.collectFieldCatalogs(new SearchTargets(catalog, request).resolveIndicesIgnoringFilters());
        boolean includesUnmapped = request.getBooleanParameter("include_unmapped", false);
        FieldCapabilities capabilities = new FieldCapabilities(
                catalogs, patterns, byteCount -> LargeResponses.reserveMemory(request, byteCount));
        return LargeResponses.generateJson(
                request, generator -> capabilities.writeResponse(generator, types, includesUnmapped));
    }
}
