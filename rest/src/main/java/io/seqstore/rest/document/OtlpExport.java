package io.seqstore.rest.document;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.LineSplitter;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.rest.http.Protocol;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.otlp.Encoding;
import io.seqstore.rest.otlp.LogsRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Writes the log records of one OTLP request as bulks, one slice after the other. One thread uses it at a time. */
final class OtlpExport {
    static final Protocol PROTOCOL = new Protocol(
            Set.of(Encoding.PROTOBUF.getMediaType(), Encoding.JSON.getMediaType()),
            415,
            (request, error) -> Encoding.identifyEncoding(request).renderError(error));

    private static final long MAX_SLICE_BYTES = 16 << 20;
    private static final int MAX_INLINE_BYTES = 32 * 1024;

    private final RestRequest request;
    private final Encoding encoding;
    private final RequestWriter writer;
    private final Executor workers;
    private final int maxDocumentBytes;
    private final LogsRequest records;
    private final Set<ShardId> writtenShardIds = new HashSet<>();
    private int nextRecordIndex;
    private long reservedBytes;
    private int acceptedCount;
    private int rejectedCount;
    private @Nullable StoreException firstRejection;

    /** Decodes the whole request, so that a malformed one has no effect. */
    OtlpExport(RequestWriter.Services services, RestRequest request, Executor workers, int maxDocumentBytes) {
        // The data streams would be created without their template.
        FeatureLevels.requireLevel(
                services.catalog().getMetadataAccess().getMetadata(), Release.FEATURE_LEVEL_0_4_0, "OTLP");
        this.request = request;
        this.workers = workers;
        this.maxDocumentBytes = maxDocumentBytes;
        encoding = Encoding.identifyEncoding(request);
        writer = new RequestWriter(services, request, /* isBulk= */ true);
        writer.holdRequestFor(ClientType.OTLP);
        RequestBody body = request.getBody();
        records = LogsRequest.decodeBody(
                encoding,
                body.getArray(),
                body.getOffset(),
                body.getLength(),
                byteCount -> {
                    if (byteCount < 0) {
                        body.releaseMemory(-byteCount);
                    } else {
                        body.reserveMemory(byteCount);
                    }
                },
                FaultPoints.getWallClockMillis());
    }

    CompletableFuture<RestResponse> writeRecords() {
        return writeSlices()
                .exceptionally(failure -> {
                    StoreException error = StoreException.from(failure);
                    // Exporters never resend a partial success, and a 429 promises that nothing was applied.
                    throw acceptedCount > 0 && error.isRetryable()
                            ? StoreException.ofUnavailableShard("only " + acceptedCount + " of "
                                    + records.getRecordCount() + " log records are stored: " + error.getReason())
                            : error;
                })
                .thenCompose(_ -> writer.refreshShards(() -> writtenShardIds, true))
                .thenApply(_ -> {
                    if (firstRejection != null && acceptedCount == 0) {
                        throw firstRejection;
                    }
                    return encoding.renderResult(
                            rejectedCount, firstRejection == null ? "" : firstRejection.getReason());
                });
    }

    /** Fails with the first failure that a retry can cure without an operator. */
    private CompletableFuture<Boolean> writeSlices() {
        if (nextRecordIndex == records.getRecordCount()) {
            return CompletableFuture.completedFuture(true);
        }
        long maxSliceBytes = Math.min(MAX_SLICE_BYTES, request.getBody().getMemoryLimitBytes() / 8);
        Set<String> names = new HashSet<>();
        int endIndex = nextRecordIndex;
        int documentBytes = 0;
        long itemBytes = 0;
        while (endIndex < records.getRecordCount()
                && documentBytes + itemBytes < maxSliceBytes
                && names.size() < BulkParser.MAX_SLICE_TARGET_COUNT) {
            int length = records.getDocumentLength(endIndex);
            documentBytes += length > maxDocumentBytes ? 0 : length + 1;
            itemBytes += BulkParser.MEMORY_BYTES_PER_ITEM;
            names.add(records.getDataStreamName(endIndex++));
        }
        // The shard requests are at worst as large as the documents.
        long sliceBytes = 2L * documentBytes + itemBytes;
        int sliceEnd = endIndex;
        int sliceDocumentBytes = documentBytes;
        return CompletableFuture.supplyAsync(
                        () -> {
                            request.checkConnected();
                            request.getBody().reserveOverhead(sliceBytes - reservedBytes);
                            reservedBytes = sliceBytes;
                            return createItems(sliceEnd, sliceDocumentBytes);
                        },
                        sliceBytes <= 2 * MAX_INLINE_BYTES ? Runnable::run : workers)
                .thenCompose(writer::writeItems)
                .thenComposeAsync(
                        response -> {
                            addResults(response.results());
                            return writeSlices();
                        },
                        sliceEnd == records.getRecordCount() ? request.getEventLoop() : workers);
    }

    private WriteItems createItems(int endIndex, int documentBytes) {
        byte[] documents = new byte[documentBytes + ByteStrings.PADDING_BYTES];
        WriteItems items = new WriteItems(documents, maxDocumentBytes);
        LineSplitter splitter = new LineSplitter(documents, 0, documentBytes);
        Map<String, WriteHeader> headers = new HashMap<>();
        for (int position = 0; nextRecordIndex < endIndex; nextRecordIndex++) {
            WriteHeader header = headers.computeIfAbsent(
                    records.getDataStreamName(nextRecordIndex),
                    name -> items.createHeader(WriteAction.CREATE, name, null, request::getParameter));
            int length = records.getDocumentLength(nextRecordIndex);
            if (length > maxDocumentBytes) {
                // The item fails by its length, and its source is never read.
                items.addItem(header, position, length);
                continue;
            }
            int end = records.copyDocument(nextRecordIndex, documents, position);
            documents[end] = '\n';
            try {
                splitter.validateDocument(position);
                items.addItem(header, position, length);
            } catch (StoreException invalid) {
                items.addFailure(header, invalid);
            }
            position = end + 1;
        }
        items.setSplitSources(splitter.build());
        return items;
    }

    private void addResults(BulkResults results) {
        if (request.getParameter("refresh") != null) {
            writtenShardIds.addAll(results.getShardIds());
        }
        acceptedCount += results.getItemCount();
        StoreException retryableFailure = null;
        int checkedCount = results.hasFailures() ? results.getItemCount() : 0;
        for (int index = 0; index < checkedCount; index++) {
            if (results.getOutcome(index) != WriteOutcome.FAILED
                    || results.getFailure(index).getStatus() == BulkWrite.DROPPED_STATUS) {
                continue;
            }
            StoreException failure = results.getFailure(index);
            acceptedCount--;
            if (!failure.isRetryable() || RejectionPolicy.isDeferral(failure)) {
                // A deferral fails the request only if no slice stores a record, because a retry would duplicate that.
                rejectedCount++;
                if (firstRejection == null || (failure.isRetryable() && !firstRejection.isRetryable())) {
                    firstRejection = failure;
                }
            } else if (retryableFailure == null || failure.getStatus() >= 500) {
                retryableFailure = failure;
            }
        }
        if (retryableFailure != null) {
            throw retryableFailure;
        }
    }
}
