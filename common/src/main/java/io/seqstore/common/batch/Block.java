package io.seqstore.common.batch;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Checksums;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A block whose stored bytes start at {@code offset} in {@code buffer}, or in the loader's batch if that is null.
 *
 * @param columns null for a row block
 */
@SuppressWarnings("ArrayRecordComponent") // Blocks are compared by identity.
record Block(
        int sourceCount,
        int rawLength,
        int storedLength,
        int checksum,
        @Nullable Columns columns,
        byte @Nullable [] buffer,
        int offset,
        @Nullable BlockLoader loader) {
    /** The source count of no row block, so it starts the table entry of a column block. */
    private static final int COLUMN_BLOCK_MARKER = 0;

    /** @param sourceDigest the {@link io.seqstore.common.column.SourceDigest} of the block's sources */
    record Columns(int directoryLength, int directoryChecksum, long sourceDigest) {}

    static Block ofRows(int sourceCount, int rawLength, byte[] stored) {
        int checksum = Checksums.computeCrc32c(stored, 0, stored.length);
        return new Block(sourceCount, rawLength, stored.length, checksum, null, stored, 0, null);
    }

    static Block ofColumns(int sourceCount, int sourceBytes, long sourceDigest, byte[] stored) {
        Columns columns = new Columns(
                LittleEndian.getInt(stored, ColumnBlock.DIRECTORY_LENGTH_OFFSET),
                LittleEndian.getInt(stored, ColumnBlock.DIRECTORY_CHECKSUM_OFFSET),
                sourceDigest);
        int checksum = Checksums.computeCrc32c(stored, 0, stored.length);
        return new Block(sourceCount, sourceBytes, stored.length, checksum, columns, stored, 0, null);
    }

    /** The result has no location; see {@link #withLocation}. */
    static Block readEntry(WireReader table) {
        int first = table.readVarInt();
        boolean hasColumns = first == COLUMN_BLOCK_MARKER;
        return new Block(
                hasColumns ? table.readVarInt() : first,
                table.readVarInt(),
                table.readVarInt(),
                table.readInt(),
                hasColumns ? new Columns(table.readVarInt(), table.readInt(), table.readLong()) : null,
                null,
                0,
                null);
    }

    void writeEntry(WireWriter table) {
        if (columns != null) {
            table.writeVarInt(COLUMN_BLOCK_MARKER);
        }
        table.writeVarInt(sourceCount)
                .writeVarInt(rawLength)
                .writeVarInt(storedLength)
                .writeInt(checksum);
        if (columns != null) {
            table.writeVarInt(columns.directoryLength)
                    .writeInt(columns.directoryChecksum)
                    .writeLong(columns.sourceDigest);
        }
    }

    Block withLocation(byte @Nullable [] newBuffer, int newOffset, @Nullable BlockLoader newLoader) {
        return new Block(sourceCount, rawLength, storedLength, checksum, columns, newBuffer, newOffset, newLoader);
    }

    /** Returns the stored bytes, verified if they come from the loader. */
    WireReader openStoredBytes() {
        WireReader stored = openRange(0, storedLength);
        if (buffer == null) {
            Checksums.verifyCrc32c(stored.getBuffer(), 0, storedLength, checksum, "source block");
        }
        return stored;
    }

    boolean isUncompressedRows() {
        return columns == null && storedLength == rawLength && rawLength >= Integer.BYTES;
    }

    /** Returns the total length of the sources. Requires {@link #isUncompressedRows}. */
    int readRowSourceBytes() {
        WireReader stored = openStoredBytes();
        return LittleEndian.getInt(stored.getBuffer(), stored.getPosition() + rawLength - Integer.BYTES);
    }

    /** Reads the directory of a column block. See {@link ColumnBlock#ColumnBlock}. */
    ColumnBlock openColumns(boolean isCached) {
        Columns entry = requireNonNull(columns);
        return new ColumnBlock(this::openRange, entry.directoryLength, entry.directoryChecksum, isCached);
    }

    private WireReader openRange(int start, int length) {
        return buffer != null
                ? new WireReader(buffer, offset + start, length)
                : new WireReader(requireNonNull(loader).loadBytes(offset + start, length), 0, length);
    }
}
