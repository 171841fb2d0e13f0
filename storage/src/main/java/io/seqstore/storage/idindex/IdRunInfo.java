package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** The manifest's description of an id run. */
public record IdRunInfo(long fileNumber, long entryCount, int bucketCount, long fileBytes, long digest) {
    public static IdRunInfo readFrom(WireReader reader) {
        return new IdRunInfo(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(fileNumber).writeVarLong(entryCount).writeVarInt(bucketCount);
        writer.writeVarLong(fileBytes).writeLong(digest);
    }

    public IdRunInfo withFileNumber(long newFileNumber) {
        return new IdRunInfo(newFileNumber, entryCount, bucketCount, fileBytes, digest);
    }
}
