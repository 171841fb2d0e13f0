package io.seqstore.common.batch;

/** Every compression that a stored row block can have. {@link RepairVerifier} tries each, so none may be changed or removed. */
enum RowCompression {
    DEFAULT(BlockCodec.COMPRESSION_LEVEL),

    /** A negative level builds no Huffman table: about 60% of the time and 140% of the bytes. */
    FAST(-1);

    private final int level;

    RowCompression(int level) {
        this.level = level;
    }

    byte[] compressRows(byte[] payload, int length) {
        return BlockCodec.compressBlock(payload, length, level, BlockCodec.MIN_MATCH_BYTES);
    }
}
