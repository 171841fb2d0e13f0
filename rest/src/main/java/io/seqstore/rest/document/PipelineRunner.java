package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.column.JsonValidator;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.ingest.Environment;
import io.seqstore.node.ingest.GeoIpDatabases;
import io.seqstore.node.ingest.IngestDocument;
import io.seqstore.node.ingest.LogsPipeline;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.ingest.UnavailablePipelineException;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the items of one request through their ingest pipelines. Pipelines have their own threads, and a request queues again after
 * each time slice, so a slow pattern delays no write without a pipeline, and no other request by more than one document.
 *
 * <p>Once an item is refused with a status that clients retry, all later items are refused too, because they could otherwise
 * reach its document first. An item that waits for an operator blocks only the writes that can be to its document. One thread uses it at a time.
 */
final class PipelineRunner {
    /** The error type of an item that does not fit beside the outputs of the earlier ones. */
    static final String OVERSIZED_TYPE = "content_too_long_exception";

    private static final String DOCUMENT_MISSING_TYPE =
            StoreException.ofDocumentMissing("").getType();

    private static final Duration TIME_SLICE = Duration.ofMillis(5);

    /** A pipeline typically copies a message into fields about once. */
    private static final int ADDED_BYTES_PER_DOCUMENT_BYTE = 4;

    private static final int MIN_ADDED_BYTES = 1 << 20;

    /** Each missing target costs a controller transaction, and they all run together. */
    private static final int MAX_CHOSEN_TARGET_COUNT = 1000;

    /** A key or a failure reason that a pipeline produces is held as a string, and again in the response. */
    private static final int MEMORY_BYTES_PER_CHARACTER = 4;

    /** The memory of an item covers a reason of this length in the response, as it does for the failure of a target or shard. */
    private static final int MAX_SHARED_REASON_LENGTH = 256;

    private final MetadataAccess metadataAccess;
    private final GeoIpDatabases geoIpDatabases;
    private final Executor executor;
    private final RestRequest request;
    private final boolean isBulk;
    private final boolean isIndexPinned;
    private final StoreException dropResult =
            new StoreException(BulkWrite.DROPPED_STATUS, "noop", "a pipeline dropped the document");

    /** Both are released at the end of each slice of the bulk. */
    private long reservedBytes;

    private long reservedWorkingBytes;

    /** The part of {@link #reservedBytes} that the outputs of unfinished items take. */
    private long outputBytes;

    /** The working memory of the current document, which it would need in any bulk. */
    private long documentBytes;

    /** Whether earlier items have outputs, which a resend of the current document does not have beside it. */
    private boolean followsOutputs;

    private long processingNanos;

    private @Nullable StoreException earlierSliceRefusal;

    private boolean hasDeferral;

    /** By reason. A held bulk defers the same items in each round, which must not reserve memory again. */
    private final Map<String, StoreException> sharedDeferrals = new HashMap<>();

    /** For every later item with an id, because the ids of all slices need not fit in memory. */
    private @Nullable StoreException earlierSliceDeferral;

    /** By the body of an update whose upsert a pipeline did not pass, the result that it gets if its document is missing. */
    private final IdentityHashMap<byte[], StoreException> upsertResults = new IdentityHashMap<>();

    PipelineRunner(
            MetadataAccess metadataAccess,
            GeoIpDatabases geoIpDatabases,
            Executor executor,
            RestRequest request,
            boolean isBulk,
            boolean isIndexPinned) {
        this.metadataAccess = metadataAccess;
        this.geoIpDatabases = geoIpDatabases;
        this.executor = executor;
        this.request = request;
        this.isBulk = isBulk;
        this.isIndexPinned = isIndexPinned;
    }

    /**
     * Requires resolved targets. Completes with the targets that pipelines chose, which are not yet resolved.
     *
     * @param hasFurtherRounds whether the node itself resends the items that do not fit
     */
    CompletableFuture<Set<WriteTarget>> processItems(WriteItems items, Duration timeout, boolean hasFurtherRounds) {
        Pass pass = new Pass(items, timeout, hasFurtherRounds);
        boolean hasAllPipelines = items.getTargets().stream()
                .filter(WriteTarget::hasPipeline)
                .flatMap(target -> Stream.of(target.getFirstPipeline(), target.getFinalPipeline()))
                .allMatch(name -> name.equals(IndexSettings.NO_PIPELINE) || Pipeline.exists(pass.metadata, name));
        if (hasAllPipelines) {
            pass.scheduleTimeSlice();
        } else {
            // The local metadata can lack a pipeline that was just stored.
            var _ = metadataAccess.fetchConfirmedMetadata().whenComplete((confirmed, failure) -> {
                if (failure == null) {
                    pass.metadata = confirmed;
                } else {
                    pass.metadataFailure = StoreException.from(failure);
                }
                pass.scheduleTimeSlice();
            });
        }
        return pass.completion;
    }

