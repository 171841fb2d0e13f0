package io.seqstore.migration;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Converts metadata records of release 0.1.0. Controllers convert separately and compare checksums, so each result depends
 * only on its record, and must equal that of release 0.2.0.
 */
final class MetadataConverter {
    /** Makes the nodes decide the dynamic field types of an index from the lists that its shards kept. */
    private static final String UNDECIDED_FIELDS_JSON = "{\"upgrading\":true}";

    /** After a loss of metadata, the release skipped terms only at the next promotion. They are now skipped at once. */
    private static final long SKIPPED_TERM_COUNT = 10_000_000;

    private MetadataConverter() {}

    /** A shard's record changes whenever it enters or leaves {@code shardsWithLostMetadata}. */
    static MetadataDelta convertDelta(
            io.seqstore.migration.v1.MetadataDelta delta, Set<ShardId> shardsWithLostMetadata) {
        return new MetadataDelta(
                delta.baseVersion(),
                delta.version(),
                delta.clusterUuid(),
                convertAll(delta.changedNodes(), MetadataConverter::convertNode),
                delta.deletedNodes(),
                convertAll(delta.changedIndices(), MetadataConverter::convertIndex),
                delta.deletedIndexIds(),
                convertAll(
                        delta.changedShards(),
                        shard -> convertShard(shard, shardsWithLostMetadata.contains(shard.shardId()))),
                Stream.concat(
                                delta.changedEntries().stream()
                                        .map(entry -> new MetadataEntry(
                                                convertKey(entry.key()), entry.version(), entry.json())),
                                delta.changedIndices().stream()
                                        .map(index -> new MetadataEntry(
                                                getFieldsKey(index.indexId()), 1, UNDECIDED_FIELDS_JSON)))
                        .toList(),
                Stream.concat(
                                delta.deletedEntries().stream().map(MetadataConverter::convertKey),
                                delta.deletedIndexIds().stream().map(MetadataConverter::getFieldsKey))
                        .toList());
    }

    private static NodeMetadata convertNode(io.seqstore.migration.v1.NodeMetadata node) {
        var descriptor = node.descriptor();
        return new NodeMetadata(
                new NodeDescriptor(
                        descriptor.name(),
                        descriptor.rack(),
                        descriptor.hostId(),
                        descriptor.transportEndpoint(),
                        descriptor.httpEndpoint(),
                        descriptor.hasControllerRole(),
                        descriptor.hasDataRole(),
                        Release.V0_1_0),
                node.incarnation(),
                node.oldestTrustedIncarnation(),
                node.incarnation() + 1, // The release kept no evidence that a disk is complete.
                NodeState.valueOf(node.state().name()),
                node.stateSinceMillis(),
                node.draining(),
                DiskState.valueOf(node.diskState().name()),
                node.linksImpaired());
    }

    private static IndexMetadata convertIndex(io.seqstore.migration.v1.IndexMetadata index) {
        return new IndexMetadata(
                index.indexId(),
                index.name(),
                index.creationTimeMillis(),
                IndexSettings.ofStoredValues(index.settings().getValues()),
                convertAll(
                        index.mappings(), mapping -> new MappingVersion(mapping.mappingJson(), mapping.fieldLimit())));
    }

    /** The release recorded no evidence that a removed copy is complete, so none is eligible. */
    private static ShardMetadata convertShard(io.seqstore.migration.v1.ShardMetadata shard, boolean metadataLost) {
        return new ShardMetadata(
                shard.shardId(),
                shard.primaryTerm() + (metadataLost && !shard.assignedCopies().isEmpty() ? SKIPPED_TERM_COUNT : 0),
                shard.primaryNode(),
                shard.inSyncVersion(),
                shard.historyId(),
                convertAll(
                        shard.inSyncCopies(),
                        copy -> new InSyncCopy(copy.copyId(), copy.nodeName(), copy.incarnation())),
                List.of(),
                convertAll(shard.assignedCopies(), MetadataConverter::convertCopy),
                shard.handoffNode(),
                null,
                HistorySummary.NONE);
    }

    private static AssignedCopy convertCopy(io.seqstore.migration.v1.AssignedCopy copy) {
        return AssignedCopy.of(copy.copyId(), copy.nodeName())
                .withReplacedCopyId(copy.replacedCopyId())
                .withRetiring(copy.retiring())
                .withFailed(copy.failed())
                .withSyncState(copy.outOfSyncSinceMillis(), copy.mayHaveMissedWrites())
                .withMayBeEmpty(copy.mayBeEmpty());
    }

    private static EntryKey convertKey(io.seqstore.migration.v1.EntryKey key) {
        return new EntryKey(key.kind(), key.name());
    }

    private static EntryKey getFieldsKey(long indexId) {
        return new EntryKey("index_fields", Long.toString(indexId));
    }

    private static <T, R> List<R> convertAll(List<T> records, Function<T, R> converter) {
        return records.stream().map(converter).toList();
    }
}
