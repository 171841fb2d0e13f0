package io.seqstore.rest.document;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.IndexParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@code _bulk}, and the single-document writes, each of which is a bulk of one item. */
public final class WriteEndpoints {
    /** Up to this size, parsing and compressing on the event loop costs less than changing threads. */
    private static final int MAX_INLINE_BYTES = 16 * 1024;
    /** Far longer than a failover, because some shippers discard whatever fails. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final Catalog catalog;
    private final WriteService writeService;
    private final Function<Collection<ShardId>, CompletableFuture<?>> refresher;
    private final Executor workers;
    private final int maxDocumentBytes;

    /** @param refresher makes the acknowledged writes of some shards visible to searches */
    public WriteEndpoints(
            Catalog catalog,
            WriteService writeService,
            Function<Collection<ShardId>, CompletableFuture<?>> refresher,
            Executor workers,
            int maxDocumentBytes) {
        this.catalog = catalog;
        this.writeService = writeService;
        this.refresher = refresher;
        this.workers = workers;
        this.maxDocumentBytes = maxDocumentBytes;
    }

    public void register(Router router) {
        addWriteRoute(router, "POST,PUT", "/_bulk", "/{index}/_bulk")
                .acceptParameters("routing", "pipeline", "require_alias", "require_data_stream", "_source")
                .handleAsync(this::writeBulk);
        // rsyslog posts to the path of a mapping type, which defaults to "events".
        addWriteRoute(router, "POST", "/{index}/_doc", "/{index}/events")
                .acceptParameters(WriteHeader.OPTION_NAMES)
                .acceptParameters("op_type")
                .handleAsync(this::indexDocument);
        addWriteRoute(router, "POST,PUT", "/{index}/_doc/{id}")
                .acceptParameters(WriteHeader.OPTION_NAMES)
                .acceptParameters("op_type")
                .handleAsync(this::indexDocument);
        addWriteRoute(router, "POST,PUT", "/{index}/_create/{id}")
                .acceptParameters(WriteHeader.OPTION_NAMES)
                .handleAsync(request -> writeDocument(request, WriteAction.CREATE));
        addWriteRoute(router, "POST", "/{index}/_update/{id}")
                .acceptParameters(WriteHeader.OPTION_NAMES)
                .acceptParameters("retry_on_conflict", "_source")
                .handleAsync(request -> writeDocument(request, WriteAction.UPDATE));
        addWriteRoute(router, "DELETE", "/{index}/_doc/{id}")
                .acceptParameters(WriteHeader.OPTION_NAMES)
                .handleAsync(request -> writeDocument(request, WriteAction.DELETE));
    }

    /** {@link WriteTarget} requires the privilege {@code write} of each item that does not create a document. */
    private static Router.RouteBuilder addWriteRoute(Router router, String methods, String... paths) {
        return router.addRoute(Privilege.CREATE_DOC, methods, paths)
                .markAsDocumentWrite()
                .acceptParameters("refresh", "timeout", "wait_for_active_shards", "include_source_on_error");
    }