    Duration getProcessingDuration() {
        return Duration.ofNanos(processingNanos);
    }

    /** Called once the items of a slice have their results, which need no source. */
    void finishSlice(WriteItems items, BulkResults results) {
        for (int itemIndex = 0; !upsertResults.isEmpty() && itemIndex < items.getItemCount(); itemIndex++) {
            applyUpsertResult(items, results, itemIndex);
        }
        upsertResults.clear();
        for (int itemIndex = 0;
                hasDeferral && earlierSliceDeferral == null && itemIndex < items.getItemCount();
                itemIndex++) {
            StoreException failure = items.getItem(itemIndex).failure();
            if (failure != null
                    && RejectionPolicy.isDeferral(failure)
                    && RejectionPolicy.isDeferral(results.getFailure(itemIndex))) {
                earlierSliceDeferral = RejectionPolicy.deferLaterWrite(failure);
            }
        }
        releaseMemory(reservedBytes);
        reservedWorkingBytes = 0;
        outputBytes = 0;
        sharedDeferrals.clear();
        earlierSliceRefusal = IntStream.range(0, items.getItemCount())
                .mapToObj(items::getItem)
                .filter(item -> item.failure() != null && blocksLaterItems(item.failure()))
                .map(WriteItems.Item::failure)
                .findFirst()
                .orElse(earlierSliceRefusal);
    }

    /** Releases the outputs that a held bulk needs no more, so that it can process the items at the ascending {@code resentIndices}. */
    void releaseFinishedOutputs(WriteItems items, BulkResults results, int[] resentIndices) {
        long releasedBytes = 0;
        outputBytes = 0;
        for (int itemIndex = 0; itemIndex < items.getItemCount(); itemIndex++) {
            int length = items.getOutputLength(itemIndex);
            if (Arrays.binarySearch(resentIndices, itemIndex) >= 0) {
                outputBytes += length;
            } else if (length > 0) {
                applyUpsertResult(items, results, itemIndex);
                items.dropOutput(itemIndex);
                releasedBytes += length;
            }
        }
        releaseMemory(releasedBytes);
    }

    private void applyUpsertResult(WriteItems items, BulkResults results, int itemIndex) {
        StoreException upsertResult =
                upsertResults.remove(items.getItem(itemIndex).source());
        if (upsertResult != null
                && results.getOutcome(itemIndex) == WriteOutcome.FAILED
                && results.getFailure(itemIndex).getType().equals(DOCUMENT_MISSING_TYPE)) {
            results.failItems(new int[] {itemIndex}, upsertResult);
        }
    }

    /** Fails {@code items} if a pipeline has refused an item of an earlier slice. */
    void failAfterRefusal(WriteItems items) {
        if (earlierSliceRefusal != null) {
            items.failItemsFrom(0, earlierSliceRefusal);
        }
    }

    /**
     * Fails each item that could overtake a deferred write to its document. The pipeline of that write can still choose its index and
     * id. No pipeline changes the key of a delete, and rarely that of an update, so they name final keys.
     */
    void deferLaterWrites(WriteItems items) {
        Set<String> deferredIds = new HashSet<>();
        StoreException deferral = earlierSliceDeferral;
        for (int itemIndex = 0; hasDeferral && itemIndex < items.getItemCount(); itemIndex++) {
            WriteItems.Item item = items.getItem(itemIndex);
            String id = item.header().item().id();
            WriteAction action = item.header().action();
            StoreException failure = item.failure();
            if (failure != null && RejectionPolicy.isDeferral(failure)) {
                deferral = deferral != null ? deferral : RejectionPolicy.deferLaterWrite(failure);
                if (id != null) {
                    deferredIds.add(id);
                }
            } else if (deferral != null
                    && id != null
                    && (earlierSliceDeferral != null
                            || deferredIds.contains(id)
                            || action == WriteAction.DELETE
                            || action == WriteAction.UPDATE)) {
                items.failItem(itemIndex, deferral);
                deferredIds.add(id);
            }
        }
    }

    private static boolean blocksLaterItems(StoreException failure) {
        return failure.isRetryable() && !RejectionPolicy.isDeferral(failure);
    }

