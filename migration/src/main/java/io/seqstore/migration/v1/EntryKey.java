package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;

/** Identifies a {@link MetadataEntry}. The feature that owns a {@code kind} defines the JSON of its entries. */
public record EntryKey(String kind, String name) implements Comparable<EntryKey> {
    @Override
    public int compareTo(EntryKey other) {
        int order = kind.compareTo(other.kind);
        return order != 0 ? order : name.compareTo(other.name);
    }

    public static EntryKey readFrom(WireReader reader) {
        return new EntryKey(reader.readString(), reader.readString());
    }
}
