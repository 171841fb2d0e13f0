package io.seqstore.rest.search;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.search.Scrolls;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.json.JsonFields;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code _search/scroll}. Every use of a scroll requires the privilege to read its indices. */
record ScrollEndpoints(SearchService service, Scrolls scrolls, MetadataAccess metadataAccess) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/_search/scroll", "/_search/scroll/{scroll_id}")
                .acceptBody()
                .acceptParameters("scroll", "scroll_id", "rest_total_hits_as_int")
                .markAsTask(TaskAction.SCROLL)
                .handleBlocking(this::continueScroll);
        router.addRoute(Privilege.READ, "DELETE", "/_search/scroll", "/_search/scroll/{scroll_id}")
                .acceptBody()
                .acceptParameters("scroll_id")
                .handleBlocking(this::clearScrolls);
    }

    static @Nullable Duration getKeepAlive(RestRequest request) {
        return request.getParameter("scroll") == null ? null : request.getDurationParameter("scroll", Duration.ZERO);
    }

    private RestResponse continueScroll(RestRequest request) {
        JsonFields body = new JsonFields("scroll", request.parseJsonBody());
        String scrollId = body.getString("scroll_id", request.getParameter("scroll_id", ""));
        Duration keepAlive = body.getNode("scroll") == null
                ? getKeepAlive(request)
                : body.getParsed("scroll", Duration.ZERO, Quantities::parseDuration);
        body.rejectUnreadKeys();
        checkAuthorization(request, scrollId);
        Scrolls.Page page = scrolls.continueScroll(
                        scrollId, keepAlive, request.getBooleanParameter("rest_total_hits_as_int", false))
                .join();
        request.setResponseLossListener(page.lossReporter());
        return SearchEndpoints.createResponse(service, request, page.body());
    }

    private RestResponse clearScrolls(RestRequest request) {
        JsonFields body = new JsonFields("clear scroll", request.parseJsonBody());
        List<String> scrollIds = body.getNode("scroll_id") == null
                ? request.getListParameter("scroll_id")
                : body.getStrings("scroll_id");
        body.rejectUnreadKeys();
        if (scrollIds.isEmpty()) {
            throw new StoreException(400, "action_request_validation_exception", "[scroll_id] is required");
        }
        scrollIds.forEach(scrollId -> checkAuthorization(request, scrollId));
        int freedCount = scrollIds.stream().mapToInt(scrolls::clearScroll).sum();
        return RestResponse.ofJson(
                freedCount > 0 || scrollIds.contains("_all") ? 200 : 404,
                Json.MAPPER.createObjectNode().put("succeeded", true).put("num_freed", freedCount));
    }

    private void checkAuthorization(RestRequest request, String scrollId) {
        if (scrollId.equals("_all")) {
            IndexResolver.checkAuthorization(name -> request.getAuthorizer().isAllowed(Privilege.ADMIN, name), "*");
        } else {
            scrolls.listIndexNames(scrollId)
                    .forEach(name -> IndexResources.checkResolvedIndex(
                            metadataAccess.getMetadata(), request::isIndexAllowed, name, "_scroll"));
        }
    }
}
