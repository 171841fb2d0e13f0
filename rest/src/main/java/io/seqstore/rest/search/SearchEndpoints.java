package io.seqstore.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.Node;
import io.seqstore.node.admin.CopyCounts;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.List;

/** {@code _search}, {@code _count} and {@code _refresh}, and the registration of all search endpoints. */
public final class SearchEndpoints {
    private final SearchService service;
    private final Catalog catalog;

    private SearchEndpoints(SearchService service, Catalog catalog) {
        this.service = service;
        this.catalog = catalog;
    }

    public static void register(Router router, Catalog catalog, Node node) {
        SearchService service = node.getSearchService();
        SearchEndpoints endpoints = new SearchEndpoints(service, catalog);
        addSearchRoute(router, "GET,POST", "/_search", "/{index}/_search")
                .markAsTask(TaskAction.SEARCH)
                .handleBlocking(endpoints::searchDocuments);
        router.addRoute(Privilege.READ, "GET,POST", "/_count", "/{index}/_count")
                .acceptBody()
                .acceptParameters(SearchParameters.TARGET)
                .acceptParameters(SearchParameters.QUERY)
                .acceptParameters("allow_partial_search_results")
                .markAsTask(TaskAction.SEARCH)
                .handleBlocking(endpoints::countDocuments);
        router.addRoute(Privilege.REFRESH, "GET,POST", "/_refresh", "/{index}/_refresh")
                .acceptParameters(IndexOptions.PARAMETERS)
                .handleBlocking(endpoints::refreshIndices);
        new MultiSearchEndpoint(service, catalog).register(router);
        new PointInTimeEndpoints(service, catalog).register(router);
        new EsqlEndpoint(service, catalog).register(router);
        new TailEndpoint(service, catalog).register(router);
        new TermsEnumEndpoint(service, catalog).register(router);
        new ScrollEndpoints(service, service.getScrolls(), catalog.getMetadataAccess()).register(router);
        new ValidateQueryEndpoint(service, catalog).register(router);
        new FieldCapabilitiesEndpoint(service, catalog).register(router);
        new DeleteByQueryEndpoint(service, catalog, node.getWriteService(), router.getBackgroundTasks(), node.getName())
                .register(router);
        new AsyncSearchEndpoints(node, router.getBackgroundTasks(), endpoints::searchDocuments).register(router);
    }

    static Router.RouteBuilder addSearchRoute(Router router, String methods, String... paths) {
        return router.addRoute(Privilege.READ, methods, paths)
                .acceptBody()
                .acceptParameters(SearchParameters.TARGET)
                .acceptParameters(SearchParameters.QUERY)
                .acceptParameters(SearchParameters.EXECUTION)
                .acceptParameters(SearchParameters.BODY_SCALARS)
                .acceptParameters(SearchParameters.BODY_LISTS)
                .acceptParameters(SearchParameters.HITS);
    }

    private RestResponse searchDocuments(RestRequest request) throws IOException, InterruptedException {
        ObjectNode body = request.parseJsonBody();
        SearchParameters.mergeAll(request, body);
        try (SearchTask task = createTask(service, request)) {
            SearchResult result = new SearchTargets(catalog, request)
                    .executeSearch(service, body, ScrollEndpoints.getKeepAlive(request), task);
            return createResponse(
                    service,
                    request,
                    RawJson.renderObject(task, generator -> renderResult(result, request, generator)));
        }
    }

    /** Returns a task that has the trace of {@code request}, and ends if that is abandoned or cancelled. */
    static SearchTask createTask(SearchService service, RestRequest request) {
        SearchTask task = service.createTask(request.getTrace());
        request.addDisconnectListener(task::cancel);
        request.addCancellationListener(task::cancelPermanently);
        return task;
    }

    /** Keeps {@code body} charged to the budget of searches until the client has read it. */
    static RestResponse createResponse(SearchService service, RestRequest request, byte[] body) {
        return createResponse(service, request, RestResponse.JSON_TYPE, body);
    }

    static RestResponse createResponse(SearchService service, RestRequest request, String contentType, byte[] body) {
        SearchTask reservation = service.createTask();
        reservation.recordBytes(body.length);
        request.getBody().setReleaseListener(reservation::close);
        return RestResponse.ofBytes(200, contentType, body);
    }

    static void renderResult(SearchResult result, RestRequest request, JsonGenerator generator) throws IOException {
        result.renderFields(
                generator,
                request.getBooleanParameter("typed_keys", false),
                request.getBooleanParameter("rest_total_hits_as_int", false));
    }

    private RestResponse countDocuments(RestRequest request) throws IOException, InterruptedException {
        ObjectNode body = request.parseJsonBody();
        JsonFields fields = new JsonFields("count", body);
        fields.ignoreKeys("query");
        fields.rejectUnreadKeys();
        SearchParameters.mergeQuery(request, body.put("size", 0).put("track_total_hits", true));
        try (SearchTask task = createTask(service, request)) {
            SearchResult result = new SearchTargets(catalog, request).executeSearch(service, body, null, task);
            return createResponse(service, request, RawJson.renderObject(task, generator -> {
                generator.writeNumberField("count", result.getTotalHits());
                result.renderShards(generator);
            }));
        }
    }

    private RestResponse refreshIndices(RestRequest request) throws InterruptedException {
        List<IndexMetadata> indices = new SearchTargets(catalog, request).resolveIndicesIgnoringFilters();
        SearchService.RefreshCounts counts = service.refreshAndIndexShards(
                indices.stream().flatMap(index -> index.getShardIds().stream()).toList());
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("_shards")
                .put("total", CopyCounts.countLocalCopies(indices))
                .put("successful", counts.successfulCopies())
                .put("failed", counts.failedCopies());
        return RestResponse.ofJson(response);
    }
}
