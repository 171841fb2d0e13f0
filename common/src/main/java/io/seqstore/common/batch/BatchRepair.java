package io.seqstore.common.batch;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnBlock.ChecksummedRange;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Corrects one damaged byte of a batch's metadata or of a block, in place, by locating it from the CRC32C. Other damage of n bytes matches
 * by chance with a probability of n / 2^24, so a repair must also decode. It is for a salvage, which has no replica to ask.
 */
public final class BatchRepair {
    private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

    /** Covers the metadata of a sealed batch with client ids, and keeps the chance of a wrong match below 3%. */
    private static final int MAX_REPAIRED_BYTES = 384 << 10;

    private BatchRepair() {}

    /** Returns the offset of the byte that it corrected in the metadata of the batch in {@code [offset, endOffset)}, or -1. */
    public static int repairMetadata(byte[] content, int offset, int endOffset) {
        if (endOffset - offset < Batch.PREFIX_BYTES) {
            return -1;
        }
        // A wrong length changes which bytes the checksum covers.
        for (int position = offset + Batch.METADATA_LENGTH_OFFSET; position < offset + Batch.PREFIX_BYTES; position++) {
            for (int mask = 1; mask <= 0xFF; mask++) {
                content[position] ^= (byte) mask;
                if (hasValidMetadata(content, offset, endOffset)) {
                    return position;
                }
                content[position] ^= (byte) mask;
            }
        }
        int metadataLength = Batch.peekMetadataLength(content, offset);
        if (metadataLength < Batch.PREFIX_BYTES || metadataLength > endOffset - offset) {
            return -1;
        }
        int start = offset + Batch.FORMAT_VERSION_OFFSET;
        int length = metadataLength - Batch.FORMAT_VERSION_OFFSET;
        int syndrome = Checksums.computeCrc32c(content, start, length) ^ LittleEndian.getInt(content, offset);
        BooleanSupplier isValid = () -> hasValidMetadata(content, offset, endOffset);
        for (int index = 0; index < Integer.BYTES; index++) {
            // The damaged byte is in the checksum itself.
            if ((syndrome & ~(0xFF << (index * Byte.SIZE))) == 0) {
                return tryCorrection(content, offset + index, syndrome >>> (index * Byte.SIZE), isValid);
            }
        }
        return correctByte(content, start, length, syndrome, isValid);
    }

    /** Reports the offset of each byte that it corrects. {@code batch} is the result of {@link #decodeBatch} for {@code offset}. */
    public static void repairBlocks(Batch batch, byte[] content, int offset, IntConsumer repairListener) {
        SourceBlocks sources = batch.getSources();
        for (int blockIndex = 0; sources.getFirstSourceIndex(blockIndex) < sources.getSourceCount(); blockIndex++) {
            Block block = sources.getBlock(blockIndex);
            int start = offset + block.offset();
            if (block.columns() == null) {
                int sourceIndex = sources.getFirstSourceIndex(blockIndex);
                ChecksummedRange range = new ChecksummedRange(0, block.storedLength(), block.checksum());
                repairRange(content, start, range, () -> isReadable(sources, sourceIndex), repairListener);
            } else {
                repairColumnBlock(block, block.columns(), content, start, repairListener);
            }
        }
    }

    private static void repairColumnBlock(
            Block block, Block.Columns columns, byte[] content, int start, IntConsumer repairListener) {
        byte[] header = ColumnBlock.createHeader(columns.directoryLength(), columns.directoryChecksum());
        for (int index = 0; index < header.length; index++) {
            if (content[start + index] != header[index]) {
                content[start + index] = header[index];
                repairListener.accept(start + index);
            }
        }
        ChecksummedRange directory =
                new ChecksummedRange(ColumnBlock.HEADER_BYTES, columns.directoryLength(), columns.directoryChecksum());
        repairRange(content, start, directory, () -> listPages(block) != null, repairListener);
        // A page has no structure that could confirm its repair, so the checksum of the whole block does.
        BooleanSupplier isIntact =
                () -> Checksums.computeCrc32c(content, start, block.storedLength()) == block.checksum();
        List<ChecksummedRange> pages = listPages(block);
        if (pages != null) {
            pages.forEach(page -> repairRange(content, start, page, isIntact, repairListener));
        }
    }

    private static @Nullable List<ChecksummedRange> listPages(Block block) {
        try {
            return block.openColumns(/* isCached= */ false).listPages();
        } catch (CorruptDataException | IndexOutOfBoundsException | NegativeArraySizeException e) {
            return null;
        }
    }

    private static void repairRange(
            byte[] content,
            int blockStart,
            ChecksummedRange range,
            BooleanSupplier isValid,
            IntConsumer repairListener) {
        int start = blockStart + range.offset();
        int syndrome = Checksums.computeCrc32c(content, start, range.length()) ^ range.checksum();
        int position = correctByte(content, start, range.length(), syndrome, isValid);
        if (position >= 0) {
            repairListener.accept(position);
        }
    }

    /** Returns null unless intact metadata starts at {@code offset}. The blocks are verified on use. */
    public static @Nullable Batch decodeBatch(byte[] content, int offset) {
        if (!Batch.hasPlausiblePrefix(content, offset)) {
            return null;
        }
        try {
            return Batch.wrapMetadata(
                    content,
                    offset,
                    content.length - offset,
                    (start, length) -> Arrays.copyOfRange(content, offset + start, offset + start + length));
        } catch (CorruptDataException e) {
            return null;
        }
    }

    /** Runs the CRC backward over {@code syndrome}, the XOR of both checksums, until only the error of one byte remains. */
    private static int correctByte(byte[] content, int start, int length, int syndrome, BooleanSupplier isValid) {
        if (syndrome == 0 || length > MAX_REPAIRED_BYTES) {
            return -1;
        }
        int register = syndrome;
        for (int position = start + length - 1; position >= start; position--) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
            }
            if (register >>> Byte.SIZE == 0) {
                return tryCorrection(content, position, register, isValid);
            }
        }
        return -1;
    }

    private static int tryCorrection(byte[] content, int position, int mask, BooleanSupplier isValid) {
        content[position] ^= (byte) mask;
        if (isValid.getAsBoolean()) {
            return position;
        }
        content[position] ^= (byte) mask;
        return -1;
    }

    private static boolean hasValidMetadata(byte[] content, int offset, int endOffset) {
        return Batch.peekEncodedLength(content, offset) <= endOffset - offset && decodeBatch(content, offset) != null;
    }

    private static boolean isReadable(SourceBlocks sources, int sourceIndex) {
        try {
            new SourceReader().seek(sources, sourceIndex);
            return true;
        } catch (CorruptDataException | IndexOutOfBoundsException e) {
            return false;
        }
    }
}