    /** Throws a status 429 error, or 413 if the item would not fit in a smaller bulk either. */
    private void reserveMemory(long byteCount) {
        RequestBody body = request.getBody();
        try {
            body.reserveMemory(byteCount);
        } catch (StoreException failure) {
            // The body and a slice take at most three quarters of the limit.
            long quarterBytes = body.getMemoryLimitBytes() / 4;
            throw (!followsOutputs && (byteCount > quarterBytes || documentBytes + byteCount > 3 * quarterBytes))
                    ? failure
                    : new StoreException(429, failure.getType(), failure.getReason());
        }
        reservedBytes += byteCount;
    }

    private void releaseMemory(long byteCount) {
        request.getBody().releaseMemory(byteCount);
        reservedBytes -= byteCount;
    }

    /** Only one document is processed at a time, so the largest counts. */
    private void reserveWorkingMemory(long byteCount) {
        if (byteCount > reservedWorkingBytes) {
            reserveMemory(byteCount - reservedWorkingBytes);
            reservedWorkingBytes = byteCount;
        }
        documentBytes = Math.max(documentBytes, byteCount);
    }

    /** One traversal of the items, with one version of each pipeline. */
    private final class Pass {
        final CompletableFuture<Set<WriteTarget>> completion = new CompletableFuture<>();
        ClusterMetadata metadata = metadataAccess.getMetadata();

        @Nullable
        StoreException metadataFailure;

        private final WriteItems items;
        private final long startNanos = System.nanoTime();
        private final long deadlineNanos;

        /** Ends a pass that has chosen indices early, because no output could be stored without memory for their final pipelines. */
        private final long maxOutputBytes;

        private final Instant ingestTime = Instant.ofEpochMilli(FaultPoints.getWallClockMillis());
        private final Map<String, Pipeline> pipelines = new HashMap<>();
        private final Set<WriteTarget> chosenTargets = new HashSet<>();
        private final Environment environment =
                new Environment(this::findPipeline, this::findConfirmedPipeline, geoIpDatabases);
        private @Nullable CompletableFuture<ClusterMetadata> confirmedMetadata;
        private int nextItemIndex;

        /** The first document is processed even after the deadline, so that each retry makes progress. */
        private boolean hasStartedDocument;

        /** For the items after a deferred one, whose own final index and id are unknown. */
        private @Nullable StoreException changedKeyDeferral = earlierSliceDeferral;

        Pass(WriteItems items, Duration timeout, boolean hasFurtherRounds) {
            this.items = items;
            maxOutputBytes = hasFurtherRounds ? request.getBody().getMemoryLimitBytes() / 8 : Long.MAX_VALUE;
            deadlineNanos = startNanos + timeout.toNanos();
        }

        void scheduleTimeSlice() {
            var _ = CompletableFuture.completedFuture(this)
                    .thenAcceptAsync(Pass::runTimeSlice, executor)
                    .exceptionally(failure -> {
                        completion.completeExceptionally(failure);
                        return null;
                    });
        }

        private void runTimeSlice() {
            long sliceEndNanos = System.nanoTime() + TIME_SLICE.toNanos();
            while (nextItemIndex < items.getItemCount()) {
                if (System.nanoTime() - sliceEndNanos > 0) {
                    scheduleTimeSlice();
                    return;
                }
                try {
                    processItem(nextItemIndex);
                    nextItemIndex++;
                } catch (StoreException refusal) {
                    items.failItemsFrom(nextItemIndex, refusal);
                    break;
                }
            }
            processingNanos += System.nanoTime() - startNanos;
            completion.complete(chosenTargets);
        }

        /** Throws only a failure that clients retry. */
        private void processItem(int itemIndex) {
            WriteItems.Item item = items.getItem(itemIndex);
            if (item.failure() != null
                    || item.isProcessed()
                    || item.header().action() == WriteAction.DELETE
                    || !item.header().target().hasPipeline()) {
                return;
            }
            request.checkConnected();
            if (hasStartedDocument && System.nanoTime() - deadlineNanos > 0) {
                throw StoreException.ofOverload(
                        "not applied: the pipelines of this request have used half of its timeout");
            }
            if (!chosenTargets.isEmpty() && outputBytes > maxOutputBytes) {
                throw new StoreException(
                        429, OVERSIZED_TYPE, "not applied: the outputs of earlier items must be stored first");
            }
            hasStartedDocument = true;
            try {
                transformItem(itemIndex, item);
            } catch (StoreException cause) {
                StoreException failure = RejectionPolicy.convertPipelineFailure(cause);
                if (blocksLaterItems(failure)) {
                    throw failure;
                }
                if (changedKeyDeferral == null && RejectionPolicy.isDeferral(failure)) {
                    changedKeyDeferral = RejectionPolicy.deferLaterWrite(failure);
                }
                hasDeferral |= RejectionPolicy.isDeferral(failure);
                items.failItem(itemIndex, shareOrReserveFailure(failure));
            }
        }

