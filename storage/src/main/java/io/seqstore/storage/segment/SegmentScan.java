package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.common.batch.SourceScanner;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.segment.HistorySegmentScanner.MetadataRebuilder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** One call of {@link HistorySegmentScanner#scanBatches}. It holds one batch, or one range between batches, in the heap. */
final class SegmentScan {
    /** A longer range without a known batch is read in parts. It exceeds every batch that has parity. */
    private static final int MAX_GAP_BYTES = 64 << 20;

    private final HistorySegmentScanner segment;
    private final SegmentFileReader reader;
    private final long fromSeqNo;
    private final Predicate<Batch> idVerifier;
    private final Consumer<Batch> batchConsumer;
    private final Consumer<byte[]> sourceConsumer;
    private final Consumer<String> damageListener;
    private long firstSeqNo = -1;
    private long lastSeqNo = -1;
    private long digest;
    private boolean hasLostRange;

    /** A range of the file, at {@code startIndex} of {@code content}. That begins at {@code baseOffset}, a multiple of the sector size, as parity requires. */
    private record Window(byte[] content, int baseOffset, int startIndex) {}

    SegmentScan(
            HistorySegmentScanner segment,
            SegmentFileReader reader,
            long fromSeqNo,
            Predicate<Batch> idVerifier,
            Consumer<Batch> batchConsumer,
            Consumer<byte[]> sourceConsumer,
            Consumer<String> damageListener) {
        this.segment = segment;
        this.reader = reader;
        this.fromSeqNo = fromSeqNo;
        this.idVerifier = idVerifier;
        this.batchConsumer = batchConsumer;
        this.sourceConsumer = sourceConsumer;
        this.damageListener = damageListener;
    }

    /** @param locations disjoint and ascending */
    void scanLocations(List<BatchLocation> locations, MetadataRebuilder rebuilder) {
        int[] checksums = locations.stream()
                .mapToInt(location -> reader.readInt(location.offset()))
                .toArray();
        int offset = FileFormat.HEADER_BYTES;
        for (int index = 0; index < locations.size(); index++) {
            BatchLocation location = locations.get(index);
            scanGap(offset, location.offset(), location.firstSeqNo() - 1);
            offset = location.getEndOffset();
            Window window = readWindow(location.offset(), offset);
            int batchIndex = index;
            scanWindow(
                    window,
                    location.lastSeqNo(),
                    batch -> BatchLocation.of(batch, location.offset()).equals(location),
                    start -> start == window.startIndex
                            && rebuilder.rebuildMetadata(
                                    window.content,
                                    location.withOffset(start),
                                    checksum -> isOriginalChecksum(checksums, batchIndex, checksum)));
            checksums[index] = LittleEndian.getInt(window.content, window.startIndex);
        }
        scanGap(offset, segment.maxBytes(), Long.MAX_VALUE);
        if (!hasLostRange && segment.digest().orElse(digest) != digest) {
            damageListener.accept("review the operations from _seq_no=" + firstSeqNo + " to _seq_no=" + lastSeqNo + ": "
                    + segment.path() + " differs from its digest, so it has a batch of another file");
        }
    }

    /** If the stored checksum is damaged too, the segment's digest in the manifest still determines it. */
    private boolean isOriginalChecksum(int[] checksums, int batchIndex, int checksum) {
        long candidateDigest = 0;
        for (int index = 0; index < checksums.length; index++) {
            candidateDigest = DataFile.extendDigest(candidateDigest, index == batchIndex ? checksum : checksums[index]);
        }
        return segment.digest().equals(OptionalLong.of(candidateDigest)) || checksum == checksums[batchIndex];
    }

    private void scanGap(int startOffset, int endOffset, long maxSeqNo) {
        for (int offset = startOffset; offset < endOffset; ) {
            int length = Math.min(MAX_GAP_BYTES, endOffset - offset);
            Window window = readWindow(offset, offset + length);
            eraseMisplacedBatches(window);
            scanWindow(
                    window,
                    maxSeqNo,
                    batch -> batch.getFirstSeqNo() > lastSeqNo && batch.getLastSeqNo() <= maxSeqNo,
                    _ -> false);
            offset += length;
        }
    }

    private Window readWindow(int startOffset, int endOffset) {
        int baseOffset = startOffset - startOffset % BatchParity.SECTOR_BYTES;
        return new Window(reader.readBytes(baseOffset, endOffset - baseOffset), baseOffset, startOffset - baseOffset);
    }

    /** Replaces each batch in {@code window} with zeros, which are ordinary damage. */
    private void eraseMisplacedBatches(Window window) {
        byte[] content = window.content;
        for (int index = window.startIndex; index < content.length; index++) {
            Batch batch = BatchRepair.decodeBatch(content, index);
            if (batch != null) {
                damageListener.accept(
                        "ignored a misplaced batch at offset=" + (window.baseOffset + index) + " of " + segment.path());
                int length = batch.getEncodedLength();
                boolean isIntact = BatchRepair.countIntactBytes(batch, content, index) == length;
                Arrays.fill(content, index, index + (isIntact ? length : batch.getMetadataLength()), (byte) 0);
            }
        }
    }

    /**
     * @param maxSeqNo no operation in the window is above it
     * @param isExpected returns whether a batch can belong in the window
     * @param metadataRebuilder restores the batch at an index of the window, and returns whether it could
     */
    private void scanWindow(Window window, long maxSeqNo, Predicate<Batch> isExpected, IntPredicate metadataRebuilder) {
        byte[] content = window.content;
        int base = window.baseOffset;
        Path path = segment.path();
        Batch first = BatchRepair.decodeBatch(content, window.startIndex);
        if (first == null || !isExpected.test(first)) {
            eraseMisplacedBatches(window);
        }
        IntConsumer repairListener =
                position -> damageListener.accept("repaired one byte at offset=" + (base + position) + " of " + path);
        for (int offset = window.startIndex; offset < content.length; ) {
            int startOffset = offset;
            Batch batch = BatchRepair.decodeBatch(content, offset);
            while (batch == null && offset < content.length) {
                batch = BatchRepair.decodeBatch(content, ++offset);
            }
            int repairedSector = BatchParity.repairSector(content, startOffset, offset);
            int restoredOffset =
                    repairedSector >= 0 ? startOffset : BatchParity.repairFirstSector(content, startOffset, offset);
            if (restoredOffset >= 0) {
                int sector = repairedSector >= 0
                        ? repairedSector
                        : restoredOffset - restoredOffset % BatchParity.SECTOR_BYTES;
                damageListener.accept("repaired the sector at offset=" + (base + sector) + " of " + path);
                offset = restoredOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            }
            int repairedOffset = BatchRepair.repairMetadata(content, startOffset, offset, isExpected.and(idVerifier));
            if (repairedOffset >= 0) {
                repairListener.accept(repairedOffset);
                offset = startOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            } else if (offset > startOffset && metadataRebuilder.test(startOffset)) {
                damageListener.accept("rebuilt the metadata at offset=" + (base + startOffset) + " of " + path
                        + " from the id index");
                offset = startOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            } else if (offset > startOffset) {
                hasLostRange = true;
                damageListener.accept("lost the operations from offset=" + (base + startOffset) + " to offset="
                        + (base + offset) + " of " + path);
                if ((batch == null ? maxSeqNo : batch.getFirstSeqNo() - 1) >= fromSeqNo) {
                    SourceScanner.scanSources(content, startOffset, offset, sourceConsumer);
                }
                // The next iteration also repairs a sector of that batch.
                continue;
            }
            if (batch != null) {
                BatchRepair.repairBlocks(batch, content, offset, repairListener);
                firstSeqNo = firstSeqNo < 0 ? batch.getFirstSeqNo() : firstSeqNo;
                lastSeqNo = batch.getLastSeqNo();
                digest = DataFile.extendDigest(digest, batch.getChecksum());
                batchConsumer.accept(batch);
                offset += batch.getEncodedLength();
            }
        }
    }
}
