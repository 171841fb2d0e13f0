package io.seqstore.storage.sealed;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A sealed range for other copies, with digests of the rows that the encoder made it from. A copy whose own batches have the
 * same checksums thus knows the digest of their sources without decompressing them.
 *
 * @param storedDigest see {@link RangeRows#getStoredDigest}
 * @param sourceDigest see {@link RangeSealer#computeSourceDigest}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SharedRange(byte[] range, long storedDigest, long sourceDigest) {
    public static SharedRange readFrom(WireReader reader) {
        return new SharedRange(reader.readByteArray(), reader.readLong(), reader.readLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeByteArray(range).writeLong(storedDigest).writeLong(sourceDigest);
    }

    public SharedRange withRange(byte[] newRange) {
        return new SharedRange(newRange, storedDigest, sourceDigest);
    }
}
