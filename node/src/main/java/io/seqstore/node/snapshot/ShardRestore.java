package io.seqstore.node.snapshot;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.node.write.WriteService;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.search.mapping.SourceTimestamps;
import io.seqstore.storage.history.Compaction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Writes the live documents of a shard's snapshot through the ordinary write path, which replicates them. Each keeps its
 * version as an external one, so a repeated restore skips what an earlier attempt wrote.
 */
final class ShardRestore {
    private static final int MAX_BULK_BYTES = 1 << 20;
    private static final int ITEM_OVERHEAD_BYTES = 256;
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);
    private static final long RETRY_DELAY_MILLIS = 500;
    private static final int MAX_ATTEMPT_COUNT = 120;

    private record Document(WriteItem item, byte[] source) {}

    private final Peers peers;
    private final WriteService writeService;
    private final ShardId shardId;
    private final List<Integer> mappingVersions;
    private int pendingMappingVersion = WriteRequest.LATEST_MAPPING;
    private List<Document> pendingDocuments = new ArrayList<>();
    private long pendingBytes;

    /** @param mappingVersions the result of {@link MappingHistory#translateVersions} */
    ShardRestore(Peers peers, WriteService writeService, ShardId shardId, List<Integer> mappingVersions) {
        this.mappingVersions = mappingVersions;
        this.peers = peers;
        this.writeService = writeService;
        this.shardId = shardId;
    }

    void restoreDocuments(Repository repository, Snapshot.Shard shard) throws IOException {
        Roaring64NavigableMap obsoleteSeqNos = new Roaring64NavigableMap();
        IncrementFile.readBatches(
                repository,
                shard,
                batch -> Compaction.findDroppable(batch, 0, batch.getLastSeqNo(), obsoleteSeqNos::addLong));
        ClusterMetadata metadata = peers.getMetadata();
        IndexMetadata target = metadata.getIndex(shardId.indexId());
        boolean storesWriteTimes = target.settings().estimatesTimestamps(metadata);
        SourceTimestamps timestamps = MappedFieldsReader.getSourceTimestamps(target);
        SourceReader reader = new SourceReader();
        IncrementFile.readBatches(repository, shard, batch -> {
            selectMappingVersion(batch.getMappingVersion());
            for (int index = 0; index < batch.getOperationCount(); index++) {
                if (!obsoleteSeqNos.contains(batch.getSeqNo(index))) {
                    WriteItem item = new WriteItem(
                            WriteAction.INDEX,
                            batch.getId(index),
                            batch.getRouting(index),
                            Operation.NO_SEQ_NO,
                            0,
                            VersionType.EXTERNAL,
                            batch.getVersion(index));
                    byte[] source = reader.seek(batch, index).toByteArray();
                    if (storesWriteTimes && timestamps.findEstimableValue(source) != null) {
                        item = item.withInheritedWriteMillis(
                                batch.getOperation(index).getWriteMillis());
                    }
                    addDocument(new Document(item, source));
                }
            }
        });
        writePendingDocuments();
    }

    /** All documents of a bulk share one mapping version. */
    private void selectMappingVersion(long sourceVersion) {
        int version = mappingVersions.isEmpty()
                ? WriteRequest.LATEST_MAPPING
                : mappingVersions.get((int) Math.min(sourceVersion, mappingVersions.size() - 1));
        if (version != pendingMappingVersion) {
            writePendingDocuments();
            pendingMappingVersion = version;
        }
    }

    private void addDocument(Document document) {
        pendingDocuments.add(document);
        pendingBytes += document.source.length + ITEM_OVERHEAD_BYTES;
        if (pendingBytes >= MAX_BULK_BYTES) {
            writePendingDocuments();
        }
    }

    private void writePendingDocuments() {
        for (int attempt = 1; !pendingDocuments.isEmpty(); attempt++) {
            BulkWrite bulk = createBulk();
            Supplier<CompletableFuture<BulkResults>> write = () -> writeService.executeBulk(bulk, WRITE_TIMEOUT);
            BulkResults results = (attempt == 1 ? write.get() : Futures.runDelayed(RETRY_DELAY_MILLIS, write)).join();
            List<Document> rejectedDocuments = new ArrayList<>();
            for (int index = 0; index < results.getItemCount(); index++) {
                StoreException failure =
                        results.getOutcome(index) == WriteOutcome.FAILED ? results.getFailure(index) : null;
                if (failure != null && failure.getStatus() == 429 && attempt < MAX_ATTEMPT_COUNT) {
                    rejectedDocuments.add(pendingDocuments.get(index));
                } else if (failure != null && !failure.getType().equals("version_conflict_engine_exception")) {
                    throw failure;
                }
            }
            pendingDocuments = rejectedDocuments;
        }
        pendingBytes = 0;
    }

    private BulkWrite createBulk() {
        IndexMetadata index = peers.getMetadata().getIndex(shardId.indexId());
        if (RestoreBlock.findSource(index) == null) {
            throw StoreException.ofIllegalArgument(
                    "another request has completed the restore of index [" + index.name() + "]");
        }
        BulkWrite bulk = new BulkWrite();
        for (int itemIndex = 0; itemIndex < pendingDocuments.size(); itemIndex++) {
            Document document = pendingDocuments.get(itemIndex);
            bulk.addItem(index, document.item, document.source, 0, document.source.length);
            // The end of the restore raises the epoch, so a primary refuses the writes of a task whose metadata is
            // stale.
            bulk.setAliasEpoch(itemIndex, AliasFence.getEpoch(index));
        }
        bulk.setMappingVersion(pendingMappingVersion);
        return bulk;
    }
}
