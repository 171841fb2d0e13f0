package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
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
        return reader.readRecord(MetadataDelta::readFields);
    }

    private static MetadataDelta readFields(WireReader reader) {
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

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(baseVersion).writeVarLong(version).writeString(clusterUuid);
        writer.writeCollection(changedNodes, NodeMetadata::writeTo);
        writer.writeCollection(deletedNodes, (name, output) -> output.writeString(name));
        writer.writeCollection(changedIndices, IndexMetadata::writeTo);
        writer.writeCollection(deletedIndexIds, (indexId, output) -> output.writeVarLong(indexId));
        writer.writeCollection(changedShards, ShardMetadata::writeTo);
        writer.writeCollection(changedEntries, MetadataEntry::writeTo);
        writer.writeCollection(deletedEntries, EntryKey::writeTo);
    }
}
