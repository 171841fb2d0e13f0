package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The manifest's description of an id run.
 *
 * @param newestRequestMillis the highest timestamp among its request ids, or 0
 * @param hasShortHashes whether its filters use only the bits that a reference keeps; false for release 0.1.0
 */
public record IdRunInfo(
        long fileNumber,
        long entryCount,
        int bucketCount,
        long fileBytes,
        long newestRequestMillis,
        long digest,
        boolean hasShortHashes) {
    public static IdRunInfo readFrom(WireReader reader, boolean hasSealingFields) {
        return new IdRunInfo(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong(),
                hasSealingFields && reader.readBoolean());
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(fileNumber).writeVarLong(entryCount).writeVarInt(bucketCount);
        writer.writeVarLong(fileBytes)
                .writeVarLong(newestRequestMillis)
                .writeLong(digest)
                .writeBoolean(hasShortHashes);
    }

    public IdRunInfo withFileNumber(long newFileNumber) {
        return new IdRunInfo(
                newFileNumber, entryCount, bucketCount, fileBytes, newestRequestMillis, digest, hasShortHashes);
    }
}
