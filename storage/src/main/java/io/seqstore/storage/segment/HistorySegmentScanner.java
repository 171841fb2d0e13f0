package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.common.batch.SourceScanner;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Finds the batches in the first {@code maxBytes} bytes of a damaged segment, without its index. */
public record HistorySegmentScanner(Disk disk, Path path, int maxBytes) {
    /** An unreadable sector loses this much. */
    private static final int READ_BYTES = 4096;

    public static HistorySegmentScanner of(CopyDirectory directory, HistorySegmentInfo info) {
        return new HistorySegmentScanner(
                directory.disk(),
                directory.resolveDataFile(info.fileNumber(), HistorySegment.DATA_EXTENSION),
                info.dataBytes());
    }

    /** Returns a scanner for each segment file, ordered by the first sequence number that it finds. */
    public static List<HistorySegmentScanner> listAllFiles(CopyDirectory directory) throws IOException {
        List<Map.Entry<Long, HistorySegmentScanner>> scanners = new ArrayList<>();
        for (String name : directory.disk().listNames(directory.path())) {
            if (CopyDirectory.isDataFileName(name) && name.endsWith(HistorySegment.DATA_EXTENSION)) {
                Path path = directory.path().resolve(name);
                try (DiskFile file = directory.disk().openForRead(path)) {
                    HistorySegmentScanner scanner =
                            new HistorySegmentScanner(directory.disk(), path, Math.toIntExact(file.getSize()));
                    LongSummaryStatistics seqNos = new LongSummaryStatistics();
                    scanner.scanBatches(
                            Long.MAX_VALUE,
                            _ -> true,
                            (_, _) -> false,
                            batch -> seqNos.accept(batch.getFirstSeqNo()),
                            _ -> {},
                            _ -> {});
                    scanners.add(Map.entry(seqNos.getMin(), scanner));
                }
            }
        }
        return scanners.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /**
     * Reports each batch with intact or repairable metadata, whose blocks are verified on use, and each range between such batches.
     *
     * @param idVerifier see {@link BatchRepair#repairMetadata}
     * @param metadataRebuilder restores the metadata of the batch at an offset in place, and returns whether it could
     * @param sourceConsumer receives the sources in those ranges that may hold an operation at or above {@code fromSeqNo}
     */
    public void scanBatches(
            long fromSeqNo,
            Predicate<Batch> idVerifier,
            BiPredicate<byte[], Integer> metadataRebuilder,
            Consumer<Batch> batchConsumer,
            Consumer<byte[]> sourceConsumer,
            Consumer<String> damageListener) {
        byte[] content = readContent(damageListener);
        IntConsumer repairListener =
                position -> damageListener.accept("repaired one byte at offset=" + position + " of " + path);
        for (int offset = FileFormat.HEADER_BYTES; offset < content.length; ) {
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
                damageListener.accept("repaired the sector at offset=" + sector + " of " + path);
                offset = restoredOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            }
            int repairedOffset = BatchRepair.repairMetadata(content, startOffset, offset, idVerifier);
            if (repairedOffset >= 0) {
                repairListener.accept(repairedOffset);
                offset = startOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            } else if (offset > startOffset && metadataRebuilder.test(content, startOffset)) {
                damageListener.accept(
                        "rebuilt the metadata at offset=" + startOffset + " of " + path + " from the id index");
                offset = startOffset;
                batch = BatchRepair.decodeBatch(content, offset);
            } else if (offset > startOffset) {
                damageListener.accept(
                        "lost the operations from offset=" + startOffset + " to offset=" + offset + " of " + path);
                if (batch == null || batch.getFirstSeqNo() > fromSeqNo) {
                    SourceScanner.scanSources(content, startOffset, offset, sourceConsumer);
                }
                // The next iteration also repairs a sector of that batch.
                continue;
            }
            if (batch != null) {
                BatchRepair.repairBlocks(batch, content, offset, repairListener);
                batchConsumer.accept(batch);
                offset += batch.getEncodedLength();
            }
        }
    }

    /** Returns zeros in place of unreadable and missing bytes. */
    private byte[] readContent(Consumer<String> damageListener) {
        byte[] content = new byte[maxBytes];
        try (DiskFile file = disk.openForRead(path)) {
            int length = (int) Math.min(maxBytes, file.getSize());
            for (int offset = 0; offset < length; offset += READ_BYTES) {
                try {
                    file.read(offset, ByteBuffer.wrap(content, offset, Math.min(READ_BYTES, length - offset)));
                } catch (IOException e) {
                    damageListener.accept("cannot read offset=" + offset + " of " + path + ": " + e);
                }
            }
        } catch (IOException e) {
            damageListener.accept("cannot open " + path + ": " + e);
        }
        return content;
    }
}
