package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * An index, without the state of its shards.
 *
 * @param indexId never reused, so an index that is deleted and created again has other shard ids
 * @param mappings every mapping version; the list index is the version, starting at 0
 */
public record IndexMetadata(
        long indexId, String name, long creationTimeMillis, IndexSettings settings, List<MappingVersion> mappings) {
    public IndexMetadata {
        mappings = List.copyOf(mappings);
    }

    public int getShardCount() {
        return settings.getShardCount();
    }

    public List<ShardId> getShardIds() {
        return IntStream.range(0, getShardCount())
                .mapToObj(shardNumber -> new ShardId(indexId, shardNumber))
                .toList();
    }

    public int getMappingVersion() {
        return mappings.size() - 1;
    }

    public String getMappingJson() {
        return mappings.getLast().mappingJson();
    }

    static IndexMetadata readFrom(WireReader reader, MappingCodec mappingCodec) {
        return reader.readRecord(fields -> readFields(fields, mappingCodec));
    }

    private static IndexMetadata readFields(WireReader reader, MappingCodec mappingCodec) {
        return new IndexMetadata(
                reader.readVarLong(),
                reader.readString(),
                reader.readVarLong(),
                IndexSettings.readFrom(reader),
                reader.readList(mappingCodec::readVersion));
    }

    public void writeTo(WireWriter writer) {
        writeTo(writer, new MappingCodec(false)::writeVersion);
    }

    void writeTo(WireWriter writer, BiConsumer<MappingVersion, WireWriter> mappingEncoder) {
        writer.writeRecord(fields -> writeFields(fields, mappingEncoder));
    }

    private void writeFields(WireWriter writer, BiConsumer<MappingVersion, WireWriter> mappingEncoder) {
        writer.writeVarLong(indexId).writeString(name).writeVarLong(creationTimeMillis);
        settings.writeTo(writer);
        writer.writeCollection(mappings, mappingEncoder);
    }
}