    private CompletableFuture<RestResponse> writeBulk(RestRequest request) {
        long startNanos = System.nanoTime();
        return executeWrite(
                request,
                new BulkParser(request.getBody(), request::getParameter, maxDocumentBytes)::parseItems,
                response -> response.renderBulkResults(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }

    private CompletableFuture<RestResponse> indexDocument(RestRequest request) {
        boolean isCreate =
                request.getChoiceParameter("op_type", "index", "create").equals("create");
        return writeDocument(request, isCreate ? WriteAction.CREATE : WriteAction.INDEX);
    }

    private CompletableFuture<RestResponse> writeDocument(RestRequest request, WriteAction action) {
        return executeWrite(request, () -> parseDocument(request, action), WriteResponse::renderSingleResult);
    }

    private WriteItems parseDocument(RestRequest request, WriteAction action) {
        RequestBody body = request.getBody();
        int end = body.getOffset() + body.getLength();
        int markEnd = Math.min(end, body.getOffset() + BYTE_ORDER_MARK.length);
        int start =
                Arrays.equals(body.getArray(), body.getOffset(), markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
                        ? markEnd
                        : body.getOffset();
        if (action != WriteAction.DELETE) {
            new JsonValidator(body.getArray(), end, false).validateDocument(start);
        }
        WriteItems items = new WriteItems(body.getArray(), maxDocumentBytes);
        WriteHeader header = items.createHeader(
                action, request.getRequiredParameter("index"), request.getParameter("id"), request::getParameter);
        items.addItem(header, start, action == WriteAction.DELETE ? 0 : end - start);
        return items;
    }

    private CompletableFuture<RestResponse> executeWrite(
            RestRequest request, Supplier<WriteItems> parser, Function<WriteResponse, RestResponse> renderer) {
        Duration timeout = request.getDurationParameter("timeout", DEFAULT_TIMEOUT);
        String refresh = request.getChoiceParameter("refresh", "false", "true", "wait_for", "");
        request.getChoiceParameter("_source", "false");

        Executor executor = request.getBody().getLength() <= MAX_INLINE_BYTES ? Runnable::run : workers;
        return CompletableFuture.completedFuture(parser)
                .thenComposeAsync(
                        pendingParser -> {
                            WriteItems items = parseItems(pendingParser);
                            CompletableFuture<BulkResults> written = writeItems(request, items, timeout);
                            return (refresh.equals("false") ? written : written.thenCompose(this::refreshShards))
                                    .thenApplyAsync(
                                            results -> renderer.apply(new WriteResponse(
                                                    items,
                                                    results,
                                                    request.getParameter("filter_path", ""),
                                                    refresh.isEmpty() || refresh.equals("true"))),
                                            executor);
                        },
                        executor);
    }

    private WriteItems parseItems(Supplier<WriteItems> parser) {
        try {
            return parser.get();
        } catch (StoreException e) {
            writeService.recordMalformedRequest();
            throw e;
        }
    }

    private CompletableFuture<BulkResults> writeItems(RestRequest request, WriteItems items, Duration timeout) {
        return resolveAndWrite(
                        request, items, timeout, catalog.getMetadataAccess().getMetadata())
                .thenCompose(results -> redirectRefusedItems(request, items, timeout, results));
    }

    /** Writes the items again that a primary refused because an alias had moved. Each round needs another move. */
    private CompletableFuture<BulkResults> redirectRefusedItems(
            RestRequest request, WriteItems items, Duration timeout, BulkResults results) {
        int[] itemIndices = results.findAliasRefusals();
        if (itemIndices.length == 0) {
            return CompletableFuture.completedFuture(results);
        }
        return catalog.getMetadataAccess()
                .fetchConfirmedMetadata()
                .thenComposeAsync(
                        metadata -> resolveAndWrite(request, items.renewTargets(itemIndices), timeout, metadata),
                        workers)
                .handle((repeated, failure) -> {
                    if (failure != null) {
                        results.failItems(itemIndices, StoreException.from(failure));
                    } else {
                        results.replaceResults(itemIndices, repeated);
                    }
                    return results;
                })
                .thenCompose(merged -> redirectRefusedItems(request, items, timeout, merged));
    }

    private CompletableFuture<BulkResults> resolveAndWrite(
            RestRequest request, WriteItems items, Duration timeout, ClusterMetadata metadata) {
        int minimumCopies = IndexParameters.getMinimumActiveCopies(request);
        List<CompletableFuture<?>> pendingTargets = new ArrayList<>();
        for (WriteTarget target : items.getTargets()) {
            CompletableFuture<?> resolution = target.resolveIndex(catalog, metadata, request.getAuthorizer());
            if (minimumCopies > 1) {
                resolution = resolution.thenRunAsync(
                        () -> target.waitForActiveShards(catalog, minimumCopies, timeout), Thread::startVirtualThread);
            }
            if (!resolution.isDone()) {
                pendingTargets.add(resolution);
            }
        }
        if (pendingTargets.isEmpty()) {
            return writeService.executeBulk(items.toBulkWrite(), timeout);
        }
        return CompletableFuture.allOf(pendingTargets.toArray(CompletableFuture[]::new))
                .thenComposeAsync(ignored -> writeService.executeBulk(items.toBulkWrite(), timeout), workers);
    }

    /** A failure becomes a 503 whatever its cause, because a 4xx would claim that the write was not applied. */
    private CompletableFuture<BulkResults> refreshShards(BulkResults results) {
        return refresher.apply(results.getShardIds()).handle((ignored, failure) -> {
            if (failure != null) {
                throw StoreException.ofUnavailableShard("the write is stored, but its refresh failed: "
                        + StoreException.from(failure).getReason());
            }
            return results;
        });
    }
}
