package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;

/**
 * The records that were added, changed or deleted between two metadata versions. Deleting an index deletes its shards.
 *
 * @param sharesMappings whether the encoding has each distinct mapping once, which release 0.2.0 cannot read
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
        List<EntryKey> deletedEntries,
        boolean sharesMappings) {
    public MetadataDelta(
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
        this(
                baseVersion,
                version,
                clusterUuid,
                changedNodes,
                deletedNodes,
                changedIndices,
                deletedIndexIds,
                changedShards,
                changedEntries,
                deletedEntries,
                false);
    }

    public static MetadataDelta readFrom(WireReader reader) {
        return reader.readRecord(MetadataDelta::readFields);
    }

    private static MetadataDelta readFields(WireReader reader) {
        var mappingCodec = new MappingCodec(false);
        return new MetadataDelta(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readList(NodeMetadata::readFrom),
                reader.readList(WireReader::readString),
                reader.readList(input -> IndexMetadata.readFrom(input, mappingCodec)),
                reader.readList(WireReader::readVarLong),
                reader.readList(ShardMetadata::readFrom),
                reader.readList(MetadataEntry::readFrom),
                reader.readList(EntryKey::readFrom),
                reader.hasRemaining() && reader.readBoolean());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(baseVersion).writeVarLong(version).writeString(clusterUuid);
        writer.writeCollection(changedNodes, NodeMetadata::writeTo);
        writer.writeCollection(deletedNodes, (name, output) -> output.writeString(name));
        var mappingCodec = new MappingCodec(sharesMappings);
        writer.writeCollection(changedIndices, (index, output) -> index.writeTo(output, mappingCodec::writeVersion));
        writer.writeCollection(deletedIndexIds, (indexId, output) -> output.writeVarLong(indexId));
        writer.writeCollection(changedShards, ShardMetadata::writeTo);
        writer.writeCollection(changedEntries, MetadataEntry::writeTo);
        writer.writeCollection(deletedEntries, EntryKey::writeTo);
        if (sharesMappings) {
            writer.writeBoolean(true);
        }
    }
}
