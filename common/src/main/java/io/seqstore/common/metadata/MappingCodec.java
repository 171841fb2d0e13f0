package io.seqstore.common.metadata;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes or reads the mapping versions of one message. The indices of a template have equal mappings, so a repeated one may be
 * written as an empty string with a trailing reference to its first occurrence. Not thread-safe.
 */
final class MappingCodec {
    private final boolean writesReferences;
    private final Map<String, Integer> ordinalsByJson = new HashMap<>();
    private final List<MappingVersion> decodedVersions = new ArrayList<>();

    MappingCodec(boolean writesReferences) {
        this.writesReferences = writesReferences;
    }

    void writeVersion(MappingVersion version, WireWriter writer) {
        Integer ordinal =
                writesReferences ? ordinalsByJson.putIfAbsent(version.mappingJson(), ordinalsByJson.size()) : null;
        writer.writeRecord(fields -> {
            fields.writeString(ordinal == null ? version.mappingJson() : "").writeVarInt(version.fieldLimit());
            if (ordinal != null) {
                fields.writeVarInt(ordinal);
            }
        });
    }

    MappingVersion readVersion(WireReader reader) {
        return reader.readRecord(fields -> {
            var version = new MappingVersion(fields.readString(), fields.readVarInt());
            if (!version.mappingJson().isEmpty() || !fields.hasRemaining()) {
                decodedVersions.add(version);
                return version;
            }
            int ordinal = fields.readVarInt();
            if (ordinal < 0 || ordinal >= decodedVersions.size()) {
                throw new CorruptDataException(
                        "mapping ordinal=" + ordinal + " is not below " + decodedVersions.size());
            }
            // A new version would intern the mapping again, which reads all of it.
            MappingVersion first = decodedVersions.get(ordinal);
            return first.fieldLimit() == version.fieldLimit()
                    ? first
                    : new MappingVersion(first.mappingJson(), version.fieldLimit());
        });
    }
}
