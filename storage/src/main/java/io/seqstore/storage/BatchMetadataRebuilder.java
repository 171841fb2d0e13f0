package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceScanner;
import io.seqstore.storage.idindex.IdEntry;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunInfo;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.segment.BatchLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Rebuilds the lost metadata of a batch for a salvage. It pairs the ids in the id index with the batch's sources by order, as if each
 * operation had created a document without routing. That assumption counts only if the encoded result has the batch's original checksum,
 * which covers every id, routing and source.
 */
record BatchMetadataRebuilder(CopyDirectory directory, List<IdRunInfo> runInfos) {
    /** No other file has the mapping version of a batch, so these are tried. Each matches a wrong batch with a probability of 2^-31. */
    private static final int MAX_MAPPING_VERSION = 1024;

    /** The id index entries of one batch, by the sequence number of the document or of the request's first operation. */
    private record BatchEntries(Map<Long, IdEntry> documents, NavigableMap<Long, IdEntry> requests) {}

    /** Returns whether it has restored the batch at {@code location} of {@code content}. */
    boolean rebuildMetadata(byte[] content, BatchLocation location, IntPredicate isOriginalChecksum) {
        try {
            return rebuildBatch(content, location, isOriginalChecksum, /* hasParity= */ false)
                    || (location.length() - location.metadataLength() > BatchParity.SECTOR_BYTES
                            && rebuildBatch(content, location, isOriginalChecksum, /* hasParity= */ true));
        } catch (IOException | CorruptDataException | InternalError e) { // A mapped read fails with InternalError.
            // The id index is damaged too, so the caller reports the batch as lost.
            return false;
        }
    }

    private boolean rebuildBatch(
            byte[] content, BatchLocation location, IntPredicate isOriginalChecksum, boolean hasParity)
            throws IOException {
        int blocksEnd = location.length() - (hasParity ? BatchParity.SECTOR_BYTES : 0);
        SourceBlocks sources = SourceScanner.recoverBlocks(
                content, location.offset() + location.metadataLength(), location.offset() + blocksEnd);
        if (sources.getSourceCount() != location.lastSeqNo() - location.firstSeqNo() + 1
                || sources.getStoredBytes() != blocksEnd - location.metadataLength()) {
            return false;
        }
        BatchEntries entries = readEntries(location);
        IdEntry firstRequest = entries.requests.get(location.firstSeqNo());
        if (firstRequest == null) {
            return false;
        }
        List<Operation> operations = listOperations(entries, location.lastSeqNo());
        long term = firstRequest.decodeValue().term();
        return restoreBatch(
                        content,
                        location,
                        isOriginalChecksum,
                        version -> buildBatch(new BatchBuilder(term, version), sources, operations))
                || restoreBatch(content, location, isOriginalChecksum, version -> {
                    Batch sealed = buildBatch(new BatchBuilder(term, version).markSealed(), sources, operations);
                    return hasParity ? BatchParity.addParity(sealed) : sealed;
                });
    }

    private static Batch buildBatch(BatchBuilder builder, SourceBlocks sources, List<Operation> operations) {
        builder.addBlocks(sources);
        operations.forEach(operation -> builder.addOperation(operation, builder.getOperationCount()));
        return builder.build();
    }

    private boolean restoreBatch(
            byte[] content,
            BatchLocation location,
            IntPredicate isOriginalChecksum,
            IntFunction<Batch> batchByMappingVersion) {
        for (int mappingVersion = 0; mappingVersion <= MAX_MAPPING_VERSION; mappingVersion++) {
            Batch batch = batchByMappingVersion.apply(mappingVersion);
            // These mapping versions take one or two bytes.
            if (Math.abs(batch.getEncodedLength() - location.length()) > 1) {
                return false;
            }
            if (batch.getEncodedLength() == location.length() && isOriginalChecksum.test(batch.getChecksum())) {
                System.arraycopy(batch.getBuffer(), batch.getOffset(), content, location.offset(), location.length());
                return true;
            }
        }
        return false;
    }

    private static List<Operation> listOperations(BatchEntries entries, long lastSeqNo) {
        List<Operation> operations = new ArrayList<>();
        entries.requests.forEach((firstSeqNo, request) -> {
            Long nextSeqNo = entries.requests.higherKey(firstSeqNo);
            for (long seqNo = firstSeqNo; seqNo < (nextSeqNo == null ? lastSeqNo + 1 : nextSeqNo); seqNo++) {
                IdEntry document = entries.documents.get(seqNo);
                operations.add(new Operation(
                        seqNo,
                        OperationType.INDEX,
                        document == null ? null : document.decodeDocumentId(),
                        null,
                        document == null ? 1 : document.decodeValue().version(),
                        Operation.NO_SEQ_NO,
                        request.decodeRequestId(),
                        (int) (seqNo - firstSeqNo)));
            }
        });
        return operations;
    }

    private BatchEntries readEntries(BatchLocation location) throws IOException {
        BatchEntries entries = new BatchEntries(new HashMap<>(), new TreeMap<>());
        for (IdRunInfo runInfo : runInfos) {
            try (IdRun run = new IdRun(directory, runInfo)) {
                run.forEachEntry(entry -> {
                    long seqNo = entry.decodeValue().seqNo();
                    if (seqNo >= location.firstSeqNo() && seqNo <= location.lastSeqNo()) {
                        (entry.getRequestMillis() < 0 ? entries.documents : entries.requests).put(seqNo, entry);
                    }
                });
            }
        }
        return entries;
    }
}
