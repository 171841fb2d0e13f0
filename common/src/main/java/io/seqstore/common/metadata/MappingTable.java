package io.seqstore.common.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The distinct mappings of all indices, with reference counts. Mappings are interned, so a lookup does not read their text.
 * Immutable.
 *
 * @param distinctBytes the size of the mappings, each counted once
 * @param repeatedBytes the size of their further occurrences
 */
record MappingTable(PMap<String, Entry> entriesByJson, long distinctBytes, long repeatedBytes) {
    static final MappingTable EMPTY = new MappingTable(HashTreePMap.empty(), 0, 0);

    record Entry(int checksum, int byteCount, int referenceCount) {
        private static Entry ofUnreferenced(String json) {
            byte[] bytes = json.getBytes(UTF_8);
            return new Entry(Checksums.computeCrc32c(bytes, 0, bytes.length), bytes.length, 0);
        }
    }

    /** Adds {@code increment}, which is 1 or -1, to the reference count of each mapping version of {@code index}. */
    MappingTable countReferences(@Nullable IndexMetadata index, int increment) {
        MappingTable table = this;
        if (index != null) {
            for (MappingVersion version : index.mappings()) {
                table = table.countReference(version.mappingJson(), increment);
            }
        }
        return table;
    }

    /** Writes {@code version}, which must be referenced, with the checksum of its mapping in place of the text. */
    void writeDigest(MappingVersion version, WireWriter writer) {
        writer.writeInt(requireNonNull(entriesByJson.get(version.mappingJson())).checksum)
                .writeVarInt(version.fieldLimit());
    }

    private MappingTable countReference(String json, int increment) {
        Entry stored = entriesByJson.get(json);
        Entry entry = stored != null ? stored : Entry.ofUnreferenced(json);
        int referenceCount = entry.referenceCount + increment;
        long addedBytes = (long) increment * entry.byteCount;
        boolean isRepetition = stored != null && referenceCount > 0;
        return new MappingTable(
                referenceCount == 0
                        ? entriesByJson.minus(json)
                        : entriesByJson.plus(json, new Entry(entry.checksum, entry.byteCount, referenceCount)),
                distinctBytes + (isRepetition ? 0 : addedBytes),
                repeatedBytes + (isRepetition ? addedBytes : 0));
    }
}
