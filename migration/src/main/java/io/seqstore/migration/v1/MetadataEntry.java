package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;

/**
 * A JSON value that the controller stores without interpreting it, such as a template, an alias or a user.
 *
 * @param version the metadata version that last wrote the entry
 */
public record MetadataEntry(EntryKey key, long version, String json) {
    /** As an expected version: the entry must not exist. */
    public static final long ABSENT = 0;

    /** As an expected version: no condition. */
    public static final long ANY_VERSION = -1;

    public String name() {
        return key.name();
    }

    public static MetadataEntry readFrom(WireReader reader) {
        return new MetadataEntry(EntryKey.readFrom(reader), reader.readVarLong(), reader.readString());
    }
}
