package io.seqstore.rest.document;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.column.JsonValidator;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.ingest.GeoIpDatabases;
import io.seqstore.node.read.GetService;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.FairWorkers;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@code _bulk}, OTLP logs, and the single-document writes, each of which is a bulk of one item. */
public final class WriteEndpoints {
    /** A successful response of this size renders in about 0.1 ms. The body bounds the text that errors quote. */
    private static final int MAX_INLINE_RENDER_ITEMS = 1024;

    private static final int MAX_INLINE_RENDER_BODY_BYTES = 1 << 20;

    private final RequestWriter.Services services;
    private final FairWorkers workers;
    private final WriteScheduler scheduler;
    private final int maxDocumentBytes;
    private final Runnable bulkListener;

    /** @param refresher makes the acknowledged writes of some shards visible to searches */
    public WriteEndpoints(
            Catalog catalog,
            WriteService writeService,
            GetService getService,
            Function<Collection<ShardId>, CompletableFuture<?>> refresher,
            FairWorkers workers,
            Executor pipelineWorkers,
            GeoIpDatabases geoIpDatabases,
            int maxDocumentBytes,
            Runnable bulkListener) {
        services = new RequestWriter.Services(
                catalog, writeService, getService, refresher, workers, pipelineWorkers, geoIpDatabases);
        this.workers = workers;
        scheduler = new WriteScheduler(workers, writeService::isClusterLoaded, writeService::recordUnparsedRefusal);
        this.maxDocumentBytes = maxDocumentBytes;
        this.bulkListener = bulkListener;
    }

    public void register(Router router) {
        new PipelineEndpoints(services.catalog().getMetadataAccess(), services.geoIpDatabases()).register(router);
        addWriteRoute(router, "POST,PUT", "/_bulk", "/{index}/_bulk")
                .acceptParameters("routing", "pipeline", "require_alias", "require_data_stream", "_source")
                .acceptParameters("write_index", "resend_index")
                .markAsTask(TaskAction.BULK)
                .handleAsync(this::writeBulk);
        addWriteRoute(router, "POST", "/_otlp/v1/logs", "/v1/logs")
                .acceptParameters("pipeline")
                .useProtocol(OtlpExport.PROTOCOL)
                .markAsTask(TaskAction.BULK)
                .handleAsync(this::writeOtlpLogs);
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

    /** {@link WriteTarget} requires the privilege of each item's action. */
    private static Router.RouteBuilder addWriteRoute(Router router, String methods, String... paths) {
        return router.addRoute(Privilege.WRITE, methods, paths)
                .markAsDocumentWrite()
                .acceptBodyIf(!methods.equals("DELETE"))
                .acceptParameters("refresh", "timeout", "wait_for_active_shards", "include_source_on_error");
    }

    private CompletableFuture<RestResponse> writeBulk(RestRequest request) {
        bulkListener.run();
        long startNanos = System.nanoTime();
        return scheduler.scheduleWrite(
                request, ClientType.identifyUnparsedSender(request), () -> parseAndWriteBulk(request, startNanos));
    }

    private record ParsedBulk(BulkParser parser, WriteItems firstSlice, RequestWriter writer) {}

    private CompletableFuture<RestResponse> parseAndWriteBulk(RestRequest request, long startNanos) {
        return request.callWithMemory(() -> parseBulk(request), workers).thenCompose(bulk -> {
            ClientType clientType = ClientType.identifySender(request, bulk.parser.hasAttemptCount());
            WriteResponse.Summary summary = new WriteResponse.Summary(clientType);
            bulk.writer.holdRequestFor(clientType);
            return bulk.parser.hasNextSlice()
                    ? new SlicedBulk(
                                    bulk.parser,
                                    bulk.writer,
                                    summary,
                                    request.getBody(),
                                    workers.createExecutor(request))
                            .writeSlices(bulk.firstSlice, startNanos)
                    : writeItems(
                            request,
                            bulk.writer,
                            bulk.firstSlice,
                            response -> response.renderBulkResults(summary, request.getBody(), startNanos));
        });
    }

    /** Reserves all memory that the bulk needs. */
    private ParsedBulk parseBulk(RestRequest request) {
        RequestWriter writer = new RequestWriter(services, request, /* isBulk= */ true);
        BulkParser parser = new BulkParser(request.getBody(), request::getParameter, maxDocumentBytes);
        WriteItems items = parseItems(parser::parseFirstSlice);
        writer.reserveShardRequests(parser.hasNextSlice());
        return new ParsedBulk(parser, items, writer);
    }

    private CompletableFuture<RestResponse> writeOtlpLogs(RestRequest request) {
        bulkListener.run();
        return scheduler.scheduleWrite(
                request,
                ClientType.OTLP,
                () -> parseItems(() ->
                                new OtlpExport(services, request, workers.createExecutor(request), maxDocumentBytes))
                        .writeRecords());
    }

    private CompletableFuture<RestResponse> indexDocument(RestRequest request) {
        boolean isCreate =
                request.getChoiceParameter("op_type", "index", "create").equals("create");
        return writeDocument(request, isCreate ? WriteAction.CREATE : WriteAction.INDEX);
    }

    private CompletableFuture<RestResponse> writeDocument(RestRequest request, WriteAction action) {
        return scheduler.scheduleWrite(request, ClientType.STANDARD, () -> {
            RequestWriter writer = new RequestWriter(services, request, /* isBulk= */ false);
            WriteItems items = parseItems(() -> parseDocument(request, action));
            writer.reserveShardRequests(/* isSliced= */ false);
            return writeItems(request, writer, items, WriteResponse::renderSingleResult);
        });
    }

    private WriteItems parseDocument(RestRequest request, WriteAction action) {
        RequestBody body = request.getBody();
        int end = body.getOffset() + body.getLength();
        JsonValidator validator = new JsonValidator(body.getArray(), end, false);
        int start = validator.skipByteOrderMark(body.getOffset());
        if (action != WriteAction.DELETE) {
            validator.validateDocument(start);
        }
        WriteItems items = new WriteItems(body.getArray(), maxDocumentBytes);
        WriteHeader header = items.createHeader(
                action, request.getRequiredParameter("index"), request.getParameter("id"), request::getParameter);
        items.addItem(header, start, action == WriteAction.DELETE ? 0 : end - start);
        return items;
    }

    private <T> T parseItems(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (StoreException e) {
            if (e.getStatus() != 429) {
                services.writeService().recordMalformedRequest();
            }
            throw e;
        }
    }

    private CompletableFuture<RestResponse> writeItems(
            RestRequest request,
            RequestWriter writer,
            WriteItems items,
            Function<WriteResponse, RestResponse> renderer) {
        return writer.writeItems(items)
                .thenCompose(response -> writer.refreshShards(response.results()::getShardIds, response))
                .thenCompose(response -> CompletableFuture.supplyAsync(
                        () -> renderer.apply(response), selectRenderer(request, response.results())));
    }

    /** The response must reach the event loop anyway, so for a small one a worker would only add a thread change. */
    private Executor selectRenderer(RestRequest request, BulkResults results) {
        boolean isSmall = results.getItemCount() <= MAX_INLINE_RENDER_ITEMS
                && (request.getBody().getLength() <= MAX_INLINE_RENDER_BODY_BYTES || !results.hasFailures());
        return isSmall ? request.getEventLoop() : services.workers();
    }
}
