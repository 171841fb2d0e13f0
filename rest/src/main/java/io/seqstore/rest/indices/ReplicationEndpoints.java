package io.seqstore.rest.indices;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyCounts;
import io.seqstore.node.admin.HistoryGoneException;
import io.seqstore.node.admin.OperationPage;
import io.seqstore.node.admin.ShardVerification;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Endpoints that act on stored copies: the operation feed, verification, flush and force merge. */
public record ReplicationEndpoints(Catalog catalog, AdminService admin) {
    private static final int MAX_PAGE_SIZE = 100_000;

    public void register(Router router) {
        router.addRoute(Privilege.READ_HISTORY, "GET", "/{index}/_operations")
                .acceptParameters("shard", "from_seq_no", "size", "preference")
                .handleBlocking(this::readOperations);
        router.addRoute(Privilege.ADMIN, "POST", "/_verify", "/{index}/_verify")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::verifyIndices);
        router.addRoute(Privilege.MAINTENANCE, "GET,POST", "/_flush", "/{index}/_flush")
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("force", "wait_if_ongoing")
                .handleBlocking(request -> maintainCopies(request, admin::flushIndices));
        router.addRoute(Privilege.MAINTENANCE, "POST", "/_forcemerge", "/{index}/_forcemerge")
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("max_num_segments", "only_expunge_deletes", "flush")
                .handleBlocking(request -> maintainCopies(request, admin::forceMergeIndices));
    }

    private RestResponse maintainCopies(
            RestRequest request, Function<List<IndexMetadata>, CompletableFuture<CopyCounts>> action) {
        CopyCounts counts = action.apply(
                        IndexParameters.resolveIndices(catalog, request).indices())
                .join();
        return RestResponse.ofJson(Json.MAPPER.createObjectNode().putPOJO("_shards", counts));
    }

    private RestResponse readOperations(RestRequest request) {
        IndexMetadata index = IndexParameters.createResolver(
                        IndexParameters.resolveIndices(catalog, request).metadata(), request)
                .resolveSingleIndex(request.getRequiredParameter("index"));
        int shardNumber = request.parseParameter(
                "shard",
                0,
                Setting.ofInt("shard", 0, 0, index.getShardCount() - 1).parser());
        int size = request.parseParameter(
                "size", 1000, Setting.ofInt("size", 0, 0, MAX_PAGE_SIZE).parser());
        long fromSeqNo = request.getLongParameter("from_seq_no", 0);
        return admin.readOperations(
                        new ShardId(index.indexId(), shardNumber), fromSeqNo, size, request.getParameter("preference"))
                .thenApply(page -> {
                    // The page is charged as it arrives, because it can wait long for a thread.
                    request.getBody()
                            .reserveOverhead(page.operations().stream()
                                    .mapToLong(operation -> 128L + operation.source().length)
                                    .sum());
                    return page;
                })
                .thenApplyAsync(
                        page -> LargeResponses.generateJson(request, generator -> writePage(generator, page)),
                        Thread::startVirtualThread)
                .exceptionally(ReplicationEndpoints::renderMissingHistory)
                .join();
    }

    private static RestResponse renderMissingHistory(Throwable failure) {
        if (!(StoreException.from(failure) instanceof HistoryGoneException gone)) {
            throw StoreException.from(failure);
        }
        return RestResponse.ofJson(
                gone.getStatus(),
                RestResponse.createErrorBody(gone).put("oldest_available_seq_no", gone.getOldestAvailableSeqNo()));
    }

    private static void writePage(JsonGenerator generator, OperationPage page) throws IOException {
        generator.writeStartObject();
        generator.writeNumberField("global_checkpoint", page.globalCheckpoint());
        generator.writeNumberField("next_seq_no", page.nextSeqNo());
        generator.writeArrayFieldStart("operations");
        for (OperationPage.Entry operation : page.operations()) {
            generator.writeStartObject();
            generator.writeNumberField("_seq_no", operation.seqNo());
            generator.writeNumberField("_primary_term", operation.term());
            generator.writeStringField("op", operation.type() == OperationType.DELETE ? "delete" : "index");
            generator.writeStringField("_id", operation.id());
            generator.writeNumberField("_version", operation.version());
            if (operation.routing() != null) {
                generator.writeStringField("_routing", operation.routing());
            }
            if (operation.type() != OperationType.DELETE) {
                generator.writeFieldName("_source");
                generator.writeRawValue(new String(operation.source(), UTF_8));
            }
            generator.writeEndObject();
        }
        generator.writeEndArray();
        generator.writeEndObject();
    }

    private RestResponse verifyIndices(RestRequest request) {
        Catalog.ResolvedIndices resolved = IndexParameters.resolveAllIndices(catalog, request);
        IndexParameters.reserveCopyReports(request, resolved.indices());
        List<ShardVerification> verifications =
                admin.verifyIndices(resolved.indices()).join();
        ObjectNode response = Json.MAPPER
                .createObjectNode()
                .put("consistent", verifications.stream().allMatch(ShardVerification::isConsistent));
        ArrayNode shards = response.putArray("shards");
        for (ShardVerification verification : verifications) {
            String indexName = resolved.metadata()
                    .getIndex(verification.shardId().indexId())
                    .name();
            shards.add(LargeResponses.deferNode(() -> renderVerification(indexName, verification)));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode renderVerification(String indexName, ShardVerification verification) {
        ObjectNode shard = Json.MAPPER
                .createObjectNode()
                .put("index", indexName)
                .put("shard", verification.shardId().shardNumber())
                .put("consistent", verification.isConsistent())
                .put("global_checkpoint", verification.globalCheckpoint());
        ArrayNode copies = shard.putArray("copies");
        for (ShardVerification.CopyDigest copy : verification.copies()) {
            ObjectNode description = copies.addObject()
                    .put("node", copy.nodeName())
                    .put("operations", copy.operationCount())
                    .put("digest", copy.digest());
            if (copy.failure() != null) {
                description.put("failure", copy.failure());
            }
        }
        return shard;
    }
}
