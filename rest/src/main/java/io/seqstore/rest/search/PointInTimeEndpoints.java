package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.search.PointInTime;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import java.time.Duration;

/** {@code _pit}. Every use of a point in time requires the privilege to read its indices. */
record PointInTimeEndpoints(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "POST", "/{index}/_pit")
                .acceptBody()
                .acceptParameters(SearchParameters.TARGET)
                .acceptParameters("keep_alive", "max_concurrent_shard_requests")
                .markAsTask(TaskAction.OPEN_POINT_IN_TIME)
                .handleBlocking(this::openPointInTime);
        router.addRoute(Privilege.READ, "DELETE", "/_pit").acceptBody().handleBlocking(this::closePointInTime);
        router.addRoute(Privilege.ADMIN, "DELETE", "/_pit/_all").handleBlocking(this::closeAllPointsInTime);
    }

    private RestResponse closeAllPointsInTime(RestRequest request) {
        IndexResolver.checkAuthorization(request::isIndexAllowed, "*");
        return RestResponse.ofJson(Json.MAPPER
                .createObjectNode()
                .put("succeeded", true)
                .put("num_freed", service.getPointsInTime().closeAllPointsInTime()));
    }

    private RestResponse openPointInTime(RestRequest request) throws InterruptedException {
        if (request.getParameter("keep_alive") == null) {
            throw new StoreException(400, "action_request_validation_exception", "[keep_alive] is required");
        }
        ObjectNode body = request.parseJsonBody();
        // The filter only lets Elasticsearch skip indices; each search still has to apply it.
        JsonFields.ofSupportedKeys("open point in time", body, "index_filter");
        SearchTargets targets = new SearchTargets(catalog, request);
        try (SearchTask task = SearchEndpoints.createTask(service, request)) {
            PointInTime pointInTime = service.getPointsInTime()
                    .openPointInTime(
                            targets.createRequest(targets.resolveIndices(), body, null),
                            request.getDurationParameter("keep_alive", Duration.ZERO),
                            task);
            ObjectNode response = Json.MAPPER.createObjectNode().put("id", pointInTime.encodeId());
            int shardCount = pointInTime.shards().size();
            response.putObject("_shards")
                    .put("total", shardCount)
                    .put("successful", shardCount)
                    .put("skipped", 0)
                    .put("failed", 0);
            return RestResponse.ofJson(response);
        }
    }

    private RestResponse closePointInTime(RestRequest request) {
        PointInTime pointInTime =
                PointInTime.parseId(JsonFields.ofSupportedKeys("close point in time", request.parseJsonBody(), "id")
                        .requireString("id"));
        var _ = new SearchTargets(catalog, request).authorizePointInTime(pointInTime);
        int freedCount = service.getPointsInTime().closePointInTime(pointInTime);
        return RestResponse.ofJson(
                freedCount > 0 || pointInTime.shards().isEmpty() ? 200 : 404,
                Json.MAPPER.createObjectNode().put("succeeded", true).put("num_freed", freedCount));
    }
}
