package io.seqstore.controller.protocol;

import io.seqstore.common.batch.BlockCodec;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** An encoded {@link MetadataDelta}, compressed once for all nodes. The leader's link limits how fast a large cluster changes. */
public final class CompressedDelta {
    /** Shard records repeat node names and short numbers. */
    private static final int MIN_MATCH_BYTES = 4;

    private static final int COMPRESSION_LEVEL = 3;

    private final int rawLength;

    /** A zstd frame if it is shorter than {@link #rawLength}. */
    private final byte[] stored;

    private CompressedDelta(int rawLength, byte[] stored) {
        this.rawLength = rawLength;
        this.stored = stored;
    }

    public static CompressedDelta of(MetadataDelta delta) {
        WireWriter writer = new WireWriter();
        delta.writeTo(writer);
        return new CompressedDelta(
                writer.getLength(),
                BlockCodec.compressBlock(writer.getBuffer(), writer.getLength(), COMPRESSION_LEVEL, MIN_MATCH_BYTES));
    }

    /** Reads what {@link #writeTo} wrote. */
    public static MetadataDelta readDelta(WireReader reader) {
        var compressed = new CompressedDelta(reader.readVarInt(), reader.readByteArray());
        return MetadataDelta.readFrom(new WireReader(compressed.decompress()));
    }

    public int getRawLength() {
        return rawLength;
    }

    public int getStoredLength() {
        return stored.length;
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarInt(rawLength).writeByteArray(stored);
    }

    /** Writes the bytes of {@link MetadataDelta#writeTo}. */
    public void writeUncompressed(WireWriter writer) {
        writer.writeRawBytes(decompress(), 0, rawLength);
    }

    private byte[] decompress() {
        if (stored.length == rawLength) {
            return stored;
        }
        byte[] raw = new byte[rawLength];
        BlockCodec.decompressBlock(stored, 0, stored.length, raw, 0, rawLength);
        return raw;
    }
}
