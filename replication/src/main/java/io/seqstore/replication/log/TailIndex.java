package io.seqstore.replication.log;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds documents and requests above the global checkpoint. Batches are indexed on the first lookup, so a replica that
 * serves no gets pays nothing, and a batch of generated ids is one entry.
 */
final class TailIndex {
    private final ArrayDeque<Batch> unindexedBatches = new ArrayDeque<>();
    private final LinkedHashMap<String, DocumentVersion> versionsByExplicitId = new LinkedHashMap<>();
    private final LinkedHashMap<RequestId, StoredOperation> firstOperationsByRequest = new LinkedHashMap<>();

    /** Entries are evicted in insertion order, so some at or below this checkpoint can remain and are ignored. */
    private long evictedCheckpoint = -1;

    /** Whether a map has an entry. Without one, which is usual, neither is loaded. */
    private boolean hasEntries;

    TailIndex(List<Batch> batches) {
        unindexedBatches.addAll(batches);
    }

    void addBatch(Batch batch) {
        unindexedBatches.add(batch);
    }

    void evictThrough(long checkpoint) {
        evictedCheckpoint = checkpoint;
        while (!unindexedBatches.isEmpty() && unindexedBatches.getFirst().getLastSeqNo() <= checkpoint) {
            unindexedBatches.removeFirst();
        }
        if (!hasEntries) {
            return;
        }
        evictPrefix(versionsByExplicitId.values(), DocumentVersion::seqNo);
        evictPrefix(
                firstOperationsByRequest.values(),
                operation -> operation.batch().getLastSeqNo());
        hasEntries = !versionsByExplicitId.isEmpty() || !firstOperationsByRequest.isEmpty();
    }

    @Nullable
    DocumentVersion findVersion(String id) {
        indexPendingBatches();
        if (!hasEntries) {
            return null;
        }
        DocumentVersion version = versionsByExplicitId.get(id);
        if (version == null && !firstOperationsByRequest.isEmpty()) {
            version = findGeneratedVersion(id);
        }
        return version != null && version.seqNo() > evictedCheckpoint ? version : null;
    }

    /** Returns the first sequence number of a request, or -1. */
    long findRequest(RequestId requestId) {
        indexPendingBatches();
        StoredOperation first = hasEntries ? firstOperationsByRequest.get(requestId) : null;
        return first == null ? -1 : first.getVersion().seqNo();
    }

    private @Nullable DocumentVersion findGeneratedVersion(String id) {
        GeneratedIds.ParsedId parsed = GeneratedIds.parseId(id);
        StoredOperation first = parsed == null ? null : firstOperationsByRequest.get(parsed.requestId());
        if (parsed == null || first == null) {
            return null;
        }
        Batch batch = first.batch();
        // Items that stored nothing move later ones to lower indexes.
        int index = Math.min(first.operationIndex() + parsed.itemIndex(), batch.getOperationCount() - 1);
        for (; index >= first.operationIndex(); index--) {
            if (batch.getItemIndex(index) == parsed.itemIndex()
                    && batch.getRequestId(index).equals(parsed.requestId())) {
                return batch.hasGeneratedId(index) ? DocumentVersion.of(batch, index) : null;
            }
        }
        return null;
    }

    private void indexPendingBatches() {
        while (!unindexedBatches.isEmpty()) {
            Batch batch = unindexedBatches.remove();
            hasEntries = true;
            int indexedCount =
                    batch.hasOnlyGeneratedIds() && batch.getRequestIds().size() == 1 ? 1 : batch.getOperationCount();
            for (int index = 0; index < indexedCount; index++) {
                if (index == 0 || !batch.getRequestId(index).equals(batch.getRequestId(index - 1))) {
                    firstOperationsByRequest.put(batch.getRequestId(index), new StoredOperation(batch, index));
                }
                if (!batch.hasGeneratedId(index)) {
                    indexVersion(batch.getId(index), DocumentVersion.of(batch, index));
                }
            }
        }
    }

    /** Batches arrive in any order, and the highest sequence number wins. */
    private void indexVersion(String id, DocumentVersion version) {
        DocumentVersion replaced = versionsByExplicitId.putLast(id, version);
        if (replaced != null && replaced.seqNo() > version.seqNo()) {
            versionsByExplicitId.put(id, replaced);
        }
    }

    private <T> void evictPrefix(Collection<T> entries, ToLongFunction<T> seqNoOf) {
        Iterator<T> iterator = entries.iterator();
        while (iterator.hasNext() && seqNoOf.applyAsLong(iterator.next()) <= evictedCheckpoint) {
            iterator.remove();
        }
    }
}
