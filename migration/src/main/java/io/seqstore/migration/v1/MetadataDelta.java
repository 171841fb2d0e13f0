package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;
import java.util.List;

/**
 * The records that were added, changed or deleted between two metadata versions. Deleting an index deletes its shards.
 */
public record MetadataDelta(
        long baseVersion,
        long version,
        String clusterUuid,
        List<NodeMetadata> changedNodes,
        List<String> deletedNodes,
        List<IndexMetadata> changedIndices,
        List<Long> deletedIndexIds,
        List<ShardMetadata> changedShards,
        List<MetadataEntry> changedEntries,
        List<EntryKey> deletedEntries) {
    public static MetadataDelta readFrom(WireReader reader) {
        return new MetadataDelta(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readList(NodeMetadata::readFrom),
                reader.readList(WireReader::readString),
                reader.readList(IndexMetadata::readFrom),
                reader.readList(WireReader::readVarLong),
                reader.readList(ShardMetadata::readFrom),
                reader.readList(MetadataEntry::readFrom),
                reader.readList(EntryKey::readFrom));
    }
}
