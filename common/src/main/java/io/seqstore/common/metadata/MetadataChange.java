package io.seqstore.common.metadata;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Map;

/**
 * One step of a transaction. The controller applies a list of steps in order, all or none. A failed version condition
 * gives status 409 and type {@link #CONFLICT_TYPE}; the caller reads the metadata again and retries.
 */
public sealed interface MetadataChange {
    String CONFLICT_TYPE = "metadata_version_conflict_exception";

    int MAX_TRANSACTION_BYTES = 4 << 20;

    /** Throws a status 400 error, so that a plan stops before it has built what no controller would accept. */
    static void checkTransactionSize(long plannedBytes) {
        if (plannedBytes > MAX_TRANSACTION_BYTES) {
            throw StoreException.ofIllegalArgument("a metadata change of at least " + plannedBytes
                    + " bytes exceeds the limit of " + MAX_TRANSACTION_BYTES);
        }
    }

    /** Writes the tag, then the fields. */
    void writeFields(WireWriter writer);

    default void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    static MetadataChange readFrom(WireReader reader) {
        return reader.readRecord(MetadataChange::readFields);
    }

    private static MetadataChange readFields(WireReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new CreateIndex(reader.readString(), IndexSettings.readValues(reader), reader.readString());
            case 1 ->
                new UpdateSettings(
                        reader.readVarLong(),
                        IndexSettings.readValues(reader),
                        reader.readList(WireReader::readString));
            case 2 -> new PutMapping(reader.readVarLong(), reader.readVarInt(), reader.readString());
            case 3 ->
                new DeleteIndex(
                        reader.readVarLong(), reader.hasRemaining() ? reader.readLong() : MetadataEntry.ANY_VERSION);
            case 4 -> new RequireIndexAbsent(reader.readString());
            case 5 -> new PutEntry(reader.readString(), reader.readString(), reader.readString(), reader.readLong());
            case 6 -> new DeleteEntry(reader.readString(), reader.readString(), reader.readLong());
            case 7 -> new RequireEntry(reader.readString(), reader.readString(), reader.readLong());
            case 8 -> new RequireMaxCopyCount(reader.readVarLong());
            default -> throw new CorruptDataException("unknown metadata change tag=" + tag);
        };
    }

    /** Fails with 400 {@code resource_already_exists_exception} if the index exists. The caller validates the name. */
    record CreateIndex(String name, Map<String, String> settings, String mappingJson) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            IndexSettings.writeValues(settings, writer.writeByte(0).writeString(name));
            writer.writeString(mappingJson);
        }
    }

    /** Sets {@code values}, and resets {@code removedKeys} to their defaults. */
    record UpdateSettings(long indexId, Map<String, String> values, List<String> removedKeys)
            implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            IndexSettings.writeValues(values, writer.writeByte(1).writeVarLong(indexId));
            writer.writeCollection(removedKeys, (key, output) -> output.writeString(key));
        }
    }

    /** Adds a mapping version. {@code mappingJson} is the whole merged mapping. From feature level 2 on, an empty one repeats the previous one of the transaction. */
    record PutMapping(long indexId, int expectedMappingVersion, String mappingJson) implements MetadataChange {
        public PutMapping withMappingJson(String json) {
            return new PutMapping(indexId, expectedMappingVersion, json);
        }

        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(2).writeVarLong(indexId);
            writer.writeVarInt(expectedMappingVersion).writeString(mappingJson);
        }
    }

    /**
     * @param expectedInSyncVersion a result of {@link #sumInSyncVersions}, or {@link MetadataEntry#ANY_VERSION}. A leader of release 0.2.0 ignores it.
     */
    record DeleteIndex(long indexId, long expectedInSyncVersion) implements MetadataChange {
        public DeleteIndex(long indexId) {
            this(indexId, MetadataEntry.ANY_VERSION);
        }

        /** Returns a number that grows with every change of an in-sync set of {@code index}. */
        public static long sumInSyncVersions(ClusterMetadata metadata, IndexMetadata index) {
            return metadata.getShards(index).stream()
                    .mapToLong(ShardMetadata::inSyncVersion)
                    .sum();
        }

        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(3).writeVarLong(indexId).writeLong(expectedInSyncVersion);
        }
    }

    /** Fails as {@link CreateIndex} does if an index has this name. */
    record RequireIndexAbsent(String name) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(4).writeString(name);
        }
    }

    /** {@code expectedVersion} is a version, {@link MetadataEntry#ABSENT} or {@link MetadataEntry#ANY_VERSION}. */
    record PutEntry(String kind, String name, String json, long expectedVersion) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(5).writeString(kind).writeString(name);
            writer.writeString(json).writeLong(expectedVersion);
        }
    }

    record DeleteEntry(String kind, String name, long expectedVersion) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(6).writeString(kind).writeString(name).writeLong(expectedVersion);
        }
    }

    /** A condition on an entry that the transaction does not write. */
    record RequireEntry(String kind, String name, long expectedVersion) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(7).writeString(kind).writeString(name).writeLong(expectedVersion);
        }
    }

    /** A condition on the shard copies of the cluster, after the preceding changes. It needs feature level 4. */
    record RequireMaxCopyCount(long maxCopyCount) implements MetadataChange {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(8).writeVarLong(maxCopyCount);
        }
    }
}
