package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.Catalog;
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
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;

/** {@code _msearch}. Each search succeeds or fails alone. */
record MultiSearchEndpoint(SearchService service, Catalog catalog) {
    private static final int MAX_SEARCH_COUNT = 1024;
    private static final int MAX_CONCURRENCY = 8;

    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/_msearch", "/{index}/_msearch")
                .acceptBody()
                .acceptParameters(SearchParameters.TARGET)
                .acceptParameters(SearchParameters.EXECUTION)
                .acceptParameters("max_concurrent_searches")
                .markAsTask(TaskAction.MULTI_SEARCH)
                .handleBlocking(this::executeSearches);
    }

    private RestResponse executeSearches(RestRequest request) throws IOException {
        long startNanos = System.nanoTime();
        List<ObjectNode> lines = request.parseJsonLines();
        int searchCount = lines.size() / 2;
        if (searchCount == 0
                || searchCount > MAX_SEARCH_COUNT
                || (lines.size() % 2 == 1 && !lines.getLast().isEmpty())) {
            throw StoreException.ofIllegalArgument("[_msearch] requires 1 to [" + MAX_SEARCH_COUNT
                    + "] pairs of a header line and a body line, but has [" + lines.size() + "] lines");
        }
        List<SearchTargets> targets = IntStream.range(0, searchCount)
                .mapToObj(index -> parseHeader(request, lines.get(2 * index)))
                .toList();
        try (SearchTask responseTask = service.createTask()) {
            List<SearchTask> tasks = Stream.<SearchTask>generate(service::createTask)
                    .limit(searchCount)
                    .toList();
            request.addDisconnectListener(() -> tasks.forEach(SearchTask::cancel));
            request.addCancellationListener(() -> tasks.forEach(SearchTask::cancelPermanently));
            int concurrency =
                    Math.clamp(request.getIntParameter("max_concurrent_searches", MAX_CONCURRENCY), 1, MAX_CONCURRENCY);
            List<byte[]> responses = IntStream.range(0, searchCount)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            concurrency,
                            index -> Cancellation.createScope(request::checkConnected)
                                    .call(() -> executeSearch(
                                            targets.get(index),
                                            lines.get(2 * index + 1),
                                            tasks.get(index),
                                            responseTask))))
                    .toList();
            return SearchEndpoints.createResponse(service, request, RawJson.renderObject(responseTask, generator -> {
                generator.writeNumberField("took", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                generator.writeArrayFieldStart("responses");
                for (byte[] response : responses) {
                    RawJson.writeValue(generator, new BytesRef(response));
                }
                generator.writeEndArray();
            }));
        }
    }

    private SearchTargets parseHeader(RestRequest request, ObjectNode line) {
        JsonFields header = new JsonFields("msearch header", line);
        header.ignoreKeys("index");
        Stream.concat(SearchParameters.TARGET.stream(), SearchParameters.EXECUTION.stream())
                .forEach(header::ignoreKeys);
        header.rejectUnreadKeys();
        return new SearchTargets(
                catalog,
                request,
                name -> line.hasNonNull(name) ? String.join(",", header.getStrings(name)) : request.getParameter(name));
    }

    private byte[] executeSearch(SearchTargets targets, ObjectNode body, SearchTask task, SearchTask responseTask) {
        try (task) {
            SearchResult result = targets.executeSearch(service, body, null, task);
            byte[] response = RawJson.renderObject(task, generator -> {
                SearchEndpoints.renderResult(result, targets.request(), generator);
                generator.writeNumberField("status", 200);
            });
            responseTask.reserveBytes(response.length);
            return response;
        } catch (IOException | InterruptedException | RuntimeException e) {
            return RestResponse.createErrorBody(StoreException.from(e))
                    .toString()
                    .getBytes(StandardCharsets.UTF_8);
        }
    }
}
