package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the batches in the first {@code maxBytes} bytes of a damaged segment, also without its index.
 *
 * @param digest that of the manifest, if it is readable
 */
public record HistorySegmentScanner(Disk disk, Path path, int maxBytes, OptionalLong digest) {
    @FunctionalInterface
    public interface MetadataRebuilder {
        /** Restores the metadata of the batch at {@code location} of {@code content} in place, and returns whether it could. */
        boolean rebuildMetadata(byte[] content, BatchLocation location, IntPredicate isOriginalChecksum);
    }

    public HistorySegmentScanner(Disk disk, Path path, int maxBytes) {
        this(disk, path, maxBytes, OptionalLong.empty());
    }

    public static HistorySegmentScanner of(CopyDirectory directory, HistorySegmentInfo info) {
        return new HistorySegmentScanner(
                directory.disk(),
                directory.resolveDataFile(info.fileNumber(), HistorySegment.DATA_EXTENSION),
                info.dataBytes(),
                OptionalLong.of(info.digest()));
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
                            (_, _, _) -> false,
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
     * @param sourceConsumer receives the sources in those ranges that may hold an operation at or above {@code fromSeqNo}
     */
    public void scanBatches(
            long fromSeqNo,
            Predicate<Batch> idVerifier,
            MetadataRebuilder metadataRebuilder,
            Consumer<Batch> batchConsumer,
            Consumer<byte[]> sourceConsumer,
            Consumer<String> damageListener) {
        Path indexPath = path.resolveSibling(
                path.getFileName().toString().replace(HistorySegment.DATA_EXTENSION, HistorySegment.INDEX_EXTENSION));
        try (SegmentFileReader reader = new SegmentFileReader(disk, path, damageListener)) {
            List<BatchLocation> indexed = BatchLocator.readIndex(disk, indexPath, maxBytes);
            new SegmentScan(this, reader, fromSeqNo, idVerifier, batchConsumer, sourceConsumer, damageListener)
                    .scanLocations(
                            indexed != null ? indexed : BatchLocator.searchData(reader, maxBytes), metadataRebuilder);
        }
    }
}
