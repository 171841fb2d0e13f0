package io.seqstore.common.batch;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnBlock.ChecksummedRange;
import io.seqstore.common.wire.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Corrects one damaged byte of a batch's metadata or of a block, in place. It is for a salvage, which has no replica to ask.
 *
 * <p>The CRC32C only proposes candidates: other damage of n bytes has one with a probability of n / 2^24, and that candidate passes every
 * CRC32C of an enclosing range too. A correction is applied if it is the only one that independent evidence confirms.
 */
public final class BatchRepair {
    private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

    /** Covers the metadata of a sealed batch with client ids, and keeps the chance of a wrong candidate below 3%. */
    private static final int MAX_REPAIRED_BYTES = 384 << 10;

    private record Correction(int position, int mask) {
        void toggleBits(byte[] content) {
            content[position] ^= (byte) mask;
        }
    }

    private BatchRepair() {}

    /**
     * Returns the offset of the byte that it corrected in the metadata of the batch in {@code [offset, endOffset)}, or -1.
     *
     * @param idVerifier returns whether the ids of a candidate agree with the other records of them
     */
    public static int repairMetadata(byte[] content, int offset, int endOffset, Predicate<Batch> idVerifier) {
        if (endOffset - offset < Batch.PREFIX_BYTES) {
            return -1;
        }
        List<Correction> candidates = new ArrayList<>();
        // A wrong length changes which bytes the checksum covers.
        for (int position = offset + Batch.METADATA_LENGTH_OFFSET; position < offset + Batch.PREFIX_BYTES; position++) {
            for (int mask = 1; mask <= 0xFF; mask++) {
                candidates.add(new Correction(position, mask));
            }
        }
        int metadataLength = Batch.peekMetadataLength(content, offset);
        if (metadataLength >= Batch.PREFIX_BYTES && metadataLength <= endOffset - offset) {
            int start = offset + Batch.FORMAT_VERSION_OFFSET;
            int length = metadataLength - Batch.FORMAT_VERSION_OFFSET;
            int syndrome = Checksums.computeCrc32c(content, start, length) ^ LittleEndian.getInt(content, offset);
            candidates.addAll(findCorrections(start, length, syndrome));
            for (int index = 0; index < Integer.BYTES; index++) {
                // The damaged byte is in the checksum itself.
                if (syndrome != 0 && (syndrome & ~(0xFF << (index * Byte.SIZE))) == 0) {
                    candidates.add(new Correction(offset + index, syndrome >>> (index * Byte.SIZE)));
                }
            }
        }
        return applyConfirmedCorrection(content, candidates, () -> {
            Batch batch = Batch.peekEncodedLength(content, offset) <= endOffset - offset
                    ? decodeBatch(content, offset)
                    : null;
            return batch != null && RepairVerifier.hasConsistentMetadata(batch) && idVerifier.test(batch);
        });
    }

    /** Reports the offset of each byte that it corrects. {@code batch} is the result of {@link #decodeBatch} for {@code offset}. */
    public static void repairBlocks(Batch batch, byte[] content, int offset, IntConsumer repairListener) {
        SourceBlocks sources = batch.getSources();
        for (int blockIndex = 0; sources.getFirstSourceIndex(blockIndex) < sources.getSourceCount(); blockIndex++) {
            repairBlock(sources, blockIndex, content, offset, repairListener);
        }
    }

    private static void repairBlock(
            SourceBlocks sources, int blockIndex, byte[] content, int batchOffset, IntConsumer repairListener) {
        Block block = sources.getBlock(blockIndex);
        int blockStart = batchOffset + block.offset();
        Block.Columns columns = block.columns();
        List<ChecksummedRange> ranges = List.of(new ChecksummedRange(0, block.storedLength(), block.checksum()));
        if (columns != null) {
            restoreHeader(columns, content, blockStart, repairListener);
            List<ChecksummedRange> pages = listPages(block);
            ranges = pages != null
                    ? pages
                    : List.of(new ChecksummedRange(
                            ColumnBlock.HEADER_BYTES, columns.directoryLength(), columns.directoryChecksum()));
        }
        List<Correction> candidates = new ArrayList<>();
        for (ChecksummedRange range : ranges) {
            int start = blockStart + range.offset();
            int syndrome = Checksums.computeCrc32c(content, start, range.length()) ^ range.checksum();
            candidates.addAll(findCorrections(start, range.length(), syndrome));
        }
        int position =
                applyConfirmedCorrection(content, candidates, () -> RepairVerifier.isIntactBlock(sources, blockIndex));
        if (position >= 0) {
            repairListener.accept(position);
        }
    }

    /** The metadata holds every field of the header. */
    private static void restoreHeader(Block.Columns columns, byte[] content, int start, IntConsumer repairListener) {
        byte[] header = ColumnBlock.createHeader(columns.directoryLength(), columns.directoryChecksum());
        for (int index = 0; index < header.length; index++) {
            if (content[start + index] != header[index]) {
                content[start + index] = header[index];
                repairListener.accept(start + index);
            }
        }
    }

    private static @Nullable List<ChecksummedRange> listPages(Block block) {
        try {
            return block.openColumns(/* isCached= */ false).listPages();
        } catch (CorruptDataException | IndexOutOfBoundsException | NegativeArraySizeException e) {
            return null;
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

    /** Returns the length of {@code batch}, the result of {@link #decodeBatch} for {@code offset}, without its damaged blocks. */
    public static int countIntactBytes(Batch batch, byte[] content, int offset) {
        return batch.getEncodedLength()
                - batch.getSources().getBlocks().stream()
                        .filter(block -> !BatchParity.hasValidChecksum(content, offset, block))
                        .mapToInt(Block::storedLength)
                        .sum();
    }

    /** Runs the CRC backward over {@code syndrome}, the XOR of both checksums, and returns each byte whose error alone explains it. */
    private static List<Correction> findCorrections(int start, int length, int syndrome) {
        if (syndrome == 0 || length > MAX_REPAIRED_BYTES) {
            return List.of();
        }
        List<Correction> corrections = new ArrayList<>();
        int register = syndrome;
        for (int position = start + length - 1; position >= start; position--) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
            }
            if (register >>> Byte.SIZE == 0) {
                corrections.add(new Correction(position, register));
            }
        }
        return corrections;
    }

    /** Applies the only candidate with which {@code isConfirmed} holds, and returns its position. Otherwise returns -1. */
    private static int applyConfirmedCorrection(
            byte[] content, List<Correction> candidates, BooleanSupplier isConfirmed) {
        List<Correction> confirmed = new ArrayList<>();
        for (Correction candidate : candidates) {
            candidate.toggleBits(content);
            if (isConfirmed.getAsBoolean()) {
                confirmed.add(candidate);
            }
            candidate.toggleBits(content);
        }
        if (confirmed.size() != 1) {
            return -1;
        }
        confirmed.getFirst().toggleBits(content);
        return confirmed.getFirst().position;
    }
}
