package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.search.index.OperationSource;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryOperation;
import java.io.Closeable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Presents a copy's stable history and the current metadata of its index to the search module. */
record HistorySource(History history, long indexId, Supplier<ClusterMetadata> metadata, FieldTypeService fieldTypes)
        implements OperationSource {
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_CHECKPOINT_DELAY_MILLIS = 200;

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo) {
        return history.readOverlappingBatches(fromSeqNo, toSeqNo, READ_BYTES);
    }

    @Override
    public <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader) {
        return history.readBatch(seqNo, reader);
    }

    @Override
    public void prefetchValues(long[] seqNos) {
        history.prefetchValues(seqNos);
    }

    /** Returns whether every operation of {@code range} is stable. A replica's checkpoint trails the primary's briefly. */
    boolean waitForOperations(RangeRequest range) {
        for (int millis = 0;
                millis < MAX_CHECKPOINT_DELAY_MILLIS && history.getStableCheckpoint() < range.lastSeqNo();
                millis++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return history.getStableCheckpoint() >= range.lastSeqNo();
    }

    @Override
    public long[] findSeqNos(Collection<String> ids, long maxSeqNo) {
        LongStream.Builder seqNos = LongStream.builder();
        Set<String> laterCreatedIds = new HashSet<>();
        long lastCreationSeqNo = -1;
        for (String id : ids) {
            long seqNo = history.findLatestSeqNo(id);
            while (seqNo > maxSeqNo) {
                HistoryOperation newer = history.readOperation(seqNo);
                long previousSeqNo = newer == null ? -1 : newer.operation().previousSeqNo();
                if (previousSeqNo < 0) {
                    laterCreatedIds.add(id);
                    lastCreationSeqNo = Math.max(lastCreationSeqNo, seqNo);
                }
                seqNo = previousSeqNo;
            }
            seqNos.add(seqNo);
        }
        // A creation does not refer to the delete that may precede it, so only a scan finds the version before that.
        long nextSeqNo = maxSeqNo + 1;
        while (nextSeqNo < lastCreationSeqNo) {
            List<Batch> batches = readBatches(nextSeqNo, lastCreationSeqNo);
            batches.forEach(batch -> collectSupersededSeqNos(batch, laterCreatedIds, seqNos));
            nextSeqNo =
                    batches.isEmpty() ? lastCreationSeqNo : batches.getLast().getLastSeqNo() + 1;
        }
        return seqNos.build().filter(seqNo -> seqNo >= 0 && seqNo <= maxSeqNo).toArray();
    }

    private static void collectSupersededSeqNos(Batch batch, Set<String> ids, LongConsumer consumer) {
        for (int index = 0; !batch.isAppendOnly() && index < batch.getOperationCount(); index++) {
            if (batch.getPreviousSeqNo(index) >= 0 && ids.contains(batch.getId(index))) {
                consumer.accept(batch.getPreviousSeqNo(index));
            }
        }
    }

    @Override
    public long getCompactedSeqNo() {
        return history.getCompactedSeqNo();
    }

    @Override
    public Closeable retainHistory(long seqNo) {
        return history.acquireLease(seqNo)::close;
    }

    @Override
    public boolean estimatesTimestamps() {
        ClusterMetadata current = metadata.get();
        return current.getIndex(indexId).settings().estimatesTimestamps(current);
    }

    /** Throws a status 503 error if a batch arrived before the metadata with its mapping version. */
    @Override
    public Mapping getMapping(long mappingVersion) {
        IndexMetadata index = metadata.get().getIndex(indexId);
        if (mappingVersion > index.getMappingVersion()) {
            if (fieldTypes.isMappingLost(indexId, mappingVersion)) {
                throw new StoreException(
                        503,
                        MappedFieldsReader.LOST_MAPPING_ERROR_TYPE,
                        "documents of index [" + index.name() + "] have mappingVersion=" + mappingVersion
                                + ", but the recovered metadata ends at version " + index.getMappingVersion()
                                + "; repeat the lost mapping updates, and then the last one until this error ends");
            }
            throw StoreException.ofUnavailableShard(
                    "mappingVersion=" + mappingVersion + " of index [" + index.name() + "] has not reached this node");
        }
        return MappedFieldsReader.getMapping(index, (int) mappingVersion);
    }

    @Override
    public int getReleaseMappingCount() {
        return fieldTypes.getReleaseMappingCount(indexId);
    }

    @Override
    public MappedFields getCatalog() {
        ClusterMetadata current = metadata.get();
        return MappedFieldsReader.getCatalog(current, current.getIndex(indexId));
    }

    @Override
    public boolean canDecideFields() {
        return fieldTypes.canDecideFields(indexId);
    }

    @Override
    public void decideFields(List<FieldProposal> proposals) {
        fieldTypes.decideFields(indexId, proposals);
    }
}