        private StoreException shareOrReserveFailure(StoreException failure) {
            return RejectionPolicy.isDestinationDeferral(failure)
                            && failure.getReason().length() <= MAX_SHARED_REASON_LENGTH
                    ? sharedDeferrals.computeIfAbsent(failure.getReason(), _ -> reserveFailure(failure))
                    : reserveFailure(failure);
        }

        /** Returns the failure to report. One whose reason never fits is replaced, because its 413 must reach no other item. */
        private StoreException reserveFailure(StoreException failure) {
            try {
                reserveMemory(
                        (long) MEMORY_BYTES_PER_CHARACTER * failure.getReason().length());
                return failure;
            } catch (StoreException refusal) {
                if (refusal.isRetryable()) {
                    throw refusal;
                }
                return refusal;
            }
        }

        private void transformItem(int itemIndex, WriteItems.Item item) {
            WriteHeader header = item.header();
            if (header.target().getFinalPipeline().equals(IndexSettings.NO_PIPELINE)
                    && LogsPipeline.isSelected(metadata, header.target().getFirstPipeline())
                    && LogsPipeline.leavesUnchanged(item.source(), item.sourceOffset(), item.sourceLength())) {
                return;
            }
            boolean isUpdate = header.action() == WriteAction.UPDATE;
            // An update can also hold its [doc] as a string.
            long treeBytes = Json.estimateTreeBytes(item.source(), item.sourceOffset(), item.sourceLength())
                    + (isUpdate ? (long) Character.BYTES * item.sourceLength() : 0);
            documentBytes = 0;
            followsOutputs = outputBytes > 0 && !header.target().getName().isChosenByPipeline();
            reserveWorkingMemory(treeBytes);
            if (!(IngestDocument.parseJson(item.source(), item.sourceOffset(), item.sourceLength(), false)
                    instanceof ObjectNode root)) {
                return;
            }
            ObjectNode source = isUpdate ? separateUpsert(root) : root;
            if (source == null) {
                return;
            }
            String targetName = header.target().getName().text();
            IngestDocument document = new IngestDocument(
                    source,
                    targetName,
                    header.item().id(),
                    header.item().routing(),
                    ingestTime,
                    (long) ADDED_BYTES_PER_DOCUMENT_BYTE * item.sourceLength() + MIN_ADDED_BYTES,
                    scratchBytes -> reserveWorkingMemory(treeBytes + scratchBytes));
            document.setEnvironment(environment);
            StoreException rejection = runPipelines(header.target(), document);
            if (rejection != null && !isUpdate) {
                items.failItem(itemIndex, rejection);
                return;
            }
            if (rejection != null) {
                // Only the primary knows whether the document exists, in which case the update applies.
                root.remove("upsert");
            }
            // A failure leaves the keys in an intermediate state.
            boolean hasFailed = rejection != null && rejection.getStatus() != BulkWrite.DROPPED_STATUS;
            String indexName = hasFailed ? targetName : requireNonNullElse(document.findMetadataText("_index"), "");
            boolean isRedirected = !indexName.equals(targetName);
            WriteHeader changed = hasFailed ? header : applyKeys(header, document);
            String id = changed.item().id();
            if (changedKeyDeferral != null
                    && id != null
                    && (isRedirected || !id.equals(header.item().id()))) {
                throw changedKeyDeferral;
            }
            byte[] output = encodeOutput(root);
            // The output of a first pipeline is replaced by that of the final one.
            int replacedBytes = header.target().getName().isChosenByPipeline() ? item.sourceLength() : 0;
            reserveMemory(Math.max(0, output.length - replacedBytes));
            releaseMemory(Math.max(0, replacedBytes - output.length));
            outputBytes += output.length - replacedBytes;
            items.replaceItem(
                    itemIndex, isRedirected ? redirectHeader(changed, indexName) : changed, output, !isRedirected);
            if (rejection != null) {
                upsertResults.put(output, rejection);
            }
        }

