package io.seqstore.rest.document;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.MetadataAccess;
import io.seqstore.node.ingest.IngestDocument;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Passes the items of one request through their ingest pipelines. Pipelines have their own threads, and a request queues again after
 * each time slice, so a slow pattern delays no write without a pipeline, and no other request by more than one document.
 * One thread uses it at a time.
 */
final class PipelineRunner {
    private static final Duration TIME_SLICE = Duration.ofMillis(5);

    /** A pipeline typically copies a message into fields about once. */
    private static final int ADDED_BYTES_PER_DOCUMENT_BYTE = 4;

    private final MetadataAccess metadataAccess;
    private final Executor executor;
    private final RequestBody body;
    private final long deadlineNanos;
    private final Instant startTime = Instant.now();
    private final Map<String, Supplier<Pipeline>> pipelines = new HashMap<>();
    private final StoreException dropResult =
            new StoreException(BulkWrite.DROPPED_STATUS, "noop", "a pipeline dropped the document");
    private long reservedTreeBytes;

    PipelineRunner(MetadataAccess metadataAccess, Executor executor, RequestBody body, Duration timeout) {
        this.metadataAccess = metadataAccess;
        this.executor = executor;
        this.body = body;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Requires resolved targets. Completes with whether a pipeline chose another target, which is not yet resolved. */
    CompletableFuture<Boolean> processItems(WriteItems items) {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        scheduleSlice(items, 0, false, completion);
        return completion;
    }

    private void scheduleSlice(
            WriteItems items, int firstIndex, boolean wasRedirected, CompletableFuture<Boolean> completion) {
        CompletableFuture.runAsync(
                        () -> {
                            long sliceEndNanos = System.nanoTime() + TIME_SLICE.toNanos();
                            boolean isRedirected = wasRedirected;
                            int itemIndex = firstIndex;
                            while (itemIndex < items.getItemCount() && System.nanoTime() - sliceEndNanos < 0) {
                                isRedirected |= processItem(items, itemIndex++);
                            }
                            if (itemIndex < items.getItemCount()) {
                                scheduleSlice(items, itemIndex, isRedirected, completion);
                            } else {
                                completion.complete(isRedirected);
                            }
                        },
                        executor)
                .exceptionally(failure -> {
                    completion.completeExceptionally(failure);
                    return null;
                });
    }

    /** Returns whether the item now has another target. */
    private boolean processItem(WriteItems items, int itemIndex) {
        WriteItems.Item item = items.getItem(itemIndex);
        WriteHeader header = item.header();
        if (item.failure() != null
                || item.stage() == WriteItems.Stage.PROCESSED
                || header.action() == WriteAction.DELETE
                || !header.target().hasPipeline()) {
            return false;
        }
        try {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw StoreException.ofOverload(
                        "the pipeline did not reach this document within the request's timeout");
            }
            return transformItem(items, itemIndex, item);
        } catch (StoreException failure) {
            items.failItem(itemIndex, failure);
        } catch (JsonProcessingException e) {
            items.failItem(itemIndex, StoreException.ofIllegalArgument(e.getOriginalMessage()));
        }
        return false;
    }

    private boolean transformItem(WriteItems items, int itemIndex, WriteItems.Item item)
            throws JsonProcessingException {
        WriteHeader header = item.header();
        WriteItem writeItem = header.item();
        reserveTreeMemory(item.sourceLength());
        ObjectNode root =
                (ObjectNode) IngestDocument.parseJson(item.source(), item.sourceOffset(), item.sourceLength(), false);
        // As in Elasticsearch, a pipeline sees only the document that an update would create.
        var source = header.action() != WriteAction.UPDATE
                ? root
                : root.path(root.path("doc_as_upsert").asBoolean() ? "doc" : "upsert");
        if (!(source instanceof ObjectNode object)) {
            return false;
        }
        String targetName = header.target().getName().text();
        IngestDocument document = new IngestDocument(
                object,
                targetName,
                writeItem.id(),
                writeItem.routing(),
                startTime,
                (long) ADDED_BYTES_PER_DOCUMENT_BYTE * item.sourceLength() + (1 << 20));
        IndexSettings settings = header.target().getIndex().settings();
        if (item.stage() == WriteItems.Stage.RECEIVED) {
            runPipeline(header.target().getFirstPipelineName(), document);
        }
        String indexName = requireNonNullElse(document.findMetadataText("_index"), "");
        boolean isRedirected = !indexName.equals(targetName);
        if (!isRedirected) {
            runPipeline(settings.get(IndexSettings.FINAL_PIPELINE), document);
            if (!targetName.equals(document.findMetadataText("_index"))) {
                throw StoreException.ofIllegalArgument("a final pipeline must not change [_index]");
            }
        }
        if (document.isDropped()) {
            items.failItem(itemIndex, dropResult);
            return false;
        }
        String id = document.findMetadataText("_id");
        String routing = WriteHeader.parseRouting(document.findMetadataText("_routing"));
        byte[] output = Json.MAPPER.writeValueAsBytes(root);
        body.reserveMemory(output.length);
        WriteHeader changed = Objects.equals(id, writeItem.id()) && Objects.equals(routing, writeItem.routing())
                ? header
                : header.withKeys(id, routing);
        items.replaceItem(
                itemIndex,
                isRedirected ? items.redirectHeader(changed, indexName) : changed,
                output,
                isRedirected ? WriteItems.Stage.REDIRECTED : WriteItems.Stage.PROCESSED);
        return isRedirected;
    }

    /** Only one tree exists at a time, so the largest document counts. */
    private void reserveTreeMemory(int sourceLength) {
        long byteCount = (long) RestRequest.TREE_BYTES_PER_JSON_BYTE * sourceLength;
        if (byteCount > reservedTreeBytes) {
            body.reserveMemory(byteCount - reservedTreeBytes);
            reservedTreeBytes = byteCount;
        }
    }

    private void runPipeline(String name, IngestDocument document) {
        if (!name.equals(IndexSettings.NO_PIPELINE)) {
            pipelines.computeIfAbsent(name, this::resolvePipeline).get().processDocument(document);
        }
    }

    /** A shipper discards an item with status 400, so only confirmed metadata may say that a pipeline is missing. */
    private Supplier<Pipeline> resolvePipeline(String name) {
        StoreException failure = Pipeline.createMissingError(name);
        try {
            Pipeline local = Pipeline.findPipeline(metadataAccess.getMetadata(), name);
            Pipeline pipeline = local != null
                    ? local
                    : Pipeline.findPipeline(
                            metadataAccess.fetchConfirmedMetadata().join(), name);
            if (pipeline != null) {
                return () -> pipeline;
            }
        } catch (RuntimeException e) {
            failure = StoreException.from(e);
        }
        StoreException reportedFailure = failure;
        return () -> {
            throw reportedFailure;
        };
    }
}
