package io.seqstore.common.metadata;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The versions that some metadata entries, such as those of a credential, must still have when a command takes effect. */
public record EntryConditions(Map<EntryKey, Long> versions) {
    public static final EntryConditions NONE = new EntryConditions(Map.of());

    public static EntryConditions ofVersions(ClusterMetadata metadata, List<EntryKey> keys) {
        return new EntryConditions(
                keys.stream().distinct().collect(Collectors.toMap(key -> key, key -> getVersion(metadata, key))));
    }

    /** Throws a status 409 error. */
    public void requireSatisfied(ClusterMetadata metadata) {
        versions.forEach((key, version) -> {
            if (getVersion(metadata, key) != version) {
                throw new StoreException(
                        409,
                        MetadataChange.CONFLICT_TYPE,
                        key.kind() + " [" + key.name() + "] changed during the request; retry");
            }
        });
    }

    private static long getVersion(ClusterMetadata metadata, EntryKey key) {
        MetadataEntry entry = metadata.findEntry(key.kind(), key.name());
        return entry == null ? MetadataEntry.ABSENT : entry.version();
    }

    public static EntryConditions readFrom(WireReader reader) {
        return new EntryConditions(
                reader.readList(input -> Map.entry(EntryKey.readFrom(input), input.readLong())).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    public WireWriter writeTo(WireWriter writer) {
        return writer.writeCollection(versions.entrySet(), (entry, output) -> {
            entry.getKey().writeTo(output);
            output.writeLong(entry.getValue());
        });
    }
}
