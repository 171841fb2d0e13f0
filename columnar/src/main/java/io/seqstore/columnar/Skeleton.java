package io.seqstore.columnar;

/**
 * The text that a group of sources shares, in the directory's text. It has {@link #PLACEHOLDER} at each of
 * {@code slotOffsets}, for the next value of that slot's column.
 */
record Skeleton(int start, int end, int[] slotOffsets, int[] slotColumns) {
    /** It keeps the skeleton valid JSON, in which {@link JsonValueScanner} finds the same paths as in the source. */
    static final byte[] PLACEHOLDER = {'"', '"'};

    static Skeleton readFrom(Directory.Reader directory) {
        int start = directory.skipText(0);
        int slotCount = directory.readCount();
        int[] slotOffsets = new int[slotCount];
        int[] slotColumns = new int[slotCount];
        for (int slot = 0; slot < slotCount; slot++) {
            int literalBytes = directory.structure().readVarInt();
            slotOffsets[slot] = directory.skipText(literalBytes + PLACEHOLDER.length) + literalBytes;
            slotColumns[slot] = directory.structure().readVarInt();
        }
        int literalBytes = directory.structure().readVarInt();
        return new Skeleton(start, directory.skipText(literalBytes) + literalBytes, slotOffsets, slotColumns);
    }
}