        /** Returns the drop or the failure that the document's content causes, if any. Throws any other failure. */
        private @Nullable StoreException runPipelines(WriteTarget target, IngestDocument document) {
            String targetName = target.getName().text();
            try {
                runPipeline(target.getFirstPipeline(), document);
                if (targetName.equals(document.findMetadataText("_index"))) {
                    runPipeline(target.getFinalPipeline(), document);
                    if (!targetName.equals(document.findMetadataText("_index"))) {
                        throw StoreException.ofIllegalArgument("a final pipeline must not change [_index]");
                    }
                }
            } catch (StoreException failure) {
                if (RejectionPolicy.convertPipelineFailure(failure).isRetryable()) {
                    throw failure;
                }
                return reserveFailure(failure);
            }
            return document.isDropped() ? dropResult : null;
        }

        private @Nullable Pipeline findPipeline(String name) {
            return pipelines.computeIfAbsent(name, _ -> Pipeline.findPipeline(metadata, name));
        }

        /** Blocks at most once per pass. */
        private @Nullable Pipeline findConfirmedPipeline(String name) {
            if (confirmedMetadata == null) {
                confirmedMetadata = metadataAccess.fetchConfirmedMetadata();
            }
            try {
                return Pipeline.findPipeline(confirmedMetadata.join(), name);
            } catch (CompletionException failure) {
                throw StoreException.from(failure);
            }
        }

        private void runPipeline(String name, IngestDocument document) {
            if (!name.equals(IndexSettings.NO_PIPELINE) && !document.isDropped()) {
                Pipeline pipeline = findPipeline(name);
                if (pipeline == null) {
                    throw metadataFailure != null ? metadataFailure : Pipeline.createMissingError(name);
                }
                try {
                    pipeline.processDocument(name, document);
                } catch (UnavailablePipelineException failure) {
                    throw RejectionPolicy.deferProcessorFailure(failure);
                }
            }
        }

        private WriteHeader applyKeys(WriteHeader header, IngestDocument document) {
            WriteItem item = header.item();
            String id = document.findMetadataText("_id");
            String routing = WriteHeader.parseRouting(document.findMetadataText("_routing"));
            if (Objects.equals(id, item.id()) && Objects.equals(routing, item.routing())) {
                return header;
            }
            if (id != null) {
                WriteHeader.validateKey("_id", id);
            } else if (item.id() != null) {
                throw WriteHeader.createValidationError("a pipeline must not remove [_id]");
            }
            reserveMemory((long) MEMORY_BYTES_PER_CHARACTER
                    * (requireNonNullElse(id, "").length()
                            + requireNonNullElse(routing, "").length()));
            // As in Elasticsearch, a single write without an id stays a create, and a bulk item has the action of its
            // line.
            return header.withKeys(id != null && isBulk ? header.action() : item.action(), id, routing);
        }

        private WriteHeader redirectHeader(WriteHeader header, String indexName) {
            if (isIndexPinned) {
                throw StoreException.ofIllegalArgument(
                        "a pipeline changed [_index], but [write_index] and [resend_index] allow"
                                + " only the index that they name, because a resend could otherwise store the document twice");
            }
            reserveMemory((long) MEMORY_BYTES_PER_CHARACTER * indexName.length());
            WriteHeader redirected = items.redirectHeader(header, indexName);
            if (chosenTargets.size() == MAX_CHOSEN_TARGET_COUNT && !chosenTargets.contains(redirected.target())) {
                throw StoreException.ofOverload("not applied: the pipelines of this request chose more than "
                        + MAX_CHOSEN_TARGET_COUNT + " indices");
            }
            chosenTargets.add(redirected.target());
            return redirected;
        }
    }

    /**
     * Returns the document that {@code update} would create, which is all that a pipeline sees. It becomes the member {@code upsert}, so
     * that {@code doc} reaches an existing document unchanged.
     */
    private static @Nullable ObjectNode separateUpsert(ObjectNode update) {
        if (update.path("doc_as_upsert").booleanValue()) {
            if (!(update.get("doc") instanceof ObjectNode partialDocument)) {
                return null;
            }
            update.remove("doc_as_upsert");
            // The text is far smaller than a copy of the tree.
            update.putRawValue("doc", new RawValue(new String(encodeOutput(partialDocument), UTF_8)));
            update.set("upsert", partialDocument);
        }
        return update.get("upsert") instanceof ObjectNode upsert ? upsert : null;
    }

    /** The output must keep the limits of any other stored source. */
    private static byte[] encodeOutput(JsonNode root) {
        try {
            byte[] output = IngestDocument.encodeJson(root);
            new JsonValidator(output, output.length, /* isLineDelimited= */ false).validateDocument(0);
            return output;
        } catch (JsonProcessingException e) {
            throw StoreException.ofIllegalArgument("the output of the pipeline is invalid: " + e.getOriginalMessage());
        }
    }
}
