package io.seqstore.common.batch;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The trailer from which a salvage restores one sector of a sealed batch. With it, the bytes of the batch whose offsets are congruent
 * modulo {@link #SECTOR_BYTES} have an XOR of zero. That gives the error in a sector, and the checksums tell which sector has it.
 */
public final class BatchParity {
    public static final int FEATURE_LEVEL = Release.FEATURE_LEVEL_0_5_0;
    public static final int SECTOR_BYTES = 4096;

    /** Keeps the trailer at or below 1/16 of the batch. */
    private static final int MIN_BATCH_BYTES = 16 * SECTOR_BYTES;

    private BatchParity() {}

    /** Returns a copy of {@code batch}, which has no trailer yet, with one. Returns a small batch unchanged. */
    public static Batch addParity(Batch batch) {
        int length = batch.getEncodedLength();
        if (length < MIN_BATCH_BYTES) {
            return batch;
        }
        byte[] bytes = new byte[length + SECTOR_BYTES];
        System.arraycopy(batch.getBuffer(), batch.getOffset(), bytes, 0, length);
        LittleEndian.putInt(bytes, Batch.ENCODED_LENGTH_OFFSET, bytes.length);
        LittleEndian.putInt(
                bytes,
                0,
                Checksums.computeCrc32c(
                        bytes, Batch.FORMAT_VERSION_OFFSET, batch.getMetadataLength() - Batch.FORMAT_VERSION_OFFSET));
        applySyndrome(bytes, length, bytes.length, computeSyndrome(bytes, 0, length));
        return Batch.wrap(bytes);
    }

    /** Throws {@link CorruptDataException} if {@code batch}, whose checksums are verified, has a damaged trailer. */
    public static void verifyParity(Batch batch) {
        int end = batch.getOffset() + batch.getEncodedLength();
        if (hasParity(batch)
                && !Arrays.equals(computeSyndrome(batch.getBuffer(), batch.getOffset(), end), new byte[SECTOR_BYTES])) {
            throw new CorruptDataException(batch + " has damaged parity");
        }
    }

    static boolean hasParity(Batch batch) {
        return batch.getEncodedLength()
                == batch.getMetadataLength() + batch.getSources().getStoredBytes() + SECTOR_BYTES;
    }

    /**
     * Restores the sector of {@code content}, a whole file, that keeps the batch at {@code offset} from passing its checksums. Returns the
     * offset of that sector, or -1 if the batch is intact, has no trailer or has more damage.
     *
     * @param endOffset where the batch ends, if its metadata is damaged
     */
    public static int repairSector(byte[] content, int offset, int endOffset) {
        Batch batch = BatchRepair.decodeBatch(content, offset);
        if (batch == null) {
            return endOffset - offset < MIN_BATCH_BYTES + SECTOR_BYTES
                    ? -1
                    : trySectors(content, offset, endOffset, offset, endOffset, () -> isIntact(content, offset));
        }
        int end = offset + batch.getEncodedLength();
        if (!hasParity(batch)) {
            return -1;
        }
        for (Block block : batch.getSources().getBlocks()) {
            if (!hasValidChecksum(content, offset, block)) {
                int start = offset + block.offset();
                int sector = trySectors(
                        content,
                        offset,
                        end,
                        start,
                        start + block.storedLength(),
                        () -> hasValidChecksum(content, offset, block) && isIntact(content, offset));
                // The first sector can hold valid metadata of another batch.
                return sector >= 0
                        ? sector
                        : trySectors(content, offset, end, offset, offset + 1, () -> isIntact(content, offset));
            }
        }
        return -1;
    }

    /**
     * Restores the first sector of the batch that ends at {@code endOffset}, if the same damage has hit smaller batches from
     * {@code minOffset} on. Returns the offset of that batch, or -1.
     */
    public static int repairFirstSector(byte[] content, int minOffset, int endOffset) {
        int maxOffset = Math.min(minOffset + MIN_BATCH_BYTES + SECTOR_BYTES, endOffset - MIN_BATCH_BYTES);
        for (int sector = minOffset - minOffset % SECTOR_BYTES; sector < maxOffset; sector += SECTOR_BYTES) {
            // The XOR of the later sectors is the batch's part of the first one, after zeros.
            byte[] restored = computeSyndrome(content, sector + SECTOR_BYTES, endOffset);
            int firstNonzeroIndex = Arrays.mismatch(restored, new byte[SECTOR_BYTES]);
            byte[] damaged = Arrays.copyOfRange(content, sector, sector + SECTOR_BYTES);
            // The checksum that starts a batch can begin with zeros.
            for (int index = firstNonzeroIndex;
                    index >= Math.max(firstNonzeroIndex - Integer.BYTES, Math.max(0, minOffset - sector));
                    index--) {
                System.arraycopy(restored, index, content, sector + index, SECTOR_BYTES - index);
                if (isIntact(content, sector + index)) {
                    return sector + index;
                }
            }
            System.arraycopy(damaged, 0, content, sector, SECTOR_BYTES);
        }
        return -1;
    }

    /** Tries the sectors that overlap the range from {@code damageStart} to {@code damageEnd}, in the batch from {@code offset} to {@code end}. */
    private static int trySectors(
            byte[] content, int offset, int end, int damageStart, int damageEnd, BooleanSupplier isRepaired) {
        byte[] syndrome = computeSyndrome(content, offset, end);
        for (int sector = damageStart - damageStart % SECTOR_BYTES; sector < damageEnd; sector += SECTOR_BYTES) {
            int from = Math.max(sector, offset);
            int to = Math.min(sector + SECTOR_BYTES, end);
            applySyndrome(content, from, to, syndrome);
            if (isRepaired.getAsBoolean()) {
                return sector;
            }
            applySyndrome(content, from, to, syndrome);
        }
        return -1;
    }

    private static boolean isIntact(byte[] content, int offset) {
        Batch batch = BatchRepair.decodeBatch(content, offset);
        return batch != null
                && batch.getSources().getBlocks().stream().allMatch(block -> hasValidChecksum(content, offset, block));
    }

    static boolean hasValidChecksum(byte[] content, int batchOffset, Block block) {
        return Checksums.computeCrc32c(content, batchOffset + block.offset(), block.storedLength()) == block.checksum();
    }

    /** Returns the XOR of the bytes from {@code start} to {@code end}, by their index modulo {@link #SECTOR_BYTES}. */
    private static byte[] computeSyndrome(byte[] bytes, int start, int end) {
        byte[] syndrome = new byte[SECTOR_BYTES];
        for (int sector = start - start % SECTOR_BYTES; sector < end; sector += SECTOR_BYTES) {
            int endIndex = Math.min(SECTOR_BYTES, end - sector);
            for (int index = Math.max(0, start - sector); index < endIndex; index++) {
                syndrome[index] ^= bytes[sector + index];
            }
        }
        return syndrome;
    }

    private static void applySyndrome(byte[] bytes, int start, int end, byte[] syndrome) {
        for (int index = start; index < end; index++) {
            bytes[index] ^= syndrome[index % SECTOR_BYTES];
        }
    }
}
